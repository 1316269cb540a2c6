package dev.insitu.cli.operations;

import com.fasterxml.jackson.databind.JsonNode;
import dev.insitu.cli.Output;
import dev.insitu.cli.client.Nodes;
import dev.insitu.cli.client.Target;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "force-vote",
    description = {
      "Lets a member go on without an absent member or a lost disk. This can lose saved data.",
      "",
      ForceVoteCommand.RISK
    })
public final class ForceVoteCommand implements Callable<Integer> {
  static final String RISK =
      "Acknowledged data that only absent members or lost disks hold will be gone for good. The"
          + " alert log gets a gap record, and a site's event numbers skip ahead. Starting the other"
          + " members on the disks that they last ran on loses nothing. If you go on, make sure that"
          + " any absent member is stopped, and give it an empty disk before it returns.";

  @Mixin Target target;

  @Mixin Output output;

  @Parameters(
      paramLabel = "NODE",
      description = "The member that says it is waiting. With --url, give that member's address.")
  private String node = "";

  // Lets a group that waits for a lost member or disk go on. It is off because acknowledged data
  // may be gone with that disk. Turn it on only when the disk can't be brought back. The gain is
  // the end of an outage, which was not measured. See journal/accepting-a-loss.md.
  @Option(names = "--accept-data-loss", description = "Without this, nothing is done.")
  private boolean accepted;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!accepted) {
      throw new IllegalArgumentException(RISK + " To go on, add --accept-data-loss");
    }
    JsonNode answer =
        target.node(node).call("POST", "/v1/nodes/" + Nodes.segment(node) + "/force-vote", "");
    output.result(answer, () -> output.line(node + " goes on without what is lost"));
    return 0;
  }
}
