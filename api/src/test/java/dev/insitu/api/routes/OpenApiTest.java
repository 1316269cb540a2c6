package dev.insitu.api.routes;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import dev.insitu.api.http.HttpLimits;
import dev.insitu.api.http.HttpServer;
import dev.insitu.api.http.Route;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.PendingWindow;
import dev.insitu.protocol.proto.ActionOutcome;
import dev.insitu.rules.Event;
import dev.insitu.rules.Value;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Holds the document that coordinators serve against the routes, and against their answers. */
class OpenApiTest {
  private static final Map<String, String> ARGUMENTS =
      Map.of(
          "{node}",
          "s0a",
          "{stream}",
          "calls",
          "{name}",
          "two",
          "{entry}",
          "+1",
          "{key}",
          "+1",
          "{offset}",
          "0",
          "{id}",
          "try",
          "{team}",
          "west",
          "{case}",
          "1");

  private final FakeCoordinator coordinator = new FakeCoordinator();
  private final Map<String, HttpServer> servers;
  private final JsonNode document;

  OpenApiTest() throws IOException {
    HttpServer.Settings settings = TestClient.settings(HttpLimits.DEFAULT);
    servers =
        Map.of(
            "site", Api.forSite(settings, new FakeSite()),
            "coordinator", Api.forCoordinator(settings, coordinator));
    TestClient client = new TestClient(servers.get("coordinator"));
    document = new YAMLMapper().readTree(client.get("/console/openapi.yaml").body());
  }

  @AfterEach
  void stop() {
    servers.values().forEach(HttpServer::close);
  }

  @Test
  void listsEveryRouteWithItsNodesAndItsRightAndNoOther() {
    List<String> served = new ArrayList<>();
    servers.forEach(
        (role, server) ->
            server
                .routes()
                .forEach(
                    it -> served.add(describe(role, it.method(), it.pattern(), security(it)))));
    List<String> documented = new ArrayList<>();
    for (Map.Entry<String, JsonNode> path : document.get("paths").properties()) {
      for (Map.Entry<String, JsonNode> operation : path.getValue().properties()) {
        for (JsonNode role : operation.getValue().path("tags")) {
          JsonNode own = operation.getValue().get("x-security-at-" + role.asText());
          String security = (own != null ? own : operation.getValue().get("security")).toString();
          documented.add(describe(role.asText(), operation.getKey(), path.getKey(), security));
        }
      }
    }
    assertThat(documented).containsExactlyInAnyOrderElementsOf(served);
  }

  @Test
  void everyRouteTakesTheDocumentedQueryParametersAndRefusesAnyOther() {
    for (Map.Entry<String, HttpServer> node : servers.entrySet()) {
      String role = node.getKey();
      HttpServer server = node.getValue();
      TestClient client = new TestClient(server);
      for (Route route : server.routes()) {
        JsonNode operation = document.get("paths").get(route.pattern()).get(lower(route.method()));
        assertThat(operation.path("parameters").valueStream().map(this::resolve))
            .filteredOn(parameter -> parameter.get("in").asText().equals("query"))
            .filteredOn(parameter -> parameter.path("x-only").asText(role).equals(role))
            .map(parameter -> parameter.get("name").asText())
            .containsExactlyInAnyOrderElementsOf(route.query());
        List<String> mistakes = new ArrayList<>(List.of("form=1"));
        route.query().forEach(it -> mistakes.addAll(List.of(it + "=", it + "=1&" + it + "=2")));
        // These name the empty key.
        mistakes.removeAll(List.of("key=", "value="));
        for (String query : mistakes) {
          String path = route.pattern().replaceAll("[{}]", "") + "?" + query;
          TestClient.Answer answer = client.call(route.method(), path, "");
          assertThat(answer.status()).as(path).isEqualTo(400);
          assertThat(answer.json().get("detail").asText()).contains("query parameter");
        }
      }
    }
  }

  /** A generator needs both. {@code tools/test-generated-client} tries one. */
  @Test
  void everyOperationHasItsOwnIdAndEveryBodyASchema() {
    assertThat(document.get("paths").findParents("tags"))
        .map(operation -> operation.path("operationId").asText())
        .doesNotContain("")
        .doesNotHaveDuplicates();
    assertThat(document.findValues("content").stream().flatMap(JsonNode::valueStream))
        .allMatch(body -> body.has("schema"));
  }

