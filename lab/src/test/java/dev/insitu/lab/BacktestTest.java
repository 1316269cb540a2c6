package dev.insitu.lab;

import static dev.insitu.lab.BacktestedSites.START_MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.insitu.alertlog.LostEvents;
import dev.insitu.analysis.backtest.BacktestReport;
import dev.insitu.analysis.backtest.TableMemory;
import dev.insitu.lab.simulator.Replay;
import dev.insitu.lab.simulator.Usage;
import dev.insitu.lab.traffic.RandomExtendedRules;
import dev.insitu.lab.traffic.RandomListRules;
import dev.insitu.lab.traffic.RandomRules;
import dev.insitu.lab.traffic.Scenario;
import dev.insitu.lab.traffic.Traffic;
import dev.insitu.lab.traffic.TrafficSpec;
import dev.insitu.protocol.catalog.LaneSpec;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Command;
import dev.insitu.reference.Lists;
import dev.insitu.reference.Match;
import dev.insitu.reference.Reference;
import dev.insitu.rules.Event;
import dev.insitu.rules.Rule;
import dev.insitu.rules.RuleException;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import dev.insitu.rules.syntax.Variants;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Holds backtests against the reference, on the real code of the sites and the coordinator. */
class BacktestTest {
  private static final Schema CALLS =
      Script.parseStream("CREATE STREAM calls (caller TEXT, duration INT)");
  private static final String LONG =
      "CREATE RULE long ON calls PARTITION BY caller WITHIN 1 MINUTE HAVING SUM(duration) > 1000";
  private static final long SINCE_MS = START_MS - 600_000;

  @Tag("slow")
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void randomRulesAndEachOfTheirVariantsGiveTheReferencesAlerts(int language) {
    long alerts = 0;
    for (int seed = 0; seed < Integer.getInteger("seeds", 60); seed++) {
      alerts += checkRandomRule(new SplittableRandom(3L * seed + language), language);
    }
    assertThat(alerts).isGreaterThan(1_000);
  }

  private static long checkRandomRule(SplittableRandom random, int language) {
    List<String> names = IntStream.range(0, random.nextInt(3, 7)).mapToObj(i -> "s" + i).toList();
    long withinMs = List.of(3L, 40L, 300L, 2_000L).get(random.nextInt(4));
    RandomRules rules =
        switch (language) {
          case 0 -> new RandomRules(random, names, withinMs, random.nextBoolean());
          case 1 -> new RandomExtendedRules(random, names, withinMs, random.nextBoolean());
          default -> new RandomListRules(random, names, withinMs, random.nextBoolean());
        };
    Script script;
    try {
      script = Script.parse(rules.schemaText() + rules.ruleText("r"));
    } catch (RuleException tooCostly) {
      return 0;
    }
    BacktestedSites sites =
        new BacktestedSites(names.size(), script.streams(), RandomListRules.LISTS);
    long spanMs = withinMs * random.nextInt(3, 14);
    for (int batch = 0; batch < 10; batch++) {
      sites.save(
          script.streams().get(0),
          Stream.generate(
                  () ->
                      new Event(
                          START_MS - random.nextLong(spanMs),
                          names.get(random.nextInt(names.size())),
                          rules.eventValues(random.nextInt(1 + random.nextInt(60)))))
              .limit(40)
              .toList());
    }
    if (random.nextInt(3) == 0) {
      sites.siteMemoryBytes = 4_000;
      // The least is too little for one key with all events, which would rightly be skipped.
      sites.memoryBytes = script.rules().get(0).key().parts().isEmpty() ? 60_000 : 6_000;
      sites.lostShare = 0.05;
    }
    long sinceMs = START_MS - spanMs + random.nextLong(spanMs / 2);
    long untilMs = START_MS - random.nextLong(withinMs);
    Rule rule = script.rules().get(0);

    BacktestedSites.Outcome outcome = sites.backtest(rule.text(), sinceMs, untilMs);

    assertThat(outcome.report().isExact()).as("%s gave %s", rule.text(), outcome.report()).isTrue();
    assertSame(outcome.alerts(), matches(rule, sites.saved, sinceMs, untilMs), rule.text());
    assertThat(
            outcome.report().counts().sweeps().stream()
                .flatMap(it -> it.points().stream())
                .map(it -> (int) it.alerts()))
        .as(rule.text())
        .isEqualTo(
            Variants.of(rule).dials().stream()
                .flatMap(it -> it.settings().stream())
                .map(it -> matches(it.rule(), sites.saved, sinceMs, untilMs).size())
                .toList());
    return outcome.alerts().size();
  }

