package dev.insitu.protocol.bounds;

import static dev.insitu.protocol.message.Statement.ALL_RULES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneSpec;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Statement;
import dev.insitu.protocol.message.Statement.Claim;
import dev.insitu.protocol.message.Statement.Lift;
import dev.insitu.protocol.message.Statement.Limit;
import dev.insitu.protocol.message.Statement.Push;
import dev.insitu.protocol.message.Statement.Release;
import dev.insitu.protocol.message.Statement.Restate;
import dev.insitu.rules.Script;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** A ceiling reads "level |instant| level", and the site's allowance is 10 throughout. */
class TermsTest {
  private static final Script SCRIPT =
      Script.parse(
          "CREATE STREAM s (k TEXT); CREATE RULE r ON s PARTITION BY k WITHIN 1 SECOND HAVING COUNT(*) > 1 WITH PROBABILITY >= 1");
  private static final Lane LANE =
      new Lane(
          LaneSpec.of(1, Plan.ADAPTIVE, Collections.nCopies(3, SCRIPT.rules().get(0))),
          SCRIPT.streams());
  private static final Steps ALLOWANCE = Steps.NONE.set(Time.MIN_TIME, Time.MAX_TIME, 10);
  private static final Terms CLAIMED = Terms.SILENT.after(new Claim(1, "k", ALL_RULES, 100, 40));
  private static final Terms LIMITED = CLAIMED.after(new Limit(1, "k", 0, 200, 300, 5));

  @Test
  void aSilentSiteHasItsAllowance() {
    assertThat(Terms.SILENT.of(0).ceiling(ALLOWANCE)).isEqualTo(ALLOWANCE);
  }

  @Test
  void aClaimOnlyEverRaisesTheCeiling() {
    assertThat(CLAIMED.of(0).ceiling(ALLOWANCE)).hasToString("10 |100| 40");
    assertThat(CLAIMED.after(new Claim(1, "k", ALL_RULES, 50, 20)).of(0).ceiling(ALLOWANCE))
        .hasToString("10 |50| 20 |100| 40");
  }

  @Test
  void aLimitCutsTheClaimForGoodAndTheAllowanceForItsSpan() {
    assertThat(LIMITED.of(0).ceiling(ALLOWANCE)).hasToString("10 |100| 40 |200| 5 |300| 10");
  }

  @Test
  void aClaimCannotPassALimit() {
    assertThat(LIMITED.after(new Claim(1, "k", ALL_RULES, 250, 45)).of(0).ceiling(ALLOWANCE))
        .hasToString("10 |100| 40 |200| 5 |300| 45");
  }

  @Test
  void aLiftVoidsTheLimitOnlyInItsSpan() {
    assertThat(LIMITED.after(new Lift(1, "k", 0, 250, 300)).of(0).limit())
        .hasToString("63 |200| 5 |250| 63");
  }

  @Test
  void aReleaseEndsTheClaimAndLowersItsPast() {
    assertThat(CLAIMED.after(new Release(1, "k", 200, 30, List.of())).of(0).ceiling(ALLOWANCE))
        .hasToString("10 |100| 30 |200| 10");
  }

  @Test
  void aPushChangesNothingAndARestatementEverything() {
    assertThat(LIMITED.after(new Push(1, "k", 0, 0, Push.NO_SEQ, List.of()))).isSameAs(LIMITED);
    assertThat(LIMITED.after(new Restate(1, "k", CLAIMED))).isEqualTo(CLAIMED);
  }

  @Test
  void termsThatHaveRunOutAreSilent() {
    Terms released = LIMITED.after(new Release(1, "k", 400, 40, List.of()));
    assertThat(released.forgetBefore(0, LANE)).isSameAs(released);
    assertThat(released.forgetBefore(399, LANE)).isNotEqualTo(Terms.SILENT);
    assertThat(released.forgetBefore(400, LANE)).isSameAs(Terms.SILENT);
  }

  @Test
  void aLimitLeavesOtherRulesAloneAndAReleaseSparesItsExceptions() {
    assertThat(LIMITED.of(1)).isEqualTo(CLAIMED.of(1));
    Terms released =
        CLAIMED.after(new Release(1, "k", 200, 20, List.of(new Statement.RuleLevel(1, 30))));
    assertThat(released.of(0).ceiling(ALLOWANCE)).hasToString("10 |100| 20 |200| 10");
    assertThat(released.of(1).ceiling(ALLOWANCE)).hasToString("10 |100| 30 |200| 10");
  }

  /**
   * Forgetting may merge a rule's terms with the shared ones, and each reader does so when it
   * likes.
   */
  @Property
  void readersWhoForgetAtDifferentTimesAgreeOnWhatIsLeft(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Terms forgetful = Terms.SILENT;
    Terms thorough = Terms.SILENT;
    for (int i = 0; i < 12; i++) {
      int rule = random.nextInt(3);
      long fromMs = random.nextInt(8);
      int level = random.nextInt(3);
      Statement.OfKey statement =
          switch (random.nextInt(4)) {
            case 0 -> new Claim(1, "k", rule - 1, fromMs, level);
            case 1 -> new Limit(1, "k", rule, fromMs, fromMs + random.nextInt(3), level);
            case 2 -> new Lift(1, "k", rule, fromMs, fromMs + 1);
            default ->
                new Release(1, "k", fromMs, level, List.of(new Statement.RuleLevel(rule, 1)));
          };
      forgetful = forgetful.after(statement).forgetBefore(random.nextInt(5), LANE);
      thorough = thorough.after(statement);
    }
    assertThat(forgetful.forgetBefore(4, LANE)).isEqualTo(thorough.forgetBefore(4, LANE));
  }
}
