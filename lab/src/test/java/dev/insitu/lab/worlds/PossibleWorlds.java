package dev.insitu.lab.worlds;

import dev.insitu.lab.traffic.RandomTableRules;
import dev.insitu.reference.Lists;
import dev.insitu.rules.Event;
import dev.insitu.rules.Join;
import dev.insitu.rules.ListTest;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Row;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Schema;
import dev.insitu.rules.TableSchema;
import dev.insitu.rules.Value;
import java.util.ArrayList;
import java.util.Comparator;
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
    List<Predicate> predicates;
    if (rule.body() instanceof Rule.Having having) {
      predicates = List.of(having.where());
    } else if (rule.body() instanceof Rule.Compound compound) {
      predicates = List.of(compound.where());
    } else if (rule.body() instanceof Rule.Judged judged) {
      predicates = judged.exact().relevance();
    } else {
      List<Rule.Step> steps =
          rule.body() instanceof Rule.Sequence sequence
              ? sequence.steps()
              : ((Rule.Pattern) rule.body()).steps();
      predicates = steps.stream().map(Rule.Step::predicate).toList();
    }
    return rule.covers(event.site())
        && rule.key().parts().stream()
            .noneMatch(part -> Scalars.read(part.value(), event).equals(Value.ABSENT))
        && settle(rule, event).stream()
            .anyMatch(way -> predicates.stream().anyMatch(test -> holds(test, way.event())));
  }

  static double probability(Rule rule, List<Event> events) {
    return probability(
        rule.body() instanceof Rule.Judged judged
            ? JudgedMeaning.of(rule, judged)
            : world -> holds(rule, world),
        events.stream().map(event -> settle(rule, event)).toList(),
        new ArrayList<>());
  }

  private static double probability(
      java.util.function.Predicate<List<Event>> rule, List<List<Settled>> ways, List<Event> world) {
    if (world.size() == ways.size()) {
      return rule.test(world) ? 1 : 0;
    }
    double total = 0;
    for (Settled way : ways.get(world.size())) {
      world.add(way.event());
      total += way.weight() * probability(rule, ways, world);
      world.remove(world.size() - 1);
    }
    return total;
  }

  /** The lists are asked again in each world, whatever answers the event carries. */
  private static List<Settled> settle(Rule rule, Event event) {
    List<Settled> ways = settle(event);
    for (int position = 0; position < rule.stream().columns().size(); position++) {
      ListTest test = rule.stream().columns().get(position).test();
      for (Settled way : test == null ? List.<Settled>of() : ways) {
        Join join = rule.stream().join();
        Schema own = join == null ? rule.stream() : join.sourceOf(event).orElseThrow();
        if (join != null && !rule.stream().columns().get(position).name().startsWith(own.name())) {
          continue;
        }
        Value tested =
            read(test.operand(), join == null ? way.event() : join.eventOf(own, way.event()));
        if (test.table() != null) {
          String key = TableSchema.entryOf(tested);
          way.event().values().set(position, key == null ? Value.ABSENT : lookUp(test, key));
          continue;
        }
        boolean passes = tested instanceof Value.Text text && passes(test, text.text());
        way.event()
            .values()
            .set(position, tested.equals(Value.ABSENT) ? tested : new Value.Int(passes ? 1 : 0));
      }
    }
    return ways;
  }

  static Value lookUp(ListTest test, String key) {
    Lists.Rows rows = RandomTableRules.CONTENTS.tables().get(test.list());
    return rows.byKey().keySet().stream()
        .filter(test.prefix() ? key::startsWith : key::equals)
        .max(Comparator.naturalOrder())
        .map(entry -> rows.byKey().get(entry).get(rows.table().columns().indexOf(test.field())))
        .orElse(Value.ABSENT);
  }

  static boolean passes(ListTest test, String text) {
    return RandomTableRules.CONTENTS.keysOf(test.list()).stream()
        .anyMatch(test.prefix() ? text::startsWith : text::equals);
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
    if (rule.body() instanceof Rule.Compound compound) {
      return holds(compound.goal(), passing(compound.where(), world));
    }
    if (rule.body() instanceof Rule.Sequence sequence) {
      List<List<Event>> candidates =
          sequence.steps().stream().map(step -> passing(step.predicate(), world)).toList();
      return matches(sequence, candidates, new ArrayList<>());
    }
    return matches(((Rule.Pattern) rule.body()).steps(), world, Long.MIN_VALUE);
  }

  private static List<Event> passing(Predicate predicate, List<Event> world) {
    return world.stream().filter(event -> holds(predicate, event)).toList();
  }

  private static boolean holds(Rule.Goal goal, List<Event> events) {
    if (goal instanceof Rule.Bound bound) {
      return total(bound.demand(), passing(bound.filter(), events)) >= bound.demand().atLeast();
    }
    Rule.Junction junction = (Rule.Junction) goal;
    long holding = junction.parts().stream().filter(part -> holds(part, events)).count();
    return holding >= (junction.needsAll() ? junction.parts().size() : 1);
  }

  private static long total(Rule.Demand demand, List<Event> events) {
    return switch (demand.aggregate()) {
      case COUNT -> events.size();
      case COUNT_DISTINCT -> present(demand, events).distinct().count();
      case SUM -> present(demand, events).mapToLong(value -> ((Value.Int) value).number()).sum();
    };
  }

  private static Stream<Value> present(Rule.Demand demand, List<Event> events) {
    return events.stream().map(e -> read(demand.value(), e)).filter(v -> !v.equals(Value.ABSENT));
  }

  private static boolean matches(List<Rule.Step> steps, List<Event> world, long afterMs) {
    return steps.isEmpty()
        || world.stream()
            .filter(event -> event.time() > afterMs && holds(steps.get(0).predicate(), event))
            .anyMatch(event -> matches(steps.subList(1, steps.size()), world, event.time()));
  }

  /**
   * Tries every candidate for the next step, given the events that were chosen for those before it.
   */
  private static boolean matches(
      Rule.Sequence pattern, List<List<Event>> candidates, List<Event> chosen) {
    int step = chosen.size();
    if (step == candidates.size()) {
      return true;
    }
    int stageStart = 0;
    for (int stage = 0; stageStart + pattern.stages().get(stage).size() <= step; stage++) {
      stageStart += pattern.stages().get(stage).size();
    }
    for (Event event : candidates.get(step)) {
      boolean fits = true;
      for (int other = 0; other < step; other++) {
        long gapMs = event.time() - chosen.get(other).time();
        fits &= other < stageStart ? gapMs > 0 : gapMs != 0;
      }
      for (Rule.Link link : pattern.links()) {
        if (fits && link.step() == step) {
          fits = holds(link.test(), new Row.Pair(event, chosen.get(link.earlier())));
        }
      }
      chosen.add(event);
      if (fits && matches(pattern, candidates, chosen)) {
        return true;
      }
      chosen.remove(step);
    }
    return false;
  }

  static boolean holds(Predicate predicate, Row event) {
    if (isUnknown(predicate, event)) {
      return false;
    } else if (predicate instanceof Predicate.IsNull test) {
      return read(test.operand(), event).equals(Value.ABSENT);
    } else if (predicate instanceof Predicate.IsTrue test) {
      return read(test.column(), event).equals(new Value.Chance(1));
    } else if (predicate instanceof Predicate.Compare compare) {
      return holds(compare, event);
    } else if (predicate instanceof Predicate.In in) {
      return in.values().contains(read(in.operand(), event));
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

  private static boolean fails(Predicate predicate, Row event) {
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
  private static boolean isUnknown(Predicate predicate, Row event) {
    List<Value> tested = List.of();
    if (predicate instanceof Predicate.IsTrue test) {
      tested = List.of(read(test.column(), event));
    } else if (predicate instanceof Predicate.Compare compare) {
      tested = List.of(read(compare.left(), event), read(compare.right(), event));
    } else if (predicate instanceof Predicate.In in) {
      tested = List.of(read(in.operand(), event));
    } else if (predicate instanceof Predicate.StartsWith like) {
      tested = List.of(read(like.column(), event));
    }
    return tested.contains(Value.ABSENT);
  }

  private static boolean holds(Predicate.Compare compare, Row event) {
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
        : Scalars.isLess(left, right);
  }

  private static Value read(int column, Row event) {
    return event.value(column);
  }

  private static Value read(Predicate.Operand operand, Row event) {
    return Scalars.read(operand, event);
  }
}
