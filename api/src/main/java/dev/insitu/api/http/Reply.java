package dev.insitu.api.http;

import dev.insitu.ingest.Json;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** What a route answers. */
public sealed interface Reply {
  record Whole(int status, String mediaType, byte[] body, Map<String, String> headers)
      implements Reply {}

  /**
   * A long answer with the status 200. Each part is made on the server's thread, once the last has
   * left.
   *
   * @param heldBytes about what it holds meanwhile
   */
  record InParts(
      String mediaType,
      long length,
      Iterable<byte[]> parts,
      int heldBytes,
      Map<String, String> headers)
      implements Reply {}

  /**
   * An answer without an end. The next chunk is asked for only once the last has left, so a reader
   * who stalls holds one chunk and nothing else.
   */
  record Endless(String mediaType, Supplier<CompletableFuture<byte[]>> chunks) implements Reply {}

  static Reply ok(String mediaType, byte[] body) {
    return new Whole(200, mediaType, body, Map.of());
  }

  /** A record as a JSON object with the same fields. */
  static Reply of(Record value) {
    return ok("application/json", Json.of(value));
  }

  static Reply json(Json.Fields fields) {
    return ok("application/json", Json.object(fields));
  }
}
