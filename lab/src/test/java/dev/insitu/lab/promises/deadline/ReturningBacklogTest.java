package dev.insitu.lab.promises.deadline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.CoordinatorMachine;
import dev.insitu.lab.simulator.Hardware;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Statement;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The gateway's tries to reach s0 have waited on three paths, and arrive together when the site
 * returns. See journal/held-matches-after-a-takeover.md.
 */
class ReturningBacklogTest {
  private static final int BATCHES = 12;
  private static final int BATCH = 250;

  private final Stage stage =
      new Stage(
          Stage.RULES,
          1,
          Plan.ADAPTIVE,
          new Hardware(1, 100, List.of(60, 90, 120), 2, 1, false),
          world -> {});

  private long pushes;

  @ParameterizedTest
  @ValueSource(longs = {1_000, 5_000, 5_700})
  void onlyOnePathCarriesTheBacklog(long restOfCutMs) {
    callDuringACut();
    stage.pass(restOfCutMs);
    stage.world.listener = this::count;

    stage.heal("s0");
    stage.pass(5_000);

    assertThat(stage.alerts()).hasSize(1);
    assertThat(pushes).isBetween((long) BATCHES * BATCH, 3L * BATCHES * BATCH / 2);
  }

  @ParameterizedTest
  @ValueSource(longs = {1_000, 5_700})
  void itTakesADetourIfTheDirectPathStaysCut(long restOfCutMs) {
    callDuringACut();
    stage.pass(restOfCutMs);
    String active = stage.active().location;

    stage.heal("s0");
    stage.world.fabric.cut("s0", active);
    stage.world.fabric.cut(active, "s0");
    stage.pass(5_000);

    assertThat(stage.alerts()).hasSize(1);
  }

  private void callDuringACut() {
    stage.cut("s0");
    stage.pass(3_000);
    for (int first = 0; first < BATCHES * BATCH; first += BATCH) {
      List<String> phones = IntStream.range(first, first + BATCH).mapToObj(i -> "+3" + i).toList();
      stage.save("s0", phones, 0.75, stage.world.timeline.nowMs());
      stage.pass(1_000);
    }
    stage.call("s0", 2, 0.9);
  }

  private void count(CoordinatorMachine to, String from, Message message) {
    Message content = message instanceof Message.Relay relay ? relay.message() : message;
    if (from.startsWith("s0") && content instanceof Message.Reports reports) {
      pushes += reports.statements().stream().filter(Statement.Push.class::isInstance).count();
    }
  }
}