  @Test
  @Tag("slow")
  void onCarrierTrafficItMovesFarLessThanTheEvents() throws IOException {
    Script script = Script.parse(Files.readString(Path.of("../examples/rules.sql")));
    Traffic traffic =
        new Traffic(
            TrafficSpec.of(Scenario.ORDINARY, 1, 12, 1_500, 3_000_000).withFrauds(0.005, 40_000));
    BacktestedSites sites = new BacktestedSites(12, script.streams(), Map.of());
    List<Event> calls = new ArrayList<>();
    traffic
        .all()
        .forEachRemaining(
            it -> calls.add(new Event(it.time() + START_MS - 3_000_000, it.site(), it.values())));
    sites.save(script.streams().get(0), calls);
    for (Rule rule : script.rules()) {
      BacktestedSites.Outcome outcome = sites.backtest(rule.text(), 0, START_MS);

      assertSame(outcome.alerts(), matches(rule, calls, 0, START_MS), rule.name());
      assertThat(outcome.alerts().isEmpty()).isEqualTo(rule.name().equals("hot_number"));
      assertThat(outcome.report().events()).isEqualTo(calls.size());
      assertThat(outcome.report().sentBytes()).isLessThan(calls.size());
    }
  }

  @Test
  @Tag("slow")
  void itsEstimateOfAPatternsBytesIsNearWhatTheSimulatorSends() throws IOException {
    Script all = Script.parse(Files.readString(Path.of("../examples/rules.sql")));
    Rule pattern =
        all.rules().stream()
            .filter(it -> it.name().equals("probe_then_pump"))
            .findAny()
            .orElseThrow();
    List<Event> calls = new ArrayList<>();
    new Traffic(TrafficSpec.of(Scenario.MIXED, 3, 12, 1_500, 1_800_000))
        .all()
        .forEachRemaining(calls::add);
    BacktestedSites sites = new BacktestedSites(12, all.streams(), Map.of());
    sites.save(
        pattern.stream(),
        calls.stream()
            .map(it -> new Event(it.time() + START_MS - 1_800_000, it.site(), it.values()))
            .toList());
    Replay live =
        new Replay(
            all.with(List.of(pattern)),
            pattern.stream(),
            sites.topology.siteList().names(),
            Replay.Settings.of(Plan.ADAPTIVE),
            record -> {});

    long sent = Usage.sum(live.play(calls.iterator()).minutes()).recordBytes;

    assertThat(sites.backtest(pattern.text(), 0, START_MS).report().cost().bytes())
        .isBetween(sent * 6 / 10, sent * 10 / 6);
  }

  @Test
  void theNumbersOfARuleAreMovedOneAtATime() {
    BacktestedSites sites = new BacktestedSites(2, List.of(CALLS), Map.of());
    sites.save(
        CALLS,
        List.of(
            call("s0", "a", 900),
            call("s0", "b", 700),
            call("s1", "b", 700),
            call("s1", "c", 6_000)));

    BacktestReport.Sweep sweep =
        sites.backtest(LONG, SINCE_MS, START_MS).report().counts().sweeps().get(0);

    assertThat(sweep.of()).isEqualTo("SUM(duration) >");
    assertThat(sweep.points())
        .map(it -> it.value() + (it.isCurrent() ? "=" : ":") + it.alerts())
        .containsExactly("800:3", "1000=2", "1250:2", "1500:1", "2000:1", "5000:1", "10000:0");
  }

  @Test
  void anotherMemberAndAnotherRelayTakeOverHalfway() {
    BacktestedSites sites = crowd(20_000);
    sites.onEachStep =
        () -> {
          if (sites.tasks == 2) {
            sites.dead.addAll(List.of("s0c", "s1c", "s1b", "c1"));
          } else if (sites.largestMessageBytes > 8_000) {
            sites.dead.add("s2c");
          }
        };

    BacktestReport report = sites.backtest(LONG, SINCE_MS, START_MS).report();

    assertThat(report.isExact()).isTrue();
    assertThat(report.counts().alerts()).isEqualTo(20_000);
    assertThat(sites.largestMessageBytes).isLessThan(9_000);
  }

  @Test
  void itWarnsOfEqualTimesThatMayHaveDecidedAPattern() {
    BacktestedSites sites = crowd(0);
    sites.save(CALLS, List.of(call("s0", "tied", 1), call("s1", "tied", 2)));
    String rule =
        "CREATE RULE twice ON calls PARTITION BY caller WITHIN 1 MINUTE PATTERN (a b)"
            + " DEFINE a AS duration = 1, b AS duration = 2";

    BacktestReport.Counts counts = sites.backtest(rule, SINCE_MS, START_MS).report().counts();

    assertThat(counts.alerts()).isZero();
    assertThat(counts.warnings()).singleElement().asString().contains("equal times", "key tied");
  }

