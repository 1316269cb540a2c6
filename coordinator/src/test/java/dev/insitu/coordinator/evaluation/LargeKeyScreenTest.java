package dev.insitu.coordinator.evaluation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.coordinator.state.KeyState;
import dev.insitu.coordinator.state.KeyStateStore;
import dev.insitu.coordinator.state.PushedEvent;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.state.SiteIds;
import dev.insitu.protocol.bounds.Steps;
import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.catalog.LaneSpec;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.clock.Span;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Projection;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.Event;
import dev.insitu.rules.Script;
import dev.insitu.rules.Unseen;
import dev.insitu.rules.Value;
import dev.insitu.rules.WorkBudget;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LargeKeyScreenTest {
  private static final Topology TOPOLOGY =
      new Topology(
          IntStream.range(0, 40)
              .mapToObj(site -> new Topology.Group("s" + site, List.of("m" + site)))
              .toList(),
          List.of(new Topology.Group("here", List.of("c0"))),
          500);
  private static final SiteIds SITES = new SiteIds(TOPOLOGY);
  private static final long WITHIN_MS = 60_000;

  private final SplittableRandom random = new SplittableRandom(1);
  private final KeyState key = new KeyStateStore(SITES).open("k");
  private Lane lane = laneOf("WHERE p HAVING SUM(n) >= 1000000");
  private Allowances allowances = new Allowances(SITES, TOPOLOGY.roster());
  private long nextSeq;

  /**
   * The key's rate swings around the rule's bound. Events come late or in two parts, ceilings and
   * allowances change, and old events are evicted and fetched again.
   */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "WHERE p HAVING COUNT(*) >= 30",
        "WHERE p HAVING SUM(n) >= 1500",
        "WHERE p HAVING COUNT(DISTINCT n) >= 25",
        "WHERE p HAVING COUNT(DISTINCT site) >= 3 AND SUM(n) >= 1500",
        "WHERE n > 50 HAVING COUNT(*) >= 100"
      })
  void itRulesOutOnlyWhatEachSitesCeilingAndEachEventDo(String body) {
    lane = laneOf(body);
    SITES.all().forEach(site -> allow(site, 0));
    int ruledOut = 0;
    int doubted = 0;
    for (long nowMs = 0; nowMs < 12 * WITHIN_MS; nowMs += 200) {
      changeSomething(nowMs);
      long firstMs = nowMs - (random.nextInt(10) == 0 ? random.nextLong(3 * WITHIN_MS) : 0);
      Span ends = new Span(firstMs, random.nextBoolean() ? firstMs + WITHIN_MS : Time.MAX_TIME - 1);
      long units = random.nextInt(4) == 0 ? 20_000 : WorkBudget.MOST_UNCANCELLABLE;
      Span left = LargeKeyScreen.narrow(key, rule(), ends, context(nowMs), WorkBudget.of(units));

      long untilMs = Math.min(left.firstMs(), nowMs + 3 * WITHIN_MS);
      if (untilMs > firstMs) {
        ruledOut++;
        for (long endMs : List.of(firstMs, untilMs - 1, random.nextLong(firstMs, untilMs))) {
          assertThat(mayHit(endMs, nowMs)).as("the end %d, at %d", endMs, nowMs).isFalse();
        }
      } else {
        doubted++;
      }
    }
    assertThat(ruledOut).isGreaterThan(400);
    assertThat(doubted).isGreaterThan(400);
  }

  @Test
  void aStatementCostsTheSameWhateverTheKeysSize() {
    SITES.all().forEach(site -> allow(site, 0));
    long most = 0;
    for (long nowMs = 0; nowMs < 2 * WITHIN_MS; nowMs += 2) {
      push(nowMs, 0.05);
      WorkBudget work = WorkBudget.of(WorkBudget.MOST_UNCANCELLABLE);
      Span ends = new Span(nowMs, nowMs + WITHIN_MS - 1);

      assertThat(LargeKeyScreen.narrow(key, rule(), ends, context(nowMs), work).isEmpty()).isTrue();
      most = Math.max(most, work.spent());
    }
    assertThat(most).isLessThan(100 * Windows.UNITS_PER_EVENT);
  }

  private void changeSomething(long nowMs) {
    SiteId site = anySite();
    long fromMs = nowMs - random.nextLong(2 * WITHIN_MS);
    long untilMs = nowMs + random.nextLong(2 * WITHIN_MS);
    int level = WeightLevel.atMost(random.nextDouble(0.02));
    switch (random.nextInt(200)) {
      case 0, 1 -> key.apply(lane, site, new Statement.Claim(0, "k", 0, fromMs, level));
      case 2 -> key.apply(lane, site, new Statement.Claim(0, "k", -1, fromMs, level + 4));
      case 3, 4, 5, 6 -> key.apply(lane, site, new Statement.Limit(0, "k", 0, fromMs, untilMs, 0));
      case 7 -> allow(site, random.nextBoolean() ? 0 : 0.01);
      case 8 -> key.evictBefore(nowMs - 2 * WITHIN_MS);
      case 9 -> key.apply(lane, site, Statement.Resend.ofAll(0, "k"));
      default -> {
        if (random.nextDouble() < 0.65 + 0.35 * Math.sin((double) nowMs / WITHIN_MS)) {
          push(random.nextInt(20) == 0 ? fromMs : nowMs, random.nextDouble(0.25));
        }
      }
    }
  }

  private void push(long timeMs, double chance) {
    SiteId site = anySite();
    long seq = nextSeq++;
    Value amount = new Value.Int(random.nextInt(100));
    List<Value> row = List.of(Value.ABSENT, amount, new Value.Chance(chance));
    Projection before = null;
    if (random.nextInt(5) == 0) {
      List<Value> part = List.of(Value.ABSENT, amount, Value.ABSENT);
      key.apply(lane, site, new Statement.Push(0, "k", timeMs, 1, seq, part));
      before = Projection.of(part);
    }
    key.apply(
        lane, site, new Statement.Push(0, "k", timeMs, 1, seq, row, Projection.of(row), before));
  }

  /** As the proof has it, with no grouping and no slices. */
  private boolean mayHit(long endMs, long nowMs) {
    Span window = new Span(endMs, endMs).events(WITHIN_MS);
    WorkBudget work = WorkBudget.of(WorkBudget.MOST_UNCANCELLABLE);
    List<Event> known =
        PushedEvent.between(key.events(), window.firstMs(), endMs).stream()
            .filter(pushed -> pushed.countsFor(rule(), work))
            .map(PushedEvent::event)
            .toList();
    boolean mayEnd = known.stream().anyMatch(event -> event.time() == endMs);
    List<Unseen> unseen = new ArrayList<>();
    for (var site : KeySnapshot.ceilings(key, rule(), window, context(nowMs)).entrySet()) {
      int level = site.getValue().highest(window.firstMs(), endMs);
      unseen.add(new Unseen(site.getKey().name(), WeightLevel.weight(level), 1));
      mayEnd |= site.getValue().at(endMs) > WeightLevel.NONE;
    }
    return mayEnd && rule().mayHit(known, unseen, work);
  }

  private void allow(SiteId site, double weight) {
    Steps level = Steps.NONE.raise(Time.MIN_TIME, Time.MAX_TIME, WeightLevel.atMost(weight));
    allowances = allowances.with(lane, rule(), site, level);
  }

  private EvaluationContext context(long nowMs) {
    SitePosition heard = new SitePosition(true, nowMs / 500, 0, 0, 0, 0, 0);
    List<SitePosition> positions = Collections.nCopies(SITES.seats(), heard);
    return EvaluationContext.of(nowMs, TOPOLOGY, lane, SITES.all(), allowances, positions);
  }

  private SiteId anySite() {
    return SITES.all().get(random.nextInt(SITES.all().size()));
  }

  private LaneRule rule() {
    return lane.members().get(0);
  }

  private static Lane laneOf(String body) {
    Script script =
        Script.parse(
            "CREATE STREAM s (k TEXT, n INT, p UNCERTAIN BOOLEAN);"
                + " CREATE RULE r ON s PARTITION BY k WITHIN 1 MINUTE "
                + body
                + " WITH PROBABILITY >= 0.6;");
    return new Lane(LaneSpec.of(0, Plan.ADAPTIVE, script.rules()), script.streams());
  }
}
