package dev.insitu.coordinator.work;

import dev.insitu.rules.WorkBudget;

/** The threads that shards run on. A simulation runs everything on its own thread instead. */
public interface Workers {
  /** Work that has overrun the budget of a shard's turn. */
  interface CostlyTask {
    /** The most memory that its tables take while it runs. */
    long mostBytes();

    /** Does the work, and returns how many units of a {@link WorkBudget} that took. */
    long run();

    /** Hands the outcome on. A simulation lets the time of the work pass first. */
    void finish();
  }

  /** Runs a turn of a shard, first come, first served. Each takes some milliseconds at most. */
  void execute(Runnable turn);

  /**
   * Runs the turn of a shard that has no live work. While other turns wait, such turns together get
   * the share that {@link WorkClass#LIVE} leaves.
   */
  default void executeDeferred(Runnable turn) {
    execute(turn);
  }

  /**
   * Runs a task in the background. Tasks of a higher level are several times as costly, and must
   * not hold up those of a lower one. Within a level the rules take turns.
   */
  void executeCostly(int level, String rule, CostlyTask task);

  /** Whether a task that is running may take so much more of the heap. */
  default boolean hasRoomFor(CostlyTask task, long bytes) {
    return true;
  }

  /**
   * Some key's evaluation has failed. Its windows stay undecided, and are tried again until they
   * expire into a gap. A test ends here.
   */
  default void onFailure(String rule, RuntimeException cause) {
    throw cause;
  }
}
