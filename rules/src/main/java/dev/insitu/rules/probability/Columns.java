package dev.insitu.rules.probability;

import dev.insitu.rules.Expressions;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Schema;
import java.util.BitSet;

/** Finds the declared columns that a predicate reads. */
final class Columns {
  private Columns() {}

  static BitSet of(Predicate predicate) {
    BitSet columns = new BitSet();
    Expressions.operands(predicate).map(Expressions::columns).forEach(columns::or);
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

  static boolean isText(Schema stream, int column) {
    Schema.Type type = stream.columns().get(column).type();
    return type == Schema.Type.TEXT || type == Schema.Type.UNCERTAIN_TEXT;
  }
}
