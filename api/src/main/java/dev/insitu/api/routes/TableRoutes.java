package dev.insitu.api.routes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.insitu.alertlog.catalog.HeldRules;
import dev.insitu.api.http.Problem;
import dev.insitu.api.http.Reply;
import dev.insitu.api.http.Request;
import dev.insitu.api.http.Route;
import dev.insitu.ingest.Json;
import dev.insitu.ingest.file.FileForm;
import dev.insitu.ingest.file.TableFile;
import dev.insitu.ingest.file.TraceException;
import dev.insitu.protocol.list.Change;
import dev.insitu.protocol.list.TableRows;
import dev.insitu.rules.Script;
import dev.insitu.rules.TableSchema;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.regex.Pattern;

/** Declares, shows and changes tables on a coordinator. Their rows are the entries of lists. */
final class TableRoutes {
  static final String PATH = "/v1/tables/{name}";

  private static final Pattern DECLARATION =
      Pattern.compile("(?i)(?:[\\s\\uFEFF]|--[^\\r\\n]*+)*+CREATE\\s+TABLE\\s+\\w+\\s*\\(");
  private static final int MOST_NOTES = 20;

  private final CoordinatorApi coordinator;

  TableRoutes(CoordinatorApi coordinator) {
    this.coordinator = coordinator;
  }

  List<Route> routes() {
    return List.of(
        new Route("GET", "/v1/tables", Route.Access.READ, this::all),
        new Route("GET", PATH, Route.Access.READ, this::show).withQuery("after", "limit"),
        new Route("PUT", PATH, Route.Access.RULES, new Upload())
            .withQuery("changed_at", "empty", "separator", "columns", "rename"),
        new Route("GET", PATH + "/{key}", Route.Access.READ, this::showRow),
        new Route("PUT", PATH + "/{key}", Route.Access.RULES, this::putRow),
        new Route("DELETE", PATH + "/{key}", Route.Access.RULES, this::removeRow));
  }

  private CompletableFuture<Reply> all(Request request) {
    return ListRoutes.overview(coordinator, true);
  }

  private CompletableFuture<Reply> show(Request request) {
    int limit = ListRoutes.pageSize(request);
    String after = request.parameter("after").orElse("");
    return withTable(
        request,
        table ->
            coordinator
                .lists()
                .page(table.name(), after, limit)
                .thenApply(
                    page ->
                        Reply.json(
                            json -> {
                              ListRoutes.write(json, page.status(), table);
                              writeRows(
                                  json,
                                  table,
                                  page.entries().stream().map(Change::of).toList(),
                                  limit);
                            })));
  }

  /** A page of wide rows ends early. */
  static void writeRows(JsonGenerator json, TableSchema table, List<Change> rows, int limit)
      throws IOException {
    if (limit > 0) {
      int count =
          Json.writePage(
              json,
              "rows",
              rows,
              row -> out -> Json.writeRow(out, table, TableRows.valuesOf(row, table)));
      if (count == limit || count < rows.size()) {
        json.writeStringField("next", rows.get(count - 1).text());
      }
    }
  }

  private CompletableFuture<Reply> showRow(Request request) {
    return withTable(
        request,
        table ->
            coordinator
                .lists()
                .entry(table.name(), entryOf(request, table))
                .thenApply(
                    entry ->
                        Reply.json(
                            json -> {
                              ListRoutes.write(json, entry.getVersion());
                              json.writeObjectFieldStart("row");
                              Json.writeRow(
                                  json, table, TableRows.valuesOf(Change.of(entry), table));
                              json.writeEndObject();
                            })));
  }

  private CompletableFuture<Reply> putRow(Request request) {
    byte[] body = request.body();
    return withTable(
        request,
        table -> {
          try {
            return edit(
                request, TableFile.readRow(body, table, table.keyOf(entryOf(request, table))));
          } catch (TraceException bad) {
            throw Problem.badLine(bad.line(), bad.reason());
          } catch (IOException impossibleInMemory) {
            throw new UncheckedIOException(impossibleInMemory);
          }
        });
  }

