package dev.insitu.rules.probability;

import dev.insitu.rules.Predicate;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Value;
import java.util.BitSet;

/**
 * A predicate as arithmetic on probabilities. Its parts are independent, and so the arithmetic is
 * right, once the {@link #shared} columns are settled. Negations are pushed to the leaves, so that
 * a small probability is never found as 1 minus a large one.
 */
sealed interface Formula {
  double chance(World world);

  /** The uncertain columns that it reads. */
  BitSet reads();

  /** The uncertain columns that more than one of its leaves read. */
  default BitSet shared() {
    return new BitSet();
  }

  static Formula of(Schema stream, Predicate predicate) {
    return of(stream, predicate, true);
  }

  private static Formula of(Schema stream, Predicate predicate, boolean wanted) {
    if (predicate instanceof Predicate.Not not) {
      return of(stream, not.operand(), !wanted);
    } else if (predicate instanceof Predicate.IsTrue test) {
      return new Flag(test.column(), wanted);
    }
    BitSet reads = Columns.uncertain(stream, predicate);
    Formula split = null;
    if (predicate instanceof Predicate.And and) {
      split = new Join(of(stream, and.left(), wanted), wanted, of(stream, and.right(), wanted));
    } else if (predicate instanceof Predicate.Or or) {
      split = new Join(of(stream, or.left(), wanted), !wanted, of(stream, or.right(), wanted));
    }
    // A range such as "x > 1 AND x < 9" stays whole, so that x need not be settled for all.
    return split == null || (reads.cardinality() == 1 && !split.shared().isEmpty())
        ? new Leaf(Condition.of(predicate, wanted), reads.stream().toArray())
        : split;
  }

  /** An UNCERTAIN BOOLEAN column, or its negation. If it is missing, neither holds. */
  record Flag(int column, boolean wanted) implements Formula {
    @Override
    public double chance(World world) {
      if (world.value(column) instanceof Value.Chance chance) {
        return wanted ? chance.probability() : 1 - chance.probability();
      }
      return 0;
    }

    @Override
    public BitSet reads() {
      BitSet reads = new BitSet();
      reads.set(column);
      return reads;
    }
  }

  /** A condition on two uncertain columns at most, tried on each of their outcomes. */
  record Leaf(Condition condition, int[] columns) implements Formula {
    @Override
    public double chance(World world) {
      if (columns.length == 0) {
        return condition.holds(world) ? 1 : 0;
      }
      return Math.min(1, world.sumOver(columns, weight -> condition.holds(world) ? weight : 0));
    }

    @Override
    public BitSet reads() {
      BitSet reads = new BitSet();
      for (int column : columns) {
        reads.set(column);
      }
      return reads;
    }
  }

  /** Both parts, or else either of them. */
  record Join(Formula left, boolean needsBoth, Formula right) implements Formula {
    @Override
    public double chance(World world) {
      double first = left.chance(world);
      if (needsBoth) {
        return first == 0 ? 0 : World.times(first, right.chance(world));
      }
      return first == 1 ? 1 : Coins.either(first, right.chance(world));
    }

    @Override
    public BitSet reads() {
      BitSet reads = left.reads();
      reads.or(right.reads());
      return reads;
    }

    @Override
    public BitSet shared() {
      BitSet shared = left.reads();
      shared.and(right.reads());
      shared.or(left.shared());
      shared.or(right.shared());
      return shared;
    }
  }
}
