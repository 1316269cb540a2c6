package dev.insitu.cli.operations;

import com.fasterxml.jackson.databind.JsonNode;
import dev.insitu.cli.Failures;
import dev.insitu.cli.Output;
import dev.insitu.cli.client.Nodes;
import dev.insitu.cli.client.Target;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "standby",
    description =
        "Says whether a standby team is warm. Exits with 3 if it is not, or if a member has yet to join.")
public final class StandbyCommand implements Callable<Integer> {
  private static final String PATH = "/v1/standby";
  private static final long POLL_MS = 250;

  @Mixin Target target;

  @Mixin Output output;

  @Option(
      names = "--wait",
      paramLabel = "SECONDS",
      description = "Waits up to so long for that, as between the steps of a rolling restart.")
  private int waitSeconds;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (waitSeconds < 0) {
      throw new IllegalArgumentException("--wait can't be negative");
    }
    long endNanos = System.nanoTime() + Duration.ofSeconds(waitSeconds).toNanos();
    Nodes coordinators = target.coordinators();
    JsonNode standby = coordinators.get(PATH);
    while (!isSettled(standby) && !is(standby, "off") && System.nanoTime() - endNanos < 0) {
      Thread.sleep(POLL_MS);
      standby = coordinators.get(PATH);
    }
    show(standby, output);
    return isSettled(standby) ? 0 : Failures.FOUND_WANTING;
  }

  private static boolean isSettled(JsonNode standby) {
    return is(standby, "warm") && standby.get("joining").isEmpty();
  }

  private static boolean is(JsonNode standby, String state) {
    return standby.get("state").asText().equals(state);
  }

  private static void show(JsonNode standby, Output output) {
    output.result(
        standby,
        () ->
            output.line(
                "The coordinators at %s are active. %s"
                    .formatted(standby.get("active").asText(), sentence(standby))));
  }

  static String sentence(JsonNode standby) {
    List<String> joining = standby.get("joining").valueStream().map(JsonNode::asText).toList();
    String detail = standby.get("detail").asText();
    return Character.toUpperCase(detail.charAt(0))
        + detail.substring(1)
        + (joining.isEmpty() ? "." : ". Yet to join: " + String.join(", ", joining) + ".");
  }

  @Command(
      name = "hand-over",
      description =
          "Has the standby team take over from the active one. Exits with 3, and changes nothing, unless it is warm.")
  public static final class HandOver implements Callable<Integer> {
    @Mixin Target target;

    @Mixin Output output;

    @Parameters(
        arity = "0..1",
        paramLabel = "TEAM",
        description = "Does it only if this team is the active one.")
    private @Nullable String team;

    @Override
    public Integer call() throws IOException, InterruptedException {
      Nodes coordinators = target.coordinators();
      String from = team != null ? team : coordinators.get(PATH).get("active").asText();
      try {
        JsonNode after =
            coordinators.call("POST", "/v1/teams/" + Nodes.segment(from) + "/hand-over", "");
        output.result(
            after,
            () ->
                output.line(
                    "The coordinators at " + after.get("active").asText() + " are active."));
        return 0;
      } catch (Nodes.Refused refused) {
        if (refused.problem.path("status").asInt() != 409) {
          throw refused;
        }
        output.result(refused.problem, () -> output.line(refused.getMessage() + "."));
        return Failures.FOUND_WANTING;
      }
    }
  }
}
