package dev.insitu.rules;

import dev.insitu.rules.Predicate.Operand;
import java.util.BitSet;
import java.util.List;

/** Finds the columns that can make a summed expression negative. */
public final class SummedColumns {
  private SummedColumns() {}

  public static BitSet of(Operand operand) {
    if (operand instanceof Predicate.Case choice) {
      BitSet columns = of(choice.then());
      columns.or(of(choice.otherwise()));
      return columns;
    }
    if (!(operand instanceof Predicate.Call call)) {
      return Expressions.columns(operand);
    }
    BitSet columns = new BitSet();
    if (List.of(ScalarFunction.ADD, ScalarFunction.MULTIPLY, ScalarFunction.DIVIDE)
        .contains(call.function())) {
      call.arguments().forEach(argument -> columns.or(of(argument)));
    }
    return columns;
  }
}
