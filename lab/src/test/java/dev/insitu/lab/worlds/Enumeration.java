package dev.insitu.lab.worlds;

import dev.insitu.rules.Event;
import dev.insitu.rules.PartitionKey;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Rule.Aggregate;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** A random rule, and its probability by trying every possible world of a whole window. */
final class Enumeration {
  private static final Schema SCHEMA =
      new Schema(
          "things",
          List.of(
              new Schema.Column("key", Schema.Type.INT),
              new Schema.Column("tag", Schema.Type.TEXT),
              new Schema.Column("flag", Schema.Type.UNCERTAIN_BOOLEAN),
              new Schema.Column("size", Schema.Type.UNCERTAIN_INT)));

  private record Row(long time, String site, String tag, boolean flag, long size) {}

  /** One test twice: as the rule's model has it, and in plain Java. */
  private record Test(Predicate model, java.util.function.Predicate<Row> code) {}

  final Rule rule;
  private final List<Test> tests = new ArrayList<>();

  Enumeration(Random random) {
    boolean pattern = random.nextInt(3) == 0;
    Stream.generate(() -> test(random, 2))
        .limit(pattern ? 1 + random.nextInt(3) : 1)
        .forEach(tests::add);
    Rule.Body body =
        pattern
            ? new Rule.Pattern(tests.stream().map(it -> new Rule.Step("step", it.model)).toList())
            : new Rule.Having(tests.get(0).model, demands(random));
    List<String> sites = random.nextInt(4) == 0 ? List.of("s0", "s1") : List.of();
    double threshold = random.nextDouble(0.05, 0.95);
    long quietMs = random.nextBoolean() ? 1 : 15;
    rule =
        new Rule(
            "rule",
            SCHEMA,
            sites,
            PartitionKey.of(SCHEMA, 0),
            20,
            body,
            threshold,
            quietMs,
            false,
            "");
  }

  static List<Event> events(Random random, int count, int spanMs, int keys) {
    List<Event> events = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      double share = random.nextDouble();
      Value small = new Value.Int(random.nextInt(4));
      Value large = new Value.Int(4 + random.nextInt(4));
      Value either =
          new Value.Choice(
              List.of(new Value.Outcome(small, share), new Value.Outcome(large, 1 - share)));
      double[] chances = {0, 1, 1e-5, random.nextDouble(), random.nextDouble()};
      List<Value> values =
          List.of(
              new Value.Int(random.nextInt(keys)),
              new Value.Text(List.of("ab", "ac", "b").get(random.nextInt(3))),
              new Value.Chance(chances[random.nextInt(chances.length)]),
              random.nextInt(4) == 0 ? small : either);
      events.add(new Event(random.nextInt(spanMs), "s" + random.nextInt(3), values));
    }
    return events;
  }

  double probability(List<Event> window) {
    return weigh(window.stream().filter(it -> rule.covers(it.site())).toList(), new ArrayList<>());
  }

  private double weigh(List<Event> window, List<Row> world) {
    if (world.size() == window.size()) {
      return holds(world) ? 1 : 0;
    }
    Event event = window.get(world.size());
    String tag = ((Value.Text) event.values().get(1)).text();
    double flagged = ((Value.Chance) event.values().get(2)).probability();
    List<Value.Outcome> sizes =
        event.values().get(3) instanceof Value.Choice choice
            ? choice.outcomes()
            : List.of(new Value.Outcome(event.values().get(3), 1));
    double total = 0;
    for (boolean flag : new boolean[] {false, true}) {
      for (Value.Outcome size : sizes) {
        world.add(
            new Row(event.time(), event.site(), tag, flag, ((Value.Int) size.value()).number()));
        total += (flag ? flagged : 1 - flagged) * size.probability() * weigh(window, world);
        world.remove(world.size() - 1);
      }
    }
    return total;
  }

  private boolean holds(List<Row> world) {
    if (rule.body() instanceof Rule.Having having) {
      List<Row> rows = world.stream().filter(tests.get(0).code).toList();
      return having.demands().stream().allMatch(it -> total(it, rows) >= it.atLeast());
    }
    return follows(world, 0, -1);
  }

  private boolean follows(List<Row> world, int step, long afterMs) {
    return step == tests.size()
        || world.stream()
            .filter(row -> row.time > afterMs && tests.get(step).code.test(row))
            .anyMatch(row -> follows(world, step + 1, row.time));
  }

  private static long total(Rule.Demand demand, List<Row> rows) {
    return switch (demand.aggregate()) {
      case COUNT -> rows.size();
      case SUM -> rows.stream().mapToLong(Row::size).sum();
      case COUNT_DISTINCT ->
          rows.stream()
              .map(demand.value().equals(new Predicate.ColumnRef(1)) ? Row::tag : Row::site)
              .distinct()
              .count();
    };
  }

  private static List<Rule.Demand> demands(Random random) {
    List<Rule.Demand> all =
        List.of(
            new Rule.Demand(Aggregate.COUNT, 0, random.nextInt(5)),
            new Rule.Demand(Aggregate.SUM, 3, random.nextInt(15)),
            new Rule.Demand(
                Aggregate.COUNT_DISTINCT,
                random.nextBoolean() ? 1 : Predicate.SITE,
                1 + random.nextInt(3)));
    int chosen = 1 + random.nextInt(7);
    return all.stream().filter(it -> (chosen >> all.indexOf(it) & 1) == 1).toList();
  }

  private static Test test(Random random, int depth) {
    int kind = random.nextInt(depth == 0 ? 5 : 9);
    long limit = random.nextInt(7);
    if (kind < 5) {
      Predicate.Operand size = new Predicate.ColumnRef(3);
      Predicate.Operand literal = new Predicate.Literal(new Value.Int(limit));
      return switch (kind) {
        case 0 ->
            new Test(
                new Predicate.Compare(size, Predicate.Operator.GREATER, literal),
                row -> row.size > limit);
        case 1 -> new Test(new Predicate.StartsWith(1, "a"), row -> row.tag.startsWith("a"));
        case 2 ->
            new Test(
                new Predicate.In(Predicate.SITE, List.of(new Value.Text("s1"))),
                row -> row.site.equals("s1"));
        default -> new Test(new Predicate.IsTrue(2), Row::flag);
      };
    }
    Test left = test(random, depth - 1);
    Test right = test(random, depth - 1);
    return switch (kind) {
      case 5 -> new Test(new Predicate.Not(left.model), left.code.negate());
      case 6 -> new Test(new Predicate.And(left.model, right.model), left.code.and(right.code));
      default -> new Test(new Predicate.Or(left.model, right.model), left.code.or(right.code));
    };
  }
}
