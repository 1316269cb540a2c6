package dev.insitu.lab.promises.isolation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.CoordinatorMachine;
import dev.insitu.lab.simulator.Hardware;
import dev.insitu.lab.simulator.World;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.PendingWindow;
import dev.insitu.testing.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A backlog fills the sites' quota of the coordinators' heap, while s1 goes on having matches. */
class FullQuotaTest {
  private static final long BUDGET_BYTES = 4 << 20;

  /** When they are all open, they take most of the quota. */
  private static final int KEYS = 3_000;

  private Stage stage = stageWith(Stage.RULES);
  private final List<String> others = new ArrayList<>();

  @Test
  void aBacklogOverTheQuotaHoldsUpNoMatchAtAnotherSite() {
    stage.cut("s0");
    stage.cut("s2");
    stage.pass(3_000);
    save("s0", 0, 2);
    stage.heal("s0");
    matchAtS1UntilAlerted(KEYS);

    assertAlerted(KEYS);
    assertOthersWereOnTime();
  }

  @Test
  void aSecondSiteThatReturnsToAFullHeapHoldsUpNoMatchEither() {
    stage.cut("s0");
    stage.cut("s2");
    stage.pass(3_000);
    save("s0", 0, 2);
    save("s2", KEYS, 2);
    stage.heal("s0");
    matchAtS1();
    stage.heal("s2");
    matchAtS1UntilAlerted(2 * KEYS);

    assertAlerted(2 * KEYS);
    assertOthersWereOnTime();
  }

  @Test
  void aSiteThatHadNoOutageStaysHeardWhileAnotherFillsTheHeap() {
    save("s2", 0, 1);
    stage.pass(6_000);
    stage.cut("s2");
    stage.pass(3_000);
    save("s0", 0, 1);
    save("s2", KEYS, 2);
    stage.pass(3_000);
    stage.heal("s2");
    matchAtS1UntilAlerted(2 * KEYS);

    assertAlerted(2 * KEYS);
    assertOthersWereOnTime();
    assertThat(stage.alerts()).noneMatch(alert -> alert.unheard().contains("s0"));
  }

  @Test
  @Tag("slow")
  void twoBacklogsOfARuleThatWaitsForAllSitesAreWorkedOff() {
    returnWithTwoBacklogs();
    stage.pass(60_000);

    assertAlerted(4 * KEYS);
  }

  @Test
  @Tag("slow")
  @ExpectedToFail(
      value = "Their answers to pulls fill the quota again, and they are left out again.",
      withExceptions = KnownBug.class)
  void theirSitesStayHeardOnceTheyHaveSentThem() {
    returnWithTwoBacklogs();
    for (int step = 0; step < 600 && alerts("+").isEmpty(); step++) {
      stage.pass(100);
    }
    assertThat(alerts("+")).as("they take a moment at which all sites are heard").isNotEmpty();
    Set<String> namedAgain = new TreeSet<>();
    for (int step = 0; step < 50; step++) {
      stage.pass(100);
      namedAgain.addAll(stage.active().coordinator().unreachable());
    }

    KnownBug.breaks(() -> assertThat(namedAgain).isEmpty());
  }

  private void returnWithTwoBacklogs() {
    stage = stageWith(Stage.RULES.replace("0.6;", "0.6 WAIT FOR ALL SITES;"));
    stage.cut("s0");
    stage.cut("s2");
    stage.pass(3_000);
    for (int first = 0; first < 4 * KEYS; first += KEYS) {
      save(first < 2 * KEYS ? "s0" : "s2", first, 2);
    }
    stage.heal("s0");
    stage.pass(6_000);
    stage.heal("s2");
  }

  @Test
  void aSiteThatFillsTheHeapWithoutAnOutageHoldsUpNoMatchAtAnotherSite() {
    stage.pass(6_000);
    save("s0", 0, 2);
    save("s0", KEYS, 2);
    matchAtS1ForSeconds(4);

    assertOthersWereOnTime();
  }

