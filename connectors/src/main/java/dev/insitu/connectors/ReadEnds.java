package dev.insitu.connectors;

import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * How far a partition was read in each of its latest leader epochs. An epoch and an offset name one
 * record in every history of a topic, so this knows the records that Kafka lost and has got back.
 */
final class ReadEnds {
  private static final int MOST_EPOCHS = 8;
  private static final int EPOCH_BITS = 18;
  private static final int OFFSET_BITS = 43;

  /**
   * An end is packed into the two halves of a {@link PartitionHistory}'s note. The lower half takes
   * so many of its bits, and is marked by being less than any epoch.
   */
  private static final int LOWER_BITS = 30;

  private final NavigableMap<Integer, Long> ends = new TreeMap<>();

  /** An epoch of a partition's present history, and the offset after its last record. */
  record EpochEnd(int epoch, long offset) {}

  /**
   * Where a history parts from all that was read.
   *
   * @param isSure false if that may be in an epoch that was forgotten
   */
  record Parting(long offset, boolean isSure) {}

  interface Broker {
    /** The history's latest epoch that is no later than this one, if the broker can tell. */
    Optional<EpochEnd> endOf(int epoch);
  }

  /**
   * Where the present history may part from all that was read, for a reader whose last record was
   * of this epoch. Whoever has read a record has read all before it in that record's history. So
   * this looks for the history's latest epoch in which anything was read.
   */
  Optional<Parting> firstUnread(int lastEpoch, Broker broker) {
    long first = Long.MAX_VALUE;
    for (Integer epoch = lastEpoch; epoch != null; ) {
      EpochEnd found = broker.endOf(epoch).orElse(null);
      if (found == null) {
        return Optional.empty();
      }
      first = Math.min(first, found.offset());
      if (found.epoch() == lastEpoch || ends.containsKey(found.epoch())) {
        return Optional.of(
            new Parting(Math.min(first, ends.getOrDefault(found.epoch(), first)), true));
      }
      epoch = ends.lowerKey(found.epoch());
    }
    // The records of epochs that it has forgotten would be saved again.
    boolean knowsAllEpochs = ends.containsKey(lastEpoch) && ends.size() < MOST_EPOCHS;
    return Optional.of(new Parting(knowsAllEpochs ? 0 : first, knowsAllEpochs));
  }

  static boolean isEnd(long note) {
    return PartitionHistory.ofNote(note).epoch() < -1 && !ReadTrail.isPart(note);
  }

  static ReadEnds ofNotes(Collection<Long> notes) {
    ReadEnds read = new ReadEnds();
    for (long note : notes) {
      if (isEnd(note)) {
        PartitionHistory halves = PartitionHistory.ofNote(note);
        long end = (long) halves.topic() << LOWER_BITS | (halves.epoch() & Integer.MAX_VALUE);
        read.ends.put((int) (end >> OFFSET_BITS), end % (1L << OFFSET_BITS));
      }
    }
    return read;
  }

  /** An end that is too large for a note is left out. */
  List<Long> toNotes() {
    return ends.entrySet().stream()
        .filter(end -> end.getKey() < 1 << EPOCH_BITS && end.getValue() < 1L << OFFSET_BITS)
        .map(end -> noteOf((long) end.getKey() << OFFSET_BITS | end.getValue()))
        .toList();
  }

  private static long noteOf(long end) {
    int lower = Integer.MIN_VALUE | (int) (end % (1 << LOWER_BITS));
    return new PartitionHistory((int) (end >> LOWER_BITS), lower).toNote();
  }

  boolean covers(ConsumerRecord<?, ?> record) {
    return record.offset() < ends.getOrDefault(record.leaderEpoch().orElse(-1), 0L);
  }

  ReadEnds after(List<ConsumerRecord<byte[], byte[]>> records) {
    ReadEnds next = new ReadEnds();
    next.ends.putAll(ends);
    for (ConsumerRecord<?, ?> record : records) {
      record.leaderEpoch().ifPresent(epoch -> next.ends.put(epoch, record.offset() + 1));
    }
    while (next.ends.size() > MOST_EPOCHS) {
      next.ends.pollFirstEntry();
    }
    return next;
  }

  /** Forgets what was read from this offset on, in this epoch and in later ones. */
  void forgetFrom(int epoch, long offset) {
    ends.tailMap(epoch).replaceAll((later, end) -> Math.min(end, offset));
  }
}
