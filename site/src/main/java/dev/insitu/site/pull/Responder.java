package dev.insitu.site.pull;

import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Request;
import dev.insitu.protocol.message.Statement;
import dev.insitu.site.filter.GiantKey;
import dev.insitu.site.filter.KeyFilter;
import dev.insitu.site.filter.LongValues;
import dev.insitu.site.filter.RuleFilter;
import dev.insitu.site.filter.UnsentEvents;
import dev.insitu.site.lane.LaneCache;
import dev.insitu.site.report.Reporter;
import dev.insitu.site.store.SavedEvent;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Chooses the statements with which a site answers a request about a key. Each only sets ceilings:
 * the {@link KeyFilter} then pushes or claims whatever it takes to keep them, so no choice made
 * here can lose a match. The pulls of flooding and giant keys go to {@link PacedAnswers} instead.
 */
public final class Responder {
  /** A visitor that has been quiet this long is taken to have left. */
  private static final long LEFT_AFTER_MS = 2 * Time.EARLIEST_MS;

  /** So many events are always worth pushing to reach a level that was asked for. */
  private static final int FEW_EVENTS = 16;

  /** A key with more events here is at home, and one claim holds them more cheaply. */
  private static final int MOST_WATCHED = 64;

  private static final int NEXT_TO_NOTHING = 2;

  /** A key with more events than this is too dear to read for the sake of tidiness. */
  private static final int MOST_TIDIED = 1 << 14;

  /**
   * A claim that is cut keeps this much more than it needs, unless its rule is tight. There the
   * margins would soon have all events pulled.
   */
  private static final double MARGIN = 1.15;

  /** Claims under this level are not worth telling apart: it takes dozens of them to matter. */
  private static final int TRIFLE = WeightLevel.atMost(1.0 / 64);

  /** A claim is tightened no further, as harmless events would soon outgrow it. */
  private static final int TIGHTEST = WeightLevel.atMost(1.0 / 512);

  /** All other keys wait behind an answer, so a large key is sent in several rounds. */
  private static final int MOST_PER_ANSWER = 8_192;

  private final LaneCache cache;
  private final List<RuleFilter> rules;
  private final KeyFilter filter;
  private final int lane;
  private final String key;
  private final long nowMs;

  public Responder(LaneCache cache, List<RuleFilter> rules, KeyFilter filter, long nowMs) {
    this.cache = cache;
    this.rules = rules;
    this.filter = filter;
    this.lane = cache.lane().id();
    this.key = filter.history().key;
    this.nowMs = nowMs;
  }

  /** Returns whether the pull would not have come but for the allowance. */
  public boolean pull(RuleFilter rule, Request.Pull pull) {

    UnsentEvents unsent = filter.unsent(rule.rule(), pull.fromMs());
    boolean empty = unsent.indexOf(pull.fromMs()) == unsent.size();
    boolean stray =
        filter.history().sentCount() <= FEW_EVENTS
            && rule.allowance().highest(pull.fromMs(), pull.untilMs()) > WeightLevel.NONE
            && empty
            && filter.terms().of(rule.id()).claimed().highest(pull.fromMs(), Time.MAX_TIME)
                == WeightLevel.NONE;
    if (rule.pushesAll() && isAboutLateEvents(rule, pull) && isCheapToRead()) {
      // Ceilings from before the site gave up filtering would be pulled anew for each late event.
      limit(rule, Time.MIN_TIME, Math.max(pull.untilMs(), Time.ceil(nowMs)), WeightLevel.NONE);
      filter.pushes().exhibit(rule.rule(), pull.fromMs(), pull.untilMs());
      filter.pushes().markPulled(rule.rule());
    } else if (pull.level() == WeightLevel.NONE) {
      pushAll(rule, pull.fromMs(), withinQuota(rule.rule(), pull, unsent));
    } else if (leavesNextToNothing(rule, pull, unsent)) {
      // What it must push may make a hit, and a second round would then be only for the rest.
      limit(rule, pull.fromMs(), pull.untilMs(), pull.level());
      pushAll(rule, pull.fromMs(), Time.ceil(unsent.timeMs(unsent.size() - 1) + 1));
    } else if (stray && pull.untilMs() > pull.fromMs()) {
      // It costs nothing to promise all, and spares the site the next round.
      limit(rule, pull.fromMs(), pull.untilMs(), WeightLevel.NONE);
    } else if (pull.untilMs() <= pull.fromMs()
        && !rule.rule().isTight()
        && !rule.rule().countsSites()) {
      tellNeed(rule, pull, unsent);
    } else {
      lower(rule, pull, unsent);
    }
    return stray && filter.history().sentCount() == 0;
  }

  private void pushAll(RuleFilter rule, long fromMs, long untilMs) {
    limit(rule, fromMs, untilMs, WeightLevel.NONE);
    filter.pushes().exhibit(rule.rule(), fromMs, untilMs);
    filter.pushes().markPulled(rule.rule());
  }

