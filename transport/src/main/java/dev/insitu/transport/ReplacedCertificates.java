package dev.insitu.transport;

import dev.insitu.host.Timers;
import io.netty.channel.Channel;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.Function;

/**
 * A node's certificate replaces all that it had before. They are ordered by the dates that their
 * issuer gave them, so no clock is read here.
 *
 * <p>A certificate is known to be replaced once a later one has been shown to this node, or once
 * the deployment file says so. Only the file is remembered through a restart.
 */
final class ReplacedCertificates {
  private static final long CHECK_EVERY_MS = 500;

  private final Function<String, Instant> listed;
  private final Map<String, Instant> shown = new ConcurrentHashMap<>();

  ReplacedCertificates(Function<String, Instant> listed) {
    this.listed = listed;
  }

  /** Whether a certificate is still its node's. If so, the channel is closed when that ends. */
  boolean admit(String node, Instant date, Channel channel) {
    if (include(node, date)) {
      return false;
    }
    shown.merge(node, date, (one, other) -> one.isAfter(other) ? one : other);
    Runnable check =
        () -> {
          if (channel.isOpen() && include(node, date)) {
            // Below TLS, which would first try to say goodbye.
            channel.pipeline().firstContext().close();
          }
        };
    Future<?> checks = Timers.repeat(channel.eventLoop(), check, CHECK_EVERY_MS, CHECK_EVERY_MS);
    channel.closeFuture().addListener(closed -> checks.cancel(false));
    return true;
  }

  private boolean include(String node, Instant date) {
    return date.isBefore(listed.apply(node))
        || date.isBefore(shown.getOrDefault(node, Instant.MIN));
  }
}
