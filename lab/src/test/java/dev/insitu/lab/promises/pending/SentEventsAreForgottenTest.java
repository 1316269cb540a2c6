package dev.insitu.lab.promises.pending;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.CoordinatorMachine;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.PendingWindow;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What one owner knew of a site that is cut off must not be lost with the owner's memory. */
class SentEventsAreForgottenTest {
  private static final long MINUTE_MS = 60_000;
  private static final String TWENTY =
      Stage.RULES.replace(">= 2 ", ">= 20 ").replace("0.6;", "0.6 QUIET 10 MINUTES;");

  @Test
  void aSiteIsCutOffJustAfterATakeover() {
    Stage stage = new Stage(Stage.RULES);
    stage.call("s0", 1, 0.9);
    stage.pass(5_000);
    stage.active().kill();
    stage.pass(300);
    stage.cut("s0");
    stage.pass(5_000);
    stage.call("s1", 2, 0.9);
    stage.pass(5_000);

    assertHeldUntil(stage, () -> stage.heal("s0"));
  }

  /** For a moment there are two owners, and only the one that has no majority has the event. */
  @Test
  void aSiteAndTheActiveLocationAreCutOffTogether() {
    Stage stage = new Stage(Stage.RULES);
    stage.call("s0", 1, 0.9);
    stage.pass(5_000);
    List<String> region = List.of("s0", stage.active().location);
    forEachWayOutOf(region, stage.world.fabric::cut);
    stage.call("s1", 2, 0.9);
    stage.pass(5_000);

    assertHeldUntil(stage, () -> forEachWayOutOf(region, stage.world.fabric::heal));
  }

  @Test
  void aLateEventFallsIntoAWindowWhoseEventsWereEvicted() {
    Stage stage = new Stage(TWENTY.replace("10 MINUTES\n", "1 MINUTE\n"));
    long thenMs = stage.active().nowMs();
    stage.call("s0", 19, 1);
    stage.pass(20 * MINUTE_MS);
    stage.cut("s0");
    stage.pass(5_000);
    stage.call("s1", 20, 1, thenMs + 1_000);
    stage.pass(5_000);

    assertHeldUntil(stage, () -> stage.heal("s0"));
  }

  /** Nothing is evicted, and the owner has a minute to tell the log. Without the kill, it holds. */
  @Test
  void aLateEventComesAfterATakeoverDuringACut() {
    Stage stage = new Stage(Stage.RULES);
    long thenMs = stage.active().nowMs();
    stage.call("s0", 1, 0.9);
    stage.pass(11 * MINUTE_MS);
    stage.cut("s0");
    stage.pass(MINUTE_MS);
    stage.active().kill();
    stage.pass(10_000);
    stage.call("s1", 2, 0.9, thenMs + 1_000);
    stage.pass(5_000);

    assertHeldUntil(stage, () -> stage.heal("s0"));
  }

  @Test
  void thousandsOfPendingWindowsAreStillListedAfterATakeover() {
    Stage stage = new Stage(Stage.RULES.replace("0.6;", "0.6 WAIT FOR ALL SITES;"));
    List<String> phones =
        IntStream.range(0, 5_000).mapToObj(i -> "+3859112" + (10_000 + i)).toList();
    stage.cut("s0");
    stage.pass(3_000);
    long nowMs = stage.active().nowMs();
    stage.save("s1", phones, 0.9, nowMs);
    stage.save("s2", phones, 0.9, nowMs);
    stage.pass(40_000);
    assertThat(stage.pending(stage.active(), 500).size()).isEqualTo(phones.size());
    stage.active().kill();
    stage.pass(MINUTE_MS);

    assertThat(stage.pending(stage.active(), 500).size()).isEqualTo(phones.size());
  }

  /** The log has the event that the site sent, but not its claim. */
  @Test
  void oneWindowWithASentEventIsStillListedAfterATakeover() {
    Stage stage = new Stage(TWENTY);
    stage.call("s0", 1, 1);
    stage.pass(2_000);
    stage.active().coordinator().keyStatus("busy", "+1", stage.active().nowMs());
    stage.pass(15_000);
    stage.call("s0", 1_000, 0.01);
    stage.pass(5_000);
    stage.cut("s0");
    stage.pass(5_000);
    stage.call("s1", 10, 1);
    stage.pass(30_000);
    List<Long> before = pendingEnds(stage);
    assertThat(before).isNotEmpty();
    stage.active().kill();
    stage.pass(30_000);

    assertThat(pendingEnds(stage)).containsAll(before);
  }

