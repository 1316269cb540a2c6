package dev.insitu.connectors;

import java.util.Optional;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * Which history of a partition an offset belongs to. Kafka uses offsets again when a topic is
 * created anew, and when a leader has lost the end of a partition.
 *
 * @param topic a digest of the topic's id, or 0 if the broker gives none
 * @param epoch the leader epoch of the record before the offset, or -1 if that is not known
 */
record PartitionHistory(int topic, int epoch) {
  static final PartitionHistory UNKNOWN = new PartitionHistory(0, -1);

  static int digestOf(@Nullable Uuid id) {
    return id == null || id.equals(Uuid.ZERO_UUID)
        ? 0
        : 1 + Math.floorMod(id.getLeastSignificantBits(), Integer.MAX_VALUE);
  }

  static PartitionHistory ofNote(long note) {
    return new PartitionHistory((int) (~note >> Integer.SIZE), (int) ~note);
  }

  /** The negative number that a bookmark keeps. */
  long toNote() {
    return ~((long) topic << Integer.SIZE | Integer.toUnsignedLong(epoch));
  }

  boolean isOfOtherTopicThan(int digest) {
    return topic != 0 && digest != 0 && topic != digest;
  }

  Optional<Integer> knownEpoch() {
    return epoch < 0 ? Optional.empty() : Optional.of(epoch);
  }
}
