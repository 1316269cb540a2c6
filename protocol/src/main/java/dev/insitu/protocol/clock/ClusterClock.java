package dev.insitu.protocol.clock;

import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Network;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * One node's view of cluster time: its own monotonic clock plus an offset learned from its peers.
 *
 * <p>The lead of the active team is the authority. Only when nobody within reach knows cluster time
 * do the nodes go by their {@link ClockOffsetEstimates}. A site then makes do with those of its
 * members. A lead proposes the best of all that it has heard, and keeps to that unless it hears of
 * a better before some site has taken it up. A site speaks with one voice, that of most of its
 * members.
 *
 * <p>A guess or a proposal from wall clocks is not <em>confirmed</em>. It may date events, but a
 * site's log then goes by the <em>proven</em> time, which no wall clock can move.
 */
public final class ClusterClock {
  private static final long RETRY_MS = 250;
  private static final long GUESS_ERROR_MS = 15_000;

  /**
   * Long enough for links to open and peers to answer. A site waits so long before it guesses, and
   * a reading that is younger is not taken again after a takeover or a reconnection.
   */
  private static final long FRESH_MS = 3_000;

  /** A lead waits so long for all to answer, unless the time is plain from what it has heard. */
  private static final long HEARING_MS = 2_000;

  /** How long a proposal stays open once a site is in reach. The lead's is the first to close. */
  private static final long OPEN_MS = 6_000;

  /** A machine is off for longer than this, so a guess that is no further on is hardly ahead. */
  private static final long SHORTEST_OUTAGE_MS = 10_000;

  /** A wall clock that was set back hides the outage, which is taken to be no longer than this. */
  private static final long LONGEST_OUTAGE_MS = 24 * 3_600_000L;

  /** A member objects before it goes back by more than this. It waits as long for the effect. */
  private static final long LOST_MS = 1_000;

  private static final int MOST_OBJECTIONS = 3;

  /** Tells a node that it seems to have lost time. It is not answered. */
  private static final Message.Ping OBJECTION = new Message.Ping(Time.MIN_TIME);

  private final String node;
  private final Network network;
  private List<String> peers;
  private volatile Set<String> coordinators;
  private List<Topology.Group> sites;
  private final boolean atSite;
  private final long beatMs;

  private final long startedMs;
  private final ClockOffsetEstimates estimates;
  private final SiteClockReadings siteReadings = new SiteClockReadings();
  private final SlowClockReadings slowReadings = new SlowClockReadings();
  private final LostTimeDetector lostTime = new LostTimeDetector();
  private final SitesAhead sitesAhead = new SitesAhead();
  private volatile long offsetMs;

  /** The least that the true offset can be, or {@link Time#MIN_TIME} if nothing is known. */
  private volatile long provenOffsetMs;

  /** No guess is earlier than this, since the log has shown that time was lost. */
  private long caughtUpOffsetMs = Time.MIN_TIME;

  /** While a member guesses, the most that the true offset is likely to be. */
  private volatile long latestOffsetMs = Time.MIN_TIME;

  private volatile long doubtMs;
  private volatile boolean set;
  private volatile boolean confirmed;
  private ClockSourceRank trust;
  private long guessAtMs = Time.MAX_TIME;
  private boolean leading;
  private String lead = "";
  private long hearingEndsMs;
  private long openSinceMs = Time.MAX_TIME;

  /** Whether this member of a site has nothing for its time but the word of another. */
  private boolean secondHand;

  /** Whether only wall clocks told this coordinator how long the cluster was off. */
  private boolean resumedByWallClocks;

  /** This clock is as sure as one that was exact at this instant, and has drifted since. */
  private long exactAtMs;

  private int objections;
  private long objectedMs = Time.MIN_TIME;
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
    this.sites = topology.sites();
    this.atSite = !coordinators.contains(node);
    this.beatMs = topology.beatMs();

