package dev.insitu.rules.probability.totals;

import dev.insitu.rules.WorkBudget;
import dev.insitu.rules.probability.numbers.Accumulator;
import dev.insitu.rules.probability.numbers.Coins;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;

/** Collects, for each group, the chance that one of its events satisfies the predicate. */
final class GroupChances implements Accumulator<GroupChances> {
  private static final int CELLS_PER_GROUP = 8;

  static final CheckpointCache.Kind<GroupChances> KIND =
      new CheckpointCache.Kind<>(GroupChances.class, 0, GroupChances::new);

  private final Amounts events;
  private final Map<Object, Double> chances = new LinkedHashMap<>();

  private GroupChances(Amounts events) {
    this.events = events;
  }

  double[] chances() {
    double[] all = new double[chances.size()];
    int next = 0;
    for (double chance : chances.values()) {
      all[next++] = chance;
    }
    return all;
  }

  /** Adds an independent chance that this group counts. */
  void add(Object group, double chance) {
    chances.merge(group, chance, Coins::either);
  }

  @Override
  public void addEvent(int event, WorkBudget work) {}

  @Override
  public void addGroup(Group group, WorkBudget work) {
    add(
        Objects.requireNonNull(events.totals().groupOf(events.event(group.first()))),
        group.chance());
  }

  @Override
  public GroupChances copy(WorkBudget work) {
    work.charge(4 * cells());
    GroupChances copy = new GroupChances(events);
    copy.chances.putAll(chances);
    return copy;
  }

  @Override
  public long cells() {
    return (long) CELLS_PER_GROUP * chances.size();
  }
}
