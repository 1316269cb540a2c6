package dev.insitu.api.routes;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.insitu.api.http.Reply;
import dev.insitu.api.http.Route;
import dev.insitu.host.config.Right;
import dev.insitu.ingest.Json;

/** Tells a caller who the cluster takes them for. */
final class CallerRoute {
  private CallerRoute() {}

  static Route route() {
    return new Route(
        "GET",
        "/v1/me",
        Route.Access.ANY_TOKEN,
        request ->
            completedFuture(
                Reply.json(
                    json -> {
                      json.writeStringField("user", request.caller().user());
                      Json.writeNames(
                          json,
                          "rights",
                          request.caller().rights().stream().sorted().map(Right::word).toList());
                    })));
  }
}
