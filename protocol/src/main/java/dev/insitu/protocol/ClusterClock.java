package dev.insitu.protocol;

import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * One node's view of cluster time: its own monotonic clock plus an offset learned from its peers.
 *
 * <p>The lead of the active team is the authority. Only when nobody within reach knows cluster time
 * do the nodes go by their {@link ClockOffsetEstimates}. A site then makes do with those of its
 * members. A lead proposes the best of all that it has heard, and keeps to that unless it hears of
 * a better before some site has taken it up.
 */
public final class ClusterClock {
  private static final long RETRY_MS = 250;
  private static final long GUESS_ERROR_MS = 15_000;

  /**
   * Long enough for links to open and peers to answer. A site waits so long before it guesses, and
   * a reading that is younger is not taken again after a takeover or a reconnection.
   */
  private static final long FRESH_MS = 3_000;

  private final String node;
  private final Network network;
  private List<String> peers;
  private Set<String> coordinators;
  private final boolean atSite;

  private final long startedMs;
  private final ClockOffsetEstimates estimates;
  private volatile long offsetMs;
  private volatile long doubtMs;
  private volatile boolean set;
  private volatile boolean memorable;
  private ClockSourceRank trust;
  private long guessAtMs = Time.MAX_TIME;
  private boolean leading;
  private String source = "";
  private long refreshedMs;
  private long nextPingMs;
  private long retryMs = RETRY_MS;

  /** The memory is the last that {@link #memory} gave in an earlier life of this node. */
  public ClusterClock(
      String node, Topology topology, Network network, Moment start, Optional<ClockMemory> memory) {
    this.node = node;
    this.network = network;
    this.peers = topology.peersOf(node);
    this.coordinators = Set.copyOf(topology.coordinators());
    this.atSite = !coordinators.contains(node);

    this.startedMs = start.monotonicMs();
    this.nextPingMs = startedMs;
    this.offsetMs = start.wallMs() - startedMs;
    ClockOffsetEstimate own =
        memory
            .map(kept -> kept.recall(start))
            .orElse(new ClockOffsetEstimate(ClockSourceRank.WALL, offsetMs, 0));
    this.estimates = new ClockOffsetEstimates(node, own);
    this.trust = own.trust();
  }

  /** Follows a change of the coordinators. */
  public void reconfigure(Topology topology) {
    peers = topology.peersOf(node);
    coordinators = Set.copyOf(topology.coordinators());
  }

  /** What a clock adds to a reading's error: noise left uncorrected, and drift until the next. */
  static long ownErrorMs() {
    return 3 * Time.CLOCK_NOISE_MS;
  }

  /** Cluster time. This and the next three methods may be called from any thread. */
  public long now(long monotonicMs) {
    return monotonicMs + offsetMs;
  }

  /**
   * Cluster time or somewhat less. A site saves and closes by this: if a guess were ahead, its
   * events would get no verdict until true time had caught up.
   */
  public long notAhead(long monotonicMs) {
    return now(monotonicMs) - doubtMs;
  }

  public boolean isSet() {
    return set;
  }

  /** What to keep for the next start. A guess is not kept, or it would return as a certainty. */
  public Optional<ClockMemory> memory(Moment now) {
    return memorable
        ? Optional.of(
            new ClockMemory(now(now.monotonicMs()), now.boot(), now.bootMs(), now.wallMs()))
        : Optional.empty();
  }

  /** Tells a coordinator's clock who is the authority: the active location's lead, or nobody. */
  public void followLead(String lead, long monotonicMs) {
    boolean active = lead.equals(node);
    if (!active && !lead.isEmpty() && !lead.equals(source)) {
      refreshFrom(lead, monotonicMs);
    }
    if (leading && !active) {
      nextPingMs = monotonicMs;
    }
    leading = active;
    if (leading && !set) {
      propose();
    }
  }

  /** Asks peers for the time when that is due, and returns when to call again at the latest. */
  public long poll(long monotonicMs) {
    guessAtMs = Math.min(guessAtMs, monotonicMs + FRESH_MS);
    if (!set && atSite && monotonicMs >= guessAtMs) {
      guess();
    }
    if (monotonicMs >= nextPingMs) {
      for (String peer : peers) {
        // The last source is asked alone, and the other coordinators only if it is silent.
        if (!trust.isLive()
            || (!leading
                && (retryMs == RETRY_MS ? peer.equals(source) : coordinators.contains(peer)))) {
          network.send(peer, new Message.Ping(monotonicMs));
        }
      }
      nextPingMs = monotonicMs + retryMs;
      retryMs = Math.min(retryMs + RETRY_MS, trust.isLive() ? 30_000 : 1_000);
    }
    return nextPingMs;
  }

