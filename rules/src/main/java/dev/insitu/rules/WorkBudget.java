package dev.insitu.rules;

import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;

/**
 * A limit on the work of an evaluation. Work is counted in units that depend only on the rule and
 * the events, so a simulation stops where a real node does. A unit is one update of a table cell.
 *
 * <p>Loops call {@link #charge} before they allocate memory or take a large step. An overrun
 * unwinds the evaluation with {@link Exceeded}, and leaves evaluators and filters usable. A budget
 * belongs to one thread at a time.
 *
 * <p>No window can be evaluated without a budget, and every budget is either small or cancellable.
 */
public final class WorkBudget {
  /** About this many units take a millisecond on one core, within a factor of three. */
  public static final long UNITS_PER_MILLISECOND = 1_000_000;

  /** The most work that may be started with no way to stop it: about a second. */
  public static final long MOST_UNCANCELLABLE = 1_000 * UNITS_PER_MILLISECOND;

  /**
   * The most heap that a unit can take: a new cell of 8 bytes is paid for when it is made, and
   * again when it is filled.
   */
  public static final int BYTES_PER_UNIT = 4;

  private final long limit;
  private final BooleanSupplier isCancelled;
  private final LongConsumer beforeStep;
  private long spent;
  private long nextCheck;
  private boolean exceeded;

  /** The work was stopped, by its limit or because it was cancelled. It has no stack trace. */
  public static final class Exceeded extends RuntimeException {
    private final boolean cancelled;

    private Exceeded(boolean cancelled) {
      super(cancelled ? "the work was cancelled" : "the work budget is spent", null, false, false);
      this.cancelled = cancelled;
    }

    public boolean wasCancelled() {
      return cancelled;
    }
  }

  /**
   * A budget of so many units.
   *
   * @param isCancelled asked on the working thread, once in every {@link #UNITS_PER_MILLISECOND}.
   *     It may block, to let other work run first.
   */
  public WorkBudget(long limit, BooleanSupplier isCancelled) {
    this(limit, isCancelled, units -> {});
  }

  /** At those moments, {@code beforeStep} is told the most units until the next. It may throw. */
  public WorkBudget(long limit, BooleanSupplier isCancelled, LongConsumer beforeStep) {
    this.beforeStep = beforeStep;
    this.limit = limit;
    this.isCancelled = isCancelled;
    this.nextCheck = Math.min(limit, UNITS_PER_MILLISECOND);
  }

  /** A budget that can't be cancelled, and therefore must be small. */
  public static WorkBudget of(long limit) {
    if (limit > MOST_UNCANCELLABLE) {
      throw new IllegalArgumentException("work of " + limit + " units must be cancellable");
    }
    return new WorkBudget(limit, () -> false);
  }

  /** The most heap that so many units can fill, of tables that take at most so many bytes. */
  public static long mostBytes(long units, long tableBytes) {
    return BYTES_PER_UNIT * Math.min(units, tableBytes / BYTES_PER_UNIT);
  }

  /** Pays for work that is about to be done, or throws {@link Exceeded}. */
  public void charge(long units) {
    spent += units;
    if (spent > nextCheck) {
      check(units);
    }
  }

  private void check(long units) {
    boolean overLimit = spent > limit;
    if (overLimit || isCancelled.getAsBoolean()) {
      spent -= units;
      nextCheck = spent;
      exceeded = true;
      throw new Exceeded(!overLimit);
    }
    beforeStep.accept(units + UNITS_PER_MILLISECOND);
    nextCheck = Math.min(limit, spent + UNITS_PER_MILLISECOND);
  }

  /** Whether some step has been refused. */
  public boolean wasExceeded() {
    return exceeded;
  }

  public long left() {
    return limit - spent;
  }

  /** The units of work done so far. A step that was refused is not among them. */
  public long spent() {
    return spent;
  }
}