    this.startedMs = start.monotonicMs();
    this.nextPingMs = startedMs;
    this.offsetMs = start.wallMs() - startedMs;
    ClockOffsetEstimate own =
        memory
            .map(kept -> kept.recall(start))
            .orElse(new ClockOffsetEstimate(ClockSourceRank.WALL, offsetMs, 0));
    this.estimates = new ClockOffsetEstimates(node, own);
    this.trust = own.trust();
    this.exactAtMs = trust == ClockSourceRank.BOOT_MEMORY ? startedMs : Time.MIN_TIME;
    this.provenOffsetMs =
        memory.map(kept -> kept.provenMs(start) - startedMs).orElse(Time.MIN_TIME);
  }

  /** Follows a change of the coordinators. */
  public void reconfigure(Topology topology) {
    peers = topology.peersOf(node);
    coordinators = Set.copyOf(topology.coordinators());
    sites = topology.sites();
  }

  /** What a clock adds to a reading's error: noise left uncorrected, and drift until the next. */
  static long ownErrorMs() {
    return 3 * Time.CLOCK_NOISE_MS;
  }

  /** Cluster time. This and the next seven methods may be called from any thread. */
  public long now(long monotonicMs) {
    return monotonicMs + offsetMs;
  }

  /**
   * Cluster time or less. A site saves and closes by this: if a guess were ahead, its events would
   * expire early, and new ones would get no verdict until true time had caught up.
   */
  public long notAhead(long monotonicMs) {
    if (confirmed) {
      return now(monotonicMs);
    }
    long guessedMs = now(monotonicMs) - doubtMs;
    long provenMs = provenMs(monotonicMs);
    return guessedMs > provenMs + SHORTEST_OUTAGE_MS ? provenMs : guessedMs;
  }

  /**
   * The time that monotonic clocks alone show to have come, which leaves out how long a machine was
   * off. A node with neither a memory nor a log has no past to protect, and goes by its guess.
   */
  public long provenMs(long monotonicMs) {
    long proven = provenOffsetMs;
    return proven == Time.MIN_TIME ? now(monotonicMs) : monotonicMs + proven;
  }

  /** Cluster time or more, as far as the wall clocks of a site that has to guess can tell. */
  public long notBehind(long monotonicMs) {
    return monotonicMs + (confirmed ? offsetMs : Math.max(offsetMs, latestOffsetMs));
  }

  /** Whether the time rests on a monotonic clock, or the cluster has settled on it. */
  public boolean isConfirmed() {
    return confirmed;
  }

  public boolean isSet() {
    return set;
  }

  /** Whether this member of a site may have lost time, and waits for the coordinators' word. */
  public boolean isInDoubt() {
    return lostTime.isInDoubt();
  }

  /**
   * What to keep for the next start. A guess or another member's word would return as a certainty.
   */
  public Optional<ClockMemory> memory(Moment now) {
    return confirmed && !secondHand
        ? Optional.of(
            new ClockMemory(now(now.monotonicMs()), now.boot(), now.bootMs(), now.wallMs()))
        : Optional.empty();
  }

  /**
   * Whether a coordinator may work by {@link #now}. Until it is set, that is the bare wall clock,
   * which will do only for a node that has never known better.
   */
  public boolean isUsable() {
    return set || provenOffsetMs == Time.MIN_TIME;
  }

  /** Whether a site may begin its log at this time. A log can't go back if it was ahead. */
  public boolean canBeginLog() {
    return confirmed || !trust.isRecollection();
  }

  /** Tells a member's clock how far its site's log is closed. That time has surely come. */
  public void followLog(long closedMs, long monotonicMs) {
    provenOffsetMs = Math.max(provenOffsetMs, closedMs - monotonicMs);
    if (set && !confirmed && trust.isRecollection()) {
      offsetMs = Math.max(offsetMs, provenOffsetMs);
    }
    lostTime.noteLog(closedMs, monotonicMs);
    if (confirmed && !isInDoubt() && lostTime.isBehindLog(offsetMs)) {
      doubt(monotonicMs);
    }
  }

  /** There is a sign that this machine was frozen. The time is checked at once. */
  public void doubt(long monotonicMs) {
    lostTime.doubt(monotonicMs);
    if (atSite) {
      nextPingMs = monotonicMs;
      retryMs = RETRY_MS;
    } else {
      askSites(monotonicMs);
    }
  }

  /** If all coordinators have lost time, only the sites can show it. */
  private void askSites(long monotonicMs) {
    if (!atSite && trust.isLive() && sitesAhead.beginsCheck(monotonicMs)) {
      lostTime.ask(siteMembers(), network, monotonicMs);
    }
  }

  private List<String> siteMembers() {
    return sites.stream().flatMap(site -> site.members().stream()).toList();
  }

  /**
   * Holds a coordinator's clock against the others, if that is due. Call it as often as you poll.
   */
  public void compare(long monotonicMs) {
    if (!atSite && trust.isLive()) {
      lostTime.compare(
          coordinators.stream().filter(other -> !other.equals(node)).toList(),
          network,
          monotonicMs);
    }
  }

  /** Shows a coordinator's clock a heartbeat as it arrives, on any thread. */
  public void onHeartbeat(String from, Message.Heartbeat heartbeat, long monotonicMs) {
    if (coordinators.contains(from)) {
      lostTime.onHeartbeat(
          heartbeat.tick() * Message.Heartbeat.TICK_MS - now(monotonicMs), monotonicMs);
    }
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
    if (active && !leading && !set) {
      nextPingMs = isTimePlain() ? nextPingMs : monotonicMs;
      hearingEndsMs = monotonicMs + HEARING_MS;
    }
    exactAtMs = active && confirmed ? monotonicMs : exactAtMs;
    leading = active;
    this.lead = lead;
    if (leading && !set && (monotonicMs >= hearingEndsMs || isTimePlain())) {
      propose();
    }
  }

  /** Whether later answers could hardly mend the best estimate so far. */
  private boolean isTimePlain() {
    ClockOffsetEstimate best = estimates.best();
    if (best.trust() == ClockSourceRank.BOOT_MEMORY) {
      return best.trust().outranks(estimates.own().trust()) || best.isNear(estimates.own());
    }
    return estimates.hasHeardAll(coordinators)
        && (provenOffsetMs == Time.MIN_TIME
            || best.offsetMs() - provenOffsetMs <= Time.EARLIEST_MS);
  }

  /** Asks peers for the time when that is due, and returns when to call again at the latest. */
  public long poll(long monotonicMs) {
    guessAtMs = Math.min(guessAtMs, monotonicMs + FRESH_MS);
    if (!set && atSite && monotonicMs >= guessAtMs) {
      guess();
    }
    if (lostTime.hasWaitedInVain(monotonicMs)) {
      if (lostTime.isBehindLog(offsetMs)) {
        caughtUpOffsetMs = lostTime.logOffsetMs();
        offsetMs = caughtUpOffsetMs;
        secondHand = true;
      }
      lostTime.endDoubt(monotonicMs);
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
    if (message.equals(OBJECTION)) {
      if (!atSite) {
        askSites(monotonicMs);
      } else if (coordinators.contains(from)) {
        source = from;
        doubt(monotonicMs);
      }
      return true;
    }
    if (message instanceof Message.Ping ping) {
      network.send(from, answer(from, ping, monotonicMs));
      return true;
    }
    if (message instanceof Message.Pong pong && lostTime.answersComparison(pong)) {
      catchUpWith(from, pong, monotonicMs);
      return true;
    }
    if (message instanceof Message.Pong pong) {
      long roundTripMs = monotonicMs - pong.sentMs();
      if (pong.sentMs() >= startedMs
          && roundTripMs >= 0
          && slowReadings.admits(from, roundTripMs)) {
        long theirOffsetMs = pong.clusterMs() + roundTripMs / 2 - monotonicMs;
        read(
            from,
            new ClockOffsetEstimate(ClockSourceRank.of(pong.trust()), theirOffsetMs, roundTripMs),
            monotonicMs);
      }
      return true;
    }
    Message content = message instanceof Message.Relay relay && atSite ? relay.message() : message;
    if (content instanceof Message.Subscribe subscribe
        && subscribe.action() == Message.Subscribe.Action.TRY) {
      refreshFrom(from, monotonicMs);
    }
    if (message instanceof Message.Reports reports
        && reports.closedBeat() > Math.floorDiv(now(monotonicMs) + LOST_MS, beatMs)) {
      askSites(monotonicMs);
    }
    return false;
  }

  /**
   * Freezing only ever loses time, so of two coordinators the later is right, even against a lead.
   */
  private void catchUpWith(String from, Message.Pong pong, long monotonicMs) {
    long leastOffsetMs = pong.clusterMs() - monotonicMs;
    ClockSourceRank theirs = ClockSourceRank.of(pong.trust());
    if (theirs.ground() != ClockSourceRank.BOOT_MEMORY
        || leastOffsetMs <= offsetMs + Time.CLOCK_TOLERANCE_MS) {
      return;
    }
    long roundTripMs = monotonicMs - pong.sentMs();
    long theirOffsetMs = leastOffsetMs + Math.min(roundTripMs, SlowClockReadings.QUICK_MS) / 2;
    if (coordinators.contains(from) && theirs.isLive()) {
      offsetMs = theirOffsetMs;
    } else if (Topology.indexOf(sites, from) >= 0) {
      sitesAhead.note(from, theirOffsetMs);
      long reachedMs = sitesAhead.reachedBy(sitesToBelieve(monotonicMs), sites);
      if (reachedMs > offsetMs) {
        offsetMs = reachedMs;
        siteMembers().forEach(member -> network.send(member, OBJECTION));
      }
    }
  }

  /** One site outweighs wall clocks, as it would have done if it had been in reach at the start. */
  private int sitesToBelieve(long monotonicMs) {
    boolean resumedLately = resumedByWallClocks && monotonicMs - startedMs < Time.LATEST_MS;
    return resumedLately ? 1 : Math.min(2, sites.size());
  }

  /** A running clock does not gain a second, so it is the coordinator that seems to be behind. */
  private boolean holdsOutAgainst(ClockOffsetEstimate heard) {
    return atSite
        && confirmed
        && !secondHand
        && heard.trust().isLive()
        && offsetMs - heard.offsetMs() > LOST_MS + heard.roundTripMs() / 2
        && objections < MOST_OBJECTIONS;
  }

  private void object(long monotonicMs) {
    if (monotonicMs - objectedMs >= LOST_MS) {
      objections++;
      objectedMs = monotonicMs;
      peers.stream().filter(coordinators::contains).forEach(peer -> network.send(peer, OBJECTION));
    }
    nextPingMs = monotonicMs + LOST_MS;
  }

  private void read(String from, ClockOffsetEstimate heard, long monotonicMs) {
    if (atSite || coordinators.contains(from)) {
      if (heard.trust().isRecollection()) {
        consider(from, heard);
      } else if (!coordinators.contains(from) && isContradicted(heard)) {
        consider(from, heard.asRecollection());
      } else if (coordinators.contains(from) && holdsOutAgainst(heard)) {
        object(monotonicMs);
      } else if (!objectsTo(heard)) {
        take(from, heard, monotonicMs);
      }
    } else if (!trust.isLive() && Topology.indexOf(sites, from) >= 0) {
      Topology.Group site = sites.get(Topology.indexOf(sites, from));
      siteReadings.note(site, from, heard).ifPresent(shared -> considerSite(site, shared));
      if (set) {
        settleIfDue(monotonicMs);
      }
    }
  }

  /**
   * A coordinator may lead next, and the error of its last reading then stays in cluster time for
   * good. So it keeps a clock that is surer than a reading, unless that proves it wrong.
   */
  private void take(String from, ClockOffsetEstimate heard, long monotonicMs) {
    long errorMs = heard.roundTripMs() / 2;
    long readAtMs = monotonicMs - Time.timeToDrift(errorMs);
    if (!atSite && readAtMs < exactAtMs && Math.abs(heard.offsetMs() - ownOffsetMs()) <= errorMs) {
      learn(from, heard.trust(), ownOffsetMs(), monotonicMs);
    } else {
      long beforeMs = ownOffsetMs();
      learn(from, heard.trust(), discounted(heard.offsetMs(), heard.roundTripMs()), monotonicMs);
      if (offsetMs != beforeMs || Math.abs(heard.offsetMs() - offsetMs) <= Time.CLOCK_NOISE_MS) {
        exactAtMs = confirmed ? readAtMs : Time.MIN_TIME;
      }
    }
  }

  private long ownOffsetMs() {
    return confirmed ? offsetMs : estimates.own().offsetMs();
  }

  /** Sites that are in reach but can't agree must not leave a proposal open for ever. */
  private void settleIfDue(long monotonicMs) {
    openSinceMs = Math.min(openSinceMs, monotonicMs);
    if (monotonicMs - openSinceMs >= (leading ? OPEN_MS : 2 * OPEN_MS)) {
      adopt(offsetMs, ClockSourceRank.LEARNED);
    }
  }

  /** A member's word alone overrules neither another's sure memory nor a coordinator's proposal. */
  private boolean isContradicted(ClockOffsetEstimate heard) {
    return !isRecalled(heard.offsetMs())
        && (trust.isRecollection()
            ? trust == ClockSourceRank.BOOT_MEMORY
            : !secondHand && Math.abs(heard.offsetMs() - offsetMs) > Time.CLOCK_TOLERANCE_MS);
  }

  private boolean isRecalled(long heardOffsetMs) {
    return Math.abs(heardOffsetMs - estimates.own().offsetMs()) <= Time.CLOCK_TOLERANCE_MS;
  }

  /**
   * A slow reading, as from a peer that has just started, may have waited on one way only. It moves
   * a confirmed clock or a sure memory no further than it proves, unless that is plainly wrong.
   */
  private long discounted(long theirOffsetMs, long roundTripMs) {
    boolean remembers = estimates.own().trust() == ClockSourceRank.BOOT_MEMORY;
    long ownOffsetMs = ownOffsetMs();
    long errorMs =
        (confirmed || remembers) && roundTripMs > Time.CLOCK_TOLERANCE_MS - ownErrorMs()
            ? roundTripMs / 2
            : 0;
    if (Math.abs(theirOffsetMs - ownOffsetMs) > 2 * errorMs) {
      return theirOffsetMs;
    }
    return Math.max(theirOffsetMs - errorMs, Math.min(theirOffsetMs + errorMs, ownOffsetMs));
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
  private Message.Pong answer(String from, Message.Ping ping, long monotonicMs) {
    // Nor does a member second, before the coordinators, what it only has from another member.
    if (trust.isRecollection() || (secondHand && coordinators.contains(from))) {
      ClockOffsetEstimate own = estimates.own();
      return new Message.Pong(ping.sentMs(), monotonicMs + own.offsetMs(), own.trust().ordinal());
    }
    ClockSourceRank shown = leading && trust.isLive() ? ClockSourceRank.AUTHORITY : trust;
    return new Message.Pong(ping.sentMs(), now(monotonicMs), shown.ordinal());
  }

  private void consider(String from, ClockOffsetEstimate heard) {
    estimates.note(from, heard);
    reconsider();
  }

  private void reconsider() {
    ClockOffsetEstimate best = estimates.best();
    if (atSite && set && trust.isRecollection()) {
      guess();
    } else if (!atSite && set && (best.trust().outranks(trust) || isOutvotedBy(best))) {
      propose();
    }
  }

  /** Whether the wall clocks that were heard later put this lead's proposal far ahead. */
  private boolean isOutvotedBy(ClockOffsetEstimate best) {
    return leading
        && trust == ClockSourceRank.PROPOSED_FROM_WALL_MEMORY
        && best.trust() == ClockSourceRank.WALL_MEMORY
        && offsetMs - offsetBy(best) > Time.EARLIEST_MS;
  }

  /**
   * A member holds out against wall clocks that are far ahead of its own, until it is overruled.
   */
  private boolean objectsTo(ClockOffsetEstimate heard) {
    return atSite
        && heard.trust() == ClockSourceRank.PROPOSED_FROM_WALL_MEMORY
        && estimates.own().trust() == ClockSourceRank.WALL_MEMORY
        && heard.offsetMs() - estimates.own().offsetMs() > Time.EARLIEST_MS;
  }

  /** Takes what most members of a site say as one more estimate, and never as the time itself. */
  private void considerSite(Topology.Group site, ClockOffsetEstimate shared) {
    ClockSourceRank ground = shared.trust().ground();
    // A new cluster takes its time from the wall clocks of the coordinators alone.
    if (ground != ClockSourceRank.WALL) {
      // Every wall clock counts, but no site outweighs the coordinators' sure memories.
      int voices = ground == ClockSourceRank.BOOT_MEMORY ? 1 : site.members().size();
      site.members()
          .subList(0, voices)
          .forEach(voice -> estimates.note(voice, shared.asRecollection()));
      reconsider();
    }
    if (!set && shared.trust().isLive() && estimates.best().isNear(shared)) {
      propose();
    }
    boolean takenUp =
        leading && !shared.trust().isRecollection() && !trust.outranks(shared.trust());
    if (set && (takenUp || shared.trust().isLive())) {
      adopt(offsetMs, ClockSourceRank.LEARNED);
    }
  }

  private void guess() {
    ClockOffsetEstimate best = estimates.best();
    doubtMs = estimates.areConvincing() ? 0 : GUESS_ERROR_MS;
    offsetMs = Math.max(offsetBy(best), caughtUpOffsetMs);
    latestOffsetMs = latestOffsetBy(estimates.latest());
    confirmed = best.trust() == ClockSourceRank.BOOT_MEMORY;
    set = true;
  }

  private long latestOffsetBy(ClockOffsetEstimate latest) {
    long farthestMs = offsetMs + LONGEST_OUTAGE_MS;
    return latest.trust() == ClockSourceRank.WALL
        ? farthestMs
        : Math.min(farthestMs, latest.offsetMs());
  }

  private void propose() {
    ClockOffsetEstimate best = estimates.best();
    adopt(offsetBy(best), best.trust().proposed());
  }

  /** Wall clocks that are slow don't take the time back. */
  private long offsetBy(ClockOffsetEstimate best) {
    return best.trust() == ClockSourceRank.BOOT_MEMORY
        ? best.offsetMs()
        : Math.max(best.offsetMs(), provenOffsetMs);
  }

  private void adopt(long adoptedOffsetMs, ClockSourceRank gained) {
    offsetMs = adoptedOffsetMs;
    doubtMs = 0;
    trust = gained;
    if (!gained.isLive()) {
      resumedByWallClocks =
          provenOffsetMs != Time.MIN_TIME && gained.ground() != ClockSourceRank.BOOT_MEMORY;
    }
    confirmed = gained.outranks(ClockSourceRank.BOOT_MEMORY);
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
    boolean revised =
        gained == trust
            && !trust.isLive()
            && from.equals(lead)
            && offsetMs - theirOffsetMs > Time.EARLIEST_MS;
    if (refreshes || revised || gained.outranks(trust) || (secondHand && fromCoordinator)) {
      boolean noise = trust.isLive() && Math.abs(theirOffsetMs - offsetMs) <= Time.CLOCK_NOISE_MS;
      adopt(noise ? offsetMs : theirOffsetMs, gained);
      secondHand = !fromCoordinator && !isRecalled(theirOffsetMs);
    }
    if (refreshes) {
      lostTime.endDoubt(monotonicMs);
      objections = 0;
      source = from;
      refreshedMs = monotonicMs;
      nextPingMs = monotonicMs + (steady ? Time.timeToDrift(2 * Time.CLOCK_NOISE_MS) : FRESH_MS);
      retryMs = RETRY_MS;
    }
  }
}
