package dev.insitu.lab.worlds;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.insitu.rules.Event;
import dev.insitu.rules.Exact;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Row;
import dev.insitu.rules.Rule;
import dev.insitu.rules.RuleException;
import dev.insitu.rules.ScalarFunction;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import net.jqwik.api.Assume;

/**
 * What a {@link Rule.Judged} body means in one world. A HAVING is taken from the rule's text, so
 * that nothing of its rewriting for the evaluators is trusted.
 */
final class JudgedMeaning {
  private static final Pattern HAVING =
      Pattern.compile("MILLISECONDS\n(?:WHERE (.*) )?HAVING (.*)\n");
  private static final Pattern AGGREGATE =
      Pattern.compile("\\b(COUNT|SUM|AVG|MIN|MAX)\\((DISTINCT )?");
  private static final String FILTER = " FILTER (WHERE ";

  private record Aggregate(
      String function, boolean distinct, Predicate filter, Predicate.Operand value) {}

  private JudgedMeaning() {}

  static java.util.function.Predicate<List<Event>> of(Rule rule, Rule.Judged body) {
    if (body.exact() instanceof Exact.Steps steps) {
      return world -> matches(steps, world, new ArrayList<>());
    }
    Matcher having = HAVING.matcher(rule.text());
    assertThat(having.find()).isTrue();
    Predicate where = parse(having.group(1) == null ? "TRUE" : having.group(1), rule.stream());
    List<Aggregate> aggregates = new ArrayList<>();
    List<Schema.Column> columns = new ArrayList<>();
    String test = having.group(2);
    for (Matcher call; (call = AGGREGATE.matcher(test)).find(); ) {
      int end = closing(test, call.end());
      String value = test.substring(call.end(), end++);
      String filter = "TRUE";
      if (test.startsWith(FILTER, end)) {
        filter = test.substring(end + FILTER.length(), closing(test, end + FILTER.length()));
        end += FILTER.length() + filter.length() + 1;
      }
      Predicate.Operand operand =
          ((Predicate.IsNull)
                  parse((value.equals("*") ? "time" : value) + " IS NULL", rule.stream()))
              .operand();
      aggregates.add(
          new Aggregate(
              call.group(1),
              call.group(2) != null,
              new Predicate.And(where, parse(filter, rule.stream())),
              operand));
      String name = "total" + columns.size();
      columns.add(
          new Schema.Column(
              name,
              call.group(1).startsWith("M") && isText(value, rule.stream())
                  ? Schema.Type.TEXT
                  : Schema.Type.INT));
      test = test.substring(0, call.start()) + name + test.substring(end);
    }
    Predicate onTotals = parse(test, new Schema("totals", columns));
    return world ->
        PossibleWorlds.holds(
            onTotals, column -> total(aggregates.get(column), world, rule.settles()));
  }

  private static int closing(String text, int from) {
    int at = from;
    for (int depth = 0; depth > 0 || text.charAt(at) != ')'; at++) {
      depth += text.charAt(at) == '(' ? 1 : text.charAt(at) == ')' ? -1 : 0;
    }
    return at;
  }

  private static Predicate parse(String test, Schema stream) {
    String rule =
        "CREATE RULE r ON %s WITHIN 1 SECOND WHERE %s HAVING COUNT(*) > 0 WITH PROBABILITY >= 1";
    try {
      return ((Rule.Having)
              Script.parseRule(rule.formatted(stream.name(), test), List.of(stream)).body())
          .where();
    } catch (RuleException refusal) {
      // As a WHERE, an expression can cost more than it does in its own rule.
      Assume.that(!refusal.isTooCostly());
      throw refusal;
    }
  }

  private static boolean isText(String value, Schema stream) {
    return !(catchThrowable(() -> parse(value + " = ''", stream)) instanceof RuleException);
  }

  private static Value total(Aggregate aggregate, List<Event> world, boolean signed) {
    List<Value> values =
        world.stream()
            .filter(event -> PossibleWorlds.holds(aggregate.filter(), event))
            .map(event -> Scalars.read(aggregate.value(), event))
            .filter(value -> !value.equals(Value.ABSENT))
            .toList();
    Value zero = new Value.Int(0);
    Supplier<Value> sum =
        () ->
            values.stream()
                .filter(it -> signed || Scalars.isLess(zero, it))
                .reduce(zero, (x, y) -> apply(ScalarFunction.ADD, x, y));
    return switch (aggregate.function()) {
      case "COUNT" ->
          new Value.Int(aggregate.distinct() ? Set.copyOf(values).size() : values.size());
      case "SUM" -> sum.get();
      case "AVG" -> apply(ScalarFunction.DIVIDE, sum.get(), new Value.Int(values.size()));
      default ->
          values.stream()
              .reduce((x, y) -> isLess(x, y) == aggregate.function().equals("MIN") ? x : y)
              .orElse(Value.ABSENT);
    };
  }

  private static boolean isLess(Value x, Value y) {
    return x instanceof Value.Text text
        ? text.text().compareTo(((Value.Text) y).text()) < 0
        : Scalars.isLess(x, y);
  }

  private static Value apply(ScalarFunction function, Value x, Value y) {
    return Scalars.read(
        new Predicate.Call(function, List.of(new Predicate.Literal(x), new Predicate.Literal(y))),
        column -> Value.ABSENT);
  }

  /** Tries every event for the next step, given those that were chosen for the steps before it. */
  private static boolean matches(Exact.Steps body, List<Event> world, List<Event> chosen) {
    List<Rule.Step> steps = body.sequence().steps();
    if (chosen.size() == steps.size()) {
      return isMatch(body, world, chosen);
    }
    for (Event event : world) {
      if (chosen.stream().noneMatch(it -> it.time() == event.time())
          && PossibleWorlds.holds(steps.get(chosen.size()).predicate(), event)
          && matches(body, world, Stream.concat(chosen.stream(), Stream.of(event)).toList())) {
        return true;
      }
    }
    return false;
  }

  private static boolean isMatch(Exact.Steps body, List<Event> world, List<Event> chosen) {
    List<Long> times = new ArrayList<>();
    List<Integer> stageStarts = new ArrayList<>(List.of(0));
    for (List<Rule.Step> stage : body.sequence().stages()) {
      times.addAll(
          chosen.subList(times.size(), times.size() + stage.size()).stream()
              .map(Event::time)
              .sorted()
              .toList());
      stageStarts.add(times.size());
    }
    boolean holds = times.equals(times.stream().sorted().toList());
    for (Rule.Link link : body.sequence().links()) {
      holds &=
          PossibleWorlds.holds(
              link.test(), new Row.Pair(chosen.get(link.step()), chosen.get(link.earlier())));
    }
    for (Event other : world) {
      holds &=
          !body.strict()
              || other.time() < times.get(0)
              || other.time() > times.get(times.size() - 1)
              || times.contains(other.time());
      for (Exact.Absence absence : body.absences()) {
        int next = stageStarts.get(absence.stage());
        boolean isLast = next == times.size();
        holds &= !isLast || other.time() >= times.get(0);
        holds &=
            !(other.time() > times.get(next - 1)
                && (isLast || other.time() < times.get(next))
                && PossibleWorlds.holds(absence.step().predicate(), other)
                && absence.link().stream()
                    .allMatch(
                        link ->
                            PossibleWorlds.holds(
                                link.test(), new Row.Pair(other, chosen.get(link.earlier())))));
      }
    }
    return holds;
  }
}
