package dev.insitu.rules.probability;

import dev.insitu.rules.Predicate;
import dev.insitu.rules.Schema;
import java.util.BitSet;

/** Finds the declared columns that a predicate reads. */
final class Columns {
  private Columns() {}

  static BitSet of(Predicate predicate) {
    BitSet columns = new BitSet();
    collect(predicate, columns);
    return columns;
  }

  static BitSet uncertain(Schema stream, Predicate predicate) {
    BitSet uncertain = new BitSet();
    of(predicate).stream().filter(column -> isUncertain(stream, column)).forEach(uncertain::set);
    return uncertain;
  }

  static boolean isUncertain(Schema stream, int column) {
    return !stream.columns().get(column).type().isCertain();
  }

  static void add(int column, BitSet columns) {
    if (column != Predicate.SITE) {
      columns.set(column);
    }
  }

  private static void collect(Predicate predicate, BitSet columns) {
    if (predicate instanceof Predicate.IsTrue test) {
      add(test.column(), columns);
    } else if (predicate instanceof Predicate.Compare compare) {
      collect(compare.left(), columns);
      collect(compare.right(), columns);
    } else if (predicate instanceof Predicate.In in) {
      add(in.column(), columns);
    } else if (predicate instanceof Predicate.StartsWith like) {
      add(like.column(), columns);
    } else if (predicate instanceof Predicate.IsNull test) {
      add(test.column(), columns);
    } else if (predicate instanceof Predicate.Not not) {
      collect(not.operand(), columns);
    } else if (predicate instanceof Predicate.And and) {
      collect(and.left(), columns);
      collect(and.right(), columns);
    } else if (predicate instanceof Predicate.Or or) {
      collect(or.left(), columns);
      collect(or.right(), columns);
    }
  }

  private static void collect(Predicate.Operand operand, BitSet columns) {
    if (operand instanceof Predicate.ColumnRef reference) {
      add(reference.column(), columns);
    }
  }
}