  @Test
  void aSiteThatDoesNotAnswerIsNamedInTheReportAndInEachAlert() {
    BacktestedSites sites = crowd(100);
    sites.save(CALLS, List.of(call("s0", "heavy", 5_000)));
    sites.dead.addAll(List.of("s1a", "s1b", "s1c"));

    BacktestedSites.Outcome outcome = sites.backtest(LONG, SINCE_MS, START_MS);

    assertThat(outcome.report().unheard()).containsExactly("s1");
    assertThat(outcome.report().isExact()).isFalse();
    assertThat(outcome.alerts()).map(it -> it.key() + it.unheard()).containsExactly("heavy[s1]");
  }

  @Test
  void oneThatReachesBackToLostEventsIsNotExact() {
    BacktestedSites sites = crowd(10);
    sites.lostEvents = new LostEvents(Map.of("gone", SINCE_MS), Map.of());
    BacktestReport report = sites.backtest(LONG, SINCE_MS, START_MS).report();
    assertThat(report.unheard()).containsExactly("gone");
    assertThat(report.sites()).isEqualTo(sites.topology.siteList().names().size() + 1);

    sites.lostEvents = new LostEvents(Map.of(), Map.of("s0", SINCE_MS));
    assertThat(sites.backtest(LONG, SINCE_MS, START_MS).report().keptFromMs()).hasValue(SINCE_MS);

    long longAgoMs = SINCE_MS - 86_400_000;
    sites.lostEvents = new LostEvents(Map.of("gone", longAgoMs), Map.of("s0", longAgoMs));
    assertThat(sites.backtest(LONG, SINCE_MS, START_MS).report().isExact()).isTrue();
  }

  @Test
  void oneThatIsStoppedEstimatesFromTheKeysSoFar() {
    BacktestedSites sites = crowd(20_000);
    sites.memoryBytes = 150_000;
    sites.mostTasks = 2;

    BacktestReport report = sites.backtest(LONG, SINCE_MS, START_MS).report();

    assertThat(report.keyShare()).isBetween(0.02, 0.5);
    assertThat(report.scaled(report.counts().alerts())).isBetween(18_000L, 22_000L);
  }

  @Test
  void aKeyThatIsTooLargeIsNamedAndTheOthersAreJudged() {
    BacktestedSites sites = crowd(100);
    sites.save(CALLS, Collections.nCopies(20_000, call("s0", "giant", 50)));
    sites.memoryBytes = 60_000;

    BacktestReport report = sites.backtest(LONG, SINCE_MS, START_MS).report();

    assertThat(report.counts().skippedKeys()).containsExactly("giant");
    assertThat(report.counts().alerts()).isEqualTo(100);
    assertThat(report.isExact()).isFalse();
  }

  @Test
  void itSaysWhenItsWindowsReachBackToExpiredEvents() {
    BacktestedSites sites = crowd(10);
    sites.pass(Time.KEPT_MS + 1_200_000);
    sites.save(CALLS, List.of(new Event(sites.nowMs, "s0", call("s0", "new", 5_000).values())));

    BacktestReport recent = sites.backtest(LONG, sites.nowMs - 600_000, sites.nowMs).report();
    BacktestReport all = sites.backtest(LONG, SINCE_MS, sites.nowMs).report();

    assertThat(recent.isExact()).isTrue();
    assertThat(all.keptFromMs().orElseThrow()).isGreaterThan(START_MS);
    assertThat(all.counts().alerts()).isEqualTo(1);
  }

  @Test
  void aRuleOverDaysReadsTheArchiveOfARunningOneThatHasItsEvents() {
    String running =
        "CREATE RULE long ON calls PARTITION BY caller WITHIN 2 DAYS WHERE duration > 10 HAVING SUM(duration) > 9000;";
    var member = new LaneSpec.Member(0, running, 1, 0, Time.MIN_TIME, Time.MAX_TIME, false);
    LaneSpec lane =
        new LaneSpec(0, Plan.ADAPTIVE, List.of(member), new LaneSpec.Keep(running, Time.MIN_TIME));
    BacktestedSites sites = new BacktestedSites(2, List.of(CALLS), Map.of(), lane);
    sites.save(
        CALLS,
        IntStream.range(0, 600).mapToObj(i -> call("s0", "k" + i / 2, i % 2 * 600)).toList());
    sites.pass(Time.KEPT_MS + 4_000_000);
    sites.save(CALLS, List.of(new Event(sites.nowMs, "s1", call("s1", "k299", 600).values())));
    String lower = running.replace("9000", "1000");

    BacktestedSites.Outcome covered = sites.backtest(lower, sites.nowMs - 60_000, sites.nowMs);
    BacktestReport wider =
        sites.backtest(lower.replace("> 10 ", "> 5 "), sites.nowMs - 60_000, sites.nowMs).report();

    assertThat(covered.report().isExact()).isTrue();
    assertThat(covered.alerts())
        .flatMap(Command.Alert::evidence)
        .map(it -> it.event().site() + "/" + it.seq())
        .containsExactly("s0/599", "s1/0");
    assertThat(wider.counts().alerts()).isZero();
    assertThat(wider.keptFromMs()).isPresent();
  }

