package dev.insitu.site.filter;

import dev.insitu.protocol.bounds.Steps;
import dev.insitu.protocol.bounds.Terms;
import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Request;
import dev.insitu.protocol.message.Statement;
import dev.insitu.site.index.KeyEvents;
import dev.insitu.site.index.KeyIndex;
import dev.insitu.site.lane.KeyHistory;
import dev.insitu.site.lane.LaneCache;
import dev.insitu.site.log.Note;
import dev.insitu.site.restate.Restater;
import dev.insitu.site.store.SavedEvent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The local filter, for one key and one report. It works out what the site must say so that the
 * invariant of {@link Terms} holds again, for every rule, after new events and requests. What it
 * says takes effect when the report is applied.
 */
public final class KeyFilter {
  /** A key that had this many events pushed in one window is cheaper to claim generously. */
  private static final int MANY_PUSHES = 6;

  private static final int MANY_RULES = 16;

  /** It holds all but the longest of ordinary calls. */
  private static final int WIDE_CLAIM = WeightLevel.atMost(1.0 / 4);

  /**
   * It holds all but a twentieth of the calls that pass a sliver of an allowance. A key that is
   * seldom seen leaves claims at a dozen sites within days, and so many fit beside the allowances.
   */
  private static final int NARROW_CLAIM = WeightLevel.atMost(1.0 / 32);

  /** A key with more events in a window is not seldom seen. */
  private static final int FEW_EVENTS = 6;

  /**
   * Certain events that weigh less say no more than their sum, and more of them are likely to come.
   */
  private static final double SMALL_PART = 0.13;

  /** Two such claims side by side call for no pull. */
  private static final double MOST_FOR_A_HABIT = 0.45;

  private static final long REACH_STEP_MS = 10 * Time.GRAIN_MS;

  private final LaneCache cache;
  private final Lane lane;
  private final List<RuleFilter> rules;
  private final long nowMs;
  private final KeyHistory history;
  private final KeyEvents events;
  private final Pushes pushes;
  private final List<Statement> said = new ArrayList<>(0);
  private final Map<RuleFilter, Long> recheckFromMs = new HashMap<>(0);

  /**
   * The rules that had no claim and needed one, and whether an allowance would have spared them
   * all.
   */
  private final ArrayList<RuleFilter> claimants = new ArrayList<>(0);

  /** For each rule, unlimited over the window ends that hold an event which was deferred. */
  private final Map<RuleFilter, Steps> deferred = new HashMap<>(0);

  /** How many more events this report may push unasked. */
  private int room;

  private boolean light = true;

  /** Whether this report gives up the claims on a crowd's key. */
  private boolean beginsWatch;

  /** Whether it has too few to keep a load, which it would cost all rules' sums to work out. */
  private boolean hasFewEvents;

  private Terms terms;
  private Request.@Nullable Fetch takenBack;
  private KeyIndex.@Nullable Weight around;

  public KeyFilter(LaneCache cache, List<RuleFilter> rules, String key, long nowMs) {
    this(cache, rules, new KeyEvents(cache, key, nowMs), nowMs);
  }

  KeyFilter(LaneCache cache, List<RuleFilter> rules, KeyEvents events, long nowMs) {
    String key = events.key();
    this.cache = cache;
    this.lane = cache.lane();
    this.rules = rules;
    this.nowMs = nowMs;
    KeyHistory found = events.history();
    this.history = found == null ? new KeyHistory(key, Time.MIN_TIME) : found;
    this.events = events;
    this.pushes = new Pushes(cache, history, events);
    this.terms = history.terms;
    this.room = cache.floods().room(key);
  }

  public KeyHistory history() {
    return history;
  }

  public KeyEvents events() {
    return events;
  }

  public Pushes pushes() {
    return pushes;
  }

  public Terms terms() {
    return terms;
  }

  /**
   * What the rule lacks of the windows that end from this instant on, after this report's pushes.
   */
  public UnsentEvents unsent(LaneRule rule, long firstEndMs) {
    return events.unsent(rule, firstEndMs, seq -> pushes.isKnownTo(rule, seq));
  }

