package dev.insitu.lab.promises.deadline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.SiteMachine;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Message.ProbeAck.State;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** What coordinators hear from a site whose leader is busy, or is replaced. */
class SiteLeaderTest {
  private final Stage stage = new Stage(Stage.RULES);

  @Test
  void onlyTheLeaderSaysThatItIsBusyAndNoLongerOnceItIsDeposed() {
    List<SiteMachine> members = Objects.requireNonNull(stage.world.sites.get("s0"));
    SiteMachine leader = (SiteMachine) Objects.requireNonNull(members.get(0).log.leader());
    long stalledUntilMs = leader.nowMs() + 1_000;

    assertThat(leader.site().probeAck(leader.nowMs()).state()).isEqualTo(State.WORKING);
    assertThat(members)
        .extracting(member -> member.site().probeAck(stalledUntilMs).state())
        .containsExactlyInAnyOrder(State.BUSY, State.FOLLOWING, State.FOLLOWING);
    leader.onLeadership(false);
    assertThat(leader.site().probeAck(stalledUntilMs).state()).isEqualTo(State.FOLLOWING);
  }

  /** Mixed, the two leaders' parts would hold some events twice and others not at all. */
  @Test
  void aRestatementThatTwoLeadersShareHoldsEachEventOnce() {
    // Random names fill the site's line, so the restatement takes a while.
    List<String> callers = new SplittableRandom(1).longs(12_000).mapToObj(Long::toString).toList();
    stage.save("s0", callers, 0.9, 0);
    stage.pass(5_000);
    Set<String> restating = new HashSet<>();
    stage.world.fabric.tap(
        (atMs, from, to, message) -> {
          if (from.startsWith("s0")
              && message instanceof Message.Restatements part
              && !part.statements().isEmpty()
              && restating.add(from)
              && restating.size() == 1) {
            stage.world.timeline.after(0, stage.world.machine(from)::kill);
          }
        });

    stage.restartCoordinators();
    stage.pass(20_000);
    assertThat(restating).hasSize(2);
    assertThat(stage.alerts()).isEmpty();

    List<String> twice = callers.subList(0, 500);
    stage.save("s1", twice, 0.9, stage.active().nowMs());
    stage.pass(10_000);
    assertThat(stage.alerts())
        .allMatch(alert -> Math.abs(alert.probability() - 0.81) < 1e-9)
        .extracting(Command.Alert::key)
        .containsExactlyInAnyOrderElementsOf(twice);
  }
}