  @Test
  void aSecondSiteIsLostAfterATakeover() {
    Stage stage = new Stage(TWENTY);
    stage.call("s0", 1_200, 0.01);
    stage.pass(30_000);
    stage.cut("s0");
    stage.pass(5_000);
    stage.call("s1", 9, 1);
    stage.pass(30_000);
    List<Long> before = pendingEnds(stage);
    assertThat(before).isNotEmpty();
    stage.active().kill();
    stage.pass(30_000);
    stage.cut("s1");
    stage.pass(30_000);

    assertThat(pendingEnds(stage)).containsAll(before);
  }

  @Test
  @Tag("slow")
  void noOneOwnerHearsBothSitesOfARevision() {
    Stage stage = new Stage(Stage.RULES.replace("0.6;", "0.6 QUIET 20 MINUTES;"));
    stage.cut("s0");
    stage.call("s0", 1, 0.9);
    stage.pass(3_000);
    stage.call("s1", 2, 0.9);
    stage.pass(5_000);
    stage.cut("s1");
    stage.pass(5_000);
    stage.restartCoordinators();
    stage.pass(10_000);
    stage.heal("s0");
    stage.pass(MINUTE_MS);
    stage.cut("s0");
    stage.pass(5_000);
    stage.restartCoordinators();
    stage.pass(10_000);
    stage.heal("s1");
    stage.pass(Time.KEPT_MS + 5 * MINUTE_MS);
    stage.heal("s0");
    stage.pass(MINUTE_MS);

    assertThat(stage.alerts()).extracting(Command.Alert::revision).contains(true);
  }

  /** No node fails. The window is held, so it is never pulled, and its end is not known. */
  @Test
  void aHeldMatchIsListed() {
    Stage stage = new Stage(TWENTY);
    stage.call("s0", 10, 1);
    stage.pass(2_000);
    stage.active().coordinator().keyStatus("busy", "+1", stage.active().nowMs());
    stage.pass(2_000);
    stage.cut("s0");
    stage.pass(15_000);
    long endMs = stage.active().nowMs();
    stage.call("s1", 23, 0.5, endMs);
    stage.pass(20_000);

    assertThat(pendingEnds(stage)).contains(endMs);
  }

  @Test
  void noPageThatIsAnsweredDuringATakeoverLacksAWindow() {
    Stage stage = new Stage(Stage.RULES.replace("0.6;", "0.6 WAIT FOR ALL SITES;"));
    List<String> phones = IntStream.range(0, 300).mapToObj(i -> "+385" + i).toList();
    stage.cut("s0");
    long nowMs = stage.active().nowMs();
    stage.save("s1", phones, 0.9, nowMs);
    stage.save("s2", phones, 0.9, nowMs);
    stage.pass(5_000);
    CoordinatorMachine reader =
        stage.world.coordinators.stream()
            .filter(it -> it != stage.active())
            .findFirst()
            .orElseThrow();
    stage.active().kill();
    List<Integer> sizes = new ArrayList<>();
    for (int turn = 0; turn < 100; turn++) {
      reader
          .coordinator()
          .pending("", PendingWindow.Cursor.START, 500, reader.nowMs())
          .thenAccept(page -> sizes.add(page.size()));
      stage.pass(50);
    }

    assertThat(sizes).containsOnly(phones.size());
  }

  private static void forEachWayOutOf(List<String> region, BiConsumer<String, String> action) {
    for (String inside : region) {
      for (String other : List.of("s1", "s2", "location 0", "location 1", "location 2")) {
        if (!region.contains(other)) {
          action.accept(inside, other);
          action.accept(other, inside);
        }
      }
    }
  }

  private static void assertHeldUntil(Stage stage, Runnable heal) {
    assertThat(stage.alerts()).isEmpty();
    heal.run();
    stage.pass(MINUTE_MS);
    assertThat(stage.alerts()).as("alerts after the cut").isNotEmpty();
  }

  private static List<Long> pendingEnds(Stage stage) {
    return stage.pending(stage.active(), 10).stream().map(PendingWindow::endMs).toList();
  }
}
