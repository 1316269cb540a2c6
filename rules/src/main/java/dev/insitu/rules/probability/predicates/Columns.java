package dev.insitu.rules.probability.predicates;

import dev.insitu.rules.Expressions;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Schema;
import java.util.BitSet;

/** Finds the declared columns that a predicate reads. */
public final class Columns {
  private Columns() {}

  public static BitSet of(Predicate predicate) {
    BitSet columns = new BitSet();
    Expressions.forEachOperand(predicate, operand -> columns.or(Expressions.columns(operand)));
    return columns;
  }

  public static BitSet uncertain(Schema stream, Predicate predicate) {
    BitSet uncertain = of(predicate);
    for (int at = uncertain.nextSetBit(0); at >= 0; at = uncertain.nextSetBit(at + 1)) {
      uncertain.set(at, isUncertain(stream, at));
    }
    return uncertain;
  }

  public static boolean isUncertain(Schema stream, int column) {
    return !stream.columns().get(column).type().isCertain();
  }

  static boolean isText(Schema stream, int column) {
    Schema.Type type = stream.columns().get(column).type();
    return type == Schema.Type.TEXT || type == Schema.Type.UNCERTAIN_TEXT;
  }
}
