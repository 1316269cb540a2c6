package dev.insitu.cli.lab;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.insitu.alertlog.records.Evidence;
import dev.insitu.api.routes.RecordJson;
import dev.insitu.cli.ListFiles;
import dev.insitu.cli.Progress;
import dev.insitu.cli.RulesFile;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.message.AlertCommands.Alert;
import dev.insitu.protocol.message.AlertCommands.Exhibit;
import dev.insitu.protocol.message.AlertSummary;
import dev.insitu.reference.Lists;
import dev.insitu.reference.Match;
import dev.insitu.reference.RulebookMatcher;
import dev.insitu.reference.trace.Trace;
import dev.insitu.rules.Event;
import dev.insitu.rules.Rule;
import dev.insitu.rules.RuleNotes;
import dev.insitu.rules.Script;
import dev.insitu.rules.WorkBudget;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
    Set<String> noted = new HashSet<>();
    Consumer<String> notes =
        note -> {
          if (noted.add(note)) {
            command.commandLine().getErr().println(note);
          }
        };
    Lists contents = lists.read(script, notes);
    try (Trace trace = files.openHopefully(script, notes)) {
      printAlerts(script, contents, trace);
    } catch (Trace.OutOfOrder late) {
      try (Trace trace = files.open(script, notes)) {
        printAlerts(script, contents, trace);
      }
    }
    return 0;
  }

  /** They wait in a file, since any row may yet go back in time, or be a mistake. */
  private void printAlerts(Script script, Lists contents, Trace trace) throws IOException {
    try (FileChannel held =
        FileChannel.open(
            Files.createTempFile("insitu-alerts", ".json"), READ, WRITE, DELETE_ON_CLOSE)) {
      Writer lines = Channels.newWriter(held, UTF_8);
      String summary = match(script, contents, trace, lines);
      lines.flush();
      Channels.newReader(held.position(0), UTF_8).transferTo(command.commandLine().getOut());
      command.commandLine().getOut().flush();
      command.commandLine().getErr().println(summary);
    }
  }

  private String match(Script script, Lists contents, Trace trace, Writer lines) {
    // Each rule has its own hidden columns here.
    Map<String, RecordJson> json = new HashMap<>();
    alerts = 0;
    RulebookMatcher matcher =
        new RulebookMatcher(
            script.rules(),
            contents,
            match -> {
              try {
                RecordJson own =
                    json.computeIfAbsent(
                        match.rule().name(),
                        unused -> new RecordJson(script.with(List.of(match.rule()))));
                lines.append(own.render(alerts++, recordOf(match))).append('\n');
              } catch (IOException failure) {
                throw new UncheckedIOException(failure);
              }
            });
    long events = 0;
    try (Progress progress = new Progress("reference", trace.size() / 1000, "k events")) {
      while (trace.hasNext()) {
        matcher.accept(trace.nextWithStream());
        progress.reach(++events / 1000);
      }
      matcher.finish();
    }
    PrintWriter err = command.commandLine().getErr();
    RulesFile.warnOfAbsentSites(script, matcher.sites(), err);
    for (Rule rule : script.rules()) {
      RuleNotes.onDeadTests(rule).forEach(warning -> err.println(rule.name() + ": " + warning));
    }
    matcher.warnings().forEach(err::println);
    return "%,d events, %,d alerts".formatted(events, alerts);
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
