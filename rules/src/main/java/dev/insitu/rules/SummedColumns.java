package dev.insitu.rules;

import dev.insitu.rules.Predicate.Operand;
import dev.insitu.rules.Predicate.Operator;
import java.util.BitSet;
import java.util.List;

/** Finds the columns in which a negative value is bad input, because it would lower a sum. */
public final class SummedColumns {
  private SummedColumns() {}

  /** A column is left out if the WHERE or the FILTER keeps negative values away from the sum. */
  public static BitSet of(Rule rule) {
    BitSet columns = new BitSet();
    if (rule.body() instanceof Rule.Having having) {
      having.demands().forEach(demand -> columns.or(of(having.where(), demand)));
    } else if (rule.body() instanceof Rule.Compound compound) {
      compound
          .goal()
          .bounds()
          .map(bound -> of(Predicate.both(compound.where(), bound.filter()), bound.demand()))
          .forEach(columns::or);
    }
    return columns;
  }

  /** The columns that can make an expression negative. */
  public static BitSet of(Operand operand) {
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

  private static BitSet of(Predicate where, Rule.Demand demand) {
    BitSet columns = demand.aggregate() == Rule.Aggregate.SUM ? of(demand.value()) : new BitSet();
    for (Predicate test : where.conjuncts().toList()) {
      if (test instanceof Predicate.Compare compare
          && List.of(Operator.GREATER, Operator.GREATER_OR_EQUAL).contains(compare.operator())
          && compare.left() instanceof Predicate.ColumnRef
          && compare.right() instanceof Predicate.Literal least
          && !(least.value() instanceof Value.Text)
          && Numbers.signum(least.value()) >= 0) {
        columns.andNot(Expressions.columns(compare.left()));
      }
    }
    return columns;
  }
}
