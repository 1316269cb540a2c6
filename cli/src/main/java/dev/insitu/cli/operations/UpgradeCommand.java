package dev.insitu.cli.operations;

import com.fasterxml.jackson.databind.JsonNode;
import dev.insitu.cli.Failures;
import dev.insitu.cli.Output;
import dev.insitu.cli.client.Nodes;
import dev.insitu.cli.client.Target;
import dev.insitu.protocol.cluster.FeatureLevel;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "upgrade",
    description = {
      "Shows each node's build, and raises the cluster's feature level if all builds have the new one.",
      "",
      "Until then a node can go back to its earlier build, and afterwards it can't. Exits with 3 if the level has to stay."
    })
public final class UpgradeCommand implements Callable<Integer> {
  private static final String PATH = "/v1/upgrade";

  /** How long the nodes that answer get to learn the new level. */
  private static final Duration PATIENCE = Duration.ofSeconds(15);

  private static final long POLL_MS = 250;

  @Mixin Target target;

  @Mixin Output output;

  @Option(
      names = "--dry-run",
      description = "Only shows the builds, and whether the level can be raised.")
  private boolean dryRun;

  // Lets the level rise while a machine is down. It is off because a node that returns with an
  // older
  // build can't follow the cluster. Turn it on for a node that will get the new build before it
  // starts. The gain is that one machine holds up no others. See journal/feature-level.md.
  @Option(
      names = "--without",
      paramLabel = "NAME",
      split = ",",
      description =
          "Nodes or sites that do not answer, and that you will upgrade before they return.")
  private List<String> excused = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Nodes coordinators = target.coordinators();
    JsonNode before = askNewestCoordinator(coordinators);
    String obstacle = before.path("obstacle").asText();
    if (isAtNewest(before)) {
      return show(
          before,
          "The cluster is at feature level %s, the newest.".formatted(before.get("level")),
          0);
    } else if (dryRun) {
      return obstacle.isEmpty()
          ? show(
              before,
              "The cluster is at feature level %s, and can go to %s."
                  .formatted(before.get("level"), before.get("newest_level")),
              0)
          : show(
              before,
              "The cluster stays at feature level %s: first %s."
                  .formatted(before.get("level"), obstacle),
              Failures.FOUND_WANTING);
    }
    try {
      coordinators.call(
          "POST",
          excused.isEmpty() ? PATH : PATH + "?without=" + Nodes.segment(String.join(",", excused)),
          "");
    } catch (Nodes.Refused refused) {
      if (refused.problem.path("status").asInt() != 409) {
        throw refused;
      }
      return show(
          before,
          "T" + refused.problem.path("detail").asText().substring(1) + ".",
          Failures.FOUND_WANTING);
    }
    JsonNode after = awaitNodes(coordinators);
    return show(
        after,
        "The cluster is now at feature level %s.".formatted(after.get("level"))
            + (areAllAtLevel(after)
                ? ""
                : " The nodes that have yet to learn it will do so by themselves."),
        0);
  }

  /**
   * Leaves that coordinator preferred. One of an older build may know no newer level, or not even
   * the call.
   */
  private static JsonNode askNewestCoordinator(Nodes coordinators)
      throws IOException, InterruptedException {
    for (int tried = 0; tried < coordinators.size(); tried++, coordinators.preferNext()) {
      try {
        JsonNode answer = coordinators.get(PATH);
        if (answer.get("newest_level").asInt() >= FeatureLevel.NEWEST.number()) {
          return answer;
        }
      } catch (Nodes.Refused refused) {
        if (refused.problem.path("status").asInt() != 404) {
          throw refused;
        }
      }
    }
    throw new IOException(
        "no coordinator that runs %s or later has answered; restart the nodes with this build first"
            .formatted(FeatureLevel.NEWEST.firstBuild()));
  }

  private static JsonNode awaitNodes(Nodes coordinators) throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    JsonNode answer = coordinators.get(PATH);
    while (!areAllAtLevel(answer) && System.nanoTime() - startNanos < PATIENCE.toNanos()) {
      Thread.sleep(POLL_MS);
      answer = coordinators.get(PATH);
    }
    return answer;
  }

  private static boolean isAtNewest(JsonNode answer) {
    return answer.get("level").equals(answer.get("newest_level"));
  }

  private static boolean areAllAtLevel(JsonNode answer) {
    return answer
        .get("nodes")
        .valueStream()
        .allMatch(node -> !node.has("level") || node.get("level").equals(answer.get("level")));
  }

  private int show(JsonNode answer, String verdict, int exitCode) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("NODE", "OF", "STATE", "BUILD", "LEVEL", "CAN GO TO"));
    for (JsonNode node : answer.get("nodes")) {
      rows.add(
          List.of(
              node.get("name").asText(),
              node.get("group").asText(),
              node.get("state").asText().replace('_', ' '),
              node.path("build").asText("unknown"),
              node.path("level").asText("-"),
              node.path("newest_level").asText("-")));
    }
    output.result(
        answer,
        () -> {
          output.table(rows);
          output.line("");
          output.line(verdict);
        });
    return exitCode;
  }
}
