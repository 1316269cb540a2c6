package dev.insitu.coordinator.liveness;

import dev.insitu.protocol.MemberStatus;
import dev.insitu.protocol.Seat;
import dev.insitu.protocol.Shards;
import java.util.List;

/** Makes the statuses that the tests of this package need. */
final class Members {
  private Members() {}

  /** A fit member whose name is "m" and its seat. */
  static MemberStatus member(int seat, long owned, long warm) {
    return member(new Seat(seat, false), owned, 0, warm);
  }

  static MemberStatus member(Seat seat, long owned, long ownedSinceMs, long warm) {
    return new MemberStatus(
        "m" + seat.number(),
        seat,
        false,
        1,
        0,
        true,
        true,
        0,
        owned,
        ownedSinceMs,
        List.of(),
        warmFor(warm));
  }

  /** The only live member of a location, and what it believes. */
  static MemberStatus speaker(
      long epoch, int active, boolean hearsActive, boolean degraded, long warm) {
    return new MemberStatus(
        "m0",
        new Seat(0, false),
        degraded,
        epoch,
        active,
        hearsActive,
        true,
        0,
        Shards.NONE,
        0,
        List.of(),
        warmFor(warm));
  }

  private static MemberStatus.Ingress warmFor(long shards) {
    return new MemberStatus.Ingress(shards, 0, List.of(), List.of(), List.of());
  }
}
