package dev.insitu.cli.lab;

import dev.insitu.api.routes.RecordJson;
import dev.insitu.cli.ListFiles;
import dev.insitu.cli.Progress;
import dev.insitu.cli.RulesFile;
import dev.insitu.coordinator.alerts.Evidence;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.message.AlertCommands.Alert;
import dev.insitu.protocol.message.AlertCommands.Exhibit;
import dev.insitu.protocol.message.AlertSummary;
import dev.insitu.reference.Match;
import dev.insitu.reference.RulebookMatcher;
import dev.insitu.reference.trace.Trace;
import dev.insitu.rules.Event;
import dev.insitu.rules.Script;
import dev.insitu.rules.WorkBudget;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

  private final Map<String, LaneRule> compiled = new HashMap<>();
  private long alerts;

  @Override
  public Integer call() throws IOException {
    Script script = rules.parse();
    RecordJson json = new RecordJson(script);
    Consumer<Match> print =
        match -> command.commandLine().getOut().println(json.render(alerts++, recordOf(match)));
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

  /** The engine's code describes a match, and has no part in finding it or in its probability. */
  private Alert recordOf(Match match) {
    LaneRule rule =
        compiled.computeIfAbsent(match.rule().name(), unused -> LaneRule.alone(match.rule()));
    Alert alert = match.toAlert();
    List<Event> events = match.events().stream().map(Exhibit::event).toList();
    WorkBudget work = WorkBudget.of(WorkBudget.MOST_UNCANCELLABLE);
    try {
      Evidence.Shown shown =
          match.rule().settles() && rule.patternEvidence() != null
              ? Evidence.selectFromWhole(rule, match.events(), work)
              : new Evidence.Shown(
                  alert.evidence(), Evidence.stepsOf(rule, alert.evidence(), work));
      return match
          .toAlert(shown.exhibits())
          .withSummary(
              rule.summarizer()
                  .of(events, true, shown.steps(), WorkBudget.MOST_UNCANCELLABLE / 2, work));
    } catch (WorkBudget.Exceeded tooCostly) {
      return alert.withSummary(new AlertSummary(events.size(), false, List.of(), List.of()));
    }
  }
}