  /** Sees every message, and returns whether this one was only about time. */
  public boolean receive(String from, Message message, long monotonicMs) {
    if (message instanceof Message.Ping ping) {
      network.send(from, answer(ping, monotonicMs));
      return true;
    }
    if (message instanceof Message.Pong pong) {
      long roundTripMs = monotonicMs - pong.sentMs();
      // A reading errs by at most half its round trip.
      if (pong.sentMs() >= startedMs
          && roundTripMs >= 0
          && roundTripMs <= 2 * (Time.CLOCK_TOLERANCE_MS - ownErrorMs())) {
        ClockSourceRank theirs = ClockSourceRank.of(pong.trust());
        long theirOffsetMs = pong.clusterMs() + roundTripMs / 2 - monotonicMs;
        if (theirs.isRecollection()) {
          consider(from, new ClockOffsetEstimate(theirs, theirOffsetMs, roundTripMs));
        } else {
          learn(from, theirs, discounted(theirOffsetMs, roundTripMs), monotonicMs);
        }
      }
      return true;
    }
    Message content = message instanceof Message.Relay relay && atSite ? relay.message() : message;
    if (content instanceof Message.Subscribe subscribe
        && subscribe.action() == Message.Subscribe.Action.TRY) {
      refreshFrom(from, monotonicMs);
    }
    return false;
  }

  /**
   * A slow reading, as from a peer that has just started, may have waited on one way only. It moves
   * a clock that is set no further than it proves.
   */
  private long discounted(long theirOffsetMs, long roundTripMs) {
    long errorMs =
        trust.isLive() && roundTripMs > Time.CLOCK_TOLERANCE_MS - ownErrorMs()
            ? roundTripMs / 2
            : 0;
    return Math.max(theirOffsetMs - errorMs, Math.min(theirOffsetMs + errorMs, offsetMs));
  }

  private void refreshFrom(String peer, long monotonicMs) {
    if (trust.isLive() && monotonicMs - refreshedMs > FRESH_MS) {
      refreshedMs = monotonicMs;
      source = peer;
      nextPingMs = monotonicMs;
      retryMs = RETRY_MS;
    }
  }

  /** A guess is not passed on, so that no recollection is counted twice. */
  private Message.Pong answer(Message.Ping ping, long monotonicMs) {
    long clusterMs =
        trust.isRecollection() ? monotonicMs + estimates.own().offsetMs() : now(monotonicMs);
    ClockSourceRank shown = leading && trust.isLive() ? ClockSourceRank.AUTHORITY : trust;
    return new Message.Pong(ping.sentMs(), clusterMs, shown.ordinal());
  }

  private void consider(String from, ClockOffsetEstimate heard) {
    // A new cluster takes its time from the wall clocks of the coordinators alone.
    if (atSite || heard.trust() != ClockSourceRank.WALL || coordinators.contains(from)) {
      estimates.note(from, heard);
    }
    if (atSite && set && trust.isRecollection()) {
      guess();
    } else if (!atSite && set && heard.trust().outranks(trust)) {
      propose();
    }
  }

  private void guess() {
    ClockOffsetEstimate best = estimates.best();
    doubtMs = estimates.areConvincing() ? 0 : GUESS_ERROR_MS;
    offsetMs = best.offsetMs();
    memorable = best.trust() == ClockSourceRank.BOOT_MEMORY;
    set = true;
  }

  private void propose() {
    ClockOffsetEstimate best = estimates.best();
    adopt(best.offsetMs(), best.trust().proposed());
  }

  private void adopt(long adoptedOffsetMs, ClockSourceRank gained) {
    offsetMs = adoptedOffsetMs;
    doubtMs = 0;
    trust = gained;
    memorable = gained.outranks(ClockSourceRank.BOOT_MEMORY);
    set = true;
  }

  private void learn(String from, ClockSourceRank theirs, long theirOffsetMs, long monotonicMs) {
    boolean fromCoordinator = coordinators.contains(from);
    // A first reading may have waited for its link, so one that moves the clock is soon checked.
    boolean steady = trust.isLive() && Math.abs(theirOffsetMs - offsetMs) < 2 * Time.CLOCK_NOISE_MS;
    boolean refreshes =
        !leading
            && fromCoordinator
            && (atSite ? theirs.isLive() : theirs == ClockSourceRank.AUTHORITY);
    ClockSourceRank gained = theirs.isLive() ? ClockSourceRank.LEARNED : theirs;
    if (refreshes || gained.outranks(trust)) {
      boolean noise = trust.isLive() && Math.abs(theirOffsetMs - offsetMs) <= Time.CLOCK_NOISE_MS;
      adopt(noise ? offsetMs : theirOffsetMs, gained);
    } else if (leading && !fromCoordinator && gained == trust) {
      adopt(offsetMs, ClockSourceRank.LEARNED);
    }
    if (refreshes) {
      source = from;
      refreshedMs = monotonicMs;
      nextPingMs = monotonicMs + (steady ? Time.timeToDrift(2 * Time.CLOCK_NOISE_MS) : FRESH_MS);
      retryMs = RETRY_MS;
    }
  }
}
