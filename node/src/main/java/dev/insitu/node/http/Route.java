package dev.insitu.node.http;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A method and a path, in whose pattern a part in braces stands for any one segment. */
public record Route(String method, String pattern, Access access, Handler handler) {
  /** Who may call it: anyone, the bearer of any token, or of one with the right of that name. */
  public enum Access {
    ANYONE,
    ANY_TOKEN,
    INGEST,
    READ,
    ADMINISTER
  }

  /** Refuses a request by throwing a {@link Problem}, or by failing with one. */
  public interface Handler {
    CompletableFuture<Reply> handle(Request request);
  }

  /** The segments that stand where the pattern has braces, if the path is this route's. */
  Optional<List<String>> match(List<String> segments) {
    String[] expected = pattern.split("/", -1);
    if (expected.length != segments.size()) {
      return Optional.empty();
    }
    List<String> arguments = new ArrayList<>();
    for (int i = 0; i < expected.length; i++) {
      if (expected[i].startsWith("{")) {
        arguments.add(segments.get(i));
      } else if (!expected[i].equals(segments.get(i))) {
        return Optional.empty();
      }
    }
    return Optional.of(arguments);
  }
}
