package dev.insitu.transport;

import java.util.OptionalInt;

/**
 * The versions of a format that a release can both read and write. Two nodes use the newest that
 * they share. A release that adds a version keeps the one before it, so that a cluster can be
 * upgraded one node at a time.
 */
public record VersionRange(int oldest, int newest) {
  static final int BYTES = 2;

  /** The newest version that both ranges hold. Both ends come to the same answer. */
  public OptionalInt agreeWith(VersionRange other) {
    int version = Math.min(newest, other.newest);
    return version >= Math.max(oldest, other.oldest)
        ? OptionalInt.of(version)
        : OptionalInt.empty();
  }

  /** Says to the operator why there is no agreement. */
  public String explainMismatch(String format, VersionRange other) {
    return ("one end has versions %d to %d of the %s format, and the other %d to %d."
            + " The older build is more than one release behind. Upgrade by one release at a time, or stop all nodes and start them with the new build")
        .formatted(oldest, newest, format, other.oldest, other.newest);
  }

  public byte[] encode() {
    return new byte[] {(byte) newest, (byte) oldest};
  }

  public static VersionRange decode(byte[] bytes) {
    return new VersionRange(Byte.toUnsignedInt(bytes[1]), Byte.toUnsignedInt(bytes[0]));
  }
}