  @Test
  @Tag("slow")
  @ExpectedToFail(
      value = "A site previews only so many of the statements that wait.",
      withExceptions = KnownBug.class)
  void norDoesOneWhoseReportsOutgrowItsPreviews() {
    stage.pass(6_000);
    for (int first = 0; first < 100_000; first += 10_000) {
      stage.save("s0", phones(first, 10_000), 0.9, stage.active().nowMs());
    }
    matchAtS1ForSeconds(4);
    for (int second = 0; second < 120 && alerts("other").size() < others.size(); second++) {
      stage.pass(1_000);
    }

    assertThat(stage.alerts()).map(Command.Alert::key).containsExactlyInAnyOrderElementsOf(others);
    KnownBug.breaks(this::assertOthersWereOnTime);
  }

  @Test
  void aBacklogOnSlowProcessorsHoldsUpNoMatchAtAnotherSite() {
    saveBacklogForSlowProcessors();
    stage.heal("s0");
    matchAtS1ForSeconds(4);
    stage.pass(60_000);

    assertThat(alerts("other")).map(Command.Alert::key).containsExactlyInAnyOrderElementsOf(others);
    assertAlerted(KEYS);
    assertOthersWereOnTime();
  }

  @Test
  void aClientThatPagesThroughABacklogHoldsUpNoMatchAtAnotherSite() {
    saveBacklogForSlowProcessors();
    stage.active().kill();
    stage.pass(8_000);
    stage.heal("s0");
    askForPagesWithoutAPause();
    matchAtS1ForSeconds(4);

    assertOthersWereOnTime();
  }

  private void saveBacklogForSlowProcessors() {
    Hardware slow = new Hardware(10, 100, List.of(80), 4, 100, false);
    stage = new Stage(Stage.RULES, 1, Plan.ADAPTIVE, slow, FullQuotaTest::makeHeapSmall);
    stage.cut("s0");
    stage.cut("s2");
    stage.pass(3_000);
    save("s0", 0, 2);
  }

  private void askForPagesWithoutAPause() {
    CoordinatorMachine owner = stage.active();
    CompletableFuture<?> unused =
        owner
            .coordinator()
            .pending("", PendingWindow.Cursor.START, 500, owner.nowMs())
            .whenComplete(
                (page, failure) -> stage.world.timeline.after(10, this::askForPagesWithoutAPause));
  }

  private void matchAtS1ForSeconds(int seconds) {
    for (int match = 0; match < 2 * seconds; match++) {
      matchAtS1();
    }
    stage.pass(2_000);
  }

  private static void makeHeapSmall(World world) {
    world.budgetBytes = BUDGET_BYTES;
    world.leastQuotaBytes = BUDGET_BYTES;
  }

  private static Stage stageWith(String rules) {
    return new Stage(rules, 1, FullQuotaTest::makeHeapSmall);
  }

  private void save(String site, int first, int calls) {
    for (int call = 0; call < calls; call++) {
      stage.save(site, phones(first, KEYS), 0.9, stage.active().nowMs());
    }
    stage.pass(1_000);
  }

  private void matchAtS1() {
    String phone = "other" + others.size();
    others.add(phone);
    stage.save("s1", List.of(phone, phone), 0.9, stage.active().nowMs());
    stage.pass(500);
  }

  private void matchAtS1UntilAlerted(int keys) {
    while (others.size() < 200 && alerts("+").size() < keys) {
      matchAtS1();
    }
    stage.pass(2_000);
  }

  private void assertAlerted(int keys) {
    assertThat(alerts("+").stream().map(Command.Alert::key).sorted().toList())
        .isEqualTo(phones(0, keys));
    assertThat(alerts("+")).allMatch(alert -> Math.abs(alert.probability() - 0.81) < 1e-9);
    assertThat(stage.gaps()).isEmpty();
  }

  private void assertOthersWereOnTime() {
    assertThat(alerts("other").stream().map(alert -> stage.servedMs(alert) - alert.endMs()))
        .hasSameSizeAs(others)
        .allMatch(tookMs -> tookMs <= 2_000);
  }

  private List<Command.Alert> alerts(String prefix) {
    return stage.alerts().stream()
        .filter(alert -> !alert.revision() && alert.key().startsWith(prefix))
        .toList();
  }

  private static List<String> phones(int first, int count) {
    return IntStream.range(first, first + count).mapToObj(n -> "+" + (100_000 + n)).toList();
  }
}
