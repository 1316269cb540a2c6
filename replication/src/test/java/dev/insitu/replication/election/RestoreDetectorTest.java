package dev.insitu.replication.election;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.replication.disk.LogPosition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RestoreDetectorTest {
  private enum Disk {
    OWN,
    COPY,
    EMPTY,
    CAUGHT_UP;

    LogPosition last() {
      return this == EMPTY ? LogPosition.NONE : new LogPosition(1, 10);
    }

    MemberStatus status(long run) {
      return new MemberStatus(
          1,
          last(),
          0,
          run,
          this == OWN ? 7 : 0,
          false,
          this == OWN || this == CAUGHT_UP,
          this == CAUGHT_UP,
          false,
          false);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "OWN, OWN, OWN, false",
    "COPY, OWN, OWN, false",
    "EMPTY, CAUGHT_UP, OWN, false",
    "EMPTY, EMPTY, EMPTY, false",
    "COPY, COPY, COPY, true",
    "COPY, EMPTY, EMPTY, true",
    "COPY, COPY, OWN, true",
    "EMPTY, EMPTY, CAUGHT_UP, true"
  })
  void entriesMayBeLostUnlessAMajorityIsIntact(Disk own, Disk second, Disk third, boolean lost) {
    RestoreDetector detector = new RestoreDetector(2, own == Disk.OWN, own.last());
    detector.meet("b", second.status(1));
    detector.meet("c", third.status(2));
    assertThat(detector.restoredAt(false).isPresent()).isEqualTo(lost);
  }

  @Test
  void theSlowestMemberOfANewGroupSeesNoLoss() {
    RestoreDetector detector = new RestoreDetector(2, false, LogPosition.NONE);
    detector.meet("b", Disk.EMPTY.status(1));
    detector.meet("c", Disk.EMPTY.status(2));
    detector.meet("b", Disk.CAUGHT_UP.status(1));
    assertThat(detector.restoredAt(false)).isEmpty();
  }
}
