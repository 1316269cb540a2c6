package dev.insitu.lab.worlds;

import dev.insitu.rules.Event;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** What a rule means, written out with no thought of speed: every world is visited. */
final class PossibleWorlds {
  /** An event with nothing uncertain left. */
  private record Settled(Event event, double weight) {}

  private PossibleWorlds() {}

  static long count(Event event) {
    return settle(event).size();
  }

  static boolean isRelevant(Rule rule, Event event) {
    List<Predicate> predicates =
        rule.body() instanceof Rule.Having having
            ? List.of(having.where())
            : ((Rule.Pattern) rule.body()).steps().stream().map(Rule.Step::predicate).toList();
    return rule.covers(event.site())
        && !read(rule.keyColumn(), event).equals(Value.ABSENT)
        && settle(event).stream()
            .anyMatch(way -> predicates.stream().anyMatch(test -> holds(test, way.event())));
  }

  static double probability(Rule rule, List<Event> events) {
    return probability(
        rule, events.stream().map(PossibleWorlds::settle).toList(), new ArrayList<>());
  }

  private static double probability(Rule rule, List<List<Settled>> ways, List<Event> world) {
    if (world.size() == ways.size()) {
      return holds(rule, world) ? 1 : 0;
    }
    double total = 0;
    for (Settled way : ways.get(world.size())) {
      world.add(way.event());
      total += way.weight() * probability(rule, ways, world);
      world.remove(world.size() - 1);
    }
    return total;
  }

  private static List<Settled> settle(Event event) {
    List<Settled> ways = List.of(new Settled(new Event(event.time(), event.site(), List.of()), 1));
    for (Value value : event.values()) {
      List<Settled> longer = new ArrayList<>();
      for (Settled way : ways) {
        for (Value.Outcome outcome : outcomes(value)) {
          if (outcome.probability() > 0) {
            List<Value> values = new ArrayList<>(way.event().values());
            values.add(outcome.value());
            Event settled = new Event(event.time(), event.site(), values);
            longer.add(new Settled(settled, way.weight() * outcome.probability()));
          }
        }
      }
      ways = longer;
    }
    return ways;
  }

  private static List<Value.Outcome> outcomes(Value value) {
    if (value instanceof Value.Chance chance) {
      return List.of(
          new Value.Outcome(new Value.Chance(1), chance.probability()),
          new Value.Outcome(new Value.Chance(0), 1 - chance.probability()));
    }
    return value instanceof Value.Choice choice
        ? choice.outcomes()
        : List.of(new Value.Outcome(value, 1));
  }

  private static boolean holds(Rule rule, List<Event> world) {
    if (rule.body() instanceof Rule.Having having) {
      List<Event> kept = world.stream().filter(event -> holds(having.where(), event)).toList();
      return having.demands().stream().allMatch(demand -> total(demand, kept) >= demand.atLeast());
    }
    return matches(((Rule.Pattern) rule.body()).steps(), world, Long.MIN_VALUE);
  }

  private static long total(Rule.Demand demand, List<Event> events) {
    return switch (demand.aggregate()) {
      case COUNT -> events.size();
      case COUNT_DISTINCT -> present(demand, events).distinct().count();
      case SUM -> present(demand, events).mapToLong(value -> ((Value.Int) value).number()).sum();
    };
  }

  private static Stream<Value> present(Rule.Demand demand, List<Event> events) {
    return events.stream().map(e -> read(demand.column(), e)).filter(v -> !v.equals(Value.ABSENT));
  }

  private static boolean matches(List<Rule.Step> steps, List<Event> world, long afterMs) {
    return steps.isEmpty()
        || world.stream()
            .filter(event -> event.time() > afterMs && holds(steps.get(0).predicate(), event))
            .anyMatch(event -> matches(steps.subList(1, steps.size()), world, event.time()));
  }

  private static boolean holds(Predicate predicate, Event event) {
    if (isUnknown(predicate, event)) {
      return false;
    } else if (predicate instanceof Predicate.IsNull test) {
      return read(test.column(), event).equals(Value.ABSENT);
    } else if (predicate instanceof Predicate.IsTrue test) {
      return read(test.column(), event).equals(new Value.Chance(1));
    } else if (predicate instanceof Predicate.Compare compare) {
      return holds(compare, event);
    } else if (predicate instanceof Predicate.In in) {
      return in.values().contains(read(in.column(), event));
    } else if (predicate instanceof Predicate.StartsWith like) {
      return ((Value.Text) read(like.column(), event)).text().startsWith(like.prefix());
    } else if (predicate instanceof Predicate.Not not) {
      return fails(not.operand(), event);
    } else if (predicate instanceof Predicate.And and) {
      return holds(and.left(), event) && holds(and.right(), event);
    } else if (predicate instanceof Predicate.Or or) {
      return holds(or.left(), event) || holds(or.right(), event);
    }
    return true;
  }

  private static boolean fails(Predicate predicate, Event event) {
    if (predicate instanceof Predicate.Not not) {
      return holds(not.operand(), event);
    } else if (predicate instanceof Predicate.And and) {
      return fails(and.left(), event) || fails(and.right(), event);
    } else if (predicate instanceof Predicate.Or or) {
      return fails(or.left(), event) && fails(or.right(), event);
    }
    return !isUnknown(predicate, event) && !holds(predicate, event);
  }

  /** Whether this is a single test of a missing value. */
  private static boolean isUnknown(Predicate predicate, Event event) {
    List<Value> tested = List.of();
    if (predicate instanceof Predicate.IsTrue test) {
      tested = List.of(read(test.column(), event));
    } else if (predicate instanceof Predicate.Compare compare) {
      tested = List.of(read(compare.left(), event), read(compare.right(), event));
    } else if (predicate instanceof Predicate.In in) {
      tested = List.of(read(in.column(), event));
    } else if (predicate instanceof Predicate.StartsWith like) {
      tested = List.of(read(like.column(), event));
    }
    return tested.contains(Value.ABSENT);
  }

  private static boolean holds(Predicate.Compare compare, Event event) {
    Value left = read(compare.left(), event);
    Value right = read(compare.right(), event);
    return switch (compare.operator()) {
      case EQUAL -> left.equals(right);
      case NOT_EQUAL -> !left.equals(right);
      case LESS -> isLess(left, right);
      case LESS_OR_EQUAL -> !isLess(right, left);
      case GREATER -> isLess(right, left);
      case GREATER_OR_EQUAL -> !isLess(left, right);
    };
  }

  private static boolean isLess(Value left, Value right) {
    return left instanceof Value.Text text
        ? text.text().compareTo(((Value.Text) right).text()) < 0
        : ((Value.Int) left).number() < ((Value.Int) right).number();
  }

  private static Value read(Predicate.Operand operand, Event event) {
    return operand instanceof Predicate.ColumnRef reference
        ? read(reference.column(), event)
        : ((Predicate.Literal) operand).value();
  }

  private static Value read(int column, Event event) {
    return column == Predicate.SITE ? new Value.Text(event.site()) : event.values().get(column);
  }
}
