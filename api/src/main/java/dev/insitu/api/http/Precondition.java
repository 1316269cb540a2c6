package dev.insitu.api.http;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * The {@code If-Match} and {@code If-None-Match} headers of a change (RFC 9110, section 13.1). An
 * empty list stands for a missing header.
 */
public record Precondition(List<String> match, List<String> noneMatch) {
  public static final Precondition NONE = new Precondition(List.of(), List.of());

  public static Precondition of(Request request) {
    return new Precondition(tags(request, "If-Match"), tags(request, "If-None-Match"));
  }

  private static List<String> tags(Request request, String header) {
    return request.headers().getAll(header).stream()
        .flatMap(line -> Arrays.stream(line.split(",", -1)))
        .map(String::strip)
        .toList();
  }

  /** Takes the resource's tag with its quotes, or nothing if there is no such resource. */
  public boolean holds(Optional<String> tag) {
    return (match.isEmpty() || tag.filter(it -> names(match, it)).isPresent())
        && tag.filter(this::excludes).isEmpty();
  }

  boolean excludes(String tag) {
    return names(noneMatch, tag) || noneMatch.contains("W/" + tag);
  }

  private static boolean names(List<String> tags, String tag) {
    return tags.contains("*") || tags.contains(tag);
  }
}
