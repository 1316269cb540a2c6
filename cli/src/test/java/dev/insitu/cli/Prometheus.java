package dev.insitu.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import dev.insitu.cli.client.Nodes;
import dev.insitu.cli.client.Query;
import dev.insitu.lab.cluster.LocalNode;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;

/** A real Prometheus, which scrapes a cluster every second and evaluates the example alarms. */
final class Prometheus implements AutoCloseable {
  private static final Path EXAMPLES = Path.of("../examples").toAbsolutePath();

  private final Process process;
  private final Nodes api;

  Prometheus(Path folder, List<LocalNode> nodes, String token) throws IOException {
    Object targets =
        nodes.stream()
            .map(
                node ->
                    Map.of(
                        "targets",
                        List.of(URI.create(node.url()).getAuthority()),
                        "labels",
                        Map.of("group", Objects.requireNonNullElse(node.site(), "coordinators"))))
            .toList();
    Path settings = Files.createDirectories(folder).resolve("prometheus.yaml");
    new YAMLMapper()
        .writeValue(
            settings.toFile(),
            Map.of(
                "global", Map.of("scrape_interval", "1s", "evaluation_interval", "1s"),
                "rule_files", List.of(EXAMPLES.resolve("prometheus-alerts.yaml").toString()),
                "scrape_configs",
                    List.of(
                        Map.of(
                            "job_name",
                            "insitu",
                            "authorization",
                            Map.of("credentials", token),
                            "static_configs",
                            targets))));
    String address;
    try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = "127.0.0.1:" + free.getLocalPort();
    }
    process =
        new ProcessBuilder(
                "prometheus",
                "--config.file=" + settings,
                "--storage.tsdb.path=" + folder.resolve("data"),
                "--web.listen-address=" + address)
            .redirectErrorStream(true)
            .redirectOutput(folder.resolve("log").toFile())
            .start();
    api = new Nodes(List.of("http://" + address), "none", null);
  }

  static boolean isInstalled() {
    return Stream.of(System.getenv("PATH").split(File.pathSeparator, -1))
        .anyMatch(folder -> Files.isExecutable(Path.of(folder, "prometheus")));
  }

  static List<String> queriesOfTheDashboard() throws IOException {
    return Output.JSON
        .readTree(EXAMPLES.resolve("grafana-dashboard.json").toFile())
        .findValuesAsText("expr")
        .stream()
        .map(query -> query.replace("$__rate_interval", "5m"))
        .toList();
  }

  List<Double> values(String query) throws IOException, InterruptedException {
    return api.get(Query.NONE.with("query", query).on("/api/v1/query"))
        .at("/data/result")
        .valueStream()
        .map(series -> Double.valueOf(series.at("/value/1").asText()))
        .toList();
  }

  List<JsonNode> alarms() throws IOException, InterruptedException {
    return api.get("/api/v1/rules").at("/data/groups/0/rules").valueStream().toList();
  }

  /** The states are inactive, pending and firing. */
  void awaitAlarm(String name, String... states) throws Exception {
    Callable<Boolean> isSo =
        () ->
            alarms().stream()
                .anyMatch(
                    it ->
                        it.get("name").asText().equals(name)
                            && it.get("health").asText().equals("ok")
                            && List.of(states).contains(it.get("state").asText()));
    Caller.await(isSo);
    assertThat(isSo.call()).as("%s is %s", name, List.of(states)).isTrue();
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