  /** Has the events from this instant on checked again, as their ceiling is now lower. */
  public void recheckFrom(RuleFilter rule, long timeMs) {
    recheckFromMs.merge(rule, timeMs, Math::min);
  }

  /** Leaves an event unweighed and unsent, and lifts the ceilings of all windows that hold it. */
  public void defer(RuleFilter rule, long timeMs) {
    long untilMs =
        Time.ceil(Math.min(timeMs + rule.rule().withinMs(), cache.index().newestMs() + 1));
    deferred.put(
        rule, deferred.getOrDefault(rule, Steps.NONE).set(timeMs, untilMs, WeightLevel.UNLIMITED));
  }

  /**
   * Answers a fetch that no message could: the pushed events of its span count as unsent again,
   * under lifted ceilings. Whoever needs them pulls them, and those answers come in parts.
   */
  void takeBack(Request.Fetch span) {
    takenBack = takenBack == null ? span : Restater.merge(takenBack, span);
  }

  /** Has the events that the allowances don't hold pushed, and not claimed again. */
  public void watch() {
    beginsWatch = true;
  }

  /** A key stays watched for as long as the site holds an event that it has pushed. */
  private boolean isWatched(RuleFilter rule) {
    return (beginsWatch || history.sentCount() > 0)
        && terms.shared().last() == WeightLevel.NONE
        && rule.mayWatch();
  }

  public void say(Statement.OfKey statement) {
    terms = terms.after(statement);
    said.add(statement);
  }

  /** Whether a claim was made that allowances would have spared. */
  boolean claimedLightly() {
    return light && !claimants.isEmpty();
  }

  /** Mends every violation, and adds the outcome to a report: the events first, then the terms. */
  public void finish(List<Note> notes) {
    finish(notes, null);
  }

  /** The same, and quicker for a key with new events if it is given the outlines of all rules. */
  void finish(List<Note> notes, RuleOutline @Nullable [] outlines) {
    List<SavedEvent> fresh = events.fresh();
    Glance glance = outlines != null && !fresh.isEmpty() ? Glance.at(cache, events, fresh) : null;
    hasFewEvents = glance != null;
    for (int position = 0; position < rules.size(); position++) {
      boolean hasNews;
      if (outlines != null && glance != null) {
        position = passPlainFits(outlines, position, glance);
        if (position == outlines.length) {
          break;
        }
        RuleOutline rule = outlines[position];
        hasNews = rule.keepUp() && !fitsAtAGlance(rule, glance);
      } else {
        hasNews = !fresh.isEmpty() && rules.get(position).keepUp();
      }
      if (hasNews || !recheckFromMs.isEmpty() || !deferred.isEmpty()) {
        mend(rules.get(position), fresh, hasNews);
      }
    }
    // Only now, since a claim that a later rule has made counts for the earlier ones too.
    if (!fresh.isEmpty() && mayHover()) {
      for (RuleFilter rule : rules) {
        if (rule.foreseesPulls()) {
          tightenUnasked(rule, fresh);
        }
      }
    }

    if (takenBack != null) {
      sayTakenBack(takenBack.fromMs(), takenBack.untilMs());
    }
    double part = 1.0 / claimants.size();
    claimants.forEach(rule -> rule.chargeClaim(part, light));
    pushes.addTo(notes, rules);
    said.forEach(statement -> notes.add(new Note.Said(statement)));
  }

  private void mend(RuleFilter rule, List<SavedEvent> fresh, boolean hasNews) {
    long fromMs = recheckFromMs.getOrDefault(rule, Time.MAX_TIME);
    if (hasNews) {
      fromMs = Math.min(fromMs, admit(rule, fresh));
    }
    if (fromMs < Time.MAX_TIME && isFree(rule, fromMs, cache.index().newestMs())) {
      fromMs = Time.MAX_TIME;
    }
    if (fromMs < Time.MAX_TIME
        && !recheckFromMs.containsKey(rule)
        && events.isGiant(rule.state(), fromMs)) {
      fresh.stream()
          .filter(
              saved -> saved.countsFor(rule.rule()) && !pushes.isKnownTo(rule.rule(), saved.seq()))
          .forEach(saved -> push(rule, saved));
    } else if (fromMs < Time.MAX_TIME) {
      enforce(
          rule,
          Math.max(
              fromMs, nowMs - Time.KEPT_MS - cache.lane().graceMs(nowMs) - rule.rule().withinMs()));
    }
    liftDeferred(rule);
  }

