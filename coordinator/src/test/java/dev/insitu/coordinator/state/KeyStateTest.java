package dev.insitu.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneSpec;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.clock.Span;
import dev.insitu.protocol.message.Projection;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import dev.insitu.rules.WorkBudget;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** An event that is sent again with more columns counts once, for every rule that can read it. */
class KeyStateTest {
  private static final Script SCRIPT =
      Script.parse(
          """
      CREATE STREAM s (k TEXT, a INT, b INT);
      CREATE RULE any ON s PARTITION BY k WITHIN 1 MINUTE HAVING COUNT(*) >= 9 WITH PROBABILITY >= 1;
      CREATE RULE on_a ON s PARTITION BY k WITHIN 1 MINUTE HAVING SUM(a) >= 9 WITH PROBABILITY >= 1;
      CREATE RULE on_b ON s PARTITION BY k WITHIN 1 MINUTE HAVING SUM(b) >= 9 WITH PROBABILITY >= 1;""");
  private static final Lane LANE =
      new Lane(LaneSpec.of(0, Plan.ADAPTIVE, SCRIPT.rules()), SCRIPT.streams());
  private static final List<Value> VALUES =
      List.of(new Value.Text("k"), new Value.Int(1), new Value.Int(2));
  private static final Projection NOTHING = LANE.members().get(0).columns();
  private static final Projection A = LANE.members().get(1).columns();

  private final KeyState state = new KeyState("k");

  @Test
  void aRuleCountsOnlyTheEventsThatHaveItsColumns() {
    push(NOTHING, null);
    push(A, null);
    assertThat(counts()).containsExactly(2L, 1L, 0L);
  }

  @Test
  void ofTwoEqualEventsOnlyTheOneWithTheNamedColumnsIsReplaced() {
    push(A, null);
    push(NOTHING, null);
    push(LANE.allColumns(), NOTHING);
    assertThat(counts()).containsExactly(2L, 2L, 1L);
    push(LANE.allColumns(), A);
    assertThat(counts()).containsExactly(2L, 2L, 2L);
  }

  /** Weighing the events for each of these questions would take a minute. */
  @Test
  void theChargedSiteIsWorkedOutOnlyAfterAChange() {
    SiteId one = new SiteId(0, "s0");
    SiteId other = new SiteId(1, "s1");
    pushAt(one, 5, 600);
    pushAt(other, 6, 400);
    long untilNanos = System.nanoTime() + 5_000_000_000L;
    int asked = 0;
    while (asked < 2_000_000 && state.chargedSite().equals(one) && System.nanoTime() < untilNanos) {
      asked++;
    }
    assertThat(asked).isEqualTo(2_000_000);

    state.evictBefore(6);
    assertThat(state.chargedSite()).isEqualTo(other);
    pushAt(one, 7, 600);
    assertThat(state.chargedSite()).isEqualTo(one);
    state.evictMost();
    pushAt(other, 8, 100);
    assertThat(state.chargedSite()).isEqualTo(other);
  }

  private void pushAt(SiteId site, long timeMs, int count) {
    Statement.Push push =
        new Statement.Push(
            0, "k", timeMs, 1, Statement.Push.NO_SEQ, VALUES, LANE.allColumns(), null);
    IntStream.range(0, count).forEach(i -> state.apply(LANE, site, push));
  }

  @Test
  void eventsThatAreCostlyToWeighAreLeftToAnEvaluation() {
    Script script =
        Script.parse(
            """
            CREATE STREAM s (k TEXT, x UNCERTAIN INT, y UNCERTAIN INT);
            CREATE RULE r ON s PARTITION BY k WITHIN 1 MINUTE
            HAVING SUM(x * y) > 10000000 WITH PROBABILITY >= 0.9;""");
    Lane lane = new Lane(LaneSpec.of(0, Plan.ADAPTIVE, script.rules()), script.streams());
    Value cell =
        new Value.Choice(
            IntStream.range(0, 32)
                .mapToObj(i -> new Value.Outcome(new Value.Int(i), 1.0 / 32))
                .toList());
    List<Value> row = lane.allColumns().apply(List.of(new Value.Text("k"), cell, cell));
    Statement.Push push =
        new Statement.Push(0, "k", 5, 1, Statement.Push.NO_SEQ, row, lane.allColumns(), null);

    state.apply(lane, new SiteId(0, "s0"), push);
    BooleanSupplier isClear =
        () ->
            KeyWeigher.isPlainlyClear(
                state,
                lane.allowances(),
                lane.members().get(0),
                Span.from(0),
                0,
                WorkBudget.of(KeyWeigher.MOST_UNITS));
    assertThat(isClear.getAsBoolean()).isTrue();
    IntStream.range(0, 500).forEach(i -> state.apply(lane, new SiteId(0, "s0"), push));
    assertThat(isClear.getAsBoolean()).isFalse();
  }

  @Test
  void lateEventsAreMergedInOrderOfTimeAndThenOfArrival() {
    SplittableRandom random = new SplittableRandom(1);
    for (int seq = 0; seq < 500; seq++) {
      long timeMs = seq / 4 - random.nextInt(random.nextBoolean() ? 1 : 50);
      state.apply(
          LANE,
          new SiteId(0, "s0"),
          new Statement.Push(0, "k", timeMs, 1, seq, A.apply(VALUES), A, null));
      if (random.nextInt(20) == 0) {
        assertThat(state.events())
            .isSortedAccordingTo(
                Comparator.comparingLong(PushedEvent::timeMs).thenComparingLong(PushedEvent::seq))
            .doesNotHaveDuplicates()
            .hasSize(seq + 1);
      }
    }
  }

  private void push(Projection columns, @Nullable Projection replaces) {
    state.apply(
        LANE,
        new SiteId(0, "s0"),
        new Statement.Push(
            0, "k", 5, 1, Statement.Push.NO_SEQ, columns.apply(VALUES), columns, replaces));
  }

  private List<Long> counts() {
    return LANE.members().stream()
        .map(
            rule ->
                state.events().stream()
                    .filter(event -> event.countsFor(rule, WorkBudget.of(1_000)))
                    .count())
        .toList();
  }
}
