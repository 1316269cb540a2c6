package dev.insitu.cli.lab;

import dev.insitu.cli.Failures;
import dev.insitu.lab.field.Examiner;
import dev.insitu.lab.field.FieldReport;
import dev.insitu.lab.field.Fleet;
import dev.insitu.lab.field.Host;
import dev.insitu.lab.field.Launcher;
import dev.insitu.lab.field.Shelf;
import dev.insitu.lab.history.Fault;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "field",
    description = "Tests a deployment on many machines. Give each step to all of them.",
    subcommands = FieldRunCommand.class,
    showDefaultValues = true)
public final class FieldCommand {
  /** The options that say which machine this is. */
  static final class Machine {
    @Option(names = "--dir", required = true, paramLabel = "DIR", description = "The deployment.")
    Path deployment;

    @Option(
        names = "--host",
        required = true,
        paramLabel = "HOST",
        description = "This machine, as the deployment names it.")
    String name;

    @Option(
        names = "--out",
        required = true,
        paramLabel = "DIR",
        description = "For this machine's logs and observations.")
    Path out;

    Host host() throws IOException {
      return Host.of(new Fleet(deployment), name, out);
    }
  }

  @Command(description = "Starts this machine's nodes, with clocks up to 5 s off, and awaits them.")
  void up(
      @Mixin Machine machine,
      @Option(
              names = "--heap",
              paramLabel = "MB",
              defaultValue = "1000",
              description = "For a member of a site of the mean size; others get their share.")
          int heapMb)
      throws IOException, InterruptedException {
    String chosen = System.getenv().getOrDefault("INSITU_NODE_JAVA_OPTIONS", "");
    new Launcher(machine.host()).up(heapMb, List.of(chosen));
    System.err.println("ready");
  }

  @Command(description = "Kills this machine's nodes.")
  void down(@Mixin Machine machine) throws IOException {
    new Launcher(machine.host()).down();
  }

  @Command(description = "Lets the other machines read this one's results, until it is killed.")
  void serve(@Mixin Machine machine) throws IOException, InterruptedException {
    Host host = machine.host();
    new Shelf(host.fleet()).offer(host);
    Thread.currentThread().join();
  }

  @Command(description = "Holds this machine's share of the keys against the reference.")
  void check(
      @Mixin Machine machine,
      @Option(
              names = "--fault",
              paramLabel = "KIND:SITE:FROM:UNTIL",
              converter = FaultConverter.class,
              description = "What else was done, in seconds from the start: site_cut:s7:900:930.")
          @Nullable List<Fault> faults,
      @Option(
              names = "--lost",
              paramLabel = "HOST",
              split = ",",
              description = "Goes on without this machine, and leaves out the keys that it called.")
          @Nullable List<String> lost,
      @Option(
              names = "--one-in",
              paramLabel = "N",
              defaultValue = "1",
              description = "Checks only one key in so many, as many rules may need.")
          int oneIn)
      throws IOException, InterruptedException {
    long startNs = System.nanoTime();
    new Examiner(
            machine.host(),
            Objects.requireNonNullElse(faults, List.of()),
            Objects.requireNonNullElse(lost, List.of()),
            oneIn)
        .check(
            step -> System.err.printf("%4.0f s  %s%n", (System.nanoTime() - startNs) / 1e9, step));
  }

  @Command(
      description = "On any one machine: prints all machines' figures so far, and their verdict.")
  int report(
      @Mixin Machine machine,
      @Option(
              names = "--mark",
              paramLabel = "SECONDS",
              split = ",",
              description = "Also start a paragraph at this multiple of 5 s.")
          @Nullable List<Long> marks,
      @Option(names = "--json", paramLabel = "FILE", description = "Also write every 5 s here.")
          @Nullable Path json)
      throws IOException, InterruptedException {
    FieldReport report = new FieldReport(machine.host());
    if (json != null) {
      report.save(json.toAbsolutePath());
    }
    System.out.println(
        report.toText(marks == null ? List.of() : marks.stream().map(it -> it * 1000).toList()));
    return report.isClean() ? 0 : Failures.FAILED;
  }

  static final class FaultConverter implements CommandLine.ITypeConverter<Fault> {
    @Override
    public Fault convert(String text) {
      String[] parts = text.split(":");
      try {
        return new Fault(
            Fault.Kind.valueOf(parts[0].toUpperCase(Locale.ROOT)),
            parts[1],
            Math.round(1000 * Double.parseDouble(parts[2])),
            Math.round(1000 * Double.parseDouble(parts[3])));
      } catch (IllegalArgumentException | IndexOutOfBoundsException malformed) {
        throw new CommandLine.TypeConversionException(
            "write KIND:SITE:FROM:UNTIL, with a kind from " + List.of(Fault.Kind.values()));
      }
    }
  }
}
