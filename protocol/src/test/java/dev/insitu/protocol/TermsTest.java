package dev.insitu.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.Statement.Claim;
import dev.insitu.protocol.Statement.Lift;
import dev.insitu.protocol.Statement.Limit;
import dev.insitu.protocol.Statement.Push;
import dev.insitu.protocol.Statement.Release;
import dev.insitu.protocol.Statement.Restate;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A ceiling reads "level |instant| level", and the site's allowance is 10 throughout. */
class TermsTest {
  private static final Steps ALLOWANCE = Steps.NONE.set(Time.DAWN, Time.FOREVER, 10);
  private static final Terms CLAIMED = Terms.SILENT.after(new Claim(1, "k", 100, 40));
  private static final Terms LIMITED = CLAIMED.after(new Limit(1, "k", 200, 300, 5));

  @Test
  void aSilentSiteHasItsAllowance() {
    assertThat(Terms.SILENT.ceiling(ALLOWANCE)).isEqualTo(ALLOWANCE);
  }

  @Test
  void aClaimOnlyEverRaisesTheCeiling() {
    assertThat(CLAIMED.ceiling(ALLOWANCE)).hasToString("10 |100| 40");
    assertThat(CLAIMED.after(new Claim(1, "k", 50, 20)).ceiling(ALLOWANCE))
        .hasToString("10 |50| 20 |100| 40");
  }

  @Test
  void aLimitCutsTheClaimForGoodAndTheAllowanceForItsSpan() {
    assertThat(LIMITED.ceiling(ALLOWANCE)).hasToString("10 |100| 40 |200| 5 |300| 10");
  }

  @Test
  void aClaimCannotPassALimit() {
    assertThat(LIMITED.after(new Claim(1, "k", 250, 45)).ceiling(ALLOWANCE))
        .hasToString("10 |100| 40 |200| 5 |300| 45");
  }

  @Test
  void aLiftVoidsTheLimitOnlyInItsSpan() {
    assertThat(LIMITED.after(new Lift(1, "k", 250, 300)).limit())
        .hasToString("63 |200| 5 |250| 63");
  }

  @Test
  void aReleaseEndsTheClaimAndLowersItsPast() {
    assertThat(CLAIMED.after(new Release(1, "k", 200, 30)).ceiling(ALLOWANCE))
        .hasToString("10 |100| 30 |200| 10");
  }

  @Test
  void aPushChangesNothingAndARestatementEverything() {
    assertThat(LIMITED.after(new Push(1, "k", 0, 0, Push.NO_SEQ, List.of()))).isSameAs(LIMITED);
    assertThat(LIMITED.after(new Restate(1, "k", CLAIMED))).isEqualTo(CLAIMED);
  }

  @Test
  void termsThatHaveRunOutAreSilent() {
    Terms released = LIMITED.after(new Release(1, "k", 400, 40));
    assertThat(released.forgetBefore(0)).isSameAs(released);
    assertThat(released.forgetBefore(399)).isNotEqualTo(Terms.SILENT);
    assertThat(released.forgetBefore(400)).isSameAs(Terms.SILENT);
  }
}
