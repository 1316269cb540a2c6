package dev.insitu.coordinator.pull;

import dev.insitu.coordinator.evaluation.EvaluationContext;
import dev.insitu.coordinator.evaluation.KeySnapshot;
import dev.insitu.coordinator.evaluation.PullPlan;
import dev.insitu.coordinator.state.KeyState;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.work.ShardOutput;
import dev.insitu.protocol.bounds.Steps;
import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Span;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Follows, through one key's rounds of pulls, the sites that have said nothing of the key and are
 * asked only for their allowance. Such a site has no reason to be slow, and could otherwise hold up
 * the matches of all others.
 */
final class OwedPulls {
  /** So many rounds in a row are not lost by chance. */
  private static final int LEAST_ROUNDS = 4;

  private static final int BYTES_PER_DEBT = 80;

  /** The first pull that a site has not met. */
  private record Debt(PullPlan plan, long sinceMs, int rounds) {}

  private final Map<SiteId, Debt> debts = new LinkedHashMap<>(0);

  long heapBytes() {
    return (long) BYTES_PER_DEBT * (1 + debts.size());
  }

  /** Forgets the sites that have answered the last round, unless their answer was of no use. */
  void settle(RequestRound last, KeyState state, LaneRule rule, EvaluationContext context) {
    Map<Span, Map<SiteId, Steps>> ceilings = new HashMap<>(0);
    // A pull may have gone to every site, and they nearly all owe the same one.
    Map<Span, Set<SiteId>> holders = new HashMap<>(0);
    debts
        .entrySet()
        .removeIf(
            debt -> {
              PullPlan plan = debt.getValue().plan();
              return !last.awaits(debt.getKey())
                  && (plan.level() > WeightLevel.NONE
                      || plan.asksNeeds()
                      || !holders
                          .computeIfAbsent(
                              plan.events(),
                              span -> KeySnapshot.ceilings(state, rule, span, context).keySet())
                          .contains(debt.getKey()));
            });
  }

  /** Notes a new round, and tells of the sites that keep failing. */
  void onAsked(
      Set<SiteId> sites, PullPlan plan, KeyState state, long nowMs, Consumer<ShardOutput> output) {
    debts.keySet().retainAll(sites);
    for (SiteId site : sites) {
      Debt debt = debts.getOrDefault(site, new Debt(plan, nowMs, 0));
      debts.put(site, new Debt(debt.plan(), debt.sinceMs(), debt.rounds() + 1));
    }
    state.parties().stream()
        .filter(KeyState.Party::contributes)
        .forEach(party -> debts.remove(party.site));
    debts.forEach(
        (site, debt) -> {
          if (debt.rounds() > LEAST_ROUNDS) {
            output.accept(new ShardOutput.Unanswered(site, debt.sinceMs()));
          }
        });
  }
}
