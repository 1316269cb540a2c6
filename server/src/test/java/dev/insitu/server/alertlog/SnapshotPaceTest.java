package dev.insitu.server.alertlog;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SnapshotPaceTest {
  private final SnapshotPace pace = new SnapshotPace();

  @Test
  void aVoterThatReturnsSoonFindsItsEntries() {
    assertThat(snapshotsIn(32, false)).isEqualTo(2);
    assertThat(snapshotsIn(100, true)).isZero();
    assertThat(snapshotsIn(1, false)).isOne();
    assertThat(snapshotsIn(100, true)).isZero();
  }

  @Test
  void oneThatStaysAwayIsWaitedForOnlyOnce() {
    assertThat(snapshotsIn(16 + 128, true)).isOne();
    assertThat(snapshotsIn(160, true)).isEqualTo(10);
  }

  private int snapshotsIn(int megabytes, boolean hasLaggard) {
    int snapshots = 0;
    for (int i = 0; i < megabytes; i++) {
      snapshots += pace.isDueAfter((1 << 20) - SnapshotPace.ENTRY_BYTES, () -> hasLaggard) ? 1 : 0;
    }
    return snapshots;
  }
}
