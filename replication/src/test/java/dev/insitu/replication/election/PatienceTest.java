package dev.insitu.replication.election;

import static dev.insitu.replication.election.ElectionMonitor.CALM_TICK_MS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.replication.LogSettings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class PatienceTest {
  private final Patience patience = new Patience(250);
  private long nowMs;
  private long heardMs;

  @Test
  void aCalmMemberWaitsNoLongerForADeadLeader() {
    follow(10_000);
    for (int tick = 0; tick < 20; tick++) {
      tick(CALM_TICK_MS + 30);
    }
    assertThat(patience.extraMs()).isZero();
  }

  @Test
  void itsOwnPauseIsNoSilenceOfTheLeaderAndIsThenForgotten() {
    follow(1_000);
    tick(5_000);
    assertThat(nowMs - heardMs - patience.extraMs()).isEqualTo(CALM_TICK_MS);
    follow(100);
    assertThat(patience.extraMs()).isZero();
  }

  @Test
  void aMemberThatKeepsStallingGivesAnElectionMoreTimeThanItsStallsTake() {
    follow(1_000);
    for (int stall = 0; stall < 5; stall++) {
      tick(600);
      follow(100);
    }
    assertThat(patience.extraMs()).isGreaterThan(1_000);
    follow(60_000);
    assertThat(patience.extraMs()).isZero();
  }

  @Test
  void aLeaderThatWasNearlyDeposedGetsMoreTimeForAWhile() {
    follow(1_000);
    patience.onLeaderBack(400);
    follow(29_000);
    assertThat(patience.extraMs()).isEqualTo(400);
    follow(31_000);
    assertThat(patience.extraMs()).isZero();
  }

  @Test
  void theEndOfACutEarnsTheLeaderNothing() {
    follow(1_000);
    patience.onLeaderBack(8_000);
    assertThat(patience.extraMs()).isZero();
  }

  @ParameterizedTest
  @EnumSource
  void aLeaderSitsOutAsLongAStallAndStillGivesUpWhenOthersCountOnThat(LogSettings.Profile profile) {
    // The last heartbeat that was answered and the next may each have been held back.
    long usualAgeMs = (profile.savesBytes ? 4 : 1) * profile.heartbeatMs;
    assertThat(profile.leaseMs() - usualAgeMs)
        .isGreaterThanOrEqualTo(Succession.STAND_AFTER_MS + 400);

    // The library looks twice in each timeout, and the silence that follows must last for one.
    long knownMs = profile.leaseMs() + 3L * LogSettings.ELECTION_TIMEOUT_MS / 2;
    assertThat(knownMs).isLessThan(IdentityCheck.LEADER_GIVES_UP_MS);
  }

  private void follow(long spanMs) {
    for (long endMs = nowMs + spanMs; nowMs < endMs; ) {
      tick(CALM_TICK_MS);
      heardMs = nowMs;
      patience.onSilenceEnded();
    }
  }

  private void tick(long tookMs) {
    nowMs += tookMs;
    patience.onTick(CALM_TICK_MS, heardMs, nowMs);
  }
}
