package dev.insitu.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.coordinator.Coordinator;
import dev.insitu.protocol.Command;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A site returns from a cut with more to tell than its line can carry in a few seconds. */
class CatchUpTest {
  private static final String RULES =
      """
      CREATE STREAM calls (caller TEXT, premium UNCERTAIN BOOLEAN);
      CREATE RULE busy ON calls PARTITION BY caller WITHIN 10 MINUTES
      WHERE premium HAVING COUNT(*) >= 2 WITH PROBABILITY >= 0.6;
      """;

  private static final int STRANGERS_PER_BEAT = 400;

  private final Stage stage = new Stage(RULES);
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void afterAShortCutItIsNotCalledUnheardWhileItAnswers() {
    cutAndHeal(35_000);
    stage.pass(5_000);
    assertThat(lagMs()).isGreaterThan(10_000);

    stage.call("s1", 2, 0.9);
    stage.pass(20_000);
    assertThat(stage.alerts()).extracting(Command.Alert::unheard).containsExactly(List.of());
  }

  @Test
  void afterALongCutItHoldsUpNoAlerts() {
    cutAndHeal(70_000);
    stage.pass(5_000);

    stage.call("s1", 2, 0.9);
    stage.pass(2_000);
    assertThat(lagMs()).isGreaterThan(10_000);
    assertThat(stage.alerts()).extracting(Command.Alert::unheard).containsExactly(List.of("s0"));
  }

  private void cutAndHeal(long cutMs) {
    stage.cut("s0");
    int beatMs = stage.world.topology.beatMs();
    for (long passedMs = 0; passedMs < cutMs; passedMs += beatMs) {
      List<String> strangers = Stream.generate(this::stranger).limit(STRANGERS_PER_BEAT).toList();
      stage.save("s0", strangers, 0.9, stage.judge().nowMs());
      stage.pass(beatMs);
    }
    stage.heal("s0");
  }

  /** Long and random, so that few of them fill the line. */
  private String stranger() {
    return random.longs(6).mapToObj(Long::toHexString).collect(Collectors.joining());
  }

  private long lagMs() {
    CoordinatorMachine judge = stage.judge();
    Coordinator.Contact contact = judge.coordinator().contacts().get(0);
    return judge.nowMs() - contact.closedMs().orElseThrow();
  }
}