  @Test
  void describesEveryFieldOfEveryAnswer() {
    Event call = new Event(100, "s0", List.of(new Value.Text("+1"), new Value.Chance(0.9)));
    List<Command.Exhibit> evidence = List.of(new Command.Exhibit(7, call));
    coordinator.publish(
        List.of(
            new Command.Alert(
                    false, "two", 1, "calls", "+1", 100, 0.8, 2, 3, List.of("s1"), evidence)
                .withAction(ActionOutcome.newBuilder().setList("two").setExpiresMs(9).build()),
            new Command.Gap("s1", 1, 2, 3)));
    coordinator.windows.add(new PendingWindow("two", "+1", 100, 0.5, List.of("s1")));

    servers.forEach(
        (role, server) ->
            server.routes().stream()
                .filter(route -> route.pattern().startsWith("/v1/"))
                .forEach(route -> checkAnswer(new TestClient(server), route)));
  }

  private void checkAnswer(TestClient client, Route route) {
    String path = route.pattern();
    for (Map.Entry<String, String> argument : ARGUMENTS.entrySet()) {
      path = path.replace(argument.getKey(), argument.getValue());
    }
    String body =
        path.endsWith("events")
            ? "caller,premium\n+1,0.9\n"
            : path.startsWith("/v1/streams")
                ? FakeNode.CALLS.text()
                : FakeCoordinator.TWO_PREMIUM_CALLS;
    path += route.query().contains("column") ? "?column=caller&value=+1" : "";
    TestClient.Answer answer = client.call(route.method(), path, body, "Content-Type", "text/csv");
    JsonNode responses =
        document.get("paths").get(route.pattern()).get(lower(route.method())).get("responses");
    JsonNode response = resolve(responses.get(answer.status() == 200 ? "200" : "default"));
    check(
        path,
        answer.json(),
        response.get("content").get(answer.header("Content-Type")).get("schema"));
  }

  private void check(String place, JsonNode value, JsonNode reference) {
    assertThat(reference).as("the schema of " + place).isNotNull();
    JsonNode schema = resolve(reference);
    JsonNode types = schema.path("type");
    boolean fits =
        (types.isArray() ? types.valueStream() : Stream.of(types))
            .anyMatch(type -> fits(value, type.asText(), schema));
    assertThat(fits).as("%s is %s, for %s", place, value, schema).isTrue();
    if (value.isArray()) {
      value.forEach(item -> check(place + "[]", item, schema.get("items")));
    }
    for (Map.Entry<String, JsonNode> field : value.properties()) {
      JsonNode known = schema.get("properties").get(field.getKey());
      if (known != null || !schema.has("additionalProperties")) {
        check(place + "." + field.getKey(), field.getValue(), known);
      }
    }
  }

  private static boolean fits(JsonNode value, String type, JsonNode schema) {
    return switch (type) {
      case "object" -> schema.path("required").valueStream().allMatch(it -> value.has(it.asText()));
      case "array" -> value.isArray();
      case "string" -> value.isTextual();
      case "integer" -> value.isIntegralNumber();
      case "number" -> value.isNumber();
      case "boolean" -> value.isBoolean();
      case "null" -> value.isNull();
      default -> schema.path("enum").valueStream().anyMatch(value::equals);
    };
  }

  private JsonNode resolve(JsonNode node) {
    return node.has("$ref") ? document.at(node.get("$ref").asText().substring(1)) : node;
  }

  private static String security(Route route) {
    return switch (route.access()) {
      case ANYONE -> "[]";
      case ANY_TOKEN -> "[{\"token\":[]}]";
      default -> "[{\"token\":[\"%s\"]}]".formatted(lower(route.access().name()));
    };
  }

  private static String describe(String role, String method, String path, String security) {
    return String.join(" ", role, lower(method), path, security);
  }

  private static String lower(String word) {
    return word.toLowerCase(Locale.ROOT);
  }
}
