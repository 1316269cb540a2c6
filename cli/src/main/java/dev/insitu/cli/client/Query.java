package dev.insitu.cli.client;

import static java.util.stream.Collectors.joining;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The query of an address. Immutable. */
public record Query(Map<String, String> parameters) {
  public static final Query NONE = new Query(Map.of());

  /** A null value leaves the query as it is. */
  public Query with(String name, @Nullable Object value) {
    if (value == null) {
      return this;
    }
    Map<String, String> more = new LinkedHashMap<>(parameters);
    more.put(name, value.toString());
    return new Query(more);
  }

  public String on(String path) {
    return parameters.isEmpty()
        ? path
        : parameters.entrySet().stream()
            .map(it -> it.getKey() + "=" + Nodes.segment(it.getValue()))
            .collect(joining("&", path + "?", ""));
  }
}
