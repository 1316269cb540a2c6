package dev.insitu.api.routes;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.insitu.api.http.Reply;
import dev.insitu.api.http.Route;
import dev.insitu.protocol.message.Overview;
import java.io.IOException;

/** Tells an administrator which rules and keys are costly to evaluate. */
final class CostRoutes {
  private CostRoutes() {}

  static Route of(CoordinatorApi coordinator) {
    return new Route(
        "GET",
        "/v1/costs",
        Route.Access.ADMINISTER,
        request ->
            coordinator
                .costs()
                .thenApplyAsync(costs -> Reply.json(json -> write(json, costs)), request.thread()));
  }

  private static void write(JsonGenerator json, Overview.Costs costs) throws IOException {
    json.writeArrayFieldStart("rules");
    for (Overview.RuleCost cost : costs.rules()) {
      json.writeStartObject();
      json.writeStringField("name", cost.rule());
      json.writeNumberField("work_ms", cost.workMs());
      json.writeNumberField("background_keys", cost.backgroundKeys());
      json.writeEndObject();
    }
    json.writeEndArray();
    json.writeArrayFieldStart("keys");
    for (Overview.CostlyKey key : costs.keys()) {
      json.writeStartObject();
      json.writeStringField("rule", key.rule());
      json.writeStringField("key", key.key());
      json.writeNumberField("events", key.events());
      json.writeNumberField("since", key.sinceMs());
      json.writeStringField("coordinator", key.coordinator());
      json.writeEndObject();
    }
    json.writeEndArray();
  }
}
