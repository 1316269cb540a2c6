package dev.insitu.lab.promises.isolation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.coordinator.work.ShardStats;
import dev.insitu.lab.promises.Stage;
import dev.insitu.protocol.message.Command;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An honest site has far more undecided keys than a coordinator has room for. */
class LargeBacklogTest {
  private static final long BUDGET_BYTES = 300_000;
  private static final int KEYS = 2_000;

  /** What a class histogram shows for an open key without events. */
  private static final long MEASURED_KEY_BYTES = 1_300;

  /** A packed key, and the place of its lookup in the queues. */
  private static final long PARKED_KEY_BYTES = 200;

  /** A site's quota goes by this budget if the true one is smaller. */
  private static final long LEAST_QUOTA_BYTES = 32 << 20;

  private final Stage stage = new Stage(Stage.RULES, 1, world -> world.budgetBytes = BUDGET_BYTES);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void windowsThatWaitForACutOffSiteAreAllAlertedOnItsReturn(boolean takeover) {
    holdWindowsForS0();
    assertThat(heldBytes()).isLessThan(BUDGET_BYTES * 2);

    if (takeover) {
      stage.active().kill();
      stage.pass(10_000);
    }
    stage.heal("s0");
    stage.pass(60_000);

    assertAlerted(phones(0, KEYS));
  }

  /** Its last reports are dropped, and the site has to restate their keys. */
  @Test
  void aBacklogOverTheSitesQuotaLosesNoMatch() {
    List<String> matching = saveBacklogInCut();
    stage.heal("s0");
    stage.pass(40_000);

    assertAlerted(matching);
  }

  /** Each key that the site's replay names is open or parked until it has been looked up. */
  @Test
  @Tag("slow")
  void aSuccessorOpensNoMoreKeysOfABacklogThanFitItsHeap() {
    List<String> matching = saveBacklogInCut();
    stage.heal("s0");
    stage.pass(4_000);
    stage.active().kill();
    stage.pass(2_000);
    for (int second = 0; second < 60; second++) {
      stage.pass(1_000);
      long parked =
          stage.active().coordinator().stats().stream().mapToLong(ShardStats::parkedKeys).sum();
      assertThat((openKeys() - parked) * MEASURED_KEY_BYTES + parked * PARKED_KEY_BYTES)
          .isLessThan(2 * LEAST_QUOTA_BYTES);
    }

    assertAlerted(matching);
  }

  /** The successor knows these keys only from the log, and has no statement. */
  @Test
  void keysThatOnlyTheLoggedEventsOfAnAbsentSiteHoldAreCountedAndParked() {
    stage.save("s0", phones(0, KEYS), 0.9, nowMs());
    stage.save("s0", phones(0, KEYS), 0.9, nowMs());
    stage.pass(1_000);
    stage.cut("s0");
    stage.active().kill();
    stage.pass(20_000);

    assertThat(openKeys()).isGreaterThan(KEYS / 2);
    assertThat(heldBytes()).isBetween(BUDGET_BYTES / 10, BUDGET_BYTES * 2);

    stage.heal("s0");
    stage.pass(60_000);
    assertAlerted(phones(0, KEYS));
    assertThat(openKeys()).isZero();
  }

  /** Returns those of its keys that match. */
  private List<String> saveBacklogInCut() {
    List<String> keys = phones(0, 100_000);
    List<String> matching = new ArrayList<>();
    stage.cut("s0");
    stage.pass(3_000);
    for (int first = 0; first < keys.size(); first += 10_000) {
      stage.save("s0", keys.subList(first, first + 10_000), 0.9, nowMs());
      stage.save("s0", keys.subList(first, first + 10), 0.9, nowMs());
      matching.addAll(keys.subList(first, first + 10));
      stage.pass(500);
    }
    return matching;
  }

  private long openKeys() {
    return stage.active().coordinator().stats().stream().mapToLong(ShardStats::openKeys).sum();
  }

  private void holdWindowsForS0() {
    stage.save("s0", phones(0, KEYS), 0.9, nowMs());
    stage.pass(10_000);
    stage.cut("s0");
    stage.pass(3_000);
    stage.save("s1", phones(0, KEYS), 0.9, nowMs());
    stage.pass(30_000);
    assertThat(stage.alerts()).isEmpty();
  }

  private void assertAlerted(List<String> phones) {
    assertThat(stage.alerts().stream().map(Command.Alert::key).sorted())
        .containsExactlyElementsOf(phones.stream().sorted().toList());
    assertThat(stage.gaps()).isEmpty();
  }

  private long heldBytes() {
    return stage.active().coordinator().stats().stream()
        .mapToLong(ShardStats::totalHeldBytes)
        .sum();
  }

  private long nowMs() {
    return stage.world.sites.get("s1").get(0).nowMs();
  }

  private static List<String> phones(int first, int count) {
    return IntStream.range(first, first + count).mapToObj(number -> "+" + number).toList();
  }
}
