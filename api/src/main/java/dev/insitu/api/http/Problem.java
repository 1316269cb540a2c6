package dev.insitu.api.http;

import dev.insitu.ingest.Json;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/** A request that is refused, with the reason that its client gets as an RFC 9457 document. */
public final class Problem extends RuntimeException {
  private static final String RETRY_AFTER_SECONDS = "1";

  private final int status;
  private final Map<String, Object> members = new LinkedHashMap<>();
  private final Map<String, String> headers = new HashMap<>();

  public Problem(int status, String detail) {
    super(detail, null, false, false);
    this.status = status;
  }

  public static Problem badRequest(String detail) {
    return new Problem(400, detail);
  }

  public static Problem unauthorized(String detail) {
    return new Problem(401, detail).withHeader("WWW-Authenticate", "Bearer");
  }

  public static Problem notFound(String detail) {
    return new Problem(404, detail);
  }

  public static Problem conflict(String detail) {
    return new Problem(409, detail);
  }

  public static Problem tooLarge(String detail) {
    return new Problem(413, detail);
  }

  public static Problem overloaded(String detail) {
    return new Problem(429, detail).withHeader("Retry-After", RETRY_AFTER_SECONDS);
  }

  public static Problem unavailable(String detail) {
    return new Problem(503, detail).withHeader("Retry-After", RETRY_AFTER_SECONDS);
  }

  public int status() {
    return status;
  }

  /** Adds a member to the document: a number or a text. */
  public Problem with(String member, Object value) {
    members.put(member, value);
    return this;
  }

  /** The member of this name, if the document has one. */
  public Optional<Object> member(String name) {
    return Optional.ofNullable(members.get(name));
  }

  Problem withHeader(String name, String value) {
    headers.put(name, value);
    return this;
  }

  public Reply.Whole reply() {
    byte[] document =
        Json.object(
            json -> {
              json.writeStringField("type", "about:blank");
              json.writeStringField("title", HttpResponseStatus.valueOf(status).reasonPhrase());
              json.writeNumberField("status", status);
              json.writeStringField("detail", getMessage());
              for (Map.Entry<String, Object> member : members.entrySet()) {
                json.writeObjectField(member.getKey(), member.getValue());
              }
            });
    return new Reply.Whole(status, "application/problem+json", document, headers);
  }

  public static Problem badLine(long line, String reason) {
    return badRequest("line " + line + ": " + reason).with("line", line).with("reason", reason);
  }
}
