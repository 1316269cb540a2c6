package dev.insitu.lab.promises.exactness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.insitu.lab.promises.Stage;
import dev.insitu.rules.Event;
import dev.insitu.rules.Value;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.BatchCodec;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** An event that its site sends again from the archive has lost columns, and must count once. */
@Tag("slow")
class ArchivedEventTest {
  private static final long MINUTE_MS = 60_000;

  private final Stage stage =
      new Stage(
          """
          CREATE STREAM calls (caller TEXT, premium UNCERTAIN BOOLEAN, seconds INT);
          CREATE RULE slow ON calls PARTITION BY caller WITHIN 9 DAYS
          WHERE premium HAVING COUNT(*) >= 4 WITH PROBABILITY >= 0.6;
          CREATE RULE lengthy ON calls PARTITION BY caller WITHIN 1 MINUTE
          WHERE seconds > 1000 HAVING COUNT(*) >= 2 WITH PROBABILITY >= 0.6;
          """);

  @Test
  void itCountsOnceInAnAlertAndInAPendingWindow() {
    // Each is pushed with its seconds, by which the other rule rejects it.
    for (int i = 0; i < 3; i++) {
      call("s0", 0.9);
    }
    outliveTheLogs();

    // The owner asks for them again, as exhibits.
    call("s1", 0.9);
    assertThat(stage.alerts())
        .singleElement()
        .satisfies(
            alert -> {
              assertThat(alert.probability()).isCloseTo(0.6561, within(1e-12));
              assertThat(alert.summary().eventCount()).isEqualTo(4);
            });

    // A new owner has only the log, with both forms of each.
    stage.cut("s0");
    stage.restartCoordinators();
    stage.pass(MINUTE_MS);
    call("s1", 1);
    assertThat(stage.pending(stage.active(), 10))
        .isNotEmpty()
        .last()
        .satisfies(window -> assertThat(window.atLeast()).isCloseTo(0.9477, within(1e-12)));
  }

  private void call(String site, double premium) {
    var member = stage.world.sites.get(site).get(0);
    List<Value> values = List.of(new Value.Text("+1"), new Value.Chance(premium), new Value.Int(5));
    List<Event> events = List.of(new Event(member.nowMs(), site, values));
    var unused =
        member.save(
            BatchCodec.encode(new Batch(stage.world.script.streams().get(0), null, 0, events)));
    stage.pass(3_000);
  }

  private void outliveTheLogs() {
    stage.pass(85 * MINUTE_MS);
    assertThat(stage.world.sites.get("s0").get(0).site().heldEvents()).isZero();
  }
}