  /**
   * Returns the position of the next rule that needs more than a glance. Most keys have only the
   * claim that all rules share, and this one loop is then all that most rules cost.
   */
  private int passPlainFits(RuleOutline[] outlines, int from, Glance glance) {
    if (!terms.own().isEmpty()
        || !history.terms.own().isEmpty()
        || !recheckFromMs.isEmpty()
        || !deferred.isEmpty()) {
      return from;
    }
    long firstMs = glance.firstMs;
    int shared = terms.shared().lowestFrom(firstMs);
    boolean bearsClaim =
        !claimants.isEmpty() && history.terms.shared().at(firstMs) == WeightLevel.NONE;
    for (int position = from; position < outlines.length; position++) {
      RuleOutline rule = outlines[position];
      if (!rule.keepUp() || !glance.isNewsTo(rule)) {
        continue;
      }
      int lowest = Math.max(shared, rule.lowestAllowanceFrom(firstMs));
      if (lowest == WeightLevel.NONE || rule.pushesAll()) {
        return position;
      }
      double bound = glance.bound(rule);
      if (bound > WeightLevel.weight(lowest)) {
        return position;
      } else if (bearsClaim && bound > WeightLevel.weight(rule.allowanceAt(firstMs))) {
        claimants.add(rule.rule());
        light &= bound <= rule.shareWeight();
      }
    }
    return outlines.length;
  }

  /** Whether the new events fit the rule's ceiling, after what the rules before it have said. */
  private boolean fitsAtAGlance(RuleOutline outline, Glance glance) {
    if (!glance.isNewsTo(outline)) {
      return true;
    }
    RuleFilter rule = outline.rule();
    int lowest = LaneCache.lowestCeiling(rule.state(), rule.allowance(), terms, glance.firstMs);
    if (lowest == WeightLevel.NONE || rule.pushesAll() || rule.rule().isNearHit(terms)) {
      return false;
    }
    double bound = glance.bound(outline);
    if (bound > WeightLevel.weight(lowest)) {
      return false;
    }
    shareClaim(rule, glance.firstMs, bound);
    return true;
  }

  /** False only if nothing of the key is pushed, nor was lately under any rule's window. */
  private boolean mayHover() {
    return !pushes.isEmpty() || history.newestSentMs > nowMs - Hovering.WINDOWS * lane.withinMs();
  }

  private boolean isHovering(RuleFilter rule) {
    return rule.foreseesPulls()
        && (history.newestSentMs > nowMs - Hovering.WINDOWS * rule.rule().withinMs()
            || pushes.hasHeavy(rule.rule()));
  }

  /** Cuts a hovering key's claim in all windows that hold these events, as a pull soon would. */
  private void tightenUnasked(RuleFilter rule, List<SavedEvent> fresh) {
    boolean isNewHere =
        claimants.contains(rule)
            && history.terms.of(rule.id()).claimed().last() == WeightLevel.NONE;
    if (!(pushes.hasHeavy(rule.rule()) || isNewHere && isHovering(rule)) || isCheaperToPush()) {
      return;
    }
    long firstMs = fresh.stream().mapToLong(saved -> saved.event().time()).min().orElseThrow();
    long fromMs = Time.floor(firstMs - rule.rule().withinMs());
    int ceiling = terms.highest(rule.id(), fromMs, Time.MAX_TIME);
    if (ceiling <= Hovering.USUAL
        || ceiling >= WeightLevel.WHOLE
        || events.isGiant(rule.state(), fromMs)) {
      return;
    }
    UnsentEvents unsent = unsent(rule.rule(), fromMs);
    int level = Hovering.cutFor(rule, unsent, fromMs);
    if (level < ceiling) {
      say(new Statement.Limit(lane.id(), history.key, rule.id(), fromMs, fromMs, level));
      rule.chargeReply();
      recheckFrom(rule, fromMs);
      enforce(rule, fromMs);
    }
  }

