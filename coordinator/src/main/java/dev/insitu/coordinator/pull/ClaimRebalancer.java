package dev.insitu.coordinator.pull;

import dev.insitu.coordinator.evaluation.EvaluationContext;
import dev.insitu.coordinator.state.KeyState;
import dev.insitu.coordinator.state.PushedEvent;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.work.ShardOutput;
import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Timeouts;
import dev.insitu.protocol.message.Request;
import dev.insitu.protocol.message.Statement;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Makes the requests that only save bytes: no verdict depends on them, and none is repeated. */
public final class ClaimRebalancer {
  /** Claims are shrunk before they add up to so much that they alone would call for a pull. */
  private static final double CROWDED = 0.7;

  private static final int CROWD = 5;
  private static final double AFTER_SHRINKING = 0.45;

  /** More claimants have been dealt limits by then, and would be asked again and again in vain. */
  private static final int LARGEST_CROWD = 24;

  /** A key with this many events in a window is worth leaving alone while an alert stands. */
  private static final int HOT = 512;

  /** A key of so many sites is likely to come to many more. */
  private static final int WATCHED_FROM = 12;

  /** So is one whose claims at a few sites take half of the room beside the allowances. */
  private static final double WATCHED_CLAIMS = (1 - Lane.ALLOWANCES) / 2;

  private static final int WATCHED_CLAIMANTS = 3;

  /** A push serves all of a lane's rules and a pull only one, so under fewer, pulls cost less. */
  private static final int WATCHED_RULES = 3;

  /**
   * Its sites are asked at once if one or two more claims would leave it in doubt. Among many that
   * is so at half of this, since their pushes take room too.
   */
  private static final double PRESSING = 1 - Lane.ALLOWANCES - 0.2;

  private final Consumer<ShardOutput> output;

  // When a key's sites were last asked, for as long as those requests may be on their way.
  private final Map<String, Long> shrunkMs = new LinkedHashMap<>();
  private final Map<String, Long> pressedMs = new LinkedHashMap<>();
  private final Map<String, Long> restedMs = new LinkedHashMap<>();

  public ClaimRebalancer(Consumer<ShardOutput> output) {
    this.output = output;
  }

  /** While an alert stands for a hot key, none of its events need move. */
  public void rest(KeyState state, LaneRule rule, long quietUntilMs, EvaluationContext context) {
    Lane lane = context.lane();
    long nowMs = context.nowMs();
    long fromMs = Time.floor(nowMs);
    long untilMs = Time.floor(quietUntilMs);
    if (untilMs - fromMs < 4 * Request.LINGER_MS
        || lane.plan() != Plan.ADAPTIVE
        || PushedEvent.between(
                    state.eventsFrom(nowMs - rule.withinMs()),
                    nowMs - rule.withinMs(),
                    Time.MAX_TIME)
                .size()
            < hotFrom(rule, untilMs - fromMs)
        || isRecent(restedMs, rule.id() + " " + state.key, 2L * context.beatMs(), nowMs)) {
      return;
    }
    restedMs.put(rule.id() + " " + state.key, nowMs);
    for (KeyState.Party party : state.parties()) {
      if (context.hears(party.site)
          && party.contributes()
          && party.terms().of(rule.id()).claimed().at(untilMs - 1) < WeightLevel.UNLIMITED) {
        output.accept(
            new ShardOutput.ToSite(
                party.site,
                new Request.Rest(lane.id(), state.key, rule.id(), fromMs, untilMs),
                true));
      }
    }
  }

  /** Far fewer events will do if the alert stands for several windows. */
  private static int hotFrom(LaneRule rule, long quietMs) {
    if (quietMs > 2 * rule.withinMs()) {
      return HOT / 16;
    }
    return rule.heaviest() * HOT < 8 ? HOT : 8 * HOT;
  }

