package dev.insitu.api.routes;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.insitu.alertlog.change.AuditTrail;
import dev.insitu.api.http.Problem;
import dev.insitu.api.http.Reply;
import dev.insitu.api.http.Request;
import dev.insitu.api.http.Route;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.proto.AuditRecord;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads the audit trail. */
final class AuditRoutes {
  private static final int MAX_PAGE = 1000;
  private static final Pattern CURSOR = Pattern.compile("(\\d{1,18})\\.(\\d{1,18})");

  private AuditRoutes() {}

  static Route of(AuditApi audit) {
    return new Route(
            "GET",
            "/v1/audit",
            Route.Access.ADMINISTER,
            request ->
                audit
                    .search(searchOf(request))
                    .thenApply(page -> Reply.json(json -> write(json, page))))
        .withQuery("user", "kind", "name", "since", "until", "after", "limit");
  }

  private static AuditTrail.Search searchOf(Request request) {
    List<String> kinds = Stream.of(Act.Kind.values()).map(Act.Kind::word).toList();
    long sinceMs = request.time("since", 0);
    long untilMs = request.time("until", Time.MAX_TIME);
    if (!request.parameter("kind").map(kinds::contains).orElse(true)) {
      throw Problem.badRequest("kind must be one of " + String.join(", ", kinds));
    } else if (sinceMs > untilMs) {
      throw Problem.badRequest("since must not be later than until");
    }
    return new AuditTrail.Search(
        request
            .parameter("after")
            .map(AuditRoutes::cursorOf)
            .filter(after -> after.atMs() <= untilMs)
            .orElse(AuditTrail.Cursor.aheadOf(untilMs)),
        sinceMs,
        having(request, "user", AuditRecord::getUser)
            .and(having(request, "kind", AuditRecord::getKind))
            .and(having(request, "name", AuditRecord::getName)),
        request.limit(100, MAX_PAGE));
  }

  private static Predicate<AuditRecord> having(
      Request request, String parameter, Function<AuditRecord, String> field) {
    Optional<String> wanted = request.parameter(parameter);
    return record -> wanted.isEmpty() || wanted.get().equals(field.apply(record));
  }

  private static AuditTrail.Cursor cursorOf(String text) {
    Matcher parts = CURSOR.matcher(text);
    if (!parts.matches()) {
      throw Problem.badRequest("after must be the next of an earlier page");
    }
    return new AuditTrail.Cursor(Long.parseLong(parts.group(1)), Long.parseLong(parts.group(2)));
  }

  private static void write(JsonGenerator json, AuditTrail.Page page) throws IOException {
    json.writeArrayFieldStart("records");
    for (AuditRecord record : page.records()) {
      json.writeStartObject();
      json.writeNumberField("at", record.getAtMs());
      json.writeStringField("user", record.getUser());
      if (!record.getToken().isEmpty()) {
        json.writeStringField("token", record.getToken());
      }
      json.writeStringField("kind", record.getKind());
      json.writeStringField("name", record.getName());
      json.writeStringField("action", record.getAction());
      json.writeStringField("detail", record.getDetail());
      json.writeEndObject();
    }
    json.writeEndArray();
    if (page.next().isPresent()) {
      json.writeStringField("next", page.next().get().atMs() + "." + page.next().get().serial());
    }
  }
}
