package dev.insitu.api.routes;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.insitu.api.http.Problem;
import dev.insitu.api.http.Reply;
import dev.insitu.api.http.Request;
import dev.insitu.api.http.Route;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.list.Change;
import dev.insitu.protocol.proto.ListVersion;
import dev.insitu.site.list.SiteLists;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Shows which version of a list a site tests each event against, and what that holds. */
final class SiteListRoutes {
  private SiteListRoutes() {}

  static List<Route> of(SiteApi site) {
    return List.of(
        new Route("GET", "/v1/lists", Route.Access.READ, request -> all(site)),
        new Route("GET", ListRoutes.PATH, Route.Access.READ, request -> show(request, site))
            .withQuery("after", "limit"),
        lookup(site));
  }

  static Route lookup(SiteApi site) {
    return new Route(
            "GET",
            ListRoutes.PATH + "/{entry}",
            Route.Access.LOOKUP,
            request -> find(request, site))
        .withQuery("prefix");
  }

  private static CompletableFuture<Reply> find(Request request, SiteApi site) {
    String list = request.arguments().get(0);
    return site.findEntry(list, request.arguments().get(1), request.flag("prefix"))
        .thenApply(
            found -> {
              if (found.entry().isEmpty()) {
                return noSuchEntry(list, found.version()).reply();
              }
              return Reply.json(
                  json -> {
                    json.writeStringField("entry", found.entry().get().text());
                    ListRoutes.write(json, found.version());
                  });
            });
  }

  private static Problem noSuchEntry(String list, ListVersion version) {
    return version.getNumber() == 0
        ? Problem.notFound("this site has no entries of a list named " + list).with("version", 0)
        : Problem.notFound("the list " + list + " has no such entry")
            .with("version", version.getNumber())
            .with("changed_at", version.getChangedMs());
  }

  private static CompletableFuture<Reply> all(SiteApi site) {
    HealthRoutes.requireServing(site);
    return site.lists("", "", 0)
        .thenApply(
            lists ->
                Reply.json(
                    json -> {
                      json.writeArrayFieldStart("lists");
                      for (SiteApi.ListCopy list : lists) {
                        json.writeStartObject();
                        writeLatest(json, list);
                        json.writeEndObject();
                      }
                      json.writeEndArray();
                    }));
  }

  private static CompletableFuture<Reply> show(Request request, SiteApi site) {
    HealthRoutes.requireServing(site);
    String name = request.arguments().get(0);
    int limit = ListRoutes.pageSize(request);
    return site.lists(name, request.parameter("after").orElse(""), limit)
        .thenApply(
            lists -> {
              SiteApi.ListCopy list =
                  lists.stream()
                      .filter(it -> it.name().equals(name))
                      .findFirst()
                      .orElseThrow(
                          () -> Problem.notFound("this site knows of no list named " + name));
              return Reply.json(
                  json -> {
                    writeLatest(json, list);
                    writeVersions(json, list);
                    if (limit > 0) {
                      writeEntries(json, list, limit);
                    }
                  });
            });
  }

  static void writeLatest(JsonGenerator json, SiteApi.ListCopy list) throws IOException {
    json.writeStringField("name", list.name());
    write(
        json,
        list.versions().isEmpty()
            ? new SiteLists.Version(ListVersion.getDefaultInstance(), 0)
            : list.versions().get(list.versions().size() - 1));
  }

  static void writeVersions(JsonGenerator json, SiteApi.ListCopy list) throws IOException {
    json.writeArrayFieldStart("versions");
    for (SiteLists.Version version : list.versions()) {
      json.writeStartObject();
      write(json, version);
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  private static void write(JsonGenerator json, SiteLists.Version version) throws IOException {
    ListRoutes.write(json, version.version());
    json.writeNumberField("seq", version.seq());
    if (version.expiredByMs() > Time.MIN_TIME) {
      json.writeNumberField("expired_by", version.expiredByMs());
    }
  }

  private static void writeEntries(JsonGenerator json, SiteApi.ListCopy list, int limit)
      throws IOException {
    List<String> entries = list.entries().stream().map(Change::text).toList();
    json.writeArrayFieldStart("entries");
    for (String entry : entries) {
      json.writeStartObject();
      json.writeStringField("entry", entry);
      if (list.expiries().containsKey(entry)) {
        json.writeNumberField("expires_at", list.expiries().get(entry));
      }
      json.writeEndObject();
    }
    json.writeEndArray();
    if (entries.size() == limit) {
      json.writeStringField("next", entries.get(limit - 1));
    }
  }
}
