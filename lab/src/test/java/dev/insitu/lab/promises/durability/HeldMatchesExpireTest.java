package dev.insitu.lab.promises.durability;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.Machine;
import dev.insitu.lab.simulator.SiteMachine;
import dev.insitu.protocol.message.Command;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A match at s0 waits for s2, which has no part in it, and grows too old meanwhile. */
class HeldMatchesExpireTest {
  private static final long MINUTE_MS = 60_000;
  private static final String RULE = Stage.RULES.substring(Stage.RULES.indexOf("CREATE RULE"));

  private final Stage stage =
      new Stage(Stage.RULES + RULE.replace("busy", "patient").replace(";", " WAIT FOR ALL SITES;"));

  @Test
  void itsRuleGetsAGapAtAllSites() {
    long endMs = holdALateMatch();
    stage.pass(8 * MINUTE_MS);
    stage.heal("s2");
    stage.pass(15_000);

    assertThat(stage.alerts()).map(Command.Alert::rule).containsExactly("busy");
    assertThat(stage.gaps())
        .filteredOn(gap -> gap.fromMs() <= endMs && endMs <= gap.untilMs())
        .map(gap -> gap.site() + " " + gap.rule())
        .containsExactly("s2 ", "* patient");
  }

  @Test
  @Tag("slow")
  void soItDoesIfTheSiteHasAGapForLostEventsAlready() {
    // No gap for lost events begins before time 0.
    stage.pass(60 * MINUTE_MS);
    SiteMachine member = stage.world.sites.get("s2").get(0);
    stage.world.sites.get("s2").forEach(Machine::kill);
    member.log.forceRestore(member.log.length());
    stage.world.sites.get("s2").forEach(Machine::start);
    stage.pass(8_000);
    assertThat(stage.gaps()).map(Command.Gap::site).containsExactly("s2");

    long endMs = holdALateMatch();
    stage.pass(8 * MINUTE_MS);
    stage.heal("s2");
    stage.pass(15_000);

    assertThat(stage.alerts()).map(Command.Alert::rule).containsExactly("busy");
    assertThat(stage.gaps())
        .filteredOn(gap -> gap.fromMs() <= endMs && endMs <= gap.untilMs())
        .map(gap -> gap.site() + " " + gap.rule())
        .contains("* patient");
  }

  @Test
  void thereIsNoGapIfTheSiteReturnsInTime() {
    holdALateMatch();
    stage.pass(MINUTE_MS);
    stage.heal("s2");
    stage.pass(15_000);

    assertThat(stage.alerts()).map(Command.Alert::rule).containsExactly("busy", "patient");
    assertThat(stage.gaps()).isEmpty();
  }

  private long holdALateMatch() {
    stage.pass(2 * MINUTE_MS);
    stage.cut("s2");
    stage.pass(3_000);
    long endMs = stage.active().nowMs() - 59 * MINUTE_MS;
    stage.call("s0", 2, 0.9, endMs);
    return endMs;
  }
}
