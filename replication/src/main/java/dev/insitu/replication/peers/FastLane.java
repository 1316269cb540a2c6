package dev.insitu.replication.peers;

import dev.insitu.protocol.codec.WireException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Tells uncoded frames from coded ones in one flow, at almost no cost to the coded ones. An uncoded
 * frame begins with a mark and a 1. A coded one that happens to begin with the mark gets the mark
 * and a 0 in front.
 */
final class FastLane {
  private static final byte MARK = (byte) 0xA5;
  private static final int PREFIX_BYTES = 2;
  private static final int HEADER_BYTES = PREFIX_BYTES + 1 + Integer.BYTES;

  private FastLane() {}

  static byte[] uncoded(Frame frame) {
    return marked(1, HEADER_BYTES + frame.body().length)
        .put((byte) frame.type())
        .putInt(frame.number())
        .put(frame.body())
        .array();
  }

  static byte[] escaped(byte[] coded) {
    return isMarked(coded) ? marked(0, PREFIX_BYTES + coded.length).put(coded).array() : coded;
  }

  static boolean isUncoded(byte[] payload) {
    if (isMarked(payload) && (payload.length < PREFIX_BYTES || payload[1] != 0)) {
      if (payload.length < HEADER_BYTES || payload[1] != 1) {
        throw new WireException("an urgent frame is garbled");
      }
      return true;
    }
    return false;
  }

  static Frame frameOf(byte[] uncoded) {
    return new Frame(
        uncoded[PREFIX_BYTES],
        ByteBuffer.wrap(uncoded).getInt(PREFIX_BYTES + 1),
        Arrays.copyOfRange(uncoded, HEADER_BYTES, uncoded.length));
  }

  static byte[] unescaped(byte[] payload) {
    return isMarked(payload) ? Arrays.copyOfRange(payload, PREFIX_BYTES, payload.length) : payload;
  }

  private static boolean isMarked(byte[] payload) {
    return payload.length > 0 && payload[0] == MARK;
  }

  private static ByteBuffer marked(int kind, int bytes) {
    return ByteBuffer.allocate(bytes).put(MARK).put((byte) kind);
  }
}
