package dev.insitu.api.routes;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.insitu.api.http.Problem;
import dev.insitu.api.http.Request;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;

/**
 * Names the last thing that a client was shown: a record of the alert log, or a batch that a site
 * has saved. The client sends it back with its next call, and so is a witness against disks that
 * were rolled back. To the client it is an opaque text.
 *
 * @param position the record's offset, or the batch's first {@code seq}
 * @param content what tells it from another at that position: a checksum, and for a batch its time
 * @param seal made with a secret of the cluster, so that a client can't make up a loss
 */
public record Seen(long position, long content, long seal) {
  public static final String HEADER = "Last-Seen";

  private static final int RADIX = 36;

  /** What a request's header names. A header that no node has given out is a 400. */
  static Optional<Seen> of(Request request) {
    return request
        .header(HEADER)
        .filter(text -> !text.isEmpty())
        .map(
            text ->
                parse(text)
                    .orElseThrow(
                        () -> Problem.badRequest(HEADER + " must be the 'seen' of an answer")));
  }

  static void write(JsonGenerator json, Optional<Seen> seen) throws IOException {
    if (seen.isPresent()) {
      json.writeStringField("seen", seen.get().text());
    }
  }

  static Map<String, String> asHeader(Optional<Seen> seen) {
    return seen.map(known -> Map.of("Seen", known.text())).orElse(Map.of());
  }

  public static Optional<Seen> parse(String text) {
    String[] parts = text.split("\\.", -1);
    try {
      return parts.length == 3
          ? Optional.of(new Seen(number(parts[0]), number(parts[1]), number(parts[2])))
          : Optional.empty();
    } catch (NumberFormatException malformed) {
      return Optional.empty();
    }
  }

  public String text() {
    return String.join(".", text(position), text(content), text(seal));
  }

  private static long number(String text) {
    return Long.parseUnsignedLong(text, RADIX);
  }

  private static String text(long number) {
    return Long.toUnsignedString(number, RADIX);
  }
}
