package dev.insitu.site.catchup;

import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Request;
import dev.insitu.protocol.message.Statement;
import dev.insitu.site.WorkSlice;
import dev.insitu.site.filter.GiantKey;
import dev.insitu.site.filter.KeyFilter;
import dev.insitu.site.filter.RuleFilter;
import dev.insitu.site.lane.LaneCache;
import dev.insitu.site.lane.RuleState;
import dev.insitu.site.log.Note;
import dev.insitu.site.log.SiteState;
import dev.insitu.site.pull.Responder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Writes a report that holds only the work of a lane's lagging rules. Such reports go between the
 * beats and the answers, and are short, so that nothing which is due waits long behind one.
 */
public final class CatchUpReport implements Rescanner.Report {
  /** A 1 Mbit/s line carries so many statements in about 50 ms. */
  private static final int MOST_NOTES = 512;

  private final SiteState state;
  private final LaneCache cache;
  private final List<RuleFilter> enforced;
  private final WorkSlice slice;
  private final List<Note> notes = new ArrayList<>();

  /** What is said of a key takes effect only with the report, so it can't be opened twice. */
  private final Set<String> opened = new HashSet<>();

  /** The rules that may say something. The others only benefit from the keys that are read. */
  private final Set<RuleFilter> started = new LinkedHashSet<>();

  public CatchUpReport(SiteState state, LaneCache cache, List<RuleFilter> enforced) {
    this.state = state;
    this.cache = cache;
    this.enforced = enforced;
    this.slice = state.limits().slice(WorkSlice.UNITS / 3);
  }

  /** Pulls come first, since coordinators hold their keys open. */
  public List<Note> write(List<RuleFilter> lagging) {
    lagging.stream().filter(RuleFilter::mayStartCatchingUp).forEach(started::add);
    started.forEach(this::answerPulls);
    started.forEach(rule -> rule.backlog().inherit(this, slice));
    List<Rescan> rescans =
        lagging.stream()
            .map(RuleFilter::backlog)
            .filter(backlog -> backlog.inherited == null)
            .map(backlog -> backlog.rescan)
            .toList();
    Rescanner.advance(state, cache, rescans, this, slice);
    List<RuleFilter> oldestFirst = new ArrayList<>(started);
    oldestFirst.sort(Comparator.comparingLong(rule -> rule.state().watermark().beat()));
    List<Statement.Allowance> told = new ArrayList<>();
    for (RuleFilter rule : oldestFirst) {
      Statement.Allowance said = rule.endCatchUpReport();
      boolean isNews = !said.watermark().equals(rule.state().watermark());
      if ((isNews && rule.mayTell(said.watermark())) || isNeeded(rule, oldestFirst, told)) {
        told.add(said);
      }
    }
    told.forEach(said -> notes.add(new Note.Said(said)));
    return notes;
  }

  /** A report ends with a watermark. Even one with no news is needed, as the next follows it. */
  private static boolean isNeeded(
      RuleFilter rule, List<RuleFilter> all, List<Statement.Allowance> told) {
    return told.isEmpty() && rule.equals(all.get(all.size() - 1));
  }

  public long spentUnits() {
    return slice.spent();
  }

  private void answerPulls(RuleFilter rule) {
    for (Iterator<RuleBacklog.WaitingPull> pulls = rule.backlog().pulls();
        pulls.hasNext() && hasRoomFor(rule) && !slice.isOver(); ) {
      Request.Pull pull = pulls.next().pull();
      if (GiantKey.is(cache, rule.state(), pull.key(), pull.fromMs())) {
        // The key has grown while the pull waited. Its repeat will be answered in slices.
        pulls.remove();
        continue;
      }
      KeyFilter filter = open(pull.key());
      if (filter != null) {
        pulls.remove();
        if (new Responder(cache, enforced, filter, state.closedMs()).pull(rule, pull)) {
          rule.noteStray();
        }
        close(filter);
        List<RuleState> charged = List.of(rule.state());
        filter.events().from(Time.MAX_TIME).forEach(saved -> slice.charge(saved.event(), charged));
      }
    }
  }

  @Override
  public @Nullable KeyFilter open(String key) {
    return opened.add(key) ? new KeyFilter(cache, enforced, key, state.closedMs()) : null;
  }

  @Override
  public void close(KeyFilter filter) {
    filter.finish(notes);
  }

  @Override
  public boolean mayLead(RuleFilter rule) {
    return started.contains(rule);
  }

  @Override
  public boolean hasRoomFor(RuleFilter rule) {
    return notes.size() < state.limits().items(MOST_NOTES) && rule.mayGoOnCatchingUp();
  }
}
