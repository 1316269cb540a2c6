package dev.insitu.coordinator.liveness;

import dev.insitu.protocol.cluster.Seat;
import dev.insitu.protocol.message.MemberStatus;
import java.util.List;

/** Makes the statuses that the tests of this package need. */
final class Members {
  private Members() {}

  /** A fit member whose name is "m" and its seat. */
  static MemberStatus member(Seat seat) {
    return new MemberStatus(
        "m" + seat.number(),
        seat,
        false,
        1,
        0,
        true,
        true,
        0,
        List.of(),
        MemberStatus.Ingress.BLANK);
  }

  /** The only live member of a location, and what it believes. */
  static MemberStatus speaker(long epoch, int active, boolean hearsActive, boolean degraded) {
    return new MemberStatus(
        "m0",
        new Seat(0, false),
        degraded,
        epoch,
        active,
        hearsActive,
        true,
        0,
        List.of(),
        MemberStatus.Ingress.BLANK);
  }
}
