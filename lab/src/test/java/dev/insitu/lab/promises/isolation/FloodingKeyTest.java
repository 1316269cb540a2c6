package dev.insitu.lab.promises.isolation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.insitu.coordinator.state.PageStore;
import dev.insitu.coordinator.work.ShardStats;
import dev.insitu.lab.promises.GatewayStage;
import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.CoordinatorMachine;
import dev.insitu.lab.simulator.Machine;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.KeyStatus;
import dev.insitu.protocol.message.PendingWindow;
import dev.insitu.reference.Reference;
import dev.insitu.rules.Event;
import dev.insitu.rules.Rule;
import dev.insitu.site.lane.FloodLimits;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A few keys flood a site through its only source. Only their own verdicts may wait. */
class FloodingKeyTest {
  private static final long BUDGET_BYTES = 40 << 20;
  private static final String COUNT_RULE =
      """
      CREATE STREAM calls (caller TEXT, premium UNCERTAIN BOOLEAN);
      CREATE RULE busy ON calls PARTITION BY caller WITHIN 2 MINUTES
      WHERE premium HAVING COUNT(*) >= %d WITH PROBABILITY >= 0.8 QUIET %s;
      """;

  private long floodEndMs;

  @Test
  void aPhoneThatFloodsIsClearedAlthoughItsWindowsDoNotFit() {
    GatewayStage stage = new GatewayStage(3, world -> world.eventsOfOneKey = 4_000);
    stage.relay(10, () -> stage.flood(800, i -> "+113", i -> "+2"));
    stage.relay(10, List::of);
    stage.assertCanariesOnTime();
    assertThat(stage.mostHeldBytes).isLessThan(BUDGET_BYTES / 10);
    assertThat(stage.evaluating("")).isEmpty();
    assertThat(stage.records(Command.Alert.class)).noneMatch(alert -> alert.key().equals("+113"));
    assertThat(stage.records(Command.Gap.class)).isEmpty();
  }

  @Test
  @Tag("slow")
  void aPhoneThatFloodsEndsInAGapIfItsWindowsDoNotEvenFitTheDisk() {
    GatewayStage stage =
        new GatewayStage(
            3,
            world -> {
              world.budgetBytes = BUDGET_BYTES;
              world.pageStore = PageStore.FULL;
            });
    long startMs = stage.active().nowMs();
    stage.relay(40, () -> stage.flood(800, i -> "+113", i -> "+2"));
    stage.relay(5, List::of);
    stage.assertCanariesOnTime();
    assertThat(stage.mostHeldBytes).isLessThan(BUDGET_BYTES * 3 / 4);
    assertThat(stage.heldBytes()).isLessThan(BUDGET_BYTES / 10);

    // The other sites rule the main rule out. The pattern needs every call.
    assertThat(stage.evaluating("+113")).containsExactly("probe_then_pump");
    assertThat(stage.status("probe_then_pump", "+113"))
        .usingRecursiveComparison()
        .ignoringFields("endMs")
        .isEqualTo(new KeyStatus(KeyStatus.Verdict.PENDING, 0, 0, List.of(), true));
    assertThat(
            stage.active().coordinator().stats().stream()
                .flatMap(shard -> shard.costlyKeys().stream()))
        .extracting(ShardStats.CostlyKey::key)
        .contains("+113");
    assertThat(stage.records(Command.Gap.class)).isEmpty();

    stage.pass(Time.KEPT_MS + 300_000);
    assertThat(stage.evaluating("+113")).isEmpty();
    assertThat(stage.records(Command.Gap.class))
        .allMatch(gap -> gap.site().equals("s0"))
        .anyMatch(gap -> gap.fromMs() <= startMs + 30_000 && gap.untilMs() >= startMs + 40_000);
  }

  @Test
  void aKeyThatDoesNotFitStillGetsItsVerdict() {
    Stage stage =
        new Stage(
            COUNT_RULE.formatted(1_500, "1 HOUR"),
            1,
            world -> {
              world.eventsOfOneKey = 300;
              world.floodLimits = new FloodLimits(64, 1_024);
            });
    for (int tick = 0; tick < 50; tick++) {
      stage.call("s0", 40, 0.9);
      stage.pass(100);
    }
    stage.pass(Time.KEPT_MS);

    assertThat(stage.alerts()).hasSize(1);
  }

