package dev.insitu.coordinator.lane;

import dev.insitu.coordinator.publish.AlertProposer;
import dev.insitu.coordinator.pull.LargeKeyTransfer;
import dev.insitu.coordinator.pull.RequestRound;
import dev.insitu.coordinator.state.KeyState;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.work.Blocker;
import dev.insitu.coordinator.work.SortedQueue;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Span;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Timeouts;
import dev.insitu.protocol.message.Request;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.objects.Object2DoubleArrayMap;
import it.unimi.dsi.fastutil.objects.Object2DoubleMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A key with windows that are not decided yet, and its {@link Obligation obligations}. */
public final class OpenKey {
  /** The most urgent cause for which a key has been opened. */
  public enum Origin {
    /** It has windows that are listed as pending already. */
    LIST,
    /**
     * A replay, a rescan or an unheard site's backlog has named it. No live alert depends on it.
     */
    REPLAY,
    /** A site has sent what was under its ceiling already, and so has room for more there. */
    ANSWER,
    /** A heard site has news of it in a long report. */
    BULK,
    /** A heard site has news of it in a short report. */
    SHORT_REPORT
  }

  /**
   * An alert on its way into the log. Until its ticket is done, it stands like one that is there.
   */
  public record Proposed(String rule, long endMs, AlertProposer.Ticket ticket) {}

  /** Some value of {@link #fresh}, and the ids of the only rules that those ends are open under. */
  private record FreshUnder(Span ends, BitSet rules) {}

  public static final long NO_BEAT = Long.MAX_VALUE;

  private static final double NEARLY_A_HIT = 0.9;

  private static final int BYTES = 800;
  private static final int BYTES_PER_ALERT = 128;

  public final KeyState state;
  public final LargeKeyTransfer backlog;

  /** It has the ends that must be weighed under every rule, but for the {@link #fresh} ones. */
  public final Obligation ofAllRules = new Obligation(this, Obligation.ALL_RULES);

  /** That one, and then one for each rule that the key's weight has not cleared. */
  public final List<Obligation> obligations = new ArrayList<>(2);

  public final List<Proposed> proposed = new ArrayList<>(0);

  /** The sites whose lookup or snapshot of the key has come since it was opened. */
  public final List<SiteId> loaded = new ArrayList<>(0);

  /** What the sites that have named it as a suspect guess that they hold of a hit. */
  final Object2DoubleMap<SiteId> guesses = new Object2DoubleArrayMap<>();

  /** The ids of the members under which it may have {@link ListedWindows}. */
  public final IntSet listedRules = new IntArraySet(0);

  /** When each request for an exhibit that may still be answered was sent. */
  public final Map<Request.Exhibit, Long> exhibitsAskedMs = new HashMap<>(0);

  public Origin origin;

  /** The ends of the windows that new statements bear on. */
  public @Nullable Span fresh;

  /** It is void once anything else has set those, which are then open under all rules. */
  private @Nullable FreshUnder freshUnder;

  /**
   * The ends that pulled events bear on. They were ruled out, but the sites now have room for more
   * under their ceilings. Looking at them can take further rounds, so they wait for the others.
   */
  public @Nullable Span recheck;

  /** The ids of the only rules that those are open under, or null for all. */
  private @Nullable BitSet recheckRules;

  private long recheckSinceMs;

  /**
   * The ends that have fallen due under SETTLE since it was opened. Events are known to make
   * windows there, though they may have been evicted, and no recent report tells of them.
   */
  @Nullable Span dueEnds;

  /** The first end that a proposed alert may have been taken to stand for. */
  private long countedOnFromMs = Time.MAX_TIME;

  /** A replay of the sites' mentions from this beat on would reopen all of its undecided ends. */
  public long sinceBeat = NO_BEAT;

  /**
   * Whether its known events made a hit without an alert when it was last weighed. It then goes
   * before the other keys of its class: for a lookup, for a turn, and on the sites' lines.
   */
  public boolean holdsHit;

  /** While lookups are rationed, the ends that have yet to be searched for a known hit. */
  public @Nullable Span news;

  /** Likewise, the most that a statement has added toward a hit. It ranks the key's lookup. */
  public double gain;

  /** Whether the last owner's checkpoint lists it, so that it has long been undecided. */
  public boolean isInherited;

  /** Whether it was open at the last pass of the {@code OwnersCheckpoints}. */
  public boolean isMarked;

  /** The first end that has been opened since it was marked. */
  public long unmarkedFromMs = Time.MAX_TIME;

  /** Whether a site has spoken of it since it was last evaluated. */
  public boolean hasStatements;

  /** When it last had no end in progress that was about to expire. */
  public long safeFromExpiryMs;

