package dev.insitu.connectors;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The records that a webhook's receiver may have taken without a sign, and then answered with 409.
 * That means "I have it" or "not now", and only the latter passes. So they are still posted, but
 * are no lag, and count as delivered once an hour has brought no other answer.
 */
final class RefusedRepeats {
  private static final Logger LOG = LoggerFactory.getLogger(RefusedRepeats.class);
  private static final long PATIENCE_MS = TimeUnit.HOURS.toMillis(1);

  private final Webhook.Progress kept;
  private final Set<Long> offsets = new TreeSet<>();
  private final Map<Long, Long> refusedSinceMs = new HashMap<>();

  RefusedRepeats(Webhook.Progress kept) {
    this.kept = kept;
  }

  void load() throws ExecutionException, InterruptedException {
    offsets.addAll(kept.refused().get());
  }

  boolean has(long offset) {
    return offsets.contains(offset);
  }

  /** Notes one that is about to join those that are set aside. */
  void add(long offset, Set<Long> setAside) throws ExecutionException, InterruptedException {
    offsets.retainAll(setAside);
    refusedSinceMs.keySet().retainAll(offsets);
    offsets.add(offset);
    kept.notePosted(offset + 1, List.copyOf(offsets)).get();
  }

  /** Takes the answer to one more try at any record that is set aside. */
  boolean isConfirmed(long offset, boolean isConflict, long monotonicMs) {
    if (!isConflict || !has(offset)) {
      refusedSinceMs.remove(offset);
      return false;
    } else if (monotonicMs - refusedSinceMs.computeIfAbsent(offset, it -> monotonicMs)
        < PATIENCE_MS) {
      return false;
    }
    LOG.warn(
        "For an hour the webhook has answered 409 to the repeated record at offset {}, so it is taken to have it",
        offset);
    return true;
  }
}
