package dev.insitu.api.routes;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.insitu.api.http.Problem;
import dev.insitu.api.http.Reply;
import dev.insitu.api.http.Request;
import dev.insitu.api.http.Route;
import dev.insitu.ingest.Json;
import dev.insitu.protocol.proto.ListEntry;
import dev.insitu.protocol.proto.ListVersion;
import dev.insitu.rules.ListEntries;
import dev.insitu.rules.Script;
import dev.insitu.rules.TableSchema;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Shows and changes lists on a coordinator. */
final class ListRoutes {
  static final String PATH = "/v1/lists/{name}";
  static final int MOST_ENTRIES_A_PAGE = 10_000;

  private final CoordinatorApi coordinator;

  ListRoutes(CoordinatorApi coordinator) {
    this.coordinator = coordinator;
  }

  List<Route> routes() {
    return List.of(
        new Route("GET", "/v1/lists", Route.Access.READ, this::all),
        new Route("GET", PATH, Route.Access.READ, this::show).withQuery("after", "limit"),
        new Route("PUT", PATH, Route.Access.RULES, new Upload()).withQuery("changed_at", "empty"),
        new Route("PATCH", PATH, Route.Access.RULES, this::patch),
        new Route("GET", PATH + "/{entry}", Route.Access.READ, this::showEntry),
        new Route("PUT", PATH + "/{entry}", Route.Access.RULES, this::add),
        new Route("DELETE", PATH + "/{entry}", Route.Access.RULES, this::remove));
  }

  /** How many entries a request for one list wants shown. */
  static int pageSize(Request request) {
    return request.query().isEmpty() ? 0 : request.limit(100, MOST_ENTRIES_A_PAGE);
  }

  private CompletableFuture<Reply> all(Request request) {
    return overview(coordinator, false);
  }

  /** All tables, with their declarations, or else all plain lists. */
  static CompletableFuture<Reply> overview(CoordinatorApi coordinator, boolean ofTables) {
    return coordinator
        .lists()
        .all()
        .thenApply(
            lists ->
                Reply.json(
                    json -> {
                      json.writeArrayFieldStart(ofTables ? "tables" : "lists");
                      List<TableSchema> tables = coordinator.tableSchemas();
                      for (ListsApi.Status list : lists) {
                        Optional<TableSchema> table =
                            TableSchema.named(list.head().getName(), tables);
                        if (table.isPresent() == ofTables) {
                          json.writeStartObject();
                          write(json, list, table.orElse(null));
                          json.writeEndObject();
                        }
                      }
                      json.writeEndArray();
                    }));
  }

  private CompletableFuture<Reply> show(Request request) {
    int limit = pageSize(request);
    return coordinator
        .lists()
        .page(request.arguments().get(0), request.parameter("after").orElse(""), limit)
        .thenApply(
            page ->
                Reply.json(
                    json -> {
                      write(json, page.status());
                      if (limit > 0) {
                        json.writeArrayFieldStart("entries");
                        for (ListEntry entry : page.entries()) {
                          json.writeStartObject();
                          write(json, entry);
                          json.writeEndObject();
                        }
                        json.writeEndArray();
                      }
                      if (limit > 0 && page.entries().size() == limit) {
                        json.writeStringField("next", page.entries().get(limit - 1).getText());
                      }
                    }));
  }

  private CompletableFuture<Reply> showEntry(Request request) {
    return coordinator
        .lists()
        .entry(request.arguments().get(0), entryOf(request))
        .thenApply(entry -> Reply.json(json -> write(json, entry)));
  }

  private CompletableFuture<Reply> add(Request request) {
    ListsApi.Edit edit = ListEditJson.addition(request);
    return coordinator
        .lists()
        .edit(request.arguments().get(0), edit.entry(), edit.lifeMs(), ChangeRequest.of(request))
        .thenApply(ListRoutes::reply);
  }

  private CompletableFuture<Reply> patch(Request request) {
    return coordinator
        .lists()
        .editSeveral(
            request.arguments().get(0), ListEditJson.several(request), ChangeRequest.of(request))
        .thenApply(ListRoutes::reply);
  }

  private CompletableFuture<Reply> remove(Request request) {
    return coordinator
        .lists()
        .remove(request.arguments().get(0), entryOf(request), ChangeRequest.of(request))
        .thenApply(ListRoutes::reply);
  }

  static String entryOf(Request request) {
    return ListEditJson.checked(request.arguments().get(1));
  }

  static Reply reply(ListsApi.Status status) {
    return Reply.json(json -> write(json, status));
  }

  static void write(JsonGenerator json, ListsApi.Status status) throws IOException {
    json.writeStringField("name", status.head().getName());
    write(json, status.head().getVersion());
    json.writeNumberField("size", status.head().getSize());
    Json.writeNames(json, "rules", status.rules());
    Json.writeNames(json, "lacking", status.lacking());
    if (!status.lost().isEmpty()) {
      Json.writeNames(json, "holding_lost_changes", status.lost());
    }
  }

  static void write(JsonGenerator json, ListsApi.Status status, @Nullable TableSchema table)
      throws IOException {
    write(json, status);
    if (table != null) {
      json.writeStringField("text", table.text());
    }
  }

  private static void write(JsonGenerator json, ListEntry entry) throws IOException {
    json.writeStringField("entry", entry.getText());
    write(json, entry.getVersion());
    if (!entry.getReason().isEmpty()) {
      json.writeStringField("reason", entry.getReason());
    }
    if (!entry.getRule().isEmpty()) {
      json.writeStringField("rule", entry.getRule());
    }
    if (entry.hasExpiresMs()) {
      json.writeNumberField("expires_at", entry.getExpiresMs());
    }
  }

  static void write(JsonGenerator json, ListVersion version) throws IOException {
    json.writeNumberField("version", version.getNumber());
    if (version.getNumber() > 0) {
      json.writeNumberField("changed_at", version.getChangedMs());
    }
  }

  private final class Upload extends ListFileHandler {
    Upload() {
      super(coordinator);
    }

    @Override
    public CompletableFuture<Reply> handle(Request request, Path body) {
      String name = request.arguments().get(0);
      if (!Script.isListName(name)) {
        throw Problem.badRequest(
            "a list's name is no keyword, and has up to %d letters, digits and underscores, with no digit first"
                .formatted(ListEntries.MOST_NAME_CHARACTERS));
      } else if (request.mediaType().contains("json")
          || request.mediaType().startsWith("multipart/")) {
        throw new Problem(415, "send the list as text/plain, with one entry a line");
      } else if (request.header("If-None-Match").isEmpty()) {
        return coordinator
            .lists()
            .replace(
                name,
                body,
                changedMs(request),
                request.flag("empty"),
                seenMs(request),
                ChangeRequest.of(request))
            .thenApply(ListRoutes::reply);
      } else if (!request.header("If-None-Match").get().equals("*") || body.toFile().length() > 0) {
        throw Problem.badRequest("'If-None-Match: *' only creates a list, and takes no entries");
      }
      return coordinator
          .lists()
          .create(name, ChangeRequest.of(request))
          .thenApply(ListRoutes::reply);
    }
  }
}
