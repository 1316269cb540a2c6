package dev.insitu.api.routes;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.insitu.api.http.Problem;
import dev.insitu.api.http.Reply;
import dev.insitu.api.http.Request;
import dev.insitu.api.http.Route;
import dev.insitu.host.config.ConfigException;
import dev.insitu.host.config.ConnectorSettings;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Sets, shows and deletes the cluster's connectors. */
final class ConnectorRoutes {
  private static final String PATH = "/v1/connectors/{name}";

  private final CoordinatorApi coordinator;

  ConnectorRoutes(CoordinatorApi coordinator) {
    this.coordinator = coordinator;
  }

  List<Route> routes() {
    return List.of(
        new Route("GET", "/v1/connectors", Route.Access.ADMINISTER, this::all),
        new Route("GET", PATH, Route.Access.ADMINISTER, this::show),
        new Route("PUT", PATH, Route.Access.ADMINISTER, this::put),
        new Route("DELETE", PATH, Route.Access.ADMINISTER, this::delete));
  }

  private CompletableFuture<Reply> all(Request request) {
    return coordinator
        .connectors()
        .all()
        .thenApply(
            all ->
                Reply.json(
                    json -> {
                      json.writeArrayFieldStart("connectors");
                      for (ConnectorsApi.Listed connector : all) {
                        json.writeStartObject();
                        write(json, connector);
                        json.writeEndObject();
                      }
                      json.writeEndArray();
                    }));
  }

  private CompletableFuture<Reply> show(Request request) {
    String name = request.arguments().get(0);
    return coordinator
        .connectors()
        .all()
        .thenApply(all -> all.stream().filter(it -> it.name().equals(name)).findAny())
        .thenApply(found -> reply(found.orElseThrow(() -> ConnectorsApi.noSuchConnector(name))));
  }

  private CompletableFuture<Reply> put(Request request) {
    String name = request.arguments().get(0);
    if (!ConnectorSettings.isName(name)) {
      throw Problem.badRequest(
          "a connector's name has up to 400 letters, digits, '_', '-' and '.'");
    } else if (request.body().length > ConnectorSettings.MOST_BYTES) {
      throw Problem.tooLarge(
          "a connector's settings have at most " + ConnectorSettings.MOST_BYTES + " bytes");
    }
    try {
      return coordinator
          .connectors()
          .put(ConnectorSettings.parse(name, request.body()), ChangeRequest.of(request))
          .thenApply(ConnectorRoutes::reply);
    } catch (ConfigException mistake) {
      throw Problem.badRequest(
          String.valueOf(mistake.getMessage()).replaceFirst("\\R *hint:", ";"));
    }
  }

  private CompletableFuture<Reply> delete(Request request) {
    String name = request.arguments().get(0);
    return coordinator
        .connectors()
        .delete(name, ChangeRequest.of(request))
        .thenApply(deleted -> Reply.json(json -> json.writeStringField("name", name)));
  }

  private static Reply reply(ConnectorsApi.Listed connector) {
    return Reply.json(json -> write(json, connector));
  }

  private static void write(JsonGenerator json, ConnectorsApi.Listed connector) throws IOException {
    json.writeStringField("name", connector.name());
    json.writeNumberField("changed_at", connector.changedMs());
    json.writeBooleanField("from_file", connector.fromFile());
    json.writeFieldName("settings");
    json.writeRawValue(connector.shown().toString());
  }
}