  /**
   * After a first claim, asks all but the newest of a crowd of claimants to make room. A claim that
   * grows does not call for that, as the same sites have been asked already.
   */
  public void shrinkClaims(
      SiteId site, Statement.Claim claim, KeyState state, EvaluationContext context) {
    if (claim.rule() != Statement.ALL_RULES || state.parties().size() < WATCHED_CLAIMANTS) {
      return;
    }
    boolean mayWatch =
        context.lane().members().size() >= WATCHED_RULES && hasAllowances(site, context);
    if (!mayWatch && (claim.level() > Lane.STANDARD_CLAIM || state.parties().size() < CROWD)) {
      return;
    }
    List<KeyState.Party> claimants = new ArrayList<>();
    double claimed = 0;
    for (KeyState.Party party : state.parties()) {
      if (standingClaim(party) > WeightLevel.NONE) {
        claimants.add(party);
        claimed += WeightLevel.weight(standingClaim(party));
      }
    }
    if (mayWatch
        && (state.parties().size() >= WATCHED_FROM
            || (claimants.size() >= WATCHED_CLAIMANTS && claimed >= WATCHED_CLAIMS))) {
      watch(state, site, claimants, claimed, context);
      return;
    } else if (claimants.size() < CROWD
        || claim.level() > Lane.STANDARD_CLAIM
        || claimants.size() > LARGEST_CROWD
        || claimed < CROWDED
        || isRecent(shrunkMs, state.key, 2 * Request.LINGER_MS, context.nowMs())) {
      return;
    }
    shrunkMs.put(state.key, context.nowMs());
    int level = Math.max(1, WeightLevel.atMost(AFTER_SHRINKING / claimants.size()));
    for (KeyState.Party party : claimants.subList(0, claimants.size() - 1)) {
      if (context.hears(party.site) && standingClaim(party) > level) {
        output.accept(
            new ShardOutput.ToSite(
                party.site, new Request.Shrink(context.lane().id(), state.key, level), false));
      }
    }
  }

  /** Whether the site is one of many, and can hold a key's harmless events without a claim. */
  private static boolean hasAllowances(SiteId site, EvaluationContext context) {
    return context.lane().plan() == Plan.ADAPTIVE
        && context.lane().members().stream()
            .map(rule -> context.allowances().of(rule, site))
            .allMatch(allowance -> allowance != null && Lane.isOneOfMany(allowance.last()));
  }

  /**
   * A number that is called from everywhere gets claim after claim, each for one doubtful call.
   * They would soon have every rule pull it, again and again. So each site is asked once, for all
   * rules, to push such calls instead.
   */
  private void watch(
      KeyState state,
      SiteId newest,
      List<KeyState.Party> claimants,
      double claimed,
      EvaluationContext context) {
    String key = state.key;
    long nowMs = context.nowMs();
    double pressing = state.parties().size() >= WATCHED_FROM ? PRESSING / 2 : PRESSING;
    boolean presses =
        claimed >= pressing && !isRecent(pressedMs, key, Timeouts.ROUND_TRIP_MS, nowMs);
    boolean asksAll = presses || !isRecent(shrunkMs, key, 2 * Request.LINGER_MS, nowMs);
    if (presses) {
      pressedMs.put(key, nowMs);
    }
    shrunkMs.putIfAbsent(key, nowMs);
    Request watch = new Request.Shrink(context.lane().id(), key, WeightLevel.NONE);
    for (KeyState.Party party : claimants) {
      if (context.hears(party.site) && (asksAll || party.site.equals(newest))) {
        output.accept(new ShardOutput.ToSite(party.site, watch, presses));
      }
    }
  }

  private static int standingClaim(KeyState.Party party) {
    return party.terms().shared().last();
  }

  private static boolean isRecent(
      Map<String, Long> timesMs, String key, long withinMs, long nowMs) {
    Iterator<Long> oldest = timesMs.values().iterator();
    while (oldest.hasNext() && Math.abs(nowMs - oldest.next()) > withinMs) {
      oldest.remove();
    }
    return timesMs.containsKey(key);
  }
}
