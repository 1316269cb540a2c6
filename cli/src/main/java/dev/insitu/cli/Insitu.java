package dev.insitu.cli;

import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The {@code insitu} command. Results go to standard output, and progress to standard error. */
@Command(
    name = "insitu",
    description = "Finds fraud that spans many sites while almost no data leaves them.",
    version = "insitu 0.1.0",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    subcommands = {
      DemoCommand.class,
      StatusCommand.class,
      AlertsCommand.class,
      SendCommand.class,
      RulesCommand.class,
      ExplainCommand.class,
      NodeCommand.class,
      ClusterCommand.class,
      DeployCommand.class,
      ReplaceCommand.class,
      SiteCommand.class,
      ReferenceCommand.class,
      SimulateCommand.class,
      SweepCommand.class,
      OrdealCommand.class,
      TrafficCommand.class,
      BenchCommand.class,
      FieldCommand.class,
      CommandLine.HelpCommand.class,
    })
public final class Insitu {
  private Insitu() {}

  public static void main(String[] arguments) {
    System.exit(commandLine().execute(arguments));
  }

  static CommandLine commandLine() {
    return new CommandLine(new Insitu())
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setParameterExceptionHandler(Failures::reportMisuse)
        .setExecutionExceptionHandler(Failures::report);
  }
}
