package dev.insitu.cli.operations;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.insitu.cli.Output;
import dev.insitu.cli.client.Nodes;
import dev.insitu.cli.client.Target;
import dev.insitu.host.config.Secrets;
import dev.insitu.host.config.Tokens;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "token",
    description = "Adds, lists and revokes tokens. Every reachable node follows within 5 s.",
    subcommands = {TokenCommand.Add.class, TokenCommand.ListAll.class, TokenCommand.Revoke.class})
public final class TokenCommand {
  private static final String PATH = "/v1/tokens";

  private TokenCommand() {}

  @Command(
      name = "add",
      description =
          "Makes a token for a user or a program, and prints it. It can't be shown again.")
  static final class Add implements Callable<Integer> {
    @Mixin Target target;

    @Mixin Output output;

    @Parameters(paramLabel = "USER", description = "The name that 'insitu audit' will show.")
    private String user;

    @Option(
        names = "--role",
        required = true,
        paramLabel = "ROLE",
        description =
            "ingest, lookup, or one of metrics, read, cases, rules and administer, of which each includes those before it.")
    private String role;

    @Option(
        names = "--site",
        paramLabel = "SITE",
        description = "Only the members of this site take it.")
    private @Nullable String site;

    @Override
    public Integer call() throws IOException, InterruptedException {
      String secret = Secrets.newNamedToken();
      ObjectNode body =
          Output.JSON
              .createObjectNode()
              .put("user", user)
              .put("role", role)
              .put("sha256", Tokens.hexDigestOf(secret));
      if (site != null) {
        body.put("site", site);
      }
      ObjectNode added = (ObjectNode) target.coordinators().change("POST", PATH, body.toString());
      output.result(added.put("token", secret), () -> output.line(secret));
      return 0;
    }
  }

  @Command(name = "list", description = "Shows all tokens, but none of their secrets.")
  static final class ListAll implements Callable<Integer> {
    @Mixin Target target;

    @Mixin Output output;

    @Override
    public Integer call() throws IOException, InterruptedException {
      return show(target.coordinators().get(PATH), output);
    }
  }

  @Command(name = "revoke", description = "Ends a token for good, also one of the deployment file.")
  static final class Revoke implements Callable<Integer> {
    @Mixin Target target;

    @Mixin Output output;

    @Parameters(paramLabel = "NAME", description = "A token's id, or a user for all of theirs.")
    private String name;

    @Override
    public Integer call() throws IOException, InterruptedException {
      return show(
          target.coordinators().change("DELETE", PATH + "/" + Nodes.segment(name), ""), output);
    }
  }

  private static int show(JsonNode answer, Output output) {
    if (output.isJson()) {
      output.results(answer.path("tokens"), JsonNode::toString);
      return 0;
    }
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("ID", "USER", "ROLE", "SITE", "ADDED", "REVOKED"));
    for (JsonNode token : answer.path("tokens")) {
      rows.add(
          List.of(
              token.path("id").asText(),
              token.path("user").asText(),
              token.path("role").asText(),
              token.path("site").asText(),
              timeOf(token.path("added_at")),
              timeOf(token.path("revoked_at"))));
    }
    output.table(rows);
    return 0;
  }

  private static String timeOf(JsonNode time) {
    return time.isNumber() ? Output.time(time.asLong()) : "";
  }
}
