package dev.insitu.coordinator.lane;

import dev.insitu.alertlog.records.AlertedEnds;
import dev.insitu.coordinator.evaluation.EvaluationContext;
import dev.insitu.coordinator.evaluation.KeySnapshot;
import dev.insitu.coordinator.evaluation.LargeKeyScreen;
import dev.insitu.coordinator.evaluation.QuietEnds;
import dev.insitu.coordinator.state.KeyState;
import dev.insitu.coordinator.state.KeyWeigher;
import dev.insitu.coordinator.state.PushedEvent;
import dev.insitu.coordinator.work.ShardBatch;
import dev.insitu.coordinator.work.ShardEnvironment;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Span;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Roster;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.WorkBudget;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells, without an evaluation, which rules and window ends of a key are left in doubt. It serves
 * one lane of one shard, and only ever rules windows out.
 */
public final class Doubts {
  private final LaneState lane;
  private final ShardEnvironment environment;
  private final Roster roster;
  private final int shard;

  private EvaluationContext context;
  private ClaimScreen screen;

  /** Whether some unheard site may have said things that never came here. */
  private boolean lacksAnUnheardSite;

  /** Whether one of those will restate its keys. Reports that come late open theirs anyway. */
  private boolean awaitsAnUnheardSitesScan;

  /** Whether {@link #mayLackSentEvents} holds for any rule. Null until that is asked. */
  private @Nullable Boolean anyMayLackSentEvents;

  Doubts(LaneState lane, ShardEnvironment environment, int shard) {
    this.lane = lane;
    this.environment = environment;
    this.roster = environment.sites().roster();
    this.shard = shard;
    this.context = lane.context();
    this.screen = new ClaimScreen(context, roster);
    noteLackedSites();
  }

  void update(EvaluationContext later) {
    boolean isSame = context.lane() == later.lane() && context.allowances() == later.allowances();
    boolean lacked = lacksAnUnheardSite;
    boolean hearsSame = context.unheard().equals(later.unheard());
    context = later;
    screen = isSame ? screen : new ClaimScreen(later, roster);
    noteLackedSites();
    if (!isSame || !hearsSame || lacked != lacksAnUnheardSite) {
      anyMayLackSentEvents = null;
    }
  }

  private void noteLackedSites() {
    lacksAnUnheardSite =
        context.unheard().stream().anyMatch(site -> context.lacksReports(site, shard));
    awaitsAnUnheardSitesScan =
        lacksAnUnheardSite
            && context.unheard().stream().anyMatch(it -> context.positionOf(it).owesScan(shard));
  }

  /**
   * The members under which a site's statements on one key can open a window that was ruled out.
   * That takes an event which counts for the rule, or a rise of its ceiling.
   */
  List<LaneRule> rulesBorneOn(ShardBatch.Statements from, List<Statement.OfKey> own) {
    List<LaneRule> all = context.lane().members();
    boolean isNews = from.kind() == ShardBatch.Kind.NEWS || from.kind() == ShardBatch.Kind.ANSWERS;
    // An unheard site's event holds the windows of rules whose columns it lacks.
    if (all.size() == 1 || !isNews || !context.hears(from.site())) {
      return all;
    }
    List<PushedEvent> pushed = new ArrayList<>(0);
    for (Statement.OfKey statement : own) {
      if (statement instanceof Statement.Push push) {
        pushed.add(PushedEvent.of(context.lane(), from.site(), push.key(), push));
      } else if (statement.rule() == Statement.ALL_RULES
          && lane.endsOf(statement).firstMs() < Time.MAX_TIME) {
        return all;
      }
    }
    WorkBudget work = WorkBudget.of(KeyWeigher.MOST_UNITS);
    List<LaneRule> some = new ArrayList<>();
    for (LaneRule rule : all) {
      if (rule.rule().settles() || raises(own, rule) || anyCounts(pushed, rule, work)) {
        some.add(rule);
      }
    }
    return some;
  }

  private static boolean raises(List<Statement.OfKey> statements, LaneRule rule) {
    for (int i = 0; i < statements.size(); i++) {
      Statement.OfKey next = statements.get(i);
      if (next.rule() == rule.id() && next.raisesFromMs() < Time.MAX_TIME) {
        return true;
      }
    }
    return false;
  }

  private static boolean anyCounts(List<PushedEvent> events, LaneRule rule, WorkBudget work) {
    try {
      for (int i = 0; i < events.size(); i++) {
        if (work.wasExceeded() || events.get(i).countsFor(rule, work)) {
          return true;
        }
      }
      return false;
    } catch (RuntimeException stop) {
      rule.noteStop(stop);
      return true;
    }
  }

  /**
   * The rules that answer for some of these ends, and that the key's weight alone does not clear.
   */
  List<LaneRule> rulesOf(KeyState state, Span ends) {
    return rulesOf(state, ends, context.lane().members());
  }

