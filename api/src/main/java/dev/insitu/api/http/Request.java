package dev.insitu.api.http;

import dev.insitu.host.config.Caller;
import dev.insitu.protocol.clock.Time;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;

/**
 * A whole request, as a route sees it.
 *
 * @param arguments the decoded parts of the path that the route's pattern leaves open
 * @param token the valid token that it showed, or nothing if its route needs none
 * @param connection the client's address and port
 * @param readers how many reads the server is answering, this one included
 * @param thread the server's one thread, on which every route starts
 */
public record Request(
    List<String> arguments,
    Map<String, List<String>> query,
    HttpHeaders headers,
    byte[] body,
    ArrivalClock.Arrival arrival,
    String token,
    Caller caller,
    String connection,
    int readers,
    Executor thread) {

  /** So many readers at a time get whole pages. More of them share that much. */
  private static final int WHOLE_PAGES = 8;

  private static final int SMALLEST_PAGE = 32;

  public Optional<String> header(String name) {
    return Optional.ofNullable(headers.get(name));
  }

  /** The type of the body, without parameters such as its character set. */
  public String mediaType() {
    return header("Content-Type").orElse("").split(";", 2)[0].strip().toLowerCase(Locale.ROOT);
  }

  public Optional<String> parameter(String name) {
    return query.getOrDefault(name, List.of()).stream().findFirst();
  }

  /** A parameter that is false unless it is given. */
  public boolean flag(String name) {
    String text = parameter(name).orElse("false");
    if (!text.equals("true") && !text.equals("false")) {
      throw Problem.badRequest(name + " must be true or false");
    }
    return text.equals("true");
  }

  public long number(String name, long otherwise) {
    return parameter(name).map(text -> number(name, text)).orElse(otherwise);
  }

  /** Epoch milliseconds. In seconds, a bound would match all or nothing without any error. */
  public long time(String name, long otherwise) {
    long time = number(name, otherwise);
    if (Time.looksLikeEpochSeconds(time)) {
      throw Problem.badRequest(name + " looks like epoch seconds, but must be milliseconds");
    }
    return time;
  }

  /**
   * The {@code limit} parameter. Asking for more than the most is no error. Pages shrink when many
   * read at once, which bounds their memory and the time that one of them waits for the others.
   */
  public int limit(int otherwise, int most) {
    long limit = number("limit", otherwise);
    if (limit == 0) {
      throw Problem.badRequest("limit must be at least 1");
    }
    int share = Math.max(SMALLEST_PAGE, most * WHOLE_PAGES / Math.max(WHOLE_PAGES, readers));
    return (int) Math.min(limit, Math.min(most, share));
  }

  /** Reads a number that is small enough to add others to. */
  public static long number(String name, String text) {
    if (text.isEmpty() || text.length() > 18 || !text.chars().allMatch(c -> c >= '0' && c <= '9')) {
      throw Problem.badRequest(name + " must be a whole number, 0 or more");
    }
    return Long.parseLong(text);
  }
}
