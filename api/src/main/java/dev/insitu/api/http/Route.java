package dev.insitu.api.http;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * A method and a path, in whose pattern a part in braces stands for any one segment.
 *
 * @param query the names of the query parameters that it takes; any other is refused
 * @param isPaced see {@link #paced}
 */
public record Route(
    String method,
    String pattern,
    Access access,
    Handler handler,
    List<String> query,
    boolean isPaced) {
  /**
   * Who may call it: anyone, the bearer of any token but one for lookups, or of one with the right
   * of that name.
   */
  public enum Access {
    ANYONE,
    ANY_TOKEN,
    INGEST,
    /** The right to read will do too. */
    LOOKUP,
    METRICS,
    READ,
    CASES,
    RULES,
    ADMINISTER
  }

  /** Refuses a request by throwing a {@link Problem}, or by failing with one. */
  public interface Handler {
    CompletableFuture<Reply> handle(Request request);
  }

  /**
   * Takes a body that may be too large for the heap. It is in a file, which is gone once the reply
   * is made.
   */
  public interface FileHandler extends Handler {
    long mostBytes();

    /** Makes the file, or refuses the request by throwing a {@link Problem}. */
    Path newFile();

    CompletableFuture<Reply> handle(Request request, Path body);

    @Override
    default CompletableFuture<Reply> handle(Request request) {
      throw new IllegalStateException("the body is not in a file");
    }
  }

  public Route(String method, String pattern, Access access, Handler handler) {
    this(method, pattern, access, handler, List.of(), false);
  }

  public Route withQuery(String... names) {
    return new Route(method, pattern, access, handler, List.of(names), isPaced);
  }

  /**
   * For a small read that mostly waits for other nodes, and whose handler limits its rate. It needs
   * no turn among the readers.
   */
  public Route paced() {
    return new Route(method, pattern, access, handler, query, true);
  }

  /**
   * Refuses what could otherwise be ignored in silence, and so give an answer to another question.
   */
  void checkQuery(Map<String, List<String>> given) {
    given.forEach(
        (name, values) -> {
          if (!query.contains(name)) {
            throw Problem.badRequest(
                "unknown query parameter '%s'; this call takes %s"
                    .formatted(name, query.isEmpty() ? "none" : String.join(", ", query)));
          } else if (values.size() > 1) {
            throw Problem.badRequest("the query parameter " + name + " is given twice");
          } else if (values.get(0).isEmpty() && !name.equals("key") && !name.equals("value")) {
            // Those two name a key, which may be the empty text.
            throw Problem.badRequest("the query parameter " + name + " has no value");
          }
        });
  }

  /** The segments that stand where a pattern has braces, if the path fits that. */
  static Optional<List<String>> match(String[] expected, List<String> segments) {
    if (expected.length != segments.size()) {
      return Optional.empty();
    }
    List<String> arguments = new ArrayList<>();
    for (int i = 0; i < expected.length; i++) {
      // An empty text is a key like any other, and an entry that its route refuses. No name is
      // empty.
      if (expected[i].equals("{key}")
          || expected[i].equals("{entry}")
          || (expected[i].startsWith("{") && !segments.get(i).isEmpty())) {
        arguments.add(segments.get(i));
      } else if (!expected[i].equals(segments.get(i))) {
        return Optional.empty();
      }
    }
    return Optional.of(arguments);
  }
}
