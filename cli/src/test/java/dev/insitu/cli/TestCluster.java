package dev.insitu.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.insitu.cli.client.Nodes;
import dev.insitu.lab.cluster.ClusterSpec;
import dev.insitu.lab.cluster.LocalCluster;
import dev.insitu.lab.cluster.LocalNode;
import dev.insitu.protocol.catalog.Plan;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Real processes with the example rules, driven through the command line. */
record TestCluster(Path folder, LocalCluster processes) {
  static final int SITES = 3;
  static final long TIMEOUT_MS = 60_000;
  static final Path RULES = Path.of("../examples/rules.sql");

  static TestCluster up(Path folder) throws IOException {
    ClusterSpec shape = new ClusterSpec(SITES, RULES, Plan.ADAPTIVE);
    return new TestCluster(folder, LocalCluster.up(folder, shape, System.err::println));
  }

  /** With these rules instead. They and the cluster's own folder lie under the root. */
  static TestCluster up(Path root, int sites, String rules) throws IOException {
    Path folder = root.resolve("cluster");
    ClusterSpec shape =
        new ClusterSpec(sites, Files.writeString(root.resolve("rules.sql"), rules), Plan.ADAPTIVE);
    return new TestCluster(folder, LocalCluster.up(folder, shape, System.err::println));
  }

  Run attempt(Object... arguments) {
    return Run.insitu(Stream.concat(Stream.of(arguments), Stream.of("--dir", folder)).toArray());
  }

  Run run(Object... arguments) {
    Run run = attempt(arguments);
    assertThat(run.exitCode()).as(run.err()).isZero();
    return run;
  }

  Nodes coordinators() throws IOException {
    List<String> urls = nodes(null).stream().map(LocalNode::url).toList();
    return new Nodes(urls, processes.token(), null);
  }

  /** The members of a site, or for null the coordinators. */
  List<LocalNode> nodes(String site) throws IOException {
    return processes.nodes().stream().filter(node -> Objects.equals(node.site(), site)).toList();
  }

  Nodes node(String name) throws IOException {
    return new Nodes(List.of(processes.node(name).url()), processes.token(), null);
  }

  Path file(String name, String content) throws IOException {
    return Files.writeString(folder.resolve(name), content);
  }

  List<JsonNode> alerts(String rule) throws IOException {
    List<JsonNode> records = new ArrayList<>();
    for (String line : run("alerts", "--rule", rule, "--json").out().lines().toList()) {
      records.add(Output.JSON.readTree(line));
    }
    return records;
  }

  List<String> alertedKeys(String rule) throws IOException {
    return alerts(rule).stream()
        .filter(record -> record.path("type").asText().equals("alert"))
        .map(alert -> alert.get("key").asText())
        .toList();
  }

  void awaitAlerts(String rule, String... keys) throws Exception {
    await(() -> alertedKeys(rule).size() >= keys.length);
    assertThat(alertedKeys(rule)).containsExactly(keys);
  }

  void assertRefused(String method, String path, String body, int status, String detail)
      throws Exception {
    HttpResponse<String> answer =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .build()
            .send(
                HttpRequest.newBuilder(URI.create(nodes(null).get(1).url() + path))
                    .header("Authorization", "Bearer " + processes.token())
                    .method(method, HttpRequest.BodyPublishers.ofString(body))
                    .build(),
                HttpResponse.BodyHandlers.ofString());
    assertThat(answer.body()).contains(detail);
    assertThat(answer.statusCode()).isEqualTo(status);
  }

  /** Waits until the condition holds, or patience ends. The caller asserts what must be so. */
  static void await(Callable<Boolean> condition) throws Exception {
    long limitNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(TIMEOUT_MS);
    while (!condition.call() && System.nanoTime() < limitNanos) {
      Thread.sleep(250);
    }
  }
}
