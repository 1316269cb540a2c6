package dev.insitu.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.insitu.cli.alerts.AlertCommand;
import dev.insitu.cli.alerts.AlertsCommand;
import dev.insitu.cli.backup.BackupCommand;
import dev.insitu.cli.backup.RestoreCommand;
import dev.insitu.cli.cases.CasesCommand;
import dev.insitu.cli.events.EventsCommand;
import dev.insitu.cli.events.SendCommand;
import dev.insitu.cli.lab.BenchCommand;
import dev.insitu.cli.lab.DemoCommand;
import dev.insitu.cli.lab.FieldCommand;
import dev.insitu.cli.lab.OrdealCommand;
import dev.insitu.cli.lab.RecoveryCommand;
import dev.insitu.cli.lab.ReferenceCommand;
import dev.insitu.cli.lab.RigCommand;
import dev.insitu.cli.lab.RulebooksCommand;
import dev.insitu.cli.lab.SimulateCommand;
import dev.insitu.cli.lab.SweepCommand;
import dev.insitu.cli.lab.TrafficCommand;
import dev.insitu.cli.operations.AuditCommand;
import dev.insitu.cli.operations.CertsCommand;
import dev.insitu.cli.operations.ClusterCommand;
import dev.insitu.cli.operations.ConnectorsCommand;
import dev.insitu.cli.operations.CoordinatorCommand;
import dev.insitu.cli.operations.DeployCommand;
import dev.insitu.cli.operations.ForceVoteCommand;
import dev.insitu.cli.operations.LoginCommand;
import dev.insitu.cli.operations.NodeCommand;
import dev.insitu.cli.operations.ReplaceCommand;
import dev.insitu.cli.operations.SiteCommand;
import dev.insitu.cli.operations.StandbyCommand;
import dev.insitu.cli.operations.StatusCommand;
import dev.insitu.cli.operations.TokenCommand;
import dev.insitu.cli.operations.UpgradeCommand;
import dev.insitu.cli.rules.CostsCommand;
import dev.insitu.cli.rules.ExplainCommand;
import dev.insitu.cli.rules.ListsCommand;
import dev.insitu.cli.rules.RulesCommand;
import dev.insitu.cli.rules.StreamsCommand;
import dev.insitu.cli.rules.TablesCommand;
import dev.insitu.host.Build;
import java.io.PrintWriter;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.UsageMessageSpec;
import picocli.CommandLine.ScopeType;

/** The {@code insitu} command. Results go to standard output, and progress to standard error. */
@Command(
    name = "insitu",
    description = "Finds fraud that spans many sites while almost no data leaves them.",
    versionProvider = Insitu.Version.class,
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    subcommands = {
      CommandLine.HelpCommand.class,
      DemoCommand.class,
      ClusterCommand.class,
      SendCommand.class,
      StreamsCommand.class,
      RulesCommand.class,
      ListsCommand.class,
      TablesCommand.class,
      ReferenceCommand.class,
      ExplainCommand.class,
      CostsCommand.class,
      AlertsCommand.class,
      AlertCommand.class,
      EventsCommand.class,
      CasesCommand.class,
      StatusCommand.class,
      StandbyCommand.class,
      StandbyCommand.HandOver.class,
      NodeCommand.class,
      DeployCommand.class,
      SiteCommand.class,
      CoordinatorCommand.class,
      ReplaceCommand.class,
      CertsCommand.class,
      UpgradeCommand.class,
      ConnectorsCommand.class,
      BackupCommand.class,
      RestoreCommand.class,
      ForceVoteCommand.class,
      LoginCommand.class,
      LoginCommand.Logout.class,
      TokenCommand.class,
      AuditCommand.class,
      TrafficCommand.class,
      SimulateCommand.class,
      SweepCommand.class,
      RulebooksCommand.class,
      OrdealCommand.class,
      RecoveryCommand.class,
      BenchCommand.class,
      RigCommand.class,
      FieldCommand.class,
    })
public final class Insitu {
  static final class Version implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"insitu " + Build.VERSION};
    }
  }

  private Insitu() {}

  public static void main(String[] arguments) {
    // Java puts this character for bytes that the locale can't read, which would make another key.
    if (String.join("", arguments).contains("\ufffd")) {
      System.err.println("insitu: an argument is not text in this locale; try LC_ALL=C.UTF-8");
      System.exit(Failures.BAD_INPUT);
    }
    PrintWriter out = new PrintWriter(System.out, true, UTF_8);
    try {
      int exitCode = commandLineFor(arguments).setOut(out).execute(arguments);
      out.flush();
      if (StandardOutput.hasLostResults()) {
        System.err.println(
            "insitu: the output could not be written, and is incomplete; its disk may be full");
        System.exit(Failures.FAILED);
      }
      System.exit(exitCode);
    } catch (OutOfMemoryError full) {
      System.err.println("insitu: " + Failures.OUT_OF_MEMORY);
      System.exit(Failures.FAILED);
    }
  }

  /**
   * With only the command that is named, since setting all up takes longer than most do. A node
   * runs without the lab on its class path, so it must not even list the others.
   */
  private static CommandLine commandLineFor(String[] arguments) {
    String name = arguments.length == 0 ? "help" : arguments[0];
    Class<?>[] commands =
        name.equals("node")
            ? new Class<?>[] {NodeCommand.class}
            : Insitu.class.getAnnotation(Command.class).subcommands();
    for (Class<?> command : commands) {
      if (!name.equals("help") && command.getAnnotation(Command.class).name().equals(name)) {
        CommandSpec root =
            CommandSpec.create()
                .name("insitu")
                .scopeType(ScopeType.INHERIT)
                .versionProvider(new Version());
        return configure(
            new CommandLine(root.mixinStandardHelpOptions(true)).addSubcommand(command));
      }
    }
    return commandLine();
  }

  static CommandLine commandLine() {
    CommandLine all = new CommandLine(new Insitu());
    all.getHelpSectionMap().put(UsageMessageSpec.SECTION_KEY_COMMAND_LIST_HEADING, help -> "");
    all.getHelpSectionMap().put(UsageMessageSpec.SECTION_KEY_COMMAND_LIST, CommandGroups::render);
    return configure(all);
  }

  private static CommandLine configure(CommandLine commands) {
    return commands
        // A key or an entry may begin with @.
        .setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setParameterExceptionHandler(Failures::reportMisuse)
        .setExecutionExceptionHandler(Failures::report);
  }
}
