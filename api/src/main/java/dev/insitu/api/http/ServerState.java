package dev.insitu.api.http;

import io.netty.util.concurrent.EventExecutor;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.function.LongSupplier;

/** What all connections of a server share. Only the server's thread touches it. */
final class ServerState {
  private static final DateTimeFormatter DATE =
      DateTimeFormatter.ofPattern("EEE, dd MMM yyyy HH:mm:ss 'GMT'", Locale.US)
          .withZone(ZoneOffset.UTC);

  final Router router;
  final HttpLimits limits;
  final HttpMetrics metrics;
  final ArrivalClock clock;
  final ConnectionTable connections;

  /** These are apart, so that readers can never keep a batch out. */
  final BufferBudget uploads;

  final BufferBudget replies;

  final ReadScheduler reads;

  /** For requests without a valid token, which must not take turns from those with one. */
  final ReadScheduler anonymous;

  int readsInProgress;

  private long dateSeconds;
  private String date = "";

  ServerState(
      Router router,
      HttpLimits limits,
      HttpMetrics metrics,
      LongSupplier monotonicMs,
      EventExecutor thread) {
    this.reads = new ReadScheduler(thread);
    this.anonymous = new ReadScheduler(thread);
    this.router = router;
    this.limits = limits;
    this.metrics = metrics;
    this.clock = new ArrivalClock(monotonicMs);
    this.connections = new ConnectionTable(limits.connections(), metrics.evictionsOf("connection"));
    this.uploads = new BufferBudget(limits, monotonicMs, metrics.evictionsOf("upload"));
    this.replies = new BufferBudget(limits, monotonicMs, metrics.evictionsOf("reply"));
  }

  /** For the Date header. */
  String date() {
    long seconds = System.currentTimeMillis() / 1000;
    if (seconds != dateSeconds) {
      dateSeconds = seconds;
      date = DATE.format(Instant.ofEpochSecond(seconds));
    }
    return date;
  }
}