  /** Whether the level takes a push, and the site has hardly any other event in the span. */
  private static boolean leavesNextToNothing(
      RuleFilter rule, Request.Pull pull, UnsentEvents unsent) {
    return pull.untilMs() > pull.fromMs()
        && !rule.rule().isTight()
        && unsent.size() - unsent.indexOf(pull.fromMs()) <= NEXT_TO_NOTHING
        && unsent.peak(pull.fromMs(), Time.MAX_TIME) > WeightLevel.weight(pull.level());
  }

  private boolean isAboutLateEvents(RuleFilter rule, Request.Pull pull) {
    return pull.fromMs() < nowMs - rule.rule().withinMs() - LEFT_AFTER_MS;
  }

  private void lower(RuleFilter rule, Request.Pull pull, UnsentEvents unsent) {
    double need = unsent.peak(pull.fromMs(), Time.MAX_TIME);
    if (pull.untilMs() > pull.fromMs()
        && (need <= WeightLevel.weight(pull.level()) || fitsAfterFewPushes(pull, unsent))) {
      limit(rule, pull.fromMs(), pull.untilMs(), pull.level());
      if (!rule.rule().countsSites()) {
        if (!rule.rule().isTight()) {
          tighten(rule, pull);
        }
        return;
      }
    } else {
      // The site stays free to claim more.
      limit(
          rule,
          pull.fromMs(),
          pull.fromMs(),
          need < 0
              ? WeightLevel.NONE
              : rule.levelFor(rule.rule().isTight() ? need : MARGIN * need));
    }
    long lastMs = unsent.size() == 0 ? Time.MIN_TIME : unsent.timeMs(unsent.size() - 1);
    if (lastMs < nowMs - LEFT_AFTER_MS
        && filter.terms().shared().last() > WeightLevel.NONE
        && isCheapToRead()
        && hasLeft()) {
      release();
    } else if (need >= 0 && lastMs < nowMs - Math.min(LEFT_AFTER_MS, rule.rule().withinMs() / 2)) {
      limit(rule, Time.ceil(lastMs + 1), Time.ceil(lastMs + 1), WeightLevel.NONE);
    }
  }

  /**
   * Pushes the heavy events that would fit under the limit, and claims only twice the rest. Else
   * the key's next heavy event would call for another pull. The site stays free to claim up to the
   * limit.
   */
  private void tighten(RuleFilter rule, Request.Pull pull) {
    double need = pushHeavy(rule, pull.fromMs(), filter.unsent(rule.rule(), pull.fromMs()));
    if (tightFor(rule, need) < pull.level()) {
      limit(rule, pull.fromMs(), pull.fromMs(), tightFor(rule, need));
    }
  }

  /**
   * Pushes the heavy events, and cuts the claim to what the rest needs, even if that is more than
   * the site's share. If a few events make up so much, the site also keeps to it, since pushing the
   * next costs less than another round of pulls.
   */
  private void tellNeed(RuleFilter rule, Request.Pull pull, UnsentEvents unsent) {
    long fromMs = pull.fromMs();
    double need = pushHeavy(rule, fromMs, unsent);
    if (need > WeightLevel.weight(pull.level()) && unsent.size() <= 2 * FEW_EVENTS) {
      long untilMs = Time.ceil(Math.max(nowMs, fromMs) + 2 * rule.rule().withinMs());
      limit(rule, fromMs, untilMs, rule.levelFor(need));
    } else {
      int roomy = Math.min(tightFor(rule, need), pull.level());
      limit(rule, fromMs, fromMs, Math.max(roomy, rule.levelFor(MARGIN * need)));
    }
  }

  /** Returns the most that the other events weigh in a window that ends from this instant on. */
  private double pushHeavy(RuleFilter rule, long fromMs, UnsentEvents unsent) {
    unsent
        .removeHeavy(fromMs, FEW_EVENTS)
        .forEach(heavy -> filter.pushes().add(rule, heavy, false));
    return unsent.peak(fromMs, Time.MAX_TIME);
  }

  private static int tightFor(RuleFilter rule, double need) {
    return Math.max(TIGHTEST, rule.levelFor(2 * need));
  }

  private static boolean fitsAfterFewPushes(Request.Pull pull, UnsentEvents unsent) {
    unsent.removeHeaviest(Time.MIN_TIME, Math.max(FEW_EVENTS, unsent.size() / 2));
    return unsent.peak(pull.fromMs(), Time.MAX_TIME) <= WeightLevel.weight(pull.level());
  }

  private long withinQuota(LaneRule rule, Request.Pull pull, UnsentEvents unsent) {
    int quota = pull.quota() > 0 ? Math.min(pull.quota(), MOST_PER_ANSWER) : MOST_PER_ANSWER;
    long bytes = 0;
    long excessBytes = 0;
    for (int i = unsent.indexOf(pull.fromMs()); i < unsent.size(); i++) {
      bytes += cache.store().bytesOf(unsent.get(i).seq());
      excessBytes += LongValues.excessOf(cache, unsent.get(i).seq(), rule.columns());
      if (--quota == 0
          || bytes >= Reporter.BYTES_PER_REPORT
          || excessBytes >= LongValues.MOST_EXCESS_BYTES) {
        return Math.min(pull.untilMs(), unsent.timeMs(i) + 1);
      }
    }
    return pull.untilMs();
  }

