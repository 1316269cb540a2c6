package dev.insitu.lab.promises.clocks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.SiteMachine;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.BatchCodec;
import java.util.List;
import org.junit.jupiter.api.Test;

class SenderShiftsTest {
  @Test
  void everyMemberKnowsASendersLastShiftEvenAfterARestart() {
    Stage stage = new Stage(Stage.RULES);
    List<SiteMachine> members = stage.world.sites.get("s0");
    Batch plain = stage.batch("s0", List.of("+1"), 0.1, 0);
    Batch.Sender sender = new Batch.Sender(-7, 1);
    members
        .get(0)
        .save(
            BatchCodec.encode(
                new Batch(plain.stream(), null, null, 4_000, plain.events(), sender)));
    stage.pass(1_000);
    members.get(2).kill();
    members.get(2).start();
    stage.pass(2_000);

    for (SiteMachine member : members) {
      assertThat(member.site().senderShifts().of(sender)).hasValue(4_000);
      assertThat(member.site().senderShifts().of(new Batch.Sender(8, 1))).isEmpty();
    }
  }
}
