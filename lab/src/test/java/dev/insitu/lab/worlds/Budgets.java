package dev.insitu.lab.worlds;

import dev.insitu.rules.WorkBudget;

/** For tests that let an evaluation take as long as it needs, which no node does. */
final class Budgets {
  private Budgets() {}

  static WorkBudget ample() {
    return new WorkBudget(Long.MAX_VALUE, () -> false);
  }
}
