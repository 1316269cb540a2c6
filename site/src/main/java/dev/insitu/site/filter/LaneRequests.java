package dev.insitu.site.filter;

import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.message.Request;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.Event;
import dev.insitu.site.WorkSlice;
import dev.insitu.site.index.KeyEvents;
import dev.insitu.site.lane.KeyHistory;
import dev.insitu.site.lane.LaneCache;
import dev.insitu.site.log.SiteState;
import dev.insitu.site.pull.Responder;
import dev.insitu.site.store.SavedEvent;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Serves the coordinators' requests about one lane, for one report. */
final class LaneRequests {
  private static final int SAMPLED_EVENTS = 256;

  /** A sampled key's events are counted up to this many. */
  private static final int MOST_COUNTED = 4_096;

  /** The events that are read for pulls are held until their report is written. */
  private static final int MOST_PULLED_BYTES = 8 << 20;

  private final SiteState state;
  private final LaneCache cache;
  private final Map<Integer, RuleFilter> rules;
  private final List<RuleFilter> enforced;
  private final Function<String, KeyFilter> filters;
  private final ExhibitQueue exhibits;

  /** The function gives the report's filter for a key. */
  LaneRequests(
      SiteState state,
      LaneCache cache,
      Map<Integer, RuleFilter> rules,
      List<RuleFilter> enforced,
      Function<String, KeyFilter> filters,
      ExhibitQueue exhibits) {
    this.exhibits = exhibits;
    this.state = state;
    this.cache = cache;
    this.rules = rules;
    this.enforced = enforced;
    this.filters = filters;
  }

  /**
   * A request for a rule that is not enforced yet is dropped, and so is a pull once many large
   * events have been read. Its sender will repeat it.
   */
  void serve(List<Request> requests, boolean urgent) {
    Map<RuleFilter, Integer> strays = new LinkedHashMap<>(0);
    boolean onlyStrays = urgent;
    long pulledBytes = 0;
    for (Request request : requests) {
      if (request instanceof Request.Pull pull && enforcedRule(pull.rule()) != null) {
        RuleFilter rule = Objects.requireNonNull(enforcedRule(pull.rule()));
        if (!rule.keepUp()) {
          rule.backlog().add(pull);
          continue;
        }
        if (pulledBytes > MOST_PULLED_BYTES) {
          continue;
        }
        rule.chargeRequest();
        KeyEvents events = filters.apply(pull.key()).events();
        long bytesBefore = events.excessBytes();
        boolean stray = responder(pull.key()).pull(rule, pull);
        pulledBytes += events.excessBytes() - bytesBefore;
        strays.merge(rule, stray ? 1 : 0, Integer::sum);
        onlyStrays &= stray;
      } else if (request instanceof Request.Fetch oversized) {
        filters.apply(oversized.key()).takeBack(oversized);
      } else if (request instanceof Request.Shrink shrink && !enforced.isEmpty()) {
        responder(shrink.key()).shrink(shrink.level());
      } else if (request instanceof Request.Rest rest && enforcedRule(rest.rule()) != null) {
        filters
            .apply(rest.key())
            .say(
                new Statement.Lift(
                    rest.lane(), rest.key(), rest.rule(), rest.fromMs(), rest.untilMs()));
      } else if (request instanceof Request.Exhibit wanted) {
        exhibits.add(wanted);
      } else if (request instanceof Request.Tally tally && enforcedRule(tally.rule()) != null) {
        Objects.requireNonNull(enforcedRule(tally.rule()))
            .recordTally(tally.pulls(), state.closedBeat(), state.closedMs());
      } else if (request instanceof Request.Pause pause && enforcedRule(pause.rule()) != null) {
        Objects.requireNonNull(enforcedRule(pause.rule())).pause(pause.onlyIfLagging());
      }
    }
    exhibits.serve(this::enforcedRule, filters, state.limits().slice(WorkSlice.UNITS));
    for (Map.Entry<RuleFilter, Integer> stray : strays.entrySet()) {
      recordStrays(stray.getKey(), stray.getValue(), onlyStrays);
    }
  }

  void recordStrays(RuleFilter rule, int pulls, boolean alone) {
    if (pulls > 0 && rule.strategy().mode() == FilterStrategy.Mode.SILENT) {
      rule.strategy()
          .recordStrays(pulls, alone, () -> estimateUnclaimed(rule.rule()), state.closedMs());
    }
  }

  private @Nullable RuleFilter enforcedRule(int id) {
    RuleFilter rule = rules.get(id);
    return rule != null && rule.isEnforced() ? rule : null;
  }

  private Responder responder(String key) {
    return new Responder(cache, enforced, filters.apply(key), state.closedMs());
  }

  /**
   * About how many keys rely on the allowance. In a sample of events, each stands for its share of
   * its key.
   */
  private FilterStrategy.Unclaimed estimateUnclaimed(LaneRule rule) {
    Lane lane = cache.lane();
    long fromMs = state.closedMs() - FilterStrategy.HORIZON_MS;
    long fromSeq = Math.min(state.store().firstSavedAfter(fromMs), state.closedSeq());
    long stride = 1 + (state.closedSeq() - fromSeq) / SAMPLED_EVENTS;
    double unclaimed = 0;
    double novel = 0;
    for (long seq = fromSeq; seq < state.closedSeq(); seq += stride) {
      SavedEvent saved = cache.store().get(seq);
      Event event = saved == null ? null : saved.event();
      if (event == null || !rule.isRelevant(event)) {
        continue;
      }
      String key = lane.keyOf(event);
      KeyHistory history = cache.find(key);
      if (history == null || history.terms.shared().last() == WeightLevel.NONE) {
        LongList seqs = cache.index().newest(key, fromMs - FilterStrategy.HORIZON_MS, MOST_COUNTED);
        long recent = seqs.longStream().filter(other -> other >= fromSeq).count();
        double keysLikeIt = (double) stride / Math.max(1, recent);
        unclaimed += keysLikeIt;
        novel += recent == seqs.size() ? keysLikeIt : 0;
      }
    }
    return new FilterStrategy.Unclaimed(unclaimed, novel);
  }
}
