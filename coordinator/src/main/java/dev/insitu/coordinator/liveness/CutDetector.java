package dev.insitu.coordinator.liveness;

import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Timeouts;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.MemberStatus;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Network;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Finds out that this coordinator can't reach the alert log's leader, or a site, although another
 * coordinator can. It must then leave its work to the others, until it gets through again. What
 * nobody reaches is not held against it, so neither an election nor a site's failure moves any
 * work. Times are a {@link PauseMonitor}'s.
 */
final class CutDetector {
  /** Voters notice that they have lost a leader, or have a new one, within this of each other. */
  private static final long LOG_GRACE_MS = Timeouts.SUSPICION_MS + Timeouts.ROUND_TRIP_MS;

  /** A gateway gets this long to subscribe by way of another location. */
  private static final long SITE_GRACE_MS = 4 * Timeouts.ROUND_TRIP_MS;

  /**
   * If no member of the site answers at all, no queue is to blame. The gateway then waits only
   * until a subscription that it sent with the first probes can be back by way of another location.
   */
  private static final long CUT_GRACE_MS = Timeouts.ROUND_TRIP_MS;

  /** The sites that it last found to answer only others. Any thread may read this. */
  volatile List<String> missed = List.of();

  private final List<String> voters;
  private final Network network;
  private final Map<String, Long> missedSinceMs = new HashMap<>();
  private final Set<String> lostSites = new TreeSet<>();

  /** Since when each other voter has been able to commit, while this coordinator has not. */
  private final Map<String, Long> aheadSinceMs = new HashMap<>();

  private boolean commits = true;
  private boolean lostLog;
  private long probedMs = Time.MIN_TIME;

  /** When it last gave way although the site's followers answered. */
  private long shunnedMs = Time.MIN_TIME;

  /** If a site's leader alone has twice in a row driven it out, it stays out until then. */
  private long heldUntilMs = Time.MIN_TIME;

  CutDetector(List<String> voters, Network network) {
    this.voters = voters;
    this.network = network;
  }

  /** Why this coordinator must do no work, if that is so. */
  Optional<String> finding() {
    if (lostLog) {
      return Optional.of("it can't reach the alert log's leader, which other coordinators can");
    }
    return lostSites.stream()
        .findFirst()
        .map(site -> "it can't reach the site " + site + ", which other coordinators can");
  }

  void setCommitting(boolean isInTouch) {
    commits = isInTouch;
    if (commits) {
      aheadSinceMs.clear();
      lostLog = false;
    }
  }

  /**
   * Takes a status that has just come. An older one may be a dead leader's, and a mirror learns
   * late that the log has none.
   */
  void compareLog(MemberStatus other, long slackMs, long nowMs) {
    if (commits || !other.fit() || !other.commits() || !voters.contains(other.node())) {
      aheadSinceMs.remove(other.node());
    } else {
      long sinceMs = aheadSinceMs.computeIfAbsent(other.node(), unused -> nowMs);
      lostLog |= nowMs - sinceMs > LOG_GRACE_MS + Math.max(slackMs, other.slackMs());
    }
  }

  /**
   * Looks for sites that answer others, while this gateway gets neither reports nor answers.
   *
   * @param heard the live members of each location
   * @param reachesFollower whether a site's other members answer this coordinator
   * @param seemsCut whether none of them has lately, although there was time to link to them
   */
  void compareSites(
      MemberStatus own,
      List<List<MemberStatus>> heard,
      int location,
      Predicate<String> reachesFollower,
      Predicate<String> seemsCut,
      long slackMs,
      long nowMs) {
    missed =
        own.silent().stream()
            .filter(site -> own.ingress().overdue().contains(site))
            .filter(
                site ->
                    answersAnother(site, own, rivals(heard, location, reachesFollower.test(site))))
            .toList();
    missedSinceMs.keySet().retainAll(missed);
    for (String site : missed) {
      long graceMs = seemsCut.test(site) ? CUT_GRACE_MS : SITE_GRACE_MS;
      if (nowMs - missedSinceMs.computeIfAbsent(site, unused -> nowMs) > graceMs + slackMs
          && lostSites.add(site)
          && reachesFollower.test(site)) {
        heldUntilMs =
            nowMs - shunnedMs < Timeouts.LONG_OUTAGE_MS * 2
                ? nowMs + Timeouts.LONG_OUTAGE_MS
                : heldUntilMs;
        shunnedMs = nowMs;
      }
    }
  }

  /**
   * Those to whom it may leave a site. If the followers answer, then all rests on the word of one
   * member, who could drive out one gateway after another. The other locations can then carry the
   * reports. Teammates can't, so it gives way only to them.
   */
  private static List<MemberStatus> rivals(
      List<List<MemberStatus>> heard, int location, boolean followersAnswer) {
    return followersAnswer && !heard.isEmpty()
        ? heard.get(location)
        : heard.stream().flatMap(List::stream).toList();
  }

  private static boolean answersAnother(String site, MemberStatus own, List<MemberStatus> rivals) {
    return rivals.stream()
        .anyMatch(it -> it.fit() && !it.node().equals(own.node()) && it.answering().contains(site));
  }

  /** Goes on probing the sites that it has lost, to learn when it may return. */
  void probe(Topology topology, long nowMs) {
    if (lostSites.isEmpty() || nowMs - probedMs < Timeouts.IDLE_INTERVAL_MS) {
      return;
    }
    probedMs = nowMs;
    lostSites.retainAll(topology.siteList().names());
    topology.sites().stream()
        .filter(site -> lostSites.contains(site.name()))
        .flatMap(site -> site.members().stream())
        .forEach(member -> network.send(member, new Message.Probe()));
  }

  void receive(String site, Message.ProbeAck ack, long nowMs) {
    if (ack.state() != Message.ProbeAck.State.FOLLOWING && nowMs >= heldUntilMs) {
      lostSites.remove(site);
    }
  }

  /** If nobody else serves, a coordinator that misses some sites is better than none. */
  void forgetSites() {
    lostSites.clear();
  }
}
