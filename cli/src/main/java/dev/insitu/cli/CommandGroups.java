package dev.insitu.cli;

import java.util.LinkedHashMap;
import java.util.Map;
import picocli.CommandLine.Help;

/** Lists the commands under headings. A command is in the group of the one before it. */
final class CommandGroups {
  /** By the command that begins the group. */
  private static final Map<String, String> HEADINGS =
      Map.of(
          "help", "Getting started",
          "send", "Events and rules",
          "alerts", "Alerts and cases",
          "status", "Running a cluster",
          "login", "Access",
          "traffic", "The lab: simulations, benchmarks and fault tests");

  private CommandGroups() {}

  static String render(Help help) {
    Map<String, Map<String, Help>> groups = new LinkedHashMap<>();
    String heading = "";
    for (Map.Entry<String, Help> command : help.subcommands().entrySet()) {
      heading = HEADINGS.getOrDefault(command.getKey(), heading);
      groups
          .computeIfAbsent(heading, unused -> new LinkedHashMap<>())
          .put(command.getKey(), command.getValue());
    }
    StringBuilder text = new StringBuilder();
    groups.forEach(
        (name, commands) ->
            text.append(help.createHeading("%n%s:%n", name)).append(help.commandList(commands)));
    return text.toString();
  }
}
