package dev.insitu.replication.disk;

import dev.insitu.protocol.codec.Abridging;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rereads the committed entries, round and round, and replaces any that has rotted with another
 * member's copy. The member stays in service meanwhile. Committed entries are the same everywhere,
 * but for being abridged, so this needs no consensus.
 */
public final class Scrubber {
  private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);

  /** At a step a second, one round of a full site's log takes about 25 minutes. */
  private static final int STEP_BYTES = 256 << 10;

  private final SegmentedLog log;
  private final LongSupplier committed;
  private final LongFunction<List<CompletableFuture<byte[]>>> askPeers;
  private long next;

  /** {@code askPeers} has each other member call {@link #copyOf}. Every call must end. */
  public Scrubber(
      SegmentedLog log,
      LongSupplier committed,
      LongFunction<List<CompletableFuture<byte[]>>> askPeers) {
    this.log = log;
    this.committed = committed;
    this.askPeers = askPeers;
  }

  /** Checks the next few entries. */
  public void step() throws IOException {
    long end = Math.min(committed.getAsLong(), log.last().index());
    next = next > end ? log.firstIndex() : Math.max(next, log.firstIndex());
    for (int bytes = 0; bytes < STEP_BYTES && next <= end; next++) {
      try {
        bytes += log.read(next).map(LogRecord::size).orElse(0);
      } catch (DamagedFileException damage) {
        bytes = STEP_BYTES;
        LOG.warn(
            "{}. {}",
            damage.getMessage(),
            repair(next) ? "It was repaired from another member" : "No member has sent a copy yet");
      }
    }
  }

  private boolean repair(long index) throws IOException {
    for (CompletableFuture<byte[]> answer : askPeers.apply(index)) {
      byte[] bytes = answer.exceptionally(failure -> new byte[0]).join();
      Optional<LogRecord> copy = LogRecord.decode(bytes, 0, index).flatMap(this::inOwnForm);
      if (copy.isPresent()) {
        log.repair(copy.get());
        return true;
      }
    }
    return false;
  }

  /** Only its size shows whether the rotten entry was abridged. */
  private Optional<LogRecord> inOwnForm(LogRecord copy) {
    byte[] entry = new byte[copy.payload().remaining()];
    copy.payload().duplicate().get(entry);
    if (Abridging.printOf(entry).isEmpty() || log.fits(copy)) {
      return Optional.of(copy);
    }
    return Optional.of(
            new LogRecord(copy.position(), false, ByteBuffer.wrap(Abridging.abridge(entry))))
        .filter(log::fits);
  }

  /** A committed entry for another member, or no bytes if this one has no sound copy. */
  public byte[] copyOf(long index) {
    try {
      return index > committed.getAsLong()
          ? new byte[0]
          : log.read(index).map(LogRecord::encode).orElse(new byte[0]);
    } catch (IOException unreadable) {
      return new byte[0];
    }
  }
}
