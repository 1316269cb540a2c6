package dev.insitu.node.replication.election;

import java.nio.ByteBuffer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;

/**
 * What a member tells another that has just started, or that misses the leader.
 *
 * @param lastEntry {@link #EMPTY_LOG} if it has none
 * @param silentMs since it last led, heard a leader or took part in an election
 * @param caughtUp whether it is known to have forgotten nothing
 * @param votes whether its gate would let some candidate through
 * @param stands whether it could be a candidate itself
 */
public record Standing(
    long term,
    TermIndex lastEntry,
    long silentMs,
    boolean caughtUp,
    boolean votes,
    boolean stands) {

  /** As Ratis writes it in a request for votes. Real entries have terms from 1. */
  public static final TermIndex EMPTY_LOG = TermIndex.valueOf(0, 0);

  public ByteString encode() {
    ByteBuffer bytes = ByteBuffer.allocate(4 * Long.BYTES + 3);
    bytes.putLong(term).putLong(lastEntry.getTerm()).putLong(lastEntry.getIndex());
    bytes.putLong(silentMs).put(flag(caughtUp)).put(flag(votes)).put(flag(stands));
    return ByteString.copyFrom(bytes.flip());
  }

  public static Standing decode(ByteString encoded) {
    ByteBuffer bytes = encoded.asReadOnlyByteBuffer();
    return new Standing(
        bytes.getLong(),
        TermIndex.valueOf(bytes.getLong(), bytes.getLong()),
        bytes.getLong(),
        bytes.get() != 0,
        bytes.get() != 0,
        bytes.get() != 0);
  }

  private static byte flag(boolean value) {
    return (byte) (value ? 1 : 0);
  }
}
