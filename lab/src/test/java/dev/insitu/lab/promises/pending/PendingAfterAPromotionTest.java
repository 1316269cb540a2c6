package dev.insitu.lab.promises.pending;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.alertlog.RuleStatus;
import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.Hardware;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.PendingWindow;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * The stories of {@link ListedBacklogTest} and {@link PendingInAStormTest} with a warm standby. It
 * has no replay to make, and reads a returning site's backlog as its predecessor would have.
 */
class PendingAfterAPromotionTest {
  private Stage stage;

  @Test
  void theListIsTheSameJustAfterAPromotionDuringACut() {
    start(Stage.RULES, 40);
    List<String> phones = phones(5_000);
    for (int first = 0; first < phones.size(); first += 500) {
      save("s0", phones.subList(first, first + 500), 0.7);
      save("s1", phones.subList(first, first + 500), 0.7);
      stage.pass(500);
    }
    stage.pass(5_000);
    stage.cut("s0");
    stage.pass(5_000);
    save("s2", phones.subList(0, 300), 0.9);
    stage.pass(5_000);
    List<PendingWindow> before = stage.pending(stage.active(), 500);
    promote(1_000);

    assertThat(stage.pending(stage.active(), 500)).hasSize(300).isEqualTo(before);
    assertThat(stage.alerts()).isEmpty();
  }

  @Test
  void everyPageHasTheWindowsThatWaitForAnotherSiteWhileABacklogIsRead() {
    start(Stage.RULES, 10);
    List<String> phones = phones(20_000);
    List<String> held = phones.subList(0, 500);
    save("s2", held, 0.9);
    stage.pass(3_000);
    stage.cut("s2");
    returnAfterAPromotion(phones);
    stage.pass(2_000);

    assertThat(missingFromPages(held, 10_000)).isNotEmpty().containsOnly(0);
  }

  @Test
  void theWholeListHasEachMatchOnceTheSiteIsBack() {
    start(Stage.RULES, 100);
    List<String> phones = phones(6_000);
    returnAfterAPromotion(twice(phones));
    awaitReturn();

    assertThat(missingFromPages(phones, 40_000)).isNotEmpty().containsOnly(0);
    assertThat(stage.alerts()).hasSameSizeAs(phones);
  }

  @Test
  void aFewMatchesAmongManyKeysComeWithinFiveSecondsOfTheReturn() {
    start(Stage.RULES, 10);
    List<String> phones = phones(20_000);
    List<String> matches = IntStream.range(0, 7).mapToObj(i -> phones.get(i * 2_500)).toList();
    returnAfterAPromotion(Stream.concat(phones.stream(), matches.stream()).toList());
    stage.pass(5_000);

    assertThat(stage.alerts()).hasSameSizeAs(matches);
  }

  @Test
  void aBacklogIsAlertedWithinFiveSecondsAndTheRuleIsSoonLiveAgain() {
    start(Stage.RULES, 100);
    returnAfterAPromotion(twice(phones(800)));
    stage.pass(5_000);
    assertThat(stage.alerts()).hasSize(800);
    stage.pass(2_000);

    assertStaysLive(6_000);
  }

  @Test
  void claimsThatReachBeyondTheLastHourLeaveNoGap() {
    start(Stage.RULES.replace("COUNT(*) >= 2", "COUNT(DISTINCT site) >= 3"), 500);
    stage.cut("s0");
    stage.pass(3_000);
    stage.save("s0", twice(twice(phones(6_000))), 0.1, stage.active().nowMs() - 40 * 60_000);
    stage.pass(3_000);
    promote(8_000);
    stage.heal("s0");
    stage.pass(110_000);

    assertThat(stage.gaps()).isEmpty();
  }

  private void start(String rules, int slowdown) {
    Hardware hardware = new Hardware(10, 100, List.of(80), 4, slowdown, false);
    stage = new Stage(rules, 1, Plan.ADAPTIVE, hardware, world -> world.budgetBytes = 32 << 20);
    stage.pass(15_000);
  }

  private void promote(long spanMs) {
    assertThat(stage.active().coordinator().liveness().standby().isWarm()).isTrue();
    stage.active().kill();
    stage.pass(spanMs);
  }

  private void returnAfterAPromotion(List<String> phones) {
    stage.cut("s0");
    stage.pass(3_000);
    for (int first = 0; first < phones.size(); first += 10_000) {
      save("s0", phones.subList(first, Math.min(phones.size(), first + 10_000)), 0.9);
    }
    stage.pass(3_000);
    promote(8_000);
    stage.heal("s0");
  }

  private void awaitReturn() {
    for (int step = 0; step < 600 && isUnheard("s0"); step++) {
      stage.pass(100);
    }
    assertThat(isUnheard("s0")).isFalse();
  }

  private boolean isUnheard(String site) {
    return stage.active().coordinator().unreachable().contains(site);
  }

  private void assertStaysLive(long spanMs) {
    for (long passedMs = 0; passedMs < spanMs; passedMs += 500) {
      assertThat(stage.active().coordinator().ruleStatuses(stage.active().nowMs()).orElseThrow())
          .map(RuleStatus::state)
          .containsExactly(RuleStatus.State.LIVE);
      stage.pass(500);
    }
  }

  /** For each page that is answered, how many of these keys are neither in it nor alerted. */
  private List<Integer> missingFromPages(List<String> keys, long spanMs) {
    List<Integer> missing = new ArrayList<>();
    for (long passedMs = 0; passedMs < spanMs; passedMs += 1_000) {
      stage
          .active()
          .coordinator()
          .pending("", PendingWindow.Cursor.START, 10_000, stage.active().nowMs())
          .thenAccept(
              page -> {
                Set<String> lacking = new HashSet<>(keys);
                page.stream().map(PendingWindow::key).forEach(lacking::remove);
                stage.alerts().stream().map(Command.Alert::key).forEach(lacking::remove);
                missing.add(lacking.size());
              });
      stage.pass(1_000);
    }
    return missing;
  }

  private void save(String site, List<String> phones, double premium) {
    stage.save(site, phones, premium, stage.world.sites.get(site).get(0).nowMs());
  }

  private static List<String> twice(List<String> phones) {
    return phones.stream().flatMap(phone -> Stream.of(phone, phone)).toList();
  }

  private static List<String> phones(int count) {
    return IntStream.range(0, count).mapToObj(number -> "+" + (100_000 + number)).toList();
  }
}
