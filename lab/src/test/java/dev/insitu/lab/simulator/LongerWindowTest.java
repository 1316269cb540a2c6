package dev.insitu.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.insitu.protocol.Command;
import dev.insitu.protocol.wire.CommandCodec;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A new rule's windows reach back to events that a site let expire before it learned of the rule.
 */
class LongerWindowTest {
  private static final long MINUTE_MS = 60_000;
  private static final String RULE =
      "CREATE RULE long ON calls PARTITION BY caller WITHIN %d MINUTES WHERE premium HAVING COUNT(*) >= 2 WITH PROBABILITY >= 0.6;";

  private final Stage stage =
      new Stage("CREATE STREAM calls (caller TEXT, premium UNCERTAIN BOOLEAN);");

  @Test
  void aSiteThatWasCutOffStaysUnheardForThemAndGetsAGap() {
    stage.call("s0", 1, 0.5);
    stage.pass(30 * MINUTE_MS);
    stage.cut("s0");
    put(60);
    long endMs = nowMs();
    stage.save("s0", List.of("+2"), 0.9, endMs);
    stage.save("s1", List.of("+2"), 0.9, endMs);
    stage.pass(41 * MINUTE_MS);
    stage.heal("s0");
    stage.pass(5_000);
    stage.restartCoordinators();
    stage.pass(5_000);
    stage.call("s1", 2, 0.9, endMs);
    stage.pass(2_000);
    stage.call("s0", 1, 0.5);
    stage.pass(2_000);

    assertThat(stage.alerts())
        .extracting(Command.Alert::key, Command.Alert::unheard)
        .containsExactly(tuple("+1", List.of("s0")), tuple("+1", List.of()));
    assertThat(stage.pending(stage.active(), 10)).isEmpty();
    assertThat(stage.gaps())
        .filteredOn(gap -> gap.rule().equals("long"))
        .singleElement()
        .matches(gap -> gap.site().equals("s0") && gap.fromMs() <= endMs && endMs < gap.untilMs());
  }

  @Test
  void aWindowLongerThanTheCacheIsJudgedOnWhatIsLeftAndGetsAGap() {
    long firstMs = nowMs();
    stage.call("s0", 1, 0.5);
    stage.pass(71 * MINUTE_MS);
    put(180);
    stage.call("s0", 2, 0.9);
    stage.pass(2_000);

    assertThat(stage.alerts()).hasSize(1);
    assertThat(stage.gaps())
        .singleElement()
        .matches(gap -> gap.site().equals("s0") && gap.untilMs() >= firstMs + 180 * MINUTE_MS);
  }

  @Test
  void nothingIsMissingIfNoEventHasExpired() {
    stage.call("s0", 1, 0.5);
    stage.pass(MINUTE_MS);
    put(180);

    assertThat(stage.gaps()).isEmpty();
  }

  private void put(int minutes) {
    stage.world.alertLog.append(
        stage.active(),
        CommandCodec.encode(List.of(new Command.PutRule(RULE.formatted(minutes), nowMs()))));
    stage.pass(10_000);
  }

  private long nowMs() {
    return stage.active().nowMs();
  }
}
