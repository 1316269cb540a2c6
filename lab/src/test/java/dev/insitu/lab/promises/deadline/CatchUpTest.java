package dev.insitu.lab.promises.deadline;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.insitu.coordinator.Coordinator;
import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.CoordinatorMachine;
import dev.insitu.protocol.message.Command;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A site returns from a cut with more to tell than its line can carry in a few seconds. */
class CatchUpTest {
  private final Stage stage = new Stage(Stage.RULES);
  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @CsvSource({"2000, 2500", "5000, 2000", "35000, 200", "35000, 400", "70000, 400"})
  @Tag("slow")
  void afterAnOutageItHoldsUpNoAlertsAndIsUnheardOnlyUntilItHasCaughtUp(
      long cutMs, int strangersPerBeat) {
    stage.cut("s0");
    pileUp(cutMs, strangersPerBeat);
    stage.heal("s0");

    List<Boolean> named = new ArrayList<>();
    List<Long> lagsMs = new ArrayList<>();
    for (int second = 0; second < 40; second++) {
      stage.save("s1", Collections.nCopies(2, "+" + second), 0.9, stage.active().nowMs());
      stage.pass(1_000);
      named.add(!stage.active().coordinator().unreachable().isEmpty());
      lagsMs.add(lagMs());
    }
    stage.pass(2_000);

    assertThat(stage.alerts())
        .hasSize(40)
        .allMatch(alert -> alert.raisedAtMs() - alert.endMs() <= 2_000);
    int back = named.indexOf(false);
    assertThat(back).isGreaterThanOrEqualTo(5);
    assertThat(named.subList(back, named.size())).containsOnly(false);
    assertThat(lagsMs.subList(0, back - 1)).allMatch(lagMs -> lagMs > 1_000);
    assertThat(stage.alerts().subList(back + 1, 40)).allMatch(alert -> alert.unheard().isEmpty());
  }

  @ParameterizedTest
  @CsvSource({"2500, 1400", "35000, 400"})
  void anEventDeepInItsBacklogRevisesAnAlert(long cutMs, int strangersPerBeat) {
    alertWithoutALateCall(cutMs, strangersPerBeat);
    assertRevised();
  }

  @ParameterizedTest
  @CsvSource({"2500, 1400, 3600", "35000, 400, 1000"})
  void aTakeoverWhileItsBacklogDrainsLosesNoRevision(
      long cutMs, int strangersPerBeat, long drainedMs) {
    alertWithoutALateCall(cutMs, strangersPerBeat);
    stage.pass(drainedMs);
    assertThat(stage.alerts()).hasSize(1);
    stage.active().kill();
    assertRevised();
  }

  /** The window is pulled before the cut, so that no answer has to queue behind the backlog. */
  private void alertWithoutALateCall(long cutMs, int strangersPerBeat) {
    CoordinatorMachine judge = stage.active();
    long endMs = judge.nowMs();
    judge.coordinator().keyStatus("busy", "+1", endMs);
    stage.pass(1_500);
    stage.cut("s0");
    stage.call("s1", 2, 0.9, endMs);
    pileUp(cutMs, strangersPerBeat);
    stage.call("s0", 1, 0.9, endMs - 10);
    stage.heal("s0");
  }

  private void assertRevised() {
    stage.pass(60_000);
    assertThat(stage.alerts())
        .extracting(Command.Alert::unheard)
        .containsExactly(List.of("s0"), List.of());
    assertThat(stage.alerts().get(1).probability()).isCloseTo(0.972, within(1e-9));
  }

  private void pileUp(long spanMs, int strangersPerBeat) {
    int beatMs = stage.world.topology.beatMs();
    for (long passedMs = 0; passedMs < spanMs; passedMs += beatMs) {
      List<String> strangers = Stream.generate(this::stranger).limit(strangersPerBeat).toList();
      stage.save("s0", strangers, 0.9, stage.active().nowMs());
      stage.pass(beatMs);
    }
  }

  /** Long and random, so that few of them fill the line. */
  private String stranger() {
    return random.longs(6).mapToObj(Long::toHexString).collect(Collectors.joining());
  }

  private long lagMs() {
    CoordinatorMachine judge = stage.active();
    Coordinator.Contact contact = judge.coordinator().contacts().get(0);
    return judge.nowMs() - contact.closedMs().orElseThrow();
  }
}