  /** The fetch that is under way. */
  public @Nullable RequestRound fetch;

  /** The seat of the site that pays for its being open, or -1. */
  int chargedSeat = -1;

  long chargedBytes;

  SortedQueue.@Nullable Place<OpenKey> bySinceBeat;

  OpenKey(KeyState state, Origin origin) {
    this.state = state;
    this.origin = origin;
    this.backlog = new LargeKeyTransfer(state);
    obligations.add(ofAllRules);
  }

  /** About what it takes beside the key's state, with its places in the queues. */
  long heapBytes() {
    long bytes = BYTES + (fetch == null ? 0 : fetch.heapBytes());
    for (int i = 0; i < obligations.size(); i++) {
      bytes += obligations.get(i).heapBytes();
    }
    return bytes + (long) BYTES_PER_ALERT * (proposed.size() + exhibitsAskedMs.size());
  }

  /** Null if the key owes nothing that is particular to the rule with this id. */
  public @Nullable Obligation of(int rule) {
    for (Obligation owed : obligations) {
      if (owed.rule == rule) {
        return owed;
      }
    }
    return null;
  }

  public Obligation owe(int rule) {
    Obligation owed = of(rule);
    if (owed == null) {
      owed = new Obligation(this, rule);
      obligations.add(owed);
    }
    return owed;
  }

  public boolean any(Predicate<Obligation> test) {
    for (Obligation owed : obligations) {
      if (test.test(owed)) {
        return true;
      }
    }
    return false;
  }

  /** The smallest span that holds these ends of each obligation. */
  public @Nullable Span hull(Function<Obligation, @Nullable Span> part) {
    Span all = null;
    for (Obligation owed : obligations) {
      all = Span.hull(all, part.apply(owed));
    }
    return all;
  }

  /** The ends that wait for a turn or for answers under a rule, other than in the background. */
  public @Nullable Span inProgressUnder(LaneRule rule) {
    Obligation own = of(rule.id());
    return Span.hull(Span.hull(fresh, ofAllRules.ends), own == null ? null : own.ends);
  }

  public @Nullable Span pendingUnder(LaneRule rule) {
    Obligation own = of(rule.id());
    return own == null ? null : own.pending;
  }

  /** Whether a deadline may depend on it. */
  public boolean isUrgent() {
    return origin.compareTo(Origin.REPLAY) > 0;
  }

  /** Whether a heard site has told of a new event since the key last rested. */
  public boolean hasNews() {
    return origin.compareTo(Origin.ANSWER) > 0;
  }

  /** How much of a hit it may hold, if its known events give so much and are no hit. */
  public double suspicion(double known) {
    double all = 0;
    double beyondKnown = Math.min(known, NEARLY_A_HIT);
    for (Object2DoubleMap.Entry<SiteId> guess : guesses.object2DoubleEntrySet()) {
      // One site must not push all that the others name aside.
      double weight = Math.min(2, guess.getDoubleValue());
      all += weight;
      beyondKnown += state.eventsOf(guess.getKey()) == 0 ? weight : 0;
    }
    return Math.max(all, beyondKnown);
  }

  /** Whether only one site has told of it, among very many others. */
  boolean isOfOneSitesFlood() {
    return origin == Origin.BULK && !state.hasSeveralContributors();
  }

  /** It is part of a flood, however short the reports were that told of it. */
  public void countAsBulk() {
    origin = origin == Origin.SHORT_REPORT ? Origin.BULK : origin;
  }

  /** Adds {@link #fresh} ends under the rules with these ids, or under all if those are null. */
  void addFresh(Span ends, @Nullable BitSet rules) {
    BitSet ids = fresh == null ? rules : union(freshRules(), rules);
    fresh = new Span(ends.firstMs(), ends.lastMs()).hull(fresh);
    freshUnder = ids == null ? null : new FreshUnder(fresh, ids);
  }

  /** The same for ends to {@link #recheck}. */
  void addRecheck(Span ends, @Nullable BitSet rules, long nowMs) {
    recheckSinceMs = recheck == null ? nowMs : recheckSinceMs;
    recheckRules = recheck == null ? rules : union(recheckRules, rules);
    recheck = ends.hull(recheck);
  }

  private static @Nullable BitSet union(@Nullable BitSet some, @Nullable BitSet others) {
    if (some == null || others == null) {
      return null;
    }
    BitSet both = (BitSet) some.clone();
    both.or(others);
    return both;
  }

  /** Whether the ends to {@link #recheck}, if there are any, are open under this rule. */
  public boolean rechecksUnder(LaneRule rule) {
    return recheckRules == null || recheckRules.get(rule.id());
  }