  /** It must come last, since all else that is said takes those events to be known. */
  private void sayTakenBack(long fromMs, long untilMs) {
    Terms lifted = terms;
    for (RuleFilter rule : rules) {
      long endMs =
          Time.ceil(Math.min(untilMs + rule.rule().withinMs(), cache.index().newestMs() + 1));
      lifted = lifted.after(new Statement.Lift(lane.id(), history.key, rule.id(), fromMs, endMs));
    }
    say(new Statement.Resend(lane.id(), history.key, fromMs, untilMs, false, Time.MAX_TIME));
    say(new Statement.Restate(lane.id(), history.key, lifted));
  }

  /** Whether the ceiling is unlimited from one instant to another, both included. */
  private boolean isFree(RuleFilter rule, long firstMs, long lastMs) {
    return terms.of(rule.id()).unlimitedSince(lastMs) <= firstMs;
  }

  private void liftDeferred(RuleFilter rule) {
    Steps spans = deferred.isEmpty() ? Steps.NONE : deferred.getOrDefault(rule, Steps.NONE);
    for (int step = 0; step < spans.size(); step++) {
      if (spans.level(step) > WeightLevel.NONE
          && !isFree(rule, spans.start(step), spans.end(step) - 1)) {
        long eventMs = spans.start(step);
        say(
            new Statement.Lift(
                lane.id(), history.key, rule.id(), eventMs, spans.end(step), eventMs));
      }
    }
  }

  /**
   * Pushes the new events for which nothing else will do, and returns the time of the earliest
   * other one that may not fit.
   */
  private long admit(RuleFilter rule, List<SavedEvent> fresh) {
    long fromMs = Time.MAX_TIME;
    Steps limit = terms.of(rule.id()).limit();
    boolean watched = rule.rule().isNearHit(terms);
    boolean hurried = isCheaperToPush();
    for (SavedEvent saved : fresh) {
      long timeMs = saved.event().time();
      boolean mayStay = !watched && !rule.pushesAll() && limit.at(timeMs) > WeightLevel.NONE;
      if (mayStay && (timeMs >= fromMs || isSurelyUnder(rule, timeMs))
          || !saved.countsFor(rule.rule())
          || pushes.isKnownTo(rule.rule(), saved.seq())) {
        continue;
      }
      if (rule.pushesAll()
          || limit.at(timeMs) == WeightLevel.NONE
          || watched && rule.rule().isHeavy(saved.event())) {
        push(rule, saved);
      } else if (mayStay || !isSurelyUnder(rule, timeMs)) {
        if (hurried
            && limit.at(timeMs) < WeightLevel.UNLIMITED
            && ceilingAt(rule, timeMs) == limit.at(timeMs)) {
          push(rule, saved);
        } else {
          fromMs = Math.min(fromMs, timeMs);
        }
      }
    }
    return fromMs;
  }

  /** A busy key at its limit would else be read in full for every beat. */
  private boolean isCheaperToPush() {
    return history.load != null && history.load.isCheaperToPush();
  }

  /** As the cache would tell, but without a search of the index for each rule. */
  private boolean isSurelyUnder(RuleFilter rule, long timeMs) {
    if (history.load != null) {
      return LaneCache.isUnderClaim(rule.state(), rule.allowance(), history, timeMs);
    }
    // After a claim, the rule must still bear its part of that.
    if (claimants.isEmpty()
        && events.isUnder(
            rule.state(),
            timeMs,
            LaneCache.lowestCeiling(rule.state(), rule.allowance(), history, timeMs))) {
      return true;
    }
    if (around == null || around.timeMs() != timeMs) {
      around = cache.index().weightAround(history.key, timeMs);
    }
    return LaneCache.isUnder(rule.state(), rule.allowance(), history, around);
  }

