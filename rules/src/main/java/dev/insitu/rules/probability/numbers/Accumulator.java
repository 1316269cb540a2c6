package dev.insitu.rules.probability.numbers;

import dev.insitu.rules.WorkBudget;

/**
 * A result over a set of events that is built up by adding them, in any order. Nothing is ever
 * taken out, because that would divide or subtract, and so lose precision.
 */
public interface Accumulator<A extends Accumulator<A>> {
  /**
   * The events of one group, from the first to the last.
   *
   * @param chance that at least one of them satisfies the predicate
   * @param none that none does; kept apart because either may be too small to find from the other
   */
  record Group(int first, int last, double chance, double none) {
    /** Even a million groups that are wrongly taken for certain would add up to only 1e-13. */
    private static final double NEGLIGIBLE = 1e-19;

    public static Group of(int event, double chance) {
      return new Group(event, event, chance, 1 - chance);
    }

    public Group with(Group other) {
      double neither = none * other.none;
      return new Group(
          Math.min(first, other.first),
          Math.max(last, other.last),
          neither < NEGLIGIBLE ? 1 : Coins.either(chance, other.chance),
          neither);
    }

    public boolean isCertain() {
      return none < NEGLIGIBLE;
    }
  }

  /** Adds an event that has no group, or whose group is certain and has been added. */
  void addEvent(int event, WorkBudget work);

  /** Adds a group's events, and counts the group if any of them satisfies the predicate. */
  void addGroup(Group group, WorkBudget work);

  /** Does any work that was put off. It is called before a result is read or copied. */
  default void flush(WorkBudget work) {}

  A copy(WorkBudget work);

  /** Its size in memory, in cells of 8 bytes. */
  long cells();
}
