package dev.insitu.cli.operations;

import com.fasterxml.jackson.databind.JsonNode;
import dev.insitu.cli.Output;
import dev.insitu.cli.client.Nodes;
import dev.insitu.cli.client.Target;
import dev.insitu.host.config.ConnectorSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "connectors",
    description = "Sets the cluster's webhooks and Kafka topics. No node needs a restart.")
public final class ConnectorsCommand {
  private static final String PATH = "/v1/connectors";

  @Command(
      description =
          "Sets a connector, or replaces all its settings. Its secrets can't be shown again.")
  void put(
      @Mixin Target target,
      @Mixin Output output,
      @Parameters(paramLabel = "NAME") String name,
      @Parameters(paramLabel = "FILE", description = "Its settings, in JSON. It may be /dev/stdin.")
          Path file)
      throws IOException, InterruptedException {
    String settings = ConnectorSettings.read(name, file).json();
    JsonNode put = target.coordinators().change("PUT", pathOf(name), settings);
    output.result(put, () -> print(output, List.of(put)));
  }

  @Command(description = "Shows all connectors, but none of their secrets.")
  void list(@Mixin Target target, @Mixin Output output) throws IOException, InterruptedException {
    JsonNode all = target.coordinators().get(PATH);
    output.result(all, () -> print(output, all.get("connectors").valueStream().toList()));
  }

  @Command(description = "Shows one connector's settings, without its secrets.")
  void show(
      @Mixin Target target, @Mixin Output output, @Parameters(paramLabel = "NAME") String name)
      throws IOException, InterruptedException {
    JsonNode one = target.coordinators().get(pathOf(name));
    output.result(one, () -> output.file(one.get("settings").toPrettyString()));
  }

  @Command(description = "Stops a connector, also one that a node's file still has.")
  void delete(
      @Mixin Target target, @Mixin Output output, @Parameters(paramLabel = "NAME") String name)
      throws IOException, InterruptedException {
    JsonNode deleted = target.coordinators().change("DELETE", pathOf(name), "");
    output.result(deleted, () -> output.line(name + " is deleted"));
  }

  private static String pathOf(String name) {
    return PATH + "/" + Nodes.segment(name);
  }

  private static void print(Output output, List<JsonNode> connectors) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("CONNECTOR", "TYPE", "SITE", "URL OR TOPIC", "CHANGED", "FROM"));
    for (JsonNode connector : connectors) {
      JsonNode settings = connector.get("settings");
      rows.add(
          List.of(
              connector.get("name").asText(),
              settings.get("type").asText(),
              settings.path("site").asText("-"),
              settings.path("url").asText(settings.path("topic").asText()),
              Output.time(connector.get("changed_at").asLong()),
              connector.get("from_file").asBoolean() ? "node.json" : "put"));
    }
    output.table(rows);
  }
}
