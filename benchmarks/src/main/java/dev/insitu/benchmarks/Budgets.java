package dev.insitu.benchmarks;

import dev.insitu.rules.WorkBudget;

/** For benchmarks that let an evaluation take as long as it needs, which no node does. */
public final class Budgets {
  private Budgets() {}

  public static WorkBudget ample() {
    return new WorkBudget(Long.MAX_VALUE, () -> false);
  }
}
