package dev.insitu.lab.history;

import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Timeouts;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.KeyStatus;
import dev.insitu.protocol.message.PendingWindow;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Schema;
import dev.insitu.site.store.SavedEvent;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * What clients sent to a cluster and got from it, and what was done to it meanwhile. All times of
 * observation are on one clock, which should be within a second or so of cluster time. Safe for
 * concurrent use.
 */
public final class History {
  /** A version of a rule, which holds for the windows that end from one time and before another. */
  record Term(Rule rule, int version, long fromMs, long untilMs) {}

  /** A version was preparing from its put until it was live, refused or dropped. */
  public record Preparation(
      String rule, int version, long putMs, long untilMs, boolean activated) {}

  /** A site's work on a version had stood still by one instant, and had caught up by the other. */
  record Stall(String site, String rule, int version, long fromMs, long untilMs) {
    boolean isOf(String site, String rule, int version) {
      return this.site.equals(site) && this.rule.equals(rule) && this.version == version;
    }
  }

  /** A beat was overdue in the site's own log for this span. */
  record LateBeat(String site, long fromMs, long untilMs) {
    /** Its report must yet travel, and get its turn. */
    boolean letsName(String name, long atMs) {
      return site.equals(name) && fromMs <= atMs && atMs <= untilMs + 2 * Timeouts.ROUND_TRIP_MS;
    }
  }

  /** A version got a new filter, and so began anew at the sites. */
  public record FilterChange(String rule, int version, long fromMs) {}

  record Source(String stream, String site) {}

  record Saved(SavedEvent saved, long ackedAtMs) {
    /** The event, which is of the named stream, as a rule with these rows sees it. */
    Saved asRow(Schema rows, String stream) {
      return rows.join() == null
          ? this
          : new Saved(
              new SavedEvent(saved.seq(), saved.savedAtMs(), rows.rowOf(stream, saved.event())),
              ackedAtMs);
    }

    long timeMs() {
      return saved.event().time();
    }

    String site() {
      return saved.event().site();
    }
  }

  /**
   * @param readers the rules for which the event has come with all its columns
   * @param doubters the rules for which it lacks a column, and is not ruled out by the others
   */
  record Received(
      String site,
      Predicate<Rule> readers,
      Predicate<Rule> doubters,
      Statement.Push push,
      long atMs) {}

  record Sighting(String coordinator, long offset, Command.Published record, long seenAtMs) {}

  record Restore(long keptRecords, long atMs) {
    boolean takes(Sighting sighting) {
      return sighting.offset() >= keptRecords && sighting.seenAtMs() <= atMs;
    }
  }

  record RuleAnswer(
      String rule, boolean pending, List<String> unreachable, long askedMs, long answeredMs) {}

  record LagAnswer(String rule, boolean lagging, long askedMs) {}

  record PendingAnswer(List<PendingWindow> windows, long askedMs, long answeredMs) {}

  /** The first page of the list, which is cut short unless it is the whole. */
  record PendingPage(List<PendingWindow> windows, boolean whole, long askedMs, long answeredMs) {
    boolean reachesPast(PendingWindow.Cursor place) {
      return whole || windows.get(windows.size() - 1).cursor().compareTo(place) > 0;
    }
  }

  record KeyAnswer(
      String rule,
      String key,
      KeyStatus status,
      long askedMs,
      long answeredMs,
      long clockAheadMs) {}

  final List<Term> terms = new ArrayList<>();
  final List<Preparation> preparations = new ArrayList<>();
  final Map<Source, List<Saved>> saved = new LinkedHashMap<>();

  private final IdCheck ids = new IdCheck();

  /** Fingerprints by seq, which spares a second copy of every event. */
  final Map<Source, Long2LongMap> served = new HashMap<>();

  long readBackMs = Time.MIN_TIME;

  /** By key. Only a simulation can tell of them. */
  final Map<String, List<Received>> received = new HashMap<>();

  final List<Sighting> sightings = new ArrayList<>();
  final Map<String, Long> logEnds = new LinkedHashMap<>();
  final List<Fault> faults = new ArrayList<>();
  final Latenesses lateness = new Latenesses(faults);

  /** They are kept apart from the other faults, since they excuse only some rules. */
  final List<Fault> throttles = new ArrayList<>();

  final List<Loss> losses = new ArrayList<>();
  final List<Restore> restores = new ArrayList<>();
  final List<FilterChange> filterChanges = new ArrayList<>();
  final List<Long> laneRestartsMs = new ArrayList<>();

