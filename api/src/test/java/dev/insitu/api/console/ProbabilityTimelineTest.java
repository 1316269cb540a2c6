package dev.insitu.api.console;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.analysis.backtest.TableMemory;
import dev.insitu.protocol.message.AlertCommands.Exhibit;
import dev.insitu.protocol.message.Command;
import dev.insitu.rules.Event;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ProbabilityTimelineTest {
  private static final Rule TWO_CALLS =
      Script.parse(
              """
              CREATE STREAM calls (caller TEXT, premium UNCERTAIN BOOLEAN);
              CREATE RULE two ON calls PARTITION BY caller WITHIN 1 MINUTE
              WHERE premium HAVING COUNT(*) >= 2 WITH PROBABILITY >= 0.5""")
          .rules()
          .get(0);

  @Test
  void followsTheEvidenceInTimeOrder() {
    ProbabilityTimeline rise = riseOf(call(3), call(1), call(2));

    assertThat(rise.steps()).extracting(step -> step.exhibit().seq()).containsExactly(1L, 2L, 3L);
    assertThat(rise.steps())
        .extracting(ProbabilityTimeline.Step::probability)
        .containsExactly(0.0, 0.25, 0.5);
    assertThat(rise.complete()).isTrue();
  }

  @Test
  void admitsThatSomeEventsAreMissing() {
    assertThat(riseOf(call(1), call(3)).complete()).isFalse();
  }

  @Test
  void passesOverAnEventThatWasCut() {
    Exhibit cut = new Exhibit(2, new Event(2, "s0", List.of(new Value.Text("a"))));

    assertThat(riseOf(call(1), cut, call(3)).steps())
        .extracting(ProbabilityTimeline.Step::probability)
        .containsExactly(0.0, 0.0, 0.25);
  }

  @Test
  void stopsWhereTheEvidenceIsTooCostly() {
    Rule sums =
        Script.parse(
                """
                CREATE STREAM pay (card TEXT, x UNCERTAIN INT, y UNCERTAIN INT);
                CREATE RULE sums ON pay PARTITION BY card WITHIN 1 MINUTE
                HAVING SUM(x) > 2000 AND SUM(y) > 2000 WITH PROBABILITY >= 0.1""")
            .rules()
            .get(0);
    Value cell =
        new Value.Choice(
            IntStream.range(0, 64)
                .mapToObj(i -> new Value.Outcome(new Value.Int(i * i / 4), 1.0 / 64))
                .toList());
    List<Exhibit> evidence =
        IntStream.range(0, 8)
            .mapToObj(
                i -> new Exhibit(i, new Event(i, "s0", List.of(new Value.Text("a"), cell, cell))))
            .toList();
    ProbabilityTimeline rise =
        ProbabilityTimeline.of(
            sums,
            new Command.Alert(false, "sums", 1, "pay", "a", 7, 0.5, 7, 7, List.of(), evidence),
            TableMemory.UNLIMITED);

    assertThat(rise.steps()).hasSize(8);
    assertThat(rise.complete()).isFalse();
  }

  private static ProbabilityTimeline riseOf(Exhibit... evidence) {
    return ProbabilityTimeline.of(
        TWO_CALLS,
        new Command.Alert(
            false, "two", 1, "calls", "a", 3, 0.5, 3, 3, List.of(), List.of(evidence)),
        TableMemory.UNLIMITED);
  }

  private static Exhibit call(long timeMs) {
    return new Exhibit(
        timeMs, new Event(timeMs, "s0", List.of(new Value.Text("a"), new Value.Chance(0.5))));
  }
}