  /** Whether the {@link #fresh} ends, if there are any, are open under this rule. */
  public boolean isFreshUnder(LaneRule rule) {
    BitSet ids = freshRules();
    return ids == null || ids.get(rule.id());
  }

  @SuppressWarnings("ReferenceEquality") // Equal ends may have been opened anew.
  private @Nullable BitSet freshRules() {
    return freshUnder != null && freshUnder.ends() == fresh ? freshUnder.rules() : null;
  }

  void noteOpened(Span ends) {
    unmarkedFromMs = Math.min(unmarkedFromMs, ends.firstMs());
  }

  public void noteCause(Origin cause) {
    origin = cause.compareTo(origin) > 0 ? cause : origin;
  }

  /** Whether an evaluation has left ends in progress. */
  public boolean isWaiting() {
    return any(owed -> owed.ends != null);
  }

  public boolean awaitsLookup() {
    return ofAllRules.awaits != Blocker.TURN;
  }

  public boolean isInBackground() {
    return any(owed -> owed.background != null);
  }

  /** The first end that is not decided, or {@link Time#MAX_TIME}. */
  public long openFromMs() {
    Span idle = hull(owed -> Span.hull(owed.pending, owed.suspended));
    return Math.min(inProgressFromMs(), idle == null ? Time.MAX_TIME : idle.firstMs());
  }

  /** The same, but for the ends that only wait for unheard sites or are suspended. */
  public long inProgressFromMs() {
    Span open = Span.hull(fresh, recheck);
    for (Proposed alert : proposed) {
      open = new Span(Math.min(alert.endMs(), countedOnFromMs), alert.endMs()).hull(open);
    }
    for (Obligation owed : obligations) {
      open = Span.hull(open, owed.ends);
      if (owed.background != null) {
        open = owed.background.ends.hull(owed.background.deferred).hull(open);
      }
    }
    return open == null ? Time.MAX_TIME : open.firstMs();
  }

  /** Whether some of the ends in progress may be this rule's, and not only those of other rules. */
  public boolean mayBeUndecided(LaneRule rule) {
    Obligation own = of(rule.id());
    return fresh != null
        || recheck != null
        || ofAllRules.isInProgress()
        || own != null && own.isInProgress();
  }

  /** Whether it waits for nothing but unheard sites. */
  public boolean isOnlyPending() {
    return fresh == null
        && recheck == null
        && !any(owed -> owed.isDue() || owed.isInProgress() || owed.suspended != null);
  }

  public boolean hasProposed(LaneRule rule) {
    return !proposed.isEmpty()
        && proposed.stream().anyMatch(alert -> alert.rule().equals(rule.rule().name()));
  }

  /** Notes that an evaluation of these ends has taken the rule's proposed alerts for logged. */
  public void countOnProposals(LaneRule rule, Span ends) {
    for (Proposed alert : proposed) {
      if (alert.rule().equals(rule.rule().name())) {
        long firstMs = Math.max(ends.firstMs(), alert.endMs() - rule.rule().quietMs() + 1);
        countedOnFromMs = Math.min(countedOnFromMs, firstMs);
      }
    }
  }

  /** What may have counted on an alert that was lost is evaluated again, in the background too. */
  public void forgetAnsweredProposals(Predicate<Proposed> isLogged) {
    for (Iterator<Proposed> each = proposed.iterator(); each.hasNext(); ) {
      Proposed alert = each.next();
      if (alert.ticket().isDone()) {
        each.remove();
        if (isLogged.test(alert)) {
          continue;
        }
        ofAllRules.ends = Span.from(Math.min(alert.endMs(), countedOnFromMs)).hull(ofAllRules.ends);
        for (Obligation owed : obligations) {
          if (owed.background != null && owed.background.ruleName().equals(alert.rule())) {
            owed.background.defer(owed.background.ends);
          }
        }
      }
    }
    countedOnFromMs = proposed.isEmpty() ? Time.MAX_TIME : countedOnFromMs;
  }

  /** Makes the ends to recheck fresh and returns true, unless that could hold up an alert. */
  public boolean takeRecheckIfDue(long nowMs) {
    if (recheck == null
        || proposed.isEmpty()
            && Math.abs(nowMs - recheckSinceMs) < Timeouts.ALERT_DEADLINE_MS / 2
            && any(this::isAboutToDecide)) {
      return false;
    }
    addFresh(recheck, recheckRules);
    recheck = null;
    return true;
  }

  private boolean isAboutToDecide(Obligation owed) {
    return owed.ends != null
        && (owed.wakeBeat != NO_BEAT && owed.awaits != Blocker.BACKLOG
            || fetch != null
            || owed.hasUrgentPull());
  }
}
