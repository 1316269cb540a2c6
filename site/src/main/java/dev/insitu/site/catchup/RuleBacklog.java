package dev.insitu.site.catchup;

import dev.insitu.protocol.message.Request;
import dev.insitu.protocol.message.RuleWatermark;
import dev.insitu.site.WorkSlice;
import dev.insitu.site.filter.RuleFilter;
import dev.insitu.site.log.SiteState;
import dev.insitu.site.store.LaneEvents;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The work that a site owes for a rule that lags: events to check, and pulls to answer. */
public final class RuleBacklog {
  /** A coordinator repeats a pull that gets no answer, so any beyond these can be dropped. */
  private static final int MOST_PULLS = 1 << 15;

  /** The site's rate of events is measured over so many seconds. */
  private static final int RATE_SECONDS = 4;

  public final Rescan rescan;

  /** When the rule began to lag, or this member to lead. */
  public final long sinceMs;

  private final SiteState site;
  private final LaneEvents events;

  /** A pull, and the beat since which it or one that it repeats has been waiting. */
  record WaitingPull(Request.Pull pull, long sinceBeat) {}

  /** Verdicts, revisions and clients pull different windows of a key, and each needs its answer. */
  private record Question(String key, long fromMs, int level) {}

  private final Map<Question, WaitingPull> pulls = new LinkedHashMap<>();

  private long pushes;

  /** Null unless they stand in for the first part of the rescan. */
  public @Nullable InheritedClaims inherited;

  public RuleBacklog(SiteState site, LaneEvents events, RuleFilter rule, long fromSeq) {
    this.events = events;
    this.site = site;
    this.sinceMs = site.closedMs();
    this.rescan =
        new Rescan(rule, rule.rule().fromMs() - rule.rule().withinMs(), fromSeq, Long.MAX_VALUE);
  }

  public void add(Request.Pull pull) {
    if (pulls.size() < MOST_PULLS) {
      pulls.merge(
          new Question(pull.key(), pull.fromMs(), pull.level()),
          new WaitingPull(pull, site.closedBeat()),
          (first, next) ->
              pull.untilMs() < first.pull().untilMs()
                  ? first
                  : new WaitingPull(pull, first.sinceBeat()));
    }
  }

  /** The pulls that wait, the oldest first. Whoever answers one removes it. */
  Iterator<WaitingPull> pulls() {
    return pulls.values().iterator();
  }

  /** Goes on with the {@link #inherited} claims. If they fail, the rescan does it all. */
  void inherit(Rescanner.Report report, WorkSlice slice) {
    if (inherited == null || !inherited.isSound()) {
      inherited = null;
    } else if (inherited.advance(report, slice)) {
      rescan.advanceTo(inherited.untilSeq);
      inherited = null;
    }
  }

  public void countPush() {
    pushes++;
  }

  public boolean isEmpty() {
    return pulls.isEmpty() && rescan.isDone(site.closedSeq());
  }

  /**
   * It passes no pull that waits, so that it tells how late the rule is. Events that expire are
   * passed over, which moves the watermark even of a rule that stands still.
   */
  public RuleWatermark watermark() {
    rescan.advanceTo(events.firstSeq());
    long beat =
        rescan.isDone(site.closedSeq())
            ? site.closedBeat()
            : site.topology().beatOf(events.savedFromMs(rescan.nextSeq())) - 1;
    return new RuleWatermark(
        pulls.isEmpty() ? beat : Math.min(beat, pulls().next().sinceBeat()),
        rescan.percent(site.closedSeq()),
        pushRate());
  }

  public int pushRate() {
    long recent =
        site.closedSeq() - site.store().firstSavedAfter(site.closedMs() - 1000L * RATE_SECONDS);
    double share = Math.min(1, (double) pushes / Math.max(1, rescan.covered()));
    return (int) (share * recent / RATE_SECONDS);
  }
}