  @Test
  void aKeyWhoseValuesWouldFillTheHeapIsSkipped() {
    Schema notes = Script.parseStream("CREATE STREAM notes (author TEXT, body TEXT)");
    BacktestedSites sites = new BacktestedSites(1, List.of(notes), Map.of());
    sites.memoryBytes = 1 << 20;
    List<Value> values = List.of(new Value.Text("a"), new Value.Text("x".repeat(1000)));
    sites.save(notes, Collections.nCopies(300, new Event(START_MS - 1_000, "s0", values)));
    String rule =
        "CREATE RULE r ON notes PARTITION BY author WITHIN 1 MINUTE WHERE body <> '' HAVING COUNT(*) > 2";

    assertThat(sites.backtest(rule, START_MS - 60_000, START_MS).report().counts().skippedKeys())
        .containsExactly("a");
  }

  @Test
  void aKeyIsSkippedIfItsTablesGetNoRoom() {
    BacktestedSites sites = crowd(1);
    sites.tables =
        new TableMemory() {
          @Override
          public <T> T reserving(
              long tableBytes,
              long units,
              BooleanSupplier stopsWaiting,
              LongFunction<T> evaluation) {
            return evaluation.apply(0);
          }
        };
    String rule =
        "CREATE RULE r ON calls PARTITION BY caller WITHIN 1 MINUTE HAVING SUM(duration) > 1000";

    assertThat(sites.backtest(rule, START_MS - 60_000, START_MS).report().counts().skippedKeys())
        .containsExactly("k0");
  }

  /** Each key is a hit only with the calls of all three sites. */
  private static BacktestedSites crowd(int keys) {
    BacktestedSites sites = new BacktestedSites(3, List.of(CALLS), Map.of());
    sites.save(
        CALLS,
        IntStream.range(0, 3 * keys).mapToObj(i -> call("s" + i % 3, "k" + i / 3, 400)).toList());
    return sites;
  }

  private static Event call(String site, String caller, int duration) {
    return new Event(
        START_MS - 1_000, site, List.of(new Value.Text(caller), new Value.Int(duration)));
  }

  /** No alert from before the span quiets one in it, so the reference is asked for all hits. */
  private static List<Match> matches(Rule rule, List<Event> events, long sinceMs, long untilMs) {
    Rule loud =
        Script.parseRule(rule.text().replaceFirst("QUIET \\d+ \\w+", ""), List.of(rule.stream()));
    Lists lists = new Lists(RandomListRules.LISTS);
    List<Event> inOrder =
        events.stream()
            .sorted(Comparator.comparingLong(Event::time))
            .map(it -> lists.answer(rule.stream(), it))
            .toList();
    Map<String, Long> quietUntilMs = new HashMap<>();
    List<Match> found = new ArrayList<>();
    for (Match hit : new Reference(loud).alerts(inOrder)) {
      if (hit.endMs() >= quietUntilMs.getOrDefault(hit.key(), sinceMs) && hit.endMs() <= untilMs) {
        quietUntilMs.put(hit.key(), hit.endMs() + rule.quietMs());
        found.add(hit);
      }
    }
    return found;
  }

  private static void assertSame(List<Command.Alert> alerts, List<Match> matches, String what) {
    Map<String, Match> due =
        matches.stream().collect(Collectors.toMap(it -> it.key() + "@" + it.endMs(), it -> it));
    assertThat(alerts)
        .as(what)
        .map(it -> it.key() + "@" + it.endMs())
        .containsExactlyInAnyOrderElementsOf(due.keySet());
    for (Command.Alert alert : alerts) {
      Match match = due.get(alert.key() + "@" + alert.endMs());
      assertThat(alert.probability()).as(what).isCloseTo(match.probability(), within(1e-9));
      assertThat(alert.summary().eventCount()).as(what).isEqualTo(match.events().size());
    }
  }
}