  /** Visits every unsent event from this instant on, and claims or pushes until it fits. */
  private void enforce(RuleFilter rule, long fromMs) {
    int lowest = terms.of(rule.id()).lowestCeiling(rule.allowance(), fromMs);
    // After a pull the events are in hand, and the load would have to reach back to its start.
    if (lowest > WeightLevel.NONE && !recheckFromMs.containsKey(rule) && !hasFewEvents) {

      double bound = events.bound(rule.state(), fromMs, WeightLevel.weight(lowest));
      if (bound <= WeightLevel.weight(lowest)) {
        shareClaim(rule, fromMs, bound);
        claimEarly(rule, fromMs, bound);
        return;
      }
    }
    UnsentEvents unsent = unsent(rule.rule(), fromMs);
    int first = unsent.indexOf(fromMs);
    UnsentEvents.Window window = unsent.new Window(fromMs);
    for (int i = first; i < unsent.size(); i++) {
      window.moveTo(i);
      if (!fits(rule, window, unsent.timeMs(i))
          && lane.plan() == Plan.ADAPTIVE
          && !isCheaperToWiden(rule, unsent.get(i))) {
        claim(rule, unsent, window, i);
      }
      while (!unsent.isRemoved(i) && !fits(rule, window, unsent.timeMs(i))) {
        int cure = cheapestCure(rule, unsent, window, i);
        window.remove(cure);
        push(rule, unsent.get(cure));
      }
    }
  }

  /**
   * Whether the event goes anyway, and is all that this rule would claim the key for. A few more
   * numbers then cost less than a claim, which all rules would share.
   */
  private boolean isCheaperToWiden(RuleFilter rule, SavedEvent saved) {
    return ceilingAt(rule, saved.event().time()) == WeightLevel.NONE
        && pushes.lacksLittle(rule.rule(), saved);
  }

  /**
   * A key that stays just under its ceiling would be read again every few events, and among many
   * rules most keys are just under some claim. That is worth a claim, unless coordinators have had
   * to cut this one.
   */
  private void claimEarly(RuleFilter rule, long timeMs, double weight) {
    if (!events.isReadOften() || lane.plan() != Plan.ADAPTIVE || rules.size() <= MANY_RULES) {
      return;
    }
    Terms.OfRule own = terms.of(rule.id());
    int claimed = own.claimed().at(timeMs);
    int ceiling = ceilingAt(rule, timeMs);
    int level = rule.roomFor(weight);
    if (!rule.rule().countsSites()
        && weight > 0.75 * WeightLevel.weight(ceiling)
        && level > ceiling
        && level < WeightLevel.WHOLE
        && own.limit().equals(Steps.UNLIMITED)
        && own.claimed().highest(Time.MIN_TIME, Time.MAX_TIME) == claimed) {
      say(new Statement.Claim(lane.id(), history.key, rule.id(), Time.floor(timeMs), level));
    }
  }

  /**
   * Has a rule bear its part of a claim that another has just made, if it would have made it too.
   */
  private void shareClaim(RuleFilter rule, long timeMs, double weight) {
    if (!claimants.isEmpty()
        && history.terms.of(rule.id()).claimed().at(timeMs) == WeightLevel.NONE
        && weight > WeightLevel.weight(rule.allowance().at(timeMs))) {
      addClaimant(rule, weight);
    }
  }

  private void addClaimant(RuleFilter rule, double weight) {
    if (claimants.isEmpty() || claimants.get(claimants.size() - 1) != rule) {
      claimants.ensureCapacity(rules.size());
      claimants.add(rule);
    }
    light &= weight <= WeightLevel.weight(rule.share());
  }

  private int ceilingAt(RuleFilter rule, long timeMs) {
    Terms.OfRule own = terms.of(rule.id());
    return Math.min(
        own.limit().at(timeMs), Math.max(own.claimed().at(timeMs), rule.allowance().at(timeMs)));
  }

  private boolean fits(RuleFilter rule, UnsentEvents.Window window, long timeMs) {
    int ceiling = ceilingAt(rule, timeMs);
    return ceiling > WeightLevel.NONE && window.weight() <= WeightLevel.weight(ceiling);
  }