  private void limit(RuleFilter rule, long fromMs, long untilMs, int level) {
    filter.say(new Statement.Limit(lane, key, rule.id(), fromMs, untilMs, level));
    filter.recheckFrom(rule, fromMs);
    rule.chargeReply();
  }

  /**
   * Ends the claim of a visitor that has left. Any other is cut to this level, or to what it needs.
   */
  public void shrink(int level) {
    if (rules.stream()
        .anyMatch(
            rule ->
                GiantKey.is(
                    cache,
                    rule.state(),
                    key,
                    nowMs - Time.KEPT_MS - cache.lane().graceMs(nowMs)))) {
      return;
    }
    if (!isCheapToRead()) {
      return;
    }
    if (level == WeightLevel.NONE && allowancesHoldNearlyAll()) {
      watch();
    } else if (hasLeft()) {
      release();
    } else {
      cut(Time.MAX_TIME, level, 2);
    }
  }

  private boolean allowancesHoldNearlyAll() {
    List<SavedEvent> events = filter.events().from(Time.MIN_TIME);
    return events.size() <= MOST_WATCHED
        && rules.stream()
            .allMatch(
                rule ->
                    rule.mayWatch()
                        && !rule.lags()
                        && events.stream()
                                .filter(
                                    it ->
                                        rule.allowance().at(it.event().time()) == WeightLevel.NONE)
                                .count()
                            <= FEW_EVENTS);
  }

  /** Gives up all claims. The filter then pushes the events that they were made for. */
  private void watch() {
    Statement.Release all =
        new Statement.Release(lane, key, Time.MAX_TIME, WeightLevel.NONE, List.of());
    if (!filter.terms().after(all).equals(filter.terms())) {
      filter.watch();
      filter.say(all);
      rules.forEach(rule -> filter.recheckFrom(rule, Time.MIN_TIME));
    }
  }

  public boolean isCheapToRead() {
    LongList seqs = cache.index().newest(key, Time.MIN_TIME, MOST_TIDIED + 1);
    return seqs.size() <= MOST_TIDIED && !GiantKey.areTooLarge(cache, seqs);
  }

  /**
   * Whether the key came once, briefly, and has gone. One that stayed longer is likely to return.
   */
  private boolean hasLeft() {
    List<SavedEvent> events = filter.events().from(Time.MIN_TIME);
    if (events.isEmpty()) {
      return true;
    }
    long lastMs = events.get(events.size() - 1).event().time();
    return lastMs < nowMs - LEFT_AFTER_MS
        && lastMs - events.get(0).event().time() < 5 * LEFT_AFTER_MS;
  }

  /** Gives up the claims on a key that has no unsent event from now on. */
  public void release() {
    List<SavedEvent> events = filter.events().from(Time.MIN_TIME);
    long lastMs = events.isEmpty() ? nowMs : events.get(events.size() - 1).event().time();
    // A rough end costs fewer bits, and will do unless a window is short.
    long grainMs =
        rules.stream().allMatch(rule -> rule.rule().withinMs() > 2 * Time.COARSE_GRAIN_MS)
            ? Time.COARSE_GRAIN_MS
            : Time.GRAIN_MS;
    cut(lastMs + grainMs & -grainMs, WeightLevel.NONE, 1);
  }

  /** Names a level that half of the rules can do with, and lists the others. */
  private void cut(long endMs, int leastLevel, double margin) {
    int[] levels = new int[rules.size()];
    for (int i = 0; i < levels.length; i++) {
      double need =
          filter.unsent(rules.get(i).rule(), Time.MIN_TIME).peak(Time.MIN_TIME, Time.MAX_TIME);
      levels[i] =
          Math.max(leastLevel, need < 0 ? WeightLevel.NONE : rules.get(i).levelFor(margin * need));
    }

    int common = Arrays.stream(levels).sorted().toArray()[(levels.length - 1) / 2];
    common =
        common == WeightLevel.NONE
            ? common
            : Math.max(common, endMs == Time.MAX_TIME ? leastLevel : TRIFLE);
    List<Statement.RuleLevel> exceptions = new ArrayList<>();
    for (int i = 0; i < levels.length; i++) {
      RuleFilter rule = rules.get(i);
      if (levels[i] > common) {
        exceptions.add(new Statement.RuleLevel(rule.id(), levels[i]));
      }
    }
    Statement.Release release = new Statement.Release(lane, key, endMs, common, exceptions);
    if (!filter.terms().after(release).equals(filter.terms())) {
      filter.say(release);
      rules.forEach(rule -> filter.recheckFrom(rule, Time.MIN_TIME));
    }
  }
}
