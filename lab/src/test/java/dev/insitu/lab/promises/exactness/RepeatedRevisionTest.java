package dev.insitu.lab.promises.exactness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.CoordinatorMachine;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RepeatedRevisionTest {
  /**
   * The first revision is held up on its way, so the second is made of the same record. It hears a
   * further site, which has no event of the window.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRevisionThatAnotherHasOvertakenIsRefused(boolean ownerChanges) {
    Stage stage = new Stage(4, Stage.RULES, 1, Plan.ADAPTIVE, null, world -> {});
    List.of("s0", "s3").forEach(stage::cut);
    stage.pass(3_000);
    long nowMs = stage.active().nowMs();
    List.of("s0", "s1", "s2").forEach(site -> stage.call(site, 1, 0.9, nowMs));
    stage.pass(3_000);

    List<byte[]> heldUp = new ArrayList<>();
    for (CoordinatorMachine machine : stage.world.coordinators) {
      machine.losesEntries = true;
      machine.onLostEntry = heldUp::add;
    }
    stage.heal("s0");
    stage.pass(4_000);
    if (ownerChanges) {
      stage.active().kill();
    }
    stage.heal("s3");
    stage.pass(8_000);
    List<byte[]> revisions = heldUp.stream().filter(RepeatedRevisionTest::hasRevision).toList();
    assertThat(revisions).hasSizeGreaterThan(1);
    for (byte[] entry : revisions) {
      var unused = stage.world.alertLog.append(stage.active(), entry);
    }
    stage.world.coordinators.forEach(machine -> machine.losesEntries = false);
    stage.pass(15_000);

    assertThat(stage.alerts())
        .map(Command.Alert::unheard)
        .containsExactly(List.of("s0", "s3"), List.of("s3"));
  }

  private static boolean hasRevision(byte[] entry) {
    return CommandCodec.decode(entry).stream()
        .anyMatch(command -> command instanceof Command.Alert alert && alert.revision());
  }
}
