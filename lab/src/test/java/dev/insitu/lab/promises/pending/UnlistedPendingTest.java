package dev.insitu.lab.promises.pending;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.message.Command;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * More keys wait for a site than a checkpoint lists, and their owner dies. Only a second site's
 * mentions can reopen them, and that site is cut off too before the first returns.
 */
class UnlistedPendingTest {
  private static final String RULES =
      """
      CREATE STREAM calls (caller TEXT, premium UNCERTAIN BOOLEAN);
      CREATE RULE busy ON calls PARTITION BY caller WITHIN 10 MINUTES
      WHERE premium HAVING COUNT(*) >= 20 WITH PROBABILITY >= 0.6 QUIET 10 MINUTES;
      """;

  private static final long MINUTE_MS = 60_000;

  /** They share a shard, whose checkpoint has room for only a few keys so long. */
  private static final List<String> PHONES =
      IntStream.iterate(0, i -> i + 1)
          .mapToObj(i -> "+" + "0".repeat(200) + i)
          .filter(phone -> Shards.of(phone) == 0)
          .limit(8)
          .toList();

  private final Stage stage = new Stage(RULES);
  private long endMs;

  @BeforeEach
  void loseBothSitesInTurn() {
    call("s0", 1_200, 0.01);
    // The site is settled beyond these calls, and so does not tell of them when it returns.
    stage.pass(3 * MINUTE_MS);
    stage.cut("s0");
    stage.pass(30_000);
    endMs = stage.active().nowMs();
    call("s1", 9, 1);
    stage.pass(40_000);
    stage.active().kill();
    stage.pass(15 * MINUTE_MS);
    stage.cut("s1");
    stage.pass(MINUTE_MS);
    stage.heal("s0");
    stage.pass(MINUTE_MS);
    assertThat(stage.alerts()).isEmpty();
  }

  @Test
  void theMatchesAreAlertedWhenTheSecondSiteReturns() {
    stage.restartCoordinators();
    stage.pass(MINUTE_MS);
    stage.heal("s1");
    stage.pass(10_000);
    assertThat(stage.alerts())
        .extracting(Command.Alert::key)
        .containsExactlyInAnyOrderElementsOf(PHONES);
    assertThat(stage.gaps()).isEmpty();
  }

  @Test
  @Tag("slow")
  void aGapStandsForThemIfItReturnsTooLate() {
    stage.pass(5 * MINUTE_MS);
    stage.restartCoordinators();
    stage.pass(45 * MINUTE_MS);
    stage.heal("s1");
    stage.pass(10_000);
    assertThat(stage.gaps())
        .anyMatch(
            gap -> gap.site().equals("s1") && gap.fromMs() <= endMs && endMs <= gap.untilMs());
  }

  private void call(String site, int count, double premium) {
    long nowMs = stage.active().nowMs();
    PHONES.forEach(phone -> stage.save(site, Collections.nCopies(count, phone), premium, nowMs));
  }
}
