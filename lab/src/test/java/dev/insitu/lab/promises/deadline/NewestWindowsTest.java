package dev.insitu.lab.promises.deadline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.protocol.message.Command;
import dev.insitu.site.lane.FloodLimits;
import dev.insitu.testing.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A phone's flood of old calls takes long to decide, and it then makes a match of its own. */
class NewestWindowsTest {
  private Stage stage;

  @ParameterizedTest
  @CsvSource({"'', false", "'', true", "QUIET 5 MINUTES, false", "QUIET 5 MINUTES, true"})
  void theMatchDoesNotWaitForTheFlood(String quiet, boolean takeover) {
    flood(quiet);
    if (takeover) {
      stage.active().kill();
      stage.pass(1_000);
    }

    long endMs = match();

    assertThat(ends()).containsExactly(endMs);
    finish();
    assertThat(ends()).hasSizeGreaterThan(1).doesNotHaveDuplicates();
  }

  @Test
  void itDoesIfTheFloodsAlertMayStandForIt() {
    flood("QUIET 1 HOUR");

    long endMs = match();

    finish();
    assertThat(ends()).singleElement().matches(first -> first < endMs);
  }

  @Test
  @ExpectedToFail(
      value = "The flood's events lie within a window and a QUIET of the match.",
      withExceptions = KnownBug.class)
  void itDoesNotIfTheFloodsAlertEndsItsQuietJustBefore() {
    flood("QUIET 30 MINUTES");

    long endMs = match();

    List<Long> inTime = ends();
    finish();
    assertThat(ends()).hasSize(2).contains(endMs);
    KnownBug.breaks(() -> assertThat(inTime).contains(endMs));
  }

  /** So unlikely are the calls that only the last few end a hit. */
  private void flood(String quiet) {
    stage =
        new Stage(
            """
            CREATE STREAM calls (caller TEXT, premium UNCERTAIN BOOLEAN);
            CREATE RULE busy ON calls PARTITION BY caller WITHIN 2 MINUTES
            WHERE premium HAVING COUNT(*) >= 4 WITH PROBABILITY >= 0.55 %s;
            """
                .formatted(quiet),
            1,
            world -> {
              world.eventsOfOneKey = 200;
              world.floodLimits = new FloodLimits(16, 256);
            });
    stage.world.coordinators.forEach(machine -> machine.backgroundSlowdown = 1_000);
    long startMs = nowMs() - 30 * 60_000;
    for (int instant = 0; instant < 400; instant++) {
      stage.call("s0", 20, 0.0005, startMs + 20 * instant);
      stage.pass(5);
    }
    stage.pass(8_000);
  }

  private long match() {
    long endMs = nowMs();
    stage.call("s2", 1, 0.01, endMs - 2);
    stage.call("s0", 2, 0.9, endMs - 1);
    stage.call("s1", 2, 0.9, endMs);
    stage.pass(2_000);
    return endMs;
  }

  private void finish() {
    stage.world.coordinators.forEach(machine -> machine.backgroundSlowdown = 1);
    stage.pass(150_000);
  }

  private List<Long> ends() {
    return stage.alerts().stream().map(Command.Alert::endMs).toList();
  }

  private long nowMs() {
    return stage.world.sites.get("s0").get(0).nowMs();
  }
}
