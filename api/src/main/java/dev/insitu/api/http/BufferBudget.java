package dev.insitu.api.http;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Shares a fixed amount of memory among transfers that go at their clients' pace: either bodies
 * that arrive, or answers that leave. Only the server's thread may use it.
 *
 * <p>Beyond one transfer, a client may hold only as much as remains free, so a few greedy clients
 * always leave room for others. When a transfer needs room that is not there, others are evicted in
 * this order, until it fits or is itself next: stalled ones, those of the token and then of the
 * client that asks for most, the largest, and the newest. Among equals the oldest is never evicted,
 * so overload can't keep all from finishing.
 */
final class BufferBudget {
  private final HttpLimits limits;
  private final LongSupplier monotonicMs;
  private final Runnable onEviction;
  private final Set<Lease> evictable = new LinkedHashSet<>();
  private final Map<String, Usage> byToken = new HashMap<>();
  private final Map<Client, Usage> byClient = new HashMap<>();
  private long heldBytes;
  private long leasesOpened;

  private static final class Usage {
    int leases;
    long heldBytes;
    long wantedBytes;
  }

  BufferBudget(HttpLimits limits, LongSupplier monotonicMs, Runnable onEviction) {
    this.limits = limits;
    this.monotonicMs = monotonicMs;
    this.onEviction = onEviction;
  }

  /**
   * Begins a transfer that holds nothing yet.
   *
   * @param announcedBytes its size as far as that is known
   * @param evict must drop the transfer's bytes
   */
  Lease open(Client client, long announcedBytes, Runnable evict) {
    return new Lease(client, announcedBytes, evict);
  }

  private Lease nextVictim(Lease asking) {
    long nowMs = monotonicMs.getAsLong();
    return evictable.stream()
        .filter(lease -> lease.held > 0)
        .max(
            Comparator.<Lease, Boolean>comparing(lease -> lease.stallsAtMs < nowMs)
                .thenComparingLong(lease -> lease.ofToken.wantedBytes)
                .thenComparingLong(lease -> lease.ofClient.wantedBytes)
                .thenComparingLong(lease -> lease.wanted)
                .thenComparingLong(lease -> lease.number))
        .orElse(asking);
  }

  /** One transfer's part of the memory. */
  final class Lease {
    private final Client client;
    private final Runnable evict;
    private final Usage ofToken;
    private final Usage ofClient;
    private final long number = leasesOpened++;
    private double stallsAtMs = monotonicMs.getAsLong() + limits.stallMs();
    private long held;
    private long wanted;
    private boolean released;

    private Lease(Client client, long announcedBytes, Runnable evict) {
      this.client = client;
      this.evict = evict;
      this.ofToken = byToken.computeIfAbsent(client.token(), first -> new Usage());
      this.ofClient = byClient.computeIfAbsent(client, first -> new Usage());
      ofToken.leases++;
      ofClient.leases++;
      resize(0, announcedBytes);
      evictable.add(this);
    }

    /** Takes more memory, or else is evicted and returns false. */
    boolean grow(int bytes) {
      resize(held + bytes, Math.max(wanted, held + bytes));
      while (!released && heldBytes + ofClient.heldBytes - held > limits.heldBytes()) {
        Lease victim = nextVictim(this);
        victim.release();
        victim.evict.run();
        onEviction.run();
      }
      return !released;
    }

    /** Each byte buys time at the lowest useful rate, but a burst can't pay for a later stall. */
    void onProgress(int bytes) {
      double earnedMs = (double) bytes * limits.timeoutMs() / limits.bodyBytes();
      stallsAtMs = Math.min(stallsAtMs + earnedMs, monotonicMs.getAsLong() + limits.stallMs());
    }

    /** From now on the memory waits for this node and not for the client, so it is not evicted. */
    void pin() {
      evictable.remove(this);
    }

    void release() {
      if (!released) {
        released = true;
        evictable.remove(this);
        resize(0, 0);
        if (--ofToken.leases == 0) {
          byToken.remove(client.token());
        }
        if (--ofClient.leases == 0) {
          byClient.remove(client);
        }
      }
    }

    private void resize(long newHeld, long newWanted) {
      heldBytes += newHeld - held;
      ofClient.heldBytes += newHeld - held;
      ofClient.wantedBytes += newWanted - wanted;
      ofToken.wantedBytes += newWanted - wanted;
      held = newHeld;
      wanted = newWanted;
    }
  }
}