  /**
   * Many light events are cheaper to claim than to push. One heavy event is pushed instead, since a
   * claim that held it would crowd out the key's other sites for hours.
   */
  private void claim(RuleFilter rule, UnsentEvents unsent, UnsentEvents.Window window, int index) {
    long timeMs = unsent.timeMs(index);
    Terms.OfRule own = terms.of(rule.id());
    int ceiling = ceilingAt(rule, timeMs);
    int limit = own.limit().at(timeMs);
    if (ceiling == limit) {
      return;
    }
    if (isWatched(rule)) {
      claimManyLight(rule, unsent, window, index);
      return;
    }
    boolean isSeldomSeen = rule.hasSliver(timeMs) && window.size() <= FEW_EVENTS;
    int usual =
        isSeldomSeen && window.weight() <= WeightLevel.weight(NARROW_CLAIM)
            ? NARROW_CLAIM
            : Lane.STANDARD_CLAIM;
    int first = Math.min(usual, rule.firstClaim(timeMs));
    int level =
        own.claimed().at(timeMs) == WeightLevel.NONE
                && unsent.weight(index) <= WeightLevel.weight(first)
                && !(unsent.weight(index) > LaneRule.HEAVY && rule.foreseesPulls())
            ? first
            : WeightLevel.NONE;
    boolean hovers = own.claimed().at(timeMs) > WeightLevel.NONE && isHovering(rule);
    if (hovers) {
      level = Hovering.raiseFor(rule, window.weight(), unsent.weight(window.heaviest()));
    } else if (window.weight() > WeightLevel.weight(Math.max(level, ceiling))
        && (unsent.weight(window.heaviest()) < window.weight() / 4
            || rule.rule().countsSites()
            || rule.rule().isCertain() && unsent.weight(window.heaviest()) < SMALL_PART
            || unsent.sentBefore(timeMs) >= MANY_PUSHES && !rule.rule().isNearHit(terms))) {
      level = rule.roomFor(window.weight());
    } else if (isHabit(rule.rule(), unsent, index) && window.weight() < MOST_FOR_A_HABIT) {
      level = Math.max(level, rule.levelFor(window.weight()));
    } else if (isCalm(rule, unsent, timeMs)
        && window.weight() <= WeightLevel.weight(Math.min(limit, usual))) {
      level = usual;
    }
    level = Math.min(level, limit);
    int shared = Math.min(level, Lane.STANDARD_CLAIM);
    if (level <= ceiling) {
      boolean isOrdinary =
          hovers && unsent.weight(index) <= WeightLevel.weight(Lane.STANDARD_CLAIM);
      if (isOrdinary
          || !rule.noteHeavyEvent(history.sentCount() == 0 && pushes.isEmpty())
          || window.weight() > WeightLevel.weight(WIDE_CLAIM)
          || !sharesClaim(rule, timeMs)
          || !isCalm(rule, unsent, timeMs)) {
        return;
      }
      shared = WIDE_CLAIM;
    }
    long fromMs = claimedFromMs(timeMs, unsent.get(index).savedAtMs());
    // A rule whose claim was cut apart from the others must not raise theirs, nor they its.
    if (terms.shared().at(timeMs) < shared && sharesClaim(rule, timeMs)) {
      say(new Statement.Claim(lane.id(), history.key, Statement.ALL_RULES, fromMs, shared));
    }
    if (terms.of(rule.id()).claimed().at(timeMs) < level) {
      // To be at a site is no violation, whether for the first time or again. Nor is it one to take
      // back what was given up unasked.
      boolean takesBack =
          (hovers || isSeldomSeen)
              && limit == WeightLevel.UNLIMITED
              && level <= Lane.STANDARD_CLAIM;
      boolean isViolation =
          !takesBack
              && (ceiling > WeightLevel.NONE || window.weight() > WeightLevel.weight(WIDE_CLAIM))
              && !(rule.rule().isCertain() && rule.rule().countsSites());
      say(
          new Statement.Claim(
              lane.id(),
              history.key,
              rule.id(),
              fromMs,
              level,
              isViolation ? timeMs : Statement.Raise.NO_VIOLATION));
    }
    addClaimant(rule, window.weight());
  }