  private CompletableFuture<Reply> removeRow(Request request) {
    return withTable(request, table -> edit(request, Change.of(entryOf(request, table), false)));
  }

  private CompletableFuture<Reply> edit(Request request, Change row) {
    return coordinator
        .lists()
        .edit(
            request.arguments().get(0),
            row.toEdit().build(),
            OptionalLong.empty(),
            ChangeRequest.of(request))
        .thenApply(ListRoutes::reply);
  }

  private CompletableFuture<Reply> withTable(
      Request request, Function<TableSchema, CompletableFuture<Reply>> answer) {
    return coordinator.lists().table(request.arguments().get(0)).thenCompose(answer);
  }

  private static String entryOf(Request request, TableSchema table) {
    String entry = TableSchema.entryOf(table.keyOf(ListRoutes.entryOf(request)));
    if (entry == null) {
      throw Problem.badRequest("the key " + table.key().name() + " is a whole number");
    }
    return entry;
  }

  private static FileForm formOf(Request request) {
    Map<String, String> renamed = new HashMap<>();
    for (String pair : listed(request, "rename")) {
      String[] names = pair.split("=", 2);
      if (names.length < 2) {
        throw Problem.badRequest("rename takes FROM=TO, with commas between several");
      }
      renamed.put(names[0], names[1]);
    }
    try {
      Character separator = FileForm.separatorOf(request.parameter("separator").orElse(null));
      return FileForm.ofTable(separator, listed(request, "columns"), renamed);
    } catch (IllegalArgumentException unfit) {
      throw Problem.badRequest(String.valueOf(unfit.getMessage()));
    }
  }

  private static List<String> listed(Request request, String parameter) {
    return request.parameter(parameter).map(all -> List.of(all.split(",", -1))).orElse(List.of());
  }

  private final class Upload extends ListFileHandler {
    Upload() {
      super(coordinator);
    }

    @Override
    public CompletableFuture<Reply> handle(Request request, Path body) {
      if (request.mediaType().startsWith("multipart/")) {
        throw new Problem(415, "send the rows as text/csv with a header, or as JSON lines");
      }
      byte[] start = startOf(body);
      return DECLARATION.matcher(new String(start, UTF_8)).lookingAt()
          ? declare(request, RuleRoutes.parse(start, Script::parseTable))
          : replace(request, body);
    }

    /** More than a statement may have, if the body is that long. */
    private static byte[] startOf(Path body) {
      try (InputStream in = Files.newInputStream(body)) {
        return in.readNBytes(HeldRules.MAX_STATEMENT_BYTES + 1);
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }

    private CompletableFuture<Reply> declare(Request request, TableSchema table) {
      String name = request.arguments().get(0);
      if (!table.name().equals(name)) {
        throw Problem.badRequest(
            "the text creates " + table.name() + ", but the path names " + name);
      }
      return coordinator
          .lists()
          .declare(table, ChangeRequest.of(request))
          .thenCompose(
              status ->
                  withTable(
                      request,
                      now ->
                          completedFuture(
                              Reply.json(json -> ListRoutes.write(json, status, now)))));
    }

    private CompletableFuture<Reply> replace(Request request, Path body) {
      List<String> notes = new CopyOnWriteArrayList<>();
      return coordinator
          .lists()
          .replaceRows(
              request.arguments().get(0),
              body,
              formOf(request),
              note -> {
                if (notes.size() < MOST_NOTES) {
                  notes.add(note);
                }
              },
              changedMs(request),
              request.flag("empty"),
              seenMs(request),
              ChangeRequest.of(request))
          .thenApply(
              status ->
                  Reply.json(
                      json -> {
                        ListRoutes.write(json, status);
                        Json.writeNames(json, "notes", notes);
                      }));
    }
  }
}
