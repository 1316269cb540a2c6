package dev.insitu.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.insitu.cli.Output;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "force-vote",
    description = {
      "Lets a restarted member vote although another is down. This can lose saved data.",
      "",
      ForceVoteCommand.RISK
    })
public final class ForceVoteCommand implements Callable<Integer> {
  static final String RISK =
      "The member can't prove that its disk is current. If it is not, whatever was acknowledged"
          + " while the third member lagged is now only on the absent one, and will be lost for"
          + " good. Starting the absent member on its own disk loses nothing. If you go on, make"
          + " sure that it is stopped, and give it an empty disk before it returns.";

  @Mixin Target target;

  @Mixin Output output;

  @Parameters(
      paramLabel = "NODE",
      description = "The member that says it is waiting. With --url, give that member's address.")
  private String node = "";

  @Option(names = "--accept-data-loss", description = "Without this, nothing is done.")
  private boolean accepted;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!accepted) {
      throw new IllegalArgumentException(RISK + " To go on, add --accept-data-loss");
    }
    JsonNode answer =
        target.node(node).call("POST", "/v1/nodes/" + Nodes.segment(node) + "/force-vote", "");
    output.result(answer, () -> output.line(node + " votes without the absent members"));
    return 0;
  }
}
