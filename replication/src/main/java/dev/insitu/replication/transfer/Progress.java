package dev.insitu.replication.transfer;

import dev.insitu.replication.Uptime;
import java.util.Locale;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells an operator how far a transfer has come. Safe for concurrent use. */
final class Progress {
  private static final Logger LOG = LoggerFactory.getLogger(Progress.class);
  private static final long LOG_EVERY_MS = 10_000;

  private final String self;
  private final Uptime clock = new Uptime();
  private String source = "";
  private long allBytes;
  private long keptBytes;
  private long fetchedBytes;
  private long movedMs;
  private long begunMs;
  private long loggedMs = -LOG_EVERY_MS;

  Progress(String self) {
    this.self = self;
  }

  synchronized void begin(String from, long bytes, long missingBytes) {
    source = from;
    allBytes = bytes;
    keptBytes = bytes - missingBytes;
    fetchedBytes = 0;
    begunMs = clock.nowMs();
    logIfDue();
  }

  synchronized void add(long bytes) {
    fetchedBytes += bytes;
    movedMs = clock.nowMs();
    logIfDue();
  }

  private void logIfDue() {
    if (clock.nowMs() - loggedMs >= LOG_EVERY_MS) {
      log();
    }
  }

  synchronized long idleMs() {
    return clock.nowMs() - movedMs;
  }

  synchronized void end() {
    log();
  }

  synchronized void clear() {
    source = "";
  }

  private void log() {
    loggedMs = clock.nowMs();
    text().ifPresent(text -> LOG.info("{} {}", self, text));
  }

  /** The rest of a sentence whose subject is this node. */
  synchronized Optional<String> text() {
    if (source.isEmpty()) {
      return Optional.empty();
    }
    String part =
        String.format(
            Locale.ROOT,
            "has fetched %,d of %,d MB of a snapshot from %s",
            megabytes(keptBytes + fetchedBytes),
            megabytes(allBytes),
            source);
    double perSecond = fetchedBytes / 1e3 / Math.max(1, clock.nowMs() - begunMs);
    return Optional.of(
        fetchedBytes == 0
            ? part
            : String.format(Locale.ROOT, "%s, at %.1f MB a second", part, perSecond));
  }

  private static long megabytes(long bytes) {
    return Math.round(bytes / 1e6);
  }
}
