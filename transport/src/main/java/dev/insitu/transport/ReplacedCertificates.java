package dev.insitu.transport;

import dev.insitu.host.Timers;
import io.netty.channel.Channel;
import java.security.PublicKey;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.Function;

/**
 * A node's certificate replaces all that it had before for other keys. They are ordered by the
 * dates that their issuer gave them, so no clock is read here.
 *
 * <p>A certificate is known to be replaced once a later one has been shown to this node, or once
 * the deployment file says so. Only the file is remembered through a restart.
 */
final class ReplacedCertificates {
  private static final long CHECK_EVERY_MS = 500;

  private record Shown(Instant date, PublicKey key) {}

  private final Function<String, Instant> listed;
  private final Map<String, Shown> shown = new ConcurrentHashMap<>();

  ReplacedCertificates(Function<String, Instant> listed) {
    this.listed = listed;
  }

  /** Whether a certificate is still its node's. If so, the channel is closed when that ends. */
  boolean admit(String node, Instant date, PublicKey key, Channel channel) {
    Shown own = new Shown(date, key);
    if (include(node, own)) {
      return false;
    }
    shown.merge(node, own, (one, other) -> one.date().isAfter(other.date()) ? one : other);
    Runnable check =
        () -> {
          if (channel.isOpen() && include(node, own)) {
            // Below TLS, which would first try to say goodbye.
            channel.pipeline().firstContext().close();
          }
        };
    Future<?> checks = Timers.repeat(channel.eventLoop(), check, CHECK_EVERY_MS, CHECK_EVERY_MS);
    channel.closeFuture().addListener(closed -> checks.cancel(false));
    return true;
  }

  private boolean include(String node, Shown own) {
    Shown latest = shown.getOrDefault(node, own);
    return own.date().isBefore(listed.apply(node))
        || (own.date().isBefore(latest.date()) && !own.key().equals(latest.key()));
  }
}