  /** Only a simulation can tell of them. */
  final List<Stall> stalls = new ArrayList<>();

  final List<LateBeat> lateBeats = new ArrayList<>();

  final List<Violation> breaches = new ArrayList<>();
  final List<LagAnswer> lagAnswers = new ArrayList<>();
  final List<RuleAnswer> ruleAnswers = new ArrayList<>();
  final List<KeyAnswer> keyAnswers = new ArrayList<>();
  final List<PendingAnswer> pendingAnswers = new ArrayList<>();
  final List<PendingPage> pendingPages = new ArrayList<>();

  /** A key with more events at one site may be delayed. Unless it is lowered, no key may. */
  int floodEvents = Integer.MAX_VALUE;

  /** So may one with more events at all sites together. */
  int overflowEvents = Integer.MAX_VALUE;

  long floodDelayMs;

  /** The history of a cluster that starts with these rules. */
  public History(List<Rule> rules) {
    rules.forEach(rule -> ruleActivated(rule, 1, Time.MIN_TIME));
  }

  /** A version of a rule takes over the windows that end from this time on. */
  public synchronized void ruleActivated(Rule rule, int version, long fromMs) {
    ruleDeleted(rule.name(), fromMs);
    terms.add(new Term(rule, version, fromMs, Time.MAX_TIME));
  }

  /** One that never ended lasts until {@code Time.MAX_TIME}. */
  public synchronized void prepared(Preparation preparation) {
    preparations.add(preparation);
  }

  public synchronized void filterChanged(FilterChange change) {
    filterChanges.add(change);
  }

  /** All lanes began anew, as a site was admitted after a loss. */
  public synchronized void lanesRestarted(long atMs) {
    laneRestartsMs.add(atMs);
  }

  /** No version of the rule holds for the windows that end from this time on. */
  public synchronized void ruleDeleted(String name, long fromMs) {
    terms.replaceAll(
        term ->
            term.rule().name().equals(name) && term.untilMs() > fromMs
                ? new Term(term.rule(), term.version(), term.fromMs(), fromMs)
                : term);
  }

  /**
   * Events that a site saved. Every saved event must be recorded, with {@code Time.MAX_TIME} if its
   * acknowledgement never came. Recording one again is harmless, and the earlier time counts.
   */
  public synchronized void saved(String stream, List<SavedEvent> events, long ackedAtMs) {
    for (SavedEvent event : events) {
      saved
          .computeIfAbsent(new Source(stream, event.event().site()), unused -> new ArrayList<>())
          .add(new Saved(event, ackedAtMs));
    }
  }

  /** Where senders whose records have ids tell of those. */
  public IdCheck ids() {
    return ids;
  }

  /** How often an operator has given up events of this site so far. */
  public synchronized int lossesAt(String site) {
    return (int) losses.stream().filter(loss -> loss.site().equals(site)).count();
  }

  /** By this instant, the events that have outlasted their stream's lateness need not be served. */
  public synchronized void readBackAt(long atMs) {
    readBackMs = atMs;
  }

  /** A page of a site's events as read back at the end. Read all of a site's pages or none. */
  public synchronized void served(String stream, String site, List<SavedEvent> page) {
    Long2LongMap prints =
        served.computeIfAbsent(new Source(stream, site), unused -> new Long2LongOpenHashMap());
    page.forEach(event -> prints.put(event.seq(), fingerprint(event)));
  }

  /** An event has reached a coordinator, with all that these rules read of it. */
  public synchronized void received(
      String site,
      Predicate<Rule> readers,
      Predicate<Rule> doubters,
      Statement.Push push,
      long atMs) {
    received
        .computeIfAbsent(push.key(), unused -> new ArrayList<>())
        .add(new Received(site, readers, doubters, push, atMs));
  }

  /** A record of the alert log as one coordinator served it. */
  public synchronized void seen(
      String coordinator, long offset, Command.Published record, long seenAtMs) {
    sightings.add(new Sighting(coordinator, offset, record, seenAtMs));
  }

  /** The length of a coordinator's log once all was healed and quiet. */
  public synchronized void logEnded(String coordinator, long length) {
    logEnds.put(coordinator, length);
  }

  /**
   * Once one site has saved more events of a key, its alerts may come so much later than others.
   * They must still come, and be listed as evaluating meanwhile.
   */
  public synchronized void keysFloodAbove(int events, long delayMs) {
    floodEvents = events;
    floodDelayMs = delayMs;
  }

