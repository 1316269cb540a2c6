package dev.insitu.api.routes;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.insitu.api.http.Reply;
import dev.insitu.api.http.Request;
import dev.insitu.api.http.Route;
import dev.insitu.rules.TableSchema;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Shows a site's copy of each table, and which version it looks each event up in. */
final class SiteTableRoutes {
  private SiteTableRoutes() {}

  static List<Route> of(SiteApi site) {
    return List.of(
        new Route("GET", "/v1/tables", Route.Access.READ, request -> all(site)),
        new Route("GET", TableRoutes.PATH, Route.Access.READ, request -> show(request, site))
            .withQuery("after", "limit"));
  }

  private static CompletableFuture<Reply> all(SiteApi site) {
    HealthRoutes.requireServing(site);
    List<TableSchema> tables = site.tableSchemas();
    return site.lists("", "", 0)
        .thenApply(
            lists ->
                Reply.json(
                    json -> {
                      json.writeArrayFieldStart("tables");
                      for (TableSchema table : tables) {
                        json.writeStartObject();
                        write(json, table, copyOf(table, lists));
                        json.writeEndObject();
                      }
                      json.writeEndArray();
                    }));
  }

  private static CompletableFuture<Reply> show(Request request, SiteApi site) {
    HealthRoutes.requireServing(site);
    String name = request.arguments().get(0);
    int limit = ListRoutes.pageSize(request);
    List<TableSchema> tables = site.tableSchemas();
    TableSchema table =
        TableSchema.named(name, tables).orElseThrow(() -> ListsApi.noSuchTable(name, tables));
    return site.lists(name, request.parameter("after").orElse(""), limit)
        .thenApply(
            lists ->
                Reply.json(
                    json -> {
                      SiteApi.ListCopy copy = copyOf(table, lists);
                      write(json, table, copy);
                      SiteListRoutes.writeVersions(json, copy);
                      TableRoutes.writeRows(json, table, copy.entries(), limit);
                    }));
  }

  private static SiteApi.ListCopy copyOf(TableSchema table, List<SiteApi.ListCopy> lists) {
    return lists.stream()
        .filter(list -> list.name().equals(table.name()))
        .findAny()
        .orElse(new SiteApi.ListCopy(table.name(), List.of(), List.of(), Map.of()));
  }

  private static void write(JsonGenerator json, TableSchema table, SiteApi.ListCopy copy)
      throws IOException {
    SiteListRoutes.writeLatest(json, copy);
    json.writeStringField("text", table.text());
  }
}
