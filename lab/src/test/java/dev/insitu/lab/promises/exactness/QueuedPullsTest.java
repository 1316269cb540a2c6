package dev.insitu.lab.promises.exactness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Request;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A revision needs the light events of s0, where the rule lags and so pulls wait in a queue. As
 * long as it lags at any site, the coordinator waits 20 s before it repeats a pull.
 */
class QueuedPullsTest {
  private static final String RULES = Stage.RULES.replace("0.6;", "0.6 QUIET 20 MINUTES;");

  private final Stage stage = new Stage(RULES, 1, Plan.EVEN, world -> {});

  @Test
  void aClientsPullDoesNotTakeThePlaceOfARevisions() {
    alertWithoutS0(1);
    stage.heal("s0");
    pause(4_000, "s0", "s2");
    stage.active().coordinator().keyStatus("busy", "+1", stage.active().nowMs());
    pause(1_000, "s0", "s2");
    pause(5_000, "s2");

    assertRevised();
  }

  @Test
  void aPullThatIsAnsweredInPartIsFollowedUpAtOnce() {
    alertWithoutS0(90);
    stage.heal("s0");
    pause(15_000, "s2");

    assertRevised();
  }

  @Test
  void aLostPullIsRepeatedOnceTheRuleHasCaughtUp() {
    alertWithoutS0(1);
    stage.world.fabric.lose(
        (to, message) ->
            message instanceof Message.Requests some
                && some.requests().stream().anyMatch(Request.Pull.class::isInstance));
    stage.heal("s0");
    pause(4_000, "s0");
    stage.world.fabric.lose((to, message) -> false);
    stage.pass(5_000);

    assertRevised();
  }

  /** The calls at s0 lie at the start of the window, where no later window holds them. */
  private void alertWithoutS0(int batches) {
    stage.pass(2_000);
    stage.cut("s0");
    long firstMs = stage.active().nowMs() - 595_000;
    for (int batch = 0; batch < batches; batch++) {
      stage.call("s0", 100, 1e-4 / batches, firstMs + batch);
    }
    stage.pass(3_000);
    stage.call("s1", 2, 0.9);
    stage.pass(30_000);
    assertThat(stage.alerts()).extracting(Command.Alert::unheard).containsExactly(List.of("s0"));
  }

  private void pause(long spanMs, String... sites) {
    Message pause = new Message.Requests(true, List.of(new Request.Pause(0, 0, false)));
    for (long passedMs = 0; passedMs < spanMs; passedMs += 100) {
      for (String site : sites) {
        stage.world.sites.get(site).forEach(member -> stage.active().send(member.name, pause));
      }
      stage.pass(100);
    }
  }

  private void assertRevised() {
    assertThat(stage.alerts())
        .extracting(Command.Alert::unheard)
        .containsExactly(List.of("s0"), List.of());
  }
}
