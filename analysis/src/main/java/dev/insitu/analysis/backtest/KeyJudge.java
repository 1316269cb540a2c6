package dev.insitu.analysis.backtest;

import dev.insitu.alertlog.records.Evidence;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.message.Command;
import dev.insitu.rules.Event;
import dev.insitu.rules.Judge;
import dev.insitu.rules.Rule;
import dev.insitu.rules.RuleNotes;
import dev.insitu.rules.Ties;
import dev.insitu.rules.WorkBudget;
import dev.insitu.rules.probability.Cost;
import dev.insitu.rules.syntax.Variants;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;

/** Finds the alerts of one key after another, under a rule and under each of its variants. */
final class KeyJudge {
  /**
   * For one key under one rule. A key that needs more is skipped, and a variant that does is given
   * up.
   */
  private static final long MOST_UNITS = 10_000 * WorkBudget.UNITS_PER_MILLISECOND;

  private static final int MOST_NAMED_SKIPS = 20;

  private final BacktestSpec spec;
  private final Variants variants;
  private final LaneRule compiled;
  private final Judge loosest;
  private final ListedAlerts listed;
  private final TableMemory tables;

  /** The most that the tables of any variant take. */
  private final long tableBytes;

  private final BooleanSupplier isStopped;
  private final Map<Variants.Setting, Variant> counted = new IdentityHashMap<>();
  private final List<String> skippedKeys = new ArrayList<>();
  private final Optional<Ties> ties;
  private final Ties.Tally tied = new Ties.Tally();
  private long skipped;
  private long alerts;
  private long alertedKeys;
  private long nearEvents;

  private static final class Variant {
    final Judge judge;
    long alerts;

    Variant(Rule rule) {
      judge = Judge.of(rule);
    }
  }

  KeyJudge(
      BacktestSpec spec,
      Variants variants,
      ListedAlerts listed,
      TableMemory tables,
      BooleanSupplier isStopped) {
    this.spec = spec;
    this.variants = variants;
    this.listed = listed;
    this.tables = tables;
    tableBytes =
        variants.dials().stream()
            .flatMap(dial -> dial.settings().stream())
            .mapToLong(setting -> Cost.windowBytes(setting.rule()))
            .reduce(Cost.windowBytes(spec.rule()), Math::max);
    this.isStopped = isStopped;
    compiled = LaneRule.alone(spec.rule());
    ties = Ties.of(spec.rule());
    loosest = Judge.of(variants.loosest());
    variants.dials().stream()
        .flatMap(dial -> dial.settings().stream())
        .filter(setting -> !isOwn(setting))
        .forEach(setting -> counted.put(setting, new Variant(setting.rule())));
  }

  private boolean isOwn(Variants.Setting setting) {
    return setting.rule().text().equals(spec.rule().text());
  }

  /**
   * Takes all relevant events of a key, in time order.
   *
   * @throws CancellationException if the backtest is stopped meanwhile. The key then counts for
   *     nothing.
   */
  void judge(String key, List<Command.Exhibit> events, List<String> unheard) {
    ties.map(Ties::watch).ifPresent(watch -> noteTies(key, events, watch));
    KeyWindows windows = new KeyWindows(events, spec);
    Optional<IntList> near = matches(windows, loosest);
    if (near.filter(IntList::isEmpty).isPresent()) {
      return;
    }
    IntList matches = matches(windows, compiled.judge()).orElse(null);
    if (matches == null) {
      skip(key);
      return;
    }
    Map<Variant, Integer> more = new HashMap<>();
    for (Variant variant : counted.values()) {
      matches(windows, variant.judge).ifPresent(found -> more.put(variant, found.size()));
    }
    List<Command.Alert> records = new ArrayList<>();
    bounded(
        work -> {
          matches
              .intStream()
              .limit(listed.room())
              .forEach(window -> records.add(alert(key, windows, window, unheard, work)));
          return records;
        });

    records.forEach(listed::add);
    counted.values().retainAll(more.keySet());
    more.forEach((variant, count) -> variant.alerts += count);
    alerts += matches.size();
    alertedKeys += matches.isEmpty() ? 0 : 1;
    nearEvents += windows.eventsIn(near.orElse(matches));
  }

  private void noteTies(String key, List<Command.Exhibit> events, Ties.Watch watch) {
    for (Command.Exhibit exhibit : events) {
      if (watch.isTiedBy(exhibit.event())) {
        tied.add(key, exhibit.event().time());
      }
    }
  }

  /** Notes a key that has too many events to be judged. */
  void skip(String key) {
    if (skipped++ < MOST_NAMED_SKIPS) {
      skippedKeys.add(key);
    }
  }

  private Optional<IntList> matches(KeyWindows windows, Judge judge) {
    return bounded(work -> windows.matches(judge, work));
  }

  private <T> Optional<T> bounded(Function<WorkBudget, T> task) {
    try {
      return Optional.of(
          tables.reserving(
              tableBytes,
              MOST_UNITS,
              isStopped,
              units -> task.apply(new WorkBudget(units, isStopped))));
    } catch (WorkBudget.Exceeded exceeded) {
      if (exceeded.wasCancelled()) {
        throw new CancellationException();
      }
      return Optional.empty();
    }
  }

  private Command.Alert alert(
      String key, KeyWindows windows, int window, List<String> unheard, WorkBudget work) {
    Rule rule = spec.rule();
    List<Event> events = windows.events(window);
    double probability = compiled.judge().probability(events, work);
    Evidence.Shown shown = Evidence.selectFromWhole(compiled, windows.exhibits(window), work);
    return new Command.Alert(
            false,
            rule.name(),
            0,
            rule.stream().name(),
            key,
            windows.endMs(window),
            probability,
            spec.asOfMs(),
            spec.asOfMs(),
            unheard,
            shown.exhibits())
        .withSummary(compiled.summarizer().of(events, true, shown.steps(), work));
  }

  long alerts() {
    return alerts;
  }

  /** How many events lie in a window that comes near a hit. */
  long nearEvents() {
    return nearEvents;
  }

  BacktestReport.Counts counts() {
    List<BacktestReport.Sweep> sweeps = new ArrayList<>();
    for (Variants.Dial dial : variants.dials()) {
      List<BacktestReport.Point> points = new ArrayList<>();
      for (Variants.Setting setting : dial.settings()) {
        Variant variant = counted.get(setting);
        if (variant != null || isOwn(setting)) {
          points.add(
              new BacktestReport.Point(
                  setting.value(), variant == null ? alerts : variant.alerts, variant == null));
        }
      }
      sweeps.add(new BacktestReport.Sweep(dial.of(), points));
    }
    List<String> warnings =
        Stream.concat(RuleNotes.onDeadTests(spec.rule()), tied.warning().stream()).toList();
    return new BacktestReport.Counts(
        alerts, alertedKeys, skipped, List.copyOf(skippedKeys), sweeps, warnings);
  }
}
