package dev.insitu.replication.transfer;

import dev.insitu.replication.Uptime;
import java.util.Locale;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells an operator how far a transfer has come. Safe for concurrent use. */
final class Progress {
  private static final Logger LOG = LoggerFactory.getLogger(Progress.class);

  /** A node logs why it is not ready whenever that changes, so the text stays for a while. */
  private static final long TEXT_LASTS_MS = 5_000;

  private final String self;
  private final Uptime clock = new Uptime();
  private String source = "";
  private long allBytes;
  private long keptBytes;
  private long fetchedBytes;
  private long begunMs;
  private long movedMs;
  private String shown = "";
  private long shownMs = -TEXT_LASTS_MS;

  Progress(String self) {
    this.self = self;
  }

  synchronized void begin(String from, long bytes, long missingBytes) {
    source = from;
    allBytes = bytes;
    keptBytes = bytes - missingBytes;
    fetchedBytes = 0;
    begunMs = clock.nowMs();
  }

  synchronized void add(long bytes) {
    fetchedBytes += bytes;
    movedMs = clock.nowMs();
  }

  synchronized long idleMs() {
    return clock.nowMs() - movedMs;
  }

  synchronized void end() {
    LOG.info("{} {}", self, describe());
  }

  synchronized void clear() {
    source = "";
  }

  /** The rest of a sentence whose subject is this node. */
  synchronized Optional<String> text() {
    if (source.isEmpty()) {
      return Optional.empty();
    } else if (clock.nowMs() - shownMs >= TEXT_LASTS_MS) {
      shown = describe();
      shownMs = clock.nowMs();
    }
    return Optional.of(shown);
  }

  private String describe() {
    String part =
        String.format(
            Locale.ROOT,
            "has fetched %,.0f of %,.0f MB of a snapshot from %s",
            (keptBytes + fetchedBytes) / 1e6,
            allBytes / 1e6,
            source);
    double perSecond = fetchedBytes / 1e3 / Math.max(1, clock.nowMs() - begunMs);
    return fetchedBytes == 0
        ? part
        : String.format(Locale.ROOT, "%s, at %.1f MB a second", part, perSecond);
  }
}