  /** The same holds for a key with more events in all, as a coordinator has no room for them. */
  public synchronized void keysOverflowAbove(int events) {
    overflowEvents = events;
  }

  public synchronized void fault(Fault fault) {
    (fault.kind() == Fault.Kind.THROTTLE ? throttles : faults).add(fault);
  }

  /** A removed site is as one that stays down. */
  public synchronized void lost(Loss loss) {
    losses.add(loss);
    if (loss.isRemoval()) {
      fault(new Fault(Fault.Kind.SITE_DOWN, loss.site(), loss.atMs(), Time.MAX_TIME));
    }
  }

  /** When the site first saved an event that was dated ahead, or {@code Time.MAX_TIME}. */
  long firstSavedAheadMs(String site) {
    return saved.entrySet().stream()
        .filter(source -> source.getKey().site().equals(site))
        .flatMap(source -> source.getValue().stream())
        .filter(it -> it.timeMs() > it.saved().savedAtMs() + Time.CLOCKS_DIFFER_MS)
        .mapToLong(it -> it.saved().savedAtMs())
        .reduce(Time.MAX_TIME, Math::min);
  }

  boolean isRemoved(String site, long atMs) {
    return losses.stream()
        .anyMatch(it -> it.isRemoval() && it.site().equals(site) && it.atMs() <= atMs);
  }

  /** All coordinators were stopped, and given a copy of the log that ends before this offset. */
  public synchronized void logRestored(long keptRecords, long atMs) {
    restores.add(new Restore(keptRecords, atMs));
  }

  /** A version lags at a site, which by now has made no progress with it for 5 s. */
  public synchronized void ruleStalled(String site, String rule, int version, long atMs) {
    stalls.add(new Stall(site, rule, version, atMs, Time.MAX_TIME));
  }

  /** The site's log has got the report of a beat that was due over half a second before. */
  public synchronized void reportedLate(String site, long dueMs, long atMs) {
    if (atMs - dueMs > Timeouts.OVERDUE_MS) {
      lateBeats.add(new LateBeat(site, dueMs + Timeouts.OVERDUE_MS, atMs));
    }
  }

  /** The version no longer lags at that site. */
  public synchronized void ruleCaughtUp(String site, String rule, int version, long atMs) {
    stalls.replaceAll(
        stall ->
            stall.isOf(site, rule, version) && stall.untilMs() > atMs
                ? new Stall(site, rule, version, stall.fromMs(), atMs)
                : stall);
  }

  public synchronized void ruleStatus(
      String rule, boolean pending, List<String> unreachable, long askedMs, long answeredMs) {
    ruleAnswers.add(new RuleAnswer(rule, pending, unreachable, askedMs, answeredMs));
  }

  /** Whether a rule that was not pending was shown to lag. */
  public synchronized void ruleLag(String rule, boolean lagging, long askedMs) {
    lagAnswers.add(new LagAnswer(rule, lagging, askedMs));
  }

  /**
   * Cluster time was {@code clockAheadMs} ahead of the history's clock, by the node that was asked.
   */
  public synchronized void keyStatus(
      String rule, String key, KeyStatus status, long askedMs, long answeredMs, long clockAheadMs) {
    keyAnswers.add(new KeyAnswer(rule, key, status, askedMs, answeredMs, clockAheadMs));
  }

  /** The whole list of pending windows, as one coordinator served it. */
  public synchronized void pendingListed(
      List<PendingWindow> windows, long askedMs, long answeredMs) {
    pendingAnswers.add(new PendingAnswer(windows, askedMs, answeredMs));
    pendingPages.add(new PendingPage(windows, true, askedMs, answeredMs));
  }

  /** The first of the pending windows, if there may be more. */
  public synchronized void pendingBegun(
      List<PendingWindow> windows, long askedMs, long answeredMs) {
    pendingPages.add(new PendingPage(windows, false, askedMs, answeredMs));
  }

  /** An audit has found a node in a wrong state, whether or not a match was lost by it. */
  public synchronized void breached(String detail) {
    breaches.add(new Violation(Violation.Kind.INVARIANT, detail));
  }

  static long fingerprint(SavedEvent event) {
    return event.savedAtMs() << 32 ^ event.event().hashCode();
  }

  public Latenesses lateness() {
    return lateness;
  }
}
