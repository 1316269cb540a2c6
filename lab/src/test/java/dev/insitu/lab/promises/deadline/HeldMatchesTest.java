package dev.insitu.lab.promises.deadline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.Hardware;
import dev.insitu.lab.simulator.World;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A few matches wait for s0 to return. See journal/held-matches-after-a-takeover.md. */
@ParameterizedClass(name = "with a standby: {0}")
@ValueSource(booleans = {false, true})
class HeldMatchesTest {
  private static final int MATCHES = 20;
  private static final int PHONES = 3_000;
  private static final int BATCH = 250;

  private final Consumer<World> settings;
  private Stage stage;

  HeldMatchesTest(boolean hasStandby) {
    settings = world -> world.hasStandby = hasStandby;
  }

  /** So do more phones, just short of a match, than the coordinators can look at in 5 s. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void thoseThatAreKnownToBeHitsComeFirst(boolean takeover) {
    Hardware slow = new Hardware(10, 100, List.of(60, 90, 120), 2, 40, false);
    stage = new Stage(Stage.RULES, 1, Plan.ADAPTIVE, slow, settings);
    List<String> matches = phones("+1", MATCHES);
    callInBatches("s0", 0.05);
    call("s0", matches, 0.9);
    stage.pass(5_000);
    stage.cut("s0");
    stage.pass(3_000);
    callInBatches("s1", 0.75);
    callInBatches("s1", 0.75);
    call("s1", matches, 0.9);
    stage.pass(10_000);
    if (takeover) {
      stage.active().kill();
      stage.pass(10_000);
    }
    assertThat(stage.alerts()).isEmpty();

    assertAllComeSoonAfterTheReturn();
  }

  @Test
  void soDoThoseThatNeedTheSitesEventUnderAVersionThatItMissed() {
    Hardware slow = new Hardware(10, 100, List.of(60, 90, 120), 2, 40, false);
    stage = new Stage(Stage.RULES, 1, Plan.ADAPTIVE, slow, settings);
    List<String> matches = phones("+9", MATCHES);
    stage.cut("s0");
    stage.pass(3_000);
    String edited =
        Stage.RULES.substring(Stage.RULES.indexOf("CREATE RULE")).replace("0.6", "0.61");
    Command put = new Command.PutRule(edited, stage.active().nowMs());
    stage.world.alertLog.append(stage.active(), CommandCodec.encode(List.of(put)));
    stage.pass(5_000);
    callInBatches("s0", 0.75);
    callInBatches("s1", 0.75);
    call("s0", matches, 0.9);
    call("s1", matches, 0.9);
    stage.pass(5_000);
    stage.heal("s0");
    stage.pass(5_000);
    int inTime = stage.alerts().size();
    stage.pass(60_000);
    if (stage.alerts().size() != MATCHES) {
      throw new IllegalStateException("only " + stage.alerts().size() + " alerts ever came");
    }

    assertThat(inTime).isEqualTo(MATCHES);
  }

  /** The site's backlog of reports is late, which must not be laid on the rule that it missed. */
  @Test
  void aSiteThatHasJustReturnedIsNotKeptFromCatchingUpWithARule() {
    stage = new Stage(Stage.RULES, 1, settings);
    stage.cut("s0");
    stage.pass(3_000);
    String busy = Stage.RULES.substring(Stage.RULES.indexOf("CREATE RULE"));
    String added = busy.replace("busy", "added").replace("WHERE premium", "WHERE NOT premium");
    Command put = new Command.PutRule(added, stage.active().nowMs());
    stage.world.alertLog.append(stage.active(), CommandCodec.encode(List.of(put)));
    stage.pass(5_000);
    call("s0", phones("+2", 10), 1);
    call("s0", phones("+3", 1_500), 0);
    call("s0", phones("+1", MATCHES), 0);
    call("s1", phones("+1", MATCHES), 0);
    stage.pass(3_000);
    stage.world.sites.get("s0").forEach(member -> member.site().admission().setMostRulePace(500));

    assertAllComeSoonAfterTheReturn();
  }

  /** Their keys are decided, and are opened again by late calls before the list's turn comes. */
  @Test
  void windowsThatTurnOutToBeNoHitsLeaveTheList() {
    Hardware slow = new Hardware(10, 100, List.of(60, 90, 120), 2, 40, false);
    stage = new Stage(Stage.RULES, 1, Plan.ADAPTIVE, slow, settings);
    List<String> phones =
        phones("+3", 40_000).stream().filter(phone -> Shards.of(phone) == 0).toList();
    long earlierMs = stage.world.timeline.nowMs() - 1_000;
    call("s0", phones, 0.05);
    stage.pass(5_000);
    stage.cut("s0");
    stage.pass(3_000);
    call("s1", phones, 0.75);
    call("s1", phones, 0.75);
    stage.pass(10_000);
    stage.active().kill();
    stage.pass(10_000);
    assertThat(stage.pending(stage.active(), 500)).isNotEmpty();

    stage.heal("s0");
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 40; round++) {
      List<String> some = phones.stream().filter(phone -> random.nextInt(10) == 0).toList();
      stage.save("s" + round % 3, some, 0.001, earlierMs + round);
      stage.pass(250);
    }
    stage.pass(60_000);

    assertThat(stage.alerts()).isEmpty();
    assertThat(stage.pending(stage.active(), 500)).isEmpty();
  }

  private void assertAllComeSoonAfterTheReturn() {
    stage.heal("s0");
    stage.pass(5_000);

    assertThat(stage.alerts()).hasSize(MATCHES);
  }

  private void callInBatches(String site, double premium) {
    List<String> storm = phones("+3", PHONES);
    for (int first = 0; first < PHONES; first += BATCH) {
      call(site, storm.subList(first, first + BATCH), premium);
      stage.pass(1_000);
    }
  }

  private void call(String site, List<String> callers, double premium) {
    stage.save(site, callers, premium, stage.world.timeline.nowMs());
  }

  private static List<String> phones(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(i -> prefix + (100_000 + i)).toList();
  }
}
