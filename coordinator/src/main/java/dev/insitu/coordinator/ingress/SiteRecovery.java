package dev.insitu.coordinator.ingress;

import dev.insitu.coordinator.liveness.Timeouts;
import dev.insitu.protocol.Message.Recover;
import dev.insitu.protocol.Request;
import dev.insitu.protocol.Shards;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** An owner's request that one site restate the keys of some shards, until the last part is in. */
final class SiteRecovery {
  private final Recover.Scope scope;

  private long shards;
  private long from;

  /** Null while a new request is due. */
  private @Nullable Recover request;

  private boolean repeat;
  private int nextPart;
  private long progressMs;
  private long sentMs;
  private int tries;

  SiteRecovery(Recover.Scope scope) {
    this.scope = scope;
  }

  long shards() {
    return shards;
  }

  long from() {
    return from;
  }

  /**
   * The shards for which the site has yet to begin its answer, which will cover all it says till
   * then.
   */
  long unbegun() {
    return request == null || nextPart == 0 ? shards : Shards.NONE;
  }

  void add(long more, long theirFrom) {
    if (more != Shards.NONE) {
      from = shards == Shards.NONE ? theirFrom : Math.min(from, theirFrom);
      shards |= more;
      request = null;
    }
  }

  void retain(long owned) {
    request = (shards & ~owned) == Shards.NONE ? request : null;
    shards &= owned;
  }

  /** The request may have been lost. If it was not, the site ignores the repeat. */
  void onReconnected() {
    repeat = true;
  }

  /** Counts a part, and returns whether it completes the recovery. A lost part starts it anew. */
  boolean receive(Recover.Part part, boolean taken, long nowMs) {
    if (request == null || part.id() != request.id()) {
      return false;
    }
    if (!taken || part.shards() != shards || (part.number() != nextPart && part.number() != 0)) {
      request = null;
      return false;
    }
    nextPart = part.number() + 1;
    progressMs = nowMs;
    if (part.last()) {
      shards = Shards.NONE;
      request = null;
      tries = 0;
    }
    return part.last();
  }

  /** The request, if it is time to send one. */
  @Nullable Recover poll(boolean siteIsAnswering, LongSupplier ids, long settledBeat, long nowMs) {
    long timeoutMs =
        (scope == Recover.Scope.MISSED ? 2 * Timeouts.ROUND_TRIP_MS : Request.LINGER_MS)
            << Math.min(tries, 5);
    if (request != null && !repeat && siteIsAnswering && Math.abs(nowMs - progressMs) > timeoutMs) {
      request = null;
      tries++;
    }
    if (shards == Shards.NONE) {
      return null;
    }
    if (request != null && !repeat) {
      // A cut toward the site loses requests without a sign. A repeat restarts nothing, so it needs
      // no backoff.
      boolean unanswered =
          nextPart == 0
              && siteIsAnswering
              && Math.abs(nowMs - sentMs) > Timeouts.ALERT_DEADLINE_MS / 2;
      sentMs = unanswered ? nowMs : sentMs;
      return unanswered ? request : null;
    }
    if (request == null) {
      request = new Recover(ids.getAsLong(), shards, scope, from, settledBeat);
      nextPart = 0;
    }
    repeat = false;
    progressMs = nowMs;
    sentMs = nowMs;
    return request;
  }
}
