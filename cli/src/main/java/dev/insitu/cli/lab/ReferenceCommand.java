package dev.insitu.cli.lab;

import dev.insitu.api.routes.RecordJson;
import dev.insitu.cli.ListFiles;
import dev.insitu.cli.Progress;
import dev.insitu.cli.RulesFile;
import dev.insitu.reference.Match;
import dev.insitu.reference.RulebookMatcher;
import dev.insitu.reference.trace.Trace;
import dev.insitu.rules.Script;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(
    name = "reference",
    description = "Prints the alerts that a trace is due, worked out centrally; one record a line.")
public final class ReferenceCommand implements Callable<Integer> {
  @Spec CommandSpec command;

  @Mixin RulesFile rules;
  @Mixin ListFiles lists;

  @Mixin TraceFiles files;

  private long alerts;

  @Override
  public Integer call() throws IOException {
    Script script = rules.parse();
    RecordJson json = new RecordJson(script::streams);
    Consumer<Match> print =
        match -> command.commandLine().getOut().println(json.render(alerts++, match.toAlert()));
    RulebookMatcher matcher =
        new RulebookMatcher(
            script.rules(), lists.read(script, command.commandLine().getErr()::println), print);
    long events = 0;
    try (Trace trace = files.open(script, command.commandLine().getErr()::println);
        Progress progress = new Progress("reference", trace.size() / 1000, "k events")) {
      while (trace.hasNext()) {
        matcher.accept(trace.nextWithStream());
        progress.reach(++events / 1000);
      }
      matcher.finish();
    }
    RulesFile.warnOfAbsentSites(script, matcher.sites(), command.commandLine().getErr());
    command.commandLine().getErr().printf("%,d events, %,d alerts%n", events, alerts);
    return 0;
  }
}
