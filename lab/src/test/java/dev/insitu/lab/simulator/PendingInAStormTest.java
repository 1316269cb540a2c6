package dev.insitu.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.PendingWindow;
import dev.insitu.protocol.Plan;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A lost site has sent events of so many keys that slow coordinators take long to look them up. */
class PendingInAStormTest {
  private static final int PHONES = 20_000;
  private static final int BATCH = 500;
  private static final int PAGE = 500;
  private static final int MATCHES = 300;
  private static final int SLOWDOWN = 40;

  @Test
  void theWholeListIsAnsweredSoonAfterATakeoverDuringACut() {
    Hardware hardware = new Hardware(1, 10, List.of(60, 90, 120), 4, SLOWDOWN, false);
    Stage stage = new Stage(Stage.RULES, 1, Plan.ADAPTIVE, hardware, world -> {});
    List<String> phones =
        IntStream.range(0, PHONES).mapToObj(i -> "+3859" + (100_000 + i)).toList();
    for (int first = 0; first < PHONES; first += BATCH) {
      for (String site : List.of("s0", "s1")) {
        stage.save(site, phones.subList(first, first + BATCH), 0.7, stage.active().nowMs());
      }
      stage.pass(500);
    }
    stage.pass(5_000);
    stage.cut("s0");
    stage.pass(5_000);
    stage.save("s2", phones.subList(0, MATCHES), 0.9, stage.active().nowMs());
    stage.pass(5_000);
    List<PendingWindow> before = firstPage(stage);
    assertThat(before).hasSize(MATCHES);
    stage.active().kill();
    stage.pass(2_000);

    assertThat(firstPage(stage)).isEqualTo(before);
    assertThat(stage.alerts()).isEmpty();
  }

  private static List<PendingWindow> firstPage(Stage stage) {
    CoordinatorMachine reader = stage.active();
    CompletableFuture<List<PendingWindow>> page =
        reader.coordinator().pending("", PendingWindow.Cursor.START, PAGE, reader.nowMs());
    stage.pass(2_000);
    assertThat(page).as("answered within two seconds").isCompleted();
    return page.join();
  }
}
