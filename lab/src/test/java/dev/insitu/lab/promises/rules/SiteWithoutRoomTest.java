package dev.insitu.lab.promises.rules;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.testing.KnownBug;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The cache of s0 is between 85 and 100% of its budget: it takes every batch, but no new rule. */
class SiteWithoutRoomTest {
  private static final long MINUTE_MS = 60_000;
  private static final String BUSY = Stage.RULES.substring(Stage.RULES.indexOf("CREATE RULE"));
  private static final String ADDED =
      BUSY.replace("busy", "added").replace("calls", "calls AT SITES (s0, s1)");

  private final Stage stage = new Stage(Stage.RULES);

  @BeforeEach
  void fill() {
    stage.save("s0", List.of("+9"), 0.1, nowMs());
    stage.pass(5_000);
    setRoom(false);
  }

  @Test
  void itIsHeardAgainAfterAShortCut() {
    put(ADDED);
    stage.cut("s0");
    stage.pass(5_000);
    stage.heal("s0");
    stage.pass(5 * MINUTE_MS);
    stage.call("s0", 2, 0.9);
    stage.pass(2_000);

    assertThat(stage.active().coordinator().unreachable()).isEmpty();
    assertThat(stage.alerts()).extracting(Command.Alert::rule).contains("busy");
  }

  @Test
  void coordinatorsThatRestartBecomeReady() {
    put(ADDED);
    stage.restartCoordinators();
    stage.pass(5 * MINUTE_MS);

    assertThat(stage.active().isReady()).isTrue();
  }

  @Test
  void aChangeOfThresholdDoesNotStopTheRuleAtOtherSites() {
    put(BUSY.replace("0.6", "0.61"));
    stage.call("s1", 2, 0.9);
    stage.pass(5 * MINUTE_MS);

    assertThat(stage.alerts()).hasSize(1);
  }

  /** Nobody changes this rule: the coordinators choose another filter for it. */
  @Test
  void aChangeOfFilterDoesNotStopTheRuleAtOtherSites() {
    Stage pattern =
        new Stage(
            """
            CREATE STREAM calls (caller TEXT, premium UNCERTAIN BOOLEAN);
            CREATE RULE turn ON calls PARTITION BY caller WITHIN 5 MINUTES
            PATTERN (a b) DEFINE a AS premium, b AS NOT premium WITH PROBABILITY >= 0.8;
            """);
    pattern.world.sites.get("s0").forEach(one -> one.site().admission().setRoomForRules(false));
    for (int second = 0; second < 400; second++) {
      for (String site : List.of("s0", "s1", "s2")) {
        List<String> callers = Collections.nCopies(10, site + "/" + second);
        pattern.save(site, callers, 1, pattern.active().nowMs());
      }
      pattern.pass(1_000);
    }
    pattern.call("s1", 1, 1);
    pattern.pass(100);
    pattern.call("s1", 1, 0);
    pattern.pass(2 * MINUTE_MS);

    assertThat(pattern.alerts()).hasSize(1);
  }

  @Test
  @Tag("slow")
  void aMatchOfALiveRuleGetsAnAlertOrAGap() {
    put(ADDED);
    boolean live = stage.active().coordinator().alertLog().rules().size() == 2;
    long endMs = nowMs();
    stage.call("s0", 2, 0.9, endMs);
    stage.pass(85 * MINUTE_MS);
    setRoom(true);
    stage.pass(5 * MINUTE_MS);

    boolean alerted = stage.alerts().stream().anyMatch(alert -> alert.rule().equals("added"));
    boolean inGap =
        stage.gaps().stream()
            .anyMatch(
                gap -> gap.concerns("added") && gap.fromMs() <= endMs && endMs <= gap.untilMs());
    assertThat(!live || alerted || inGap).as("an alert or a gap, among %s", stage.gaps()).isTrue();
  }

  @Test
  void aVersionThatItCannotPrepareIsRefusedAndTheOldOneStays() {
    put(BUSY.replace("0.6", "0.61"));
    stage.call("s0", 2, 0.9);
    stage.pass(2_000);

    assertThat(stage.active().coordinator().alertLog().ruleSet().named().get("busy").toString())
        .contains("the site s0 has no memory");
    assertThat(stage.alerts()).extracting(Command.Alert::version).containsExactly(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRuleThatWentLiveWhileItWasAwayIsStartedThere(boolean ownLane) {
    stage.cut("s0");
    stage.pass(5_000);
    put(ownLane ? ADDED : BUSY.replace("busy", "added"));
    stage.call("s0", 2, 0.9);
    stage.heal("s0");
    stage.pass(5_000);

    assertThat(stage.alerts())
        .extracting(Command.Alert::rule)
        .containsExactlyInAnyOrder("busy", "added");
  }

  /** With even the reserve used up, that rule lags, but the site is heard for the others. */
  @Test
  @Tag("slow")
  void aRuleThatItCannotStartAtAllHoldsUpNoOtherAndLeavesAGap() {
    stage.world.sites.get("s0").forEach(member -> member.site().admission().setMemoryFull(true));
    stage.cut("s0");
    stage.pass(5_000);
    put(ADDED);
    long endMs = nowMs();
    stage.call("s0", 2, 0.9, endMs);
    stage.heal("s0");
    stage.pass(5_000);
    assertThat(stage.alerts()).extracting(Command.Alert::rule).containsExactly("busy");

    stage.pass(85 * MINUTE_MS);
    assertThat(stage.gaps())
        .anyMatch(gap -> gap.concerns("added") && gap.fromMs() <= endMs && endMs <= gap.untilMs());
  }

  @Test
  @Tag("slow")
  @ExpectedToFail(
      value = "The events have expired when the site starts the rule.",
      withExceptions = KnownBug.class)
  void itsMatchIsAlertedOnceTheSiteHasRoom() {
    aRuleThatItCannotStartAtAllHoldsUpNoOtherAndLeavesAGap();
    stage.world.sites.get("s0").forEach(member -> member.site().admission().setMemoryFull(false));
    setRoom(true);
    stage.pass(5 * MINUTE_MS);
    long laterMs = nowMs();
    stage.call("s0", 2, 0.9, laterMs);
    stage.pass(5_000);

    List<Long> endsMs =
        stage.alerts().stream()
            .filter(alert -> alert.rule().equals("added"))
            .map(Command.Alert::endMs)
            .toList();
    assertThat(endsMs).contains(laterMs);
    KnownBug.breaks(() -> assertThat(endsMs).hasSize(2));
  }

  private void setRoom(boolean room) {
    stage.world.sites.get("s0").forEach(member -> member.site().admission().setRoomForRules(room));
  }

  private void put(String text) {
    stage.world.alertLog.append(
        stage.active(), CommandCodec.encode(List.of(new Command.PutRule(text, nowMs()))));
    stage.pass(MINUTE_MS);
  }

  private long nowMs() {
    return stage.active().nowMs();
  }
}
