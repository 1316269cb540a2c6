package dev.insitu.rules.probability;

import dev.insitu.rules.Predicate;
import dev.insitu.rules.Value;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Function;

/** A predicate compiled for a world in which every column that it reads is settled. */
interface Condition {
  boolean holds(World world);

  static Condition of(Predicate predicate) {
    if (predicate instanceof Predicate.IsTrue test) {
      return world -> ((Value.Chance) world.value(test.column())).probability() == 1;
    } else if (predicate instanceof Predicate.Compare compare) {
      Function<World, Value> left = operand(compare.left());
      Function<World, Value> right = operand(compare.right());
      return world -> admits(compare.operator(), order(left.apply(world), right.apply(world)));
    } else if (predicate instanceof Predicate.In in) {
      Set<Value> values = new HashSet<>(in.values());
      return world -> values.contains(world.value(in.column()));
    } else if (predicate instanceof Predicate.StartsWith like) {
      return world -> ((Value.Text) world.value(like.column())).text().startsWith(like.prefix());
    } else if (predicate instanceof Predicate.Not not) {
      Condition operand = of(not.operand());
      return world -> !operand.holds(world);
    } else if (predicate instanceof Predicate.And and) {
      Condition left = of(and.left());
      Condition right = of(and.right());
      return world -> left.holds(world) && right.holds(world);
    } else if (predicate instanceof Predicate.Or or) {
      Condition left = of(or.left());
      Condition right = of(or.right());
      return world -> left.holds(world) || right.holds(world);
    }
    return world -> true;
  }

  private static Function<World, Value> operand(Predicate.Operand operand) {
    if (operand instanceof Predicate.ColumnRef reference) {
      return world -> world.value(reference.column());
    }
    Value value = ((Predicate.Literal) operand).value();
    return world -> value;
  }

  private static int order(Value left, Value right) {
    return left instanceof Value.Int number
        ? Long.compare(number.number(), ((Value.Int) right).number())
        : ((Value.Text) left).text().compareTo(((Value.Text) right).text());
  }

  private static boolean admits(Predicate.Operator operator, int order) {
    return switch (operator) {
      case EQUAL -> order == 0;
      case NOT_EQUAL -> order != 0;
      case LESS -> order < 0;
      case LESS_OR_EQUAL -> order <= 0;
      case GREATER -> order > 0;
      case GREATER_OR_EQUAL -> order >= 0;
    };
  }
}
