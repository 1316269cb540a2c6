package dev.insitu.coordinator.liveness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Network;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A teammate's probes cease while its heartbeats go on. Load must not be taken for a break. */
class TeamSplitDetectorTest implements Network {
  private final TeamSplitDetector detector = new TeamSplitDetector("a", this);
  private boolean input;
  private long nowMs;

  @Test
  void suddenSilenceIsSoonTakenForABreak() {
    getProbesEvery(500);

    assertThat(msUntilMissed(0)).isEqualTo(800);
  }

  @Test
  void probesMayWaitBehindOtherInput() {
    getProbesEvery(500);
    input = true;

    assertThat(msUntilMissed(0)).isGreaterThan(4_000);
  }

  @Test
  void aConnectionThatHasBeenUnevenGetsMoreTime() {
    getProbesEvery(800);

    assertThat(msUntilMissed(0)).isGreaterThan(4_000);
  }

  @Test
  void aShortageOfProcessorTimeGetsItMoreTime() {
    getProbesEvery(500);

    assertThat(msUntilMissed(1_000)).isEqualTo(1_800);
  }

  private void getProbesEvery(long gapMs) {
    while (nowMs < 10_000) {
      assertThat(isReached(0)).isTrue();
      nowMs += gapMs;
      detector.onProbe("b", nowMs);
    }
  }

  private long msUntilMissed(long slackMs) {
    long beganMs = nowMs;
    while (isReached(slackMs) && nowMs - beganMs < 60_000) {
      nowMs += 100;
    }
    return nowMs - beganMs;
  }

  private boolean isReached(long slackMs) {
    return detector.probe(List.of("a", "b"), slackMs, nowMs).contains("b");
  }

  @Override
  public void send(String node, Message message) {}

  @Override
  public boolean isCongested(String node) {
    return false;
  }

  @Override
  public boolean hasInputFrom(String node) {
    return input;
  }
}