  /** Of a watched key, a site claims only what would take many pushes, and for one rule. */
  private void claimManyLight(
      RuleFilter rule, UnsentEvents unsent, UnsentEvents.Window window, int index) {
    long timeMs = unsent.timeMs(index);
    int limit = terms.of(rule.id()).limit().at(timeMs);
    int level = Math.min(limit, rule.roomFor(window.weight()));
    if (unsent.weight(window.heaviest()) < window.weight() / 4 && level > ceilingAt(rule, timeMs)) {
      long fromMs = claimedFromMs(timeMs, unsent.get(index).savedAtMs());
      say(new Statement.Claim(lane.id(), history.key, rule.id(), fromMs, level, timeMs));
      addClaimant(rule, window.weight());
    }
  }

  /**
   * Whether the key has a claim, and nothing of it was pushed in a window. A higher claim is then
   * cheaper than a push. Beside a large allowance, it would soon call for a pull of all sites. A
   * sliver is kept only while such pulls are rare, and stands for the first claim.
   */
  private boolean isCalm(RuleFilter rule, UnsentEvents unsent, long timeMs) {
    return !rule.rule().isTight()
        && (rule.hasSliver(timeMs)
            || rule.allowance().at(timeMs) == WeightLevel.NONE
                && terms.of(rule.id()).claimed().at(timeMs) > WeightLevel.NONE)
        && unsent.sentBefore(timeMs) == 0;
  }

  /** Whether the rule has the claim that all share, and no limit. */
  private boolean sharesClaim(RuleFilter rule, long timeMs) {
    Terms.OfRule own = terms.of(rule.id());
    return own.claimed().at(timeMs) == terms.shared().at(timeMs)
        && own.limit().at(timeMs) == WeightLevel.UNLIMITED;
  }

  /**
   * Whether one claim is likely to hold many certain events like this: it counts for a distinct
   * value, or one was pushed in an earlier window.
   */
  private boolean isHabit(LaneRule rule, UnsentEvents unsent, int index) {
    return rule.isCertain()
        && (rule.filters().get(rule.filterInUse()).group(unsent.get(index).event()) != null
            || history.sentCount() > 0
                && history.newestSentMs <= unsent.timeMs(index) - rule.withinMs());
  }

  /**
   * Where one event is late, others are: reach back as far again, rather than claim for each. That
   * is rounded up, so that most claims reach back alike, and a link need not tell how far.
   */
  static long claimedFromMs(long eventMs, long savedMs) {
    long lateMs = savedMs - eventMs;
    return lateMs <= Time.GRAIN_MS
        ? Time.floor(eventMs)
        : Time.floor(savedMs)
            + Math.floorDiv(Time.GRAIN_MS - 2 * lateMs, REACH_STEP_MS) * REACH_STEP_MS;
  }

  /**
   * The heaviest event, unless it would take many such, or it leaves the window so soon that the
   * last makes more room in the long run. Pushing the last always ends its violation.
   */
  private int cheapestCure(
      RuleFilter rule, UnsentEvents unsent, UnsentEvents.Window window, int last) {
    int ceiling = ceilingAt(rule, unsent.timeMs(last));
    if (ceiling == WeightLevel.NONE || unsent.weight(last) >= rule.rule().heaviest() / 2) {
      return last;
    }
    int heaviest = window.heaviest();
    // Under a ceiling that was lowered for the past, that would push all events from its start on.
    double aged =
        recheckFromMs.containsKey(rule)
            ? 0
            : (unsent.timeMs(last) - unsent.timeMs(heaviest)) / (double) rule.rule().withinMs();
    return window.weight() - WeightLevel.weight(ceiling) > 16 * unsent.weight(heaviest)
            || unsent.weight(last) >= (1 - aged) * unsent.weight(heaviest)
        ? last
        : heaviest;
  }

  /** A key that floods has the event deferred instead, unless a request calls for it. */
  private void push(RuleFilter rule, SavedEvent saved) {
    if (!recheckFromMs.containsKey(rule) && !pushes.has(saved.seq())) {
      if (room == 0) {
        defer(rule, saved.event().time());
        return;
      }
      room--;
    }
    pushes.add(
        rule, saved, terms.of(rule.id()).limit().at(saved.event().time()) == WeightLevel.NONE);
  }
}
