package dev.insitu.coordinator.state;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;

/**
 * A place among a shard's keys, in the order in which they are copied: by lane, by part of the
 * store, and by packed name. All coordinators compute it alike.
 */
public record KeyPlace(ByteString bytes) implements Comparable<KeyPlace> {
  private static final int HEAD_BYTES = Integer.BYTES + 1;

  public static final KeyPlace START = startOf(0);
  public static final KeyPlace END = startOf(Integer.MAX_VALUE);

  public static KeyPlace of(int lane, String key) {
    byte[] prefix = KeyStateCodec.prefix(key);
    return of(lane, PackedKeys.partOf(prefix), prefix);
  }

  public static KeyPlace startOf(int lane) {
    return of(lane, 0, new byte[0]);
  }

  static KeyPlace of(int lane, int part, byte[] name) {
    return new KeyPlace(
        ByteString.copyFrom(
            ByteBuffer.allocate(HEAD_BYTES + name.length)
                .putInt(lane)
                .put((byte) part)
                .put(name)
                .array()));
  }

  public int lane() {
    return bytes.asReadOnlyByteBuffer().getInt();
  }

  int part() {
    return bytes.byteAt(Integer.BYTES);
  }

  byte[] name() {
    return bytes.substring(HEAD_BYTES).toByteArray();
  }

  @Override
  public int compareTo(KeyPlace other) {
    return ByteString.unsignedLexicographicalComparator().compare(bytes, other.bytes);
  }
}