  /** Those of them that are among these. Weighing also tells whether the key is notable. */
  public List<LaneRule> rulesOf(String key, Span ends, List<LaneRule> rules) {
    Span evaluated = ends.within(context.horizonMs(), Time.MAX_TIME - 1);
    return evaluated.isEmpty()
        ? List.of()
        : lane.store().weigh(key, state -> rulesOf(state, evaluated, rules));
  }

  public List<LaneRule> rulesOf(KeyState state, Span ends, List<LaneRule> rules) {
    return rulesOf(state, ends, rules, () -> WorkBudget.of(KeyWeigher.MOST_UNITS));
  }

  List<LaneRule> rulesOf(
      KeyState state, Span ends, List<LaneRule> rules, Supplier<WorkBudget> budgets) {
    Span span = ends.events(context.lane().withinMs());
    KeyWeigher.noteSharedClaims(state, context.lane(), span.firstMs());
    if (awaitsAnUnheardSitesScan) {
      lane.coverage().deferred().addKey(state.key, ends);
    }
    boolean mayBeMarked = mayBeMarked(state, span);
    List<LaneRule> near = mayBeMarked ? context.lane().members() : screen.rulesToWeigh(state, span);
    int cutOff = near.isEmpty() ? 0 : state.sitesWithEventsAmong(context.unheard());
    List<LaneRule> doubted = new ArrayList<>(0);
    for (LaneRule rule : among(rules, near)) {
      Span own = ends.within(rule.fromMs(), rule.untilMs() - 1);
      if (!own.isEmpty()
          && (!isPlainlyClear(state, rule, own, cutOff, budgets.get())
              || (mayBeMarked && isMarked(state, rule, own)))) {
        doubted.add(rule);
      }
    }
    return doubted;
  }

  /**
   * Those of the ends from the first on that no logged alert stands for, and that the key's {@link
   * LargeKeyScreen} leaves. An evaluation then need not read the events of the others.
   */
  public Span endsOf(KeyState state, LaneRule rule, Span ends, AlertedEnds alerted) {
    Span free = ends;
    if (!alerted.isEmpty() && !rule.rule().settles()) {
      long freeMs = new QuietEnds(alerted, List.of(), rule).freeFrom(ends.firstMs());
      free = new Span(freeMs, ends.lastMs());
    }
    return !free.isEmpty()
            && isLarge(state, rule, free)
            && !(mayBeMarked(state, free.events(rule.withinMs())) && isMarked(state, rule, free))
        ? LargeKeyScreen.narrow(state, rule, free, context, WorkBudget.of(KeyWeigher.MOST_UNITS))
        : free;
  }

  private boolean isPlainlyClear(
      KeyState state, LaneRule rule, Span ends, int cutOff, WorkBudget work) {
    double allowed = context.allowedPartOfHit(rule);
    if (cutOff > 0) {
      allowed += cutOff * rule.partOfHit(KeySnapshot.roomWhenCutOff(rule, state.parties().size()));
    }
    double mostAllowed = context.lane().allowances(rule, roster);
    if (!isLarge(state, rule, ends)) {
      return KeyWeigher.isPlainlyClear(state, mostAllowed, rule, ends, allowed, work);
    }
    return KeyWeigher.hasTooFewSites(state, rule, Math.max(allowed, mostAllowed))
        || LargeKeyScreen.narrow(state, rule, ends, context, work).isEmpty();
  }

  private boolean isLarge(KeyState state, LaneRule rule, Span ends) {
    int mostWeighed = environment.limits().items(KeyWeigher.MOST_EVENTS);
    return LargeKeyScreen.appliesTo(state, rule, ends, context, mostWeighed);
  }

  private List<LaneRule> among(List<LaneRule> some, List<LaneRule> others) {
    int all = context.lane().members().size();
    if (some.size() == all || others.size() == all) {
      return some.size() == all ? others : some;
    }
    List<LaneRule> both = new ArrayList<>(others);
    both.removeIf(rule -> !some.contains(rule));
    return both;
  }

  private boolean mayBeMarked(KeyState state, Span events) {
    if (anyMayLackSentEvents == null) {
      anyMayLackSentEvents = context.lane().members().stream().anyMatch(this::mayLackSentEvents);
    }
    return anyMayLackSentEvents && lane.unheardEvents().knowsOf(state.key, events, context);
  }

  private boolean isMarked(KeyState state, LaneRule rule, Span ends) {
    return mayLackSentEvents(rule) && lane.isMarked(state.key, rule, ends.events(rule.withinMs()));
  }

  /** Whether the keys' states may neither have nor bound some event that an unheard site sent. */
  private boolean mayLackSentEvents(LaneRule rule) {
    return lacksAnUnheardSite || context.isUncheckedWhereUnheard(rule);
  }
}