  @Test
  void aFloodStaysListedWhileItsWindowsAreAlertedInTurn() {
    Stage stage =
        new Stage(
            COUNT_RULE.formatted(2, "2 MILLISECONDS"),
            1,
            world -> world.floodLimits = new FloodLimits(16, 600));
    long startMs = stage.active().nowMs();
    for (int call = 0; call < 4_000; call++) {
      stage.call("s0", 1, 1, startMs - 8_000 + 2 * call);
    }
    stage.pass(2_000);

    for (int asked = 0; asked < 25; asked++) {
      CoordinatorMachine reader = stage.active();
      CompletableFuture<List<PendingWindow>> page =
          reader.coordinator().pending("", PendingWindow.Cursor.START, 10, reader.nowMs());
      stage.pass(130);
      assertThat(page).isCompleted();
      assertThat(page.join()).anyMatch(PendingWindow::evaluating);
    }
    assertThat(stage.alerts()).hasSizeBetween(1_000, 3_900);
  }

  @Test
  @Tag("slow")
  void aFloodWhoseSiteComesAndGoesGetsItsAlert() {
    Stage stage = floodThenFlap(PageStore.SIMULATED);

    assertThat(stage.alerts()).hasSize(1);
    assertThat(stage.gaps()).isEmpty();
  }

  @Test
  @Tag("slow")
  void aFloodThatExpiresOnAFullDiskWhileItsSiteComesAndGoesLeavesAGap() {
    Stage stage = floodThenFlap(PageStore.FULL);

    assertThat(stage.alerts()).isEmpty();
    assertThat(stage.gaps())
        .anyMatch(
            gap ->
                gap.site().equals("s0")
                    && gap.fromMs() <= floodEndMs
                    && floodEndMs <= gap.untilMs());
  }

  private Stage floodThenFlap(PageStore store) {
    Stage stage =
        new Stage(
            COUNT_RULE.formatted(1_500, "1 HOUR"),
            1,
            world -> {
              world.eventsOfOneKey = 300;
              world.pageStore = store;
              world.floodLimits = new FloodLimits(64, 1_024);
            });
    for (int tick = 0; tick < 50; tick++) {
      stage.call("s0", 40, 0.9);
      stage.pass(100);
    }
    floodEndMs = stage.active().nowMs() - 100;
    stage.pass(Time.LATEST_MS - 60_000);
    for (int flap = 0; flap < 150; flap++) {
      stage.cut("s0");
      stage.pass(2_000);
      stage.heal("s0");
      stage.pass(3_000);
    }
    stage.pass(60_000);

    return stage;
  }

  @Test
  void aFloodingCalleeGetsItsExactAlertThroughChangesOfLeaderAndOwner() {
    GatewayStage stage = new GatewayStage(3, world -> {});
    Supplier<List<Event>> calls =
        () -> stage.flood(600, i -> i % 8 == 0 ? stage.stranger() : "+113", i -> "+2");
    stage.relay(6, calls);
    stage.world.sites.get("s0").stream()
        .filter(member -> member.log.leader() == member)
        .forEach(Machine::kill);
    stage.relay(6, calls);
    stage.active().kill();
    stage.relay(8, calls);
    stage.relay(40, List::of);
    stage.assertCanariesOnTime();
    assertExact(stage, "hot_number", "+2");
    assertThat(stage.chargedPushes).isLessThan(stage.saved.size() / 3);

    stage.pass(90_000);
    assertThat(stage.evaluating("")).isEmpty();
    assertThat(stage.heldBytes()).isLessThan(stage.mostHeldBytes / 8);
  }

