package dev.insitu.lab.promises.pending;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.CoordinatorMachine;
import dev.insitu.lab.simulator.Machine;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.PendingWindow;
import dev.insitu.site.lane.FloodLimits;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One key has many hits, whose alerts come a few at a time. It must be listed until the last. */
class SlowKeyListingTest {
  private static final String RULES =
      """
      CREATE STREAM calls (caller TEXT, premium UNCERTAIN BOOLEAN);
      CREATE RULE busy ON calls PARTITION BY caller WITHIN 10 MINUTES %s;
      """;

  @Test
  void whileEachOfItsCostlyEvaluationsIsShort() {
    Stage stage =
        new Stage(
            RULES.formatted(
                "PATTERN (a b c) DEFINE a AS premium AND SQRT(time * time) >= 0 AND caller LIKE '%1%', b AS premium AND LOWER(caller) LIKE '%1', c AS premium WITH PROBABILITY >= 0.5"));
    call(stage, 750, 0.01);

    assertListedUntilTheLastAlert(stage);
  }

  @Test
  void whileItsSiteSendsOneSliceAfterAnother() {
    Stage stage =
        new Stage(
            RULES.formatted(
                "PATTERN (PERMUTE(a, b)) DEFINE a AS premium, b AS premium WITH PROBABILITY >= 0.5"),
            1,
            world -> world.floodLimits = new FloodLimits(16, 16));
    call(stage, 300, 0.9);

    assertListedUntilTheLastAlert(stage);
  }

  @Test
  void whileOneVersionOfItsRuleHandsOverToTheNext() {
    String rules = RULES.formatted("WHERE premium HAVING COUNT(*) >= 1 WITH PROBABILITY >= 0.5");
    Stage stage = new Stage(rules, 1, world -> world.floodLimits = new FloodLimits(16, 16));
    stage.pass(5_000);
    String next = rules.substring(rules.indexOf("CREATE RULE")).replace("0.5", "0.6");
    Command put = new Command.PutRule(next, stage.active().nowMs());
    stage.world.alertLog.append(stage.active(), CommandCodec.encode(List.of(put)));
    stage.pass(10_000);
    long startMs = stage.active().nowMs() - 12_000;
    for (int call = 0; call < 200; call++) {
      stage.call("s0", 1, 0.9, startMs + 50 * call);
    }

    assertListedUntilTheLastAlert(stage);
    assertThat(stage.alerts()).map(Command.Alert::version).contains(1, 2);
  }

  /** The key floods under one rule, while the other has only a small claim on its events. */
  @Test
  void whileItsSiteSendsSlicesUnderASmallClaim() {
    String spread =
        "CREATE RULE spread ON calls PARTITION BY caller WITHIN 10 MINUTES WHERE premium HAVING COUNT(DISTINCT site) >= 2 WITH PROBABILITY >= 0.7 QUIET 10 MINUTES;";
    Stage stage =
        new Stage(
            RULES.formatted(
                    "WHERE NOT premium HAVING COUNT(*) >= 20 WITH PROBABILITY >= 0.5 QUIET 10 MINUTES")
                + spread,
            1,
            world -> world.floodLimits = new FloodLimits(16, 16));
    call(stage, 300, 0.01);
    stage.pass(3_000);
    stage.call("s1", 1, 0.9);

    assertListedUntilTheLastAlert(stage);
    assertThat(stage.alerts()).map(Command.Alert::rule).contains("spread");
  }

  @Test
  void inTheFirstSecondAfterATakeover() {
    Stage stage =
        new Stage(
            RULES.formatted("WHERE premium HAVING COUNT(*) >= 1 WITH PROBABILITY >= 0.5"),
            1,
            world -> world.floodLimits = new FloodLimits(16, 16));
    call(stage, 300, 0.9);
    stage.pass(4_000);
    stage.active().kill();
    CoordinatorMachine reader =
        stage.world.coordinators.stream().filter(Machine::isRunning).findFirst().orElseThrow();
    List<List<PendingWindow>> pages = new ArrayList<>();
    for (int turn = 0; turn < 30; turn++) {
      reader
          .coordinator()
          .pending("", PendingWindow.Cursor.START, 10, reader.nowMs())
          .thenAccept(pages::add);
      stage.pass(100);
    }

    if (pages.isEmpty() || stage.alerts().size() == 300) {
      throw new IllegalStateException("no page was answered while the key was overdue");
    }
    assertThat(pages).noneMatch(List::isEmpty);
  }

  private static void call(Stage stage, int count, double premium) {
    long startMs = stage.active().nowMs() - 10_000;
    for (int call = 0; call < count; call++) {
      stage.call("s0", 1, premium, startMs + call);
    }
  }

  private static void assertListedUntilTheLastAlert(Stage stage) {
    stage.pass(2_000);
    long dueMs = stage.active().nowMs();
    List<Long> unlistedMs = new ArrayList<>();
    for (int turn = 0; turn < 300; turn++) {
      long askedMs = stage.active().nowMs();
      stage
          .active()
          .coordinator()
          .pending("", PendingWindow.Cursor.START, 10, askedMs)
          .thenAccept(
              page -> {
                if (page.stream().noneMatch(PendingWindow::evaluating)) {
                  unlistedMs.add(askedMs);
                }
              });
      stage.pass(70);
    }

    long lastMs = stage.alerts().stream().mapToLong(Command.Alert::raisedAtMs).max().orElseThrow();
    assertThat(lastMs).isGreaterThan(dueMs + 1_000);
    assertThat(unlistedMs).isNotEmpty().allMatch(askedMs -> askedMs > lastMs - 500);
  }
}