  @Test
  void aCrowdIsAlertedOnTimeWhileTenPhonesFloodOneOfFiftySites() {
    GatewayStage stage = new GatewayStage(50, world -> {});
    Supplier<List<Event>> floods = () -> stage.flood(800, i -> "+11" + i % 10, i -> "+2" + i % 10);
    stage.relay(12, floods);
    long[] completedMs = {0};
    int[] callers = {0};
    stage.relay(
        14,
        () -> {
          List<Event> calls = new ArrayList<>(floods.get());
          calls.addAll(stage.flood(100, i -> stage.stranger(), i -> "+900"));
          callers[0] += 100;
          completedMs[0] = callers[0] == 5_100 ? stage.world.timeline.nowMs() : completedMs[0];
          return calls;
        });
    stage.assertCanariesOnTime();
    assertThat(stage.alertedMs("hot_number", "+900") - completedMs[0]).isBetween(0L, 2_000L);
    assertExact(stage, "hot_number", "+900");
    assertThat(stage.chargedPushes).isLessThan(stage.saved.size() / 2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void floodsThatDoNotFitTogetherAreDecidedInTurn(boolean diskIsFull) {
    Stage stage =
        new Stage(
            COUNT_RULE.formatted(1_500, "1 HOUR"),
            1,
            world -> {
              world.budgetBytes = 2_400_000;
              world.eventsOfOneKey = 2_200;
              world.pageStore = diskIsFull ? PageStore.FULL : PageStore.SIMULATED;
              world.floodLimits = new FloodLimits(64, 1_024);
            });
    List<String> phones = IntStream.range(0, 8).mapToObj(i -> "+" + i).toList();
    for (int tick = 0; tick < 200; tick++) {
      stage.save(
          "s0",
          IntStream.range(0, 80).mapToObj(i -> phones.get(i % 8)).toList(),
          0.9,
          stage.active().nowMs());
      stage.pass(100);
    }
    stage.pass(240_000);
    assertThat(stage.alerts())
        .extracting(Command.Alert::key)
        .containsExactlyInAnyOrderElementsOf(phones);
  }

  @Test
  void aKeyThatGoesOnFloodingIsAlertedOnTimeWhenItsQuietEnds() {
    Stage stage = new Stage(COUNT_RULE.formatted(3_000, "2 MINUTES"));
    for (int tick = 0; tick < 1_400; tick++) {
      stage.call("s0", 40, 0.9);
      stage.pass(100);
    }
    assertThat(stage.alerts())
        .hasSize(2)
        .allSatisfy(alert -> assertThat(stage.servedMs(alert) - alert.endMs()).isLessThan(2_000));
  }

  @Test
  void aFloodingPhoneIsAlertedOnceItCallsFromOtherSitesToo() {
    GatewayStage stage = new GatewayStage(3, world -> {});
    stage.relay(5, () -> stage.flood(800, i -> "+113", i -> "+2"));
    stage.save(List.of(stage.longCall("s1", "+113", "+3", 0)));
    stage.save(List.of(stage.longCall("s2", "+113", "+3", 0)));
    stage.relay(20, List::of);
    stage.assertCanariesOnTime();
    assertExact(stage, "premium_roaming", "+113");
  }

  private static void assertExact(GatewayStage stage, String name, String key) {
    Rule rule =
        stage.world.script.rules().stream()
            .filter(it -> it.name().equals(name))
            .findFirst()
            .orElseThrow();
    List<Event> events =
        stage.saved.stream()
            .filter(event -> rule.keyOf(event).equals(key))
            .sorted(Comparator.comparingLong(Event::time))
            .toList();
    List<Command.Alert> alerts =
        stage.records(Command.Alert.class).stream()
            .filter(alert -> alert.rule().equals(name) && alert.key().equals(key))
            .toList();
    assertThat(alerts).hasSize(1);
    Command.Alert alert = alerts.get(0);
    Reference reference = new Reference(rule);
    assertThat(reference.isHit(events.stream().filter(it -> it.time() < alert.endMs()).toList()))
        .isFalse();
    assertThat(
            reference.probability(
                events.stream().filter(it -> it.time() <= alert.endMs()).toList()))
        .isCloseTo(alert.probability(), within(1e-9));
  }
}
