package dev.insitu.lab.traffic;

import dev.insitu.rules.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Random rules that use the core of the language, and events for them. Columns have few values and
 * bounds are low, so that a handful of events of one key is often a hit.
 */
public sealed class RandomRules permits RandomExtendedRules {
  /** Rules are partitioned by {@code subject} or {@code account}, which go together. */
  public static final String SCHEMA_TEXT =
      """
      CREATE STREAM things (
        subject TEXT, account INT, label TEXT, amount INT, seconds INT,
        risky UNCERTAIN BOOLEAN, remote UNCERTAIN BOOLEAN, kind UNCERTAIN TEXT, size UNCERTAIN INT
      );
      """;

  private static final List<String> TEXTS = List.of("a", "ab", "b", "ba");
  private static final int NUMBERS = 4;

  final SplittableRandom random;
  private final List<String> sites;
  private final long withinMs;
  final boolean nullable;

  public RandomRules(SplittableRandom random, List<String> sites, long withinMs) {
    this(random, sites, withinMs, false);
  }

  /** With {@code nullable}, any value of an event may be missing, and rules may test for that. */
  public RandomRules(SplittableRandom random, List<String> sites, long withinMs, boolean nullable) {
    this.nullable = nullable;
    this.random = random;
    this.sites = List.copyOf(sites);
    this.withinMs = withinMs;
  }

  /** With {@code extended}, they are {@link RandomExtendedRules}, on a wider stream. */
  public static RandomRules of(
      SplittableRandom random, List<String> sites, long withinMs, boolean extended) {
    return extended
        ? new RandomExtendedRules(random, sites, withinMs, false)
        : new RandomRules(random, sites, withinMs);
  }

  /** A CREATE RULE statement on the stream of {@link #SCHEMA_TEXT}. */
  public String ruleText(String name) {
    return "CREATE RULE %s ON things%s\n%s WITHIN %s MILLISECONDS\n%s\nWITH PROBABILITY >= %s%s%s;\n"
        .formatted(
            name,
            oneIn(6) ? " AT SITES (" + several(sites.size() + 1, ", ", this::site) + ")" : "",
            key(),
            withinMs,
            oneIn(3) ? pattern() : having(),
            oneOf("0.01", "0.2", "0.5", "0.51", "0.8", "0.95", "1"),
            oneIn(2) ? " QUIET " + (1 + random.nextLong(2 * withinMs)) + " MILLISECONDS" : "",
            oneIn(6) ? " WAIT FOR ALL SITES" : "");
  }

  /** The values of one event of the given key. */
  public List<Value> eventValues(int key) {
    return Stream.of(
            new Value.Text("k" + key),
            new Value.Int(key),
            new Value.Text(oneOf(TEXTS)),
            new Value.Int(random.nextInt(NUMBERS)),
            new Value.Int(random.nextInt(oneIn(2) ? 100 : 1000)),
            chance(),
            chance(),
            choice(TEXTS.size(), i -> new Value.Text(TEXTS.get(i))),
            choice(NUMBERS, Value.Int::new))
        .map(value -> nullable && oneIn(5) ? Value.ABSENT : value)
        .toList();
  }

  /** The stream that the rules are on. */
  public String schemaText() {
    return SCHEMA_TEXT;
  }

  String key() {
    return "PARTITION BY " + oneOf("subject", "subject", "account");
  }

  String having() {
    List<String> demands = new ArrayList<>();
    if (oneIn(2)) {
      demands.add(demand("COUNT(DISTINCT " + oneOf("site", "site", "label", "amount") + ")", 3));
    }
    for (int more = random.nextInt(demands.isEmpty() ? 1 : 0, 3); more > 0; more--) {
      demands.add(
          random.nextInt(demands.size() + 1),
          switch (random.nextInt(4)) {
            case 0 -> demand("COUNT(*)", 4);
            case 1 -> demand("SUM(amount)", 6);
            case 2 -> demand("SUM(size)", 6);
            default -> demand("SUM(seconds)", 1200);
          });
    }
    return (oneIn(8) ? "" : "WHERE " + predicate(2) + " ")
        + "HAVING "
        + String.join(" AND ", demands);
  }

  private String demand(String aggregate, int below) {
    return aggregate + oneOf(" > ", " >= ") + random.nextInt(below);
  }

  String pattern() {
    List<String> steps =
        Stream.generate(() -> oneOf("x", "y", "z")).limit(random.nextInt(1, 5)).toList();
    return "PATTERN (%s) DEFINE %s"
        .formatted(
            String.join(" ", steps),
            steps.stream()
                .distinct()
                .map(step -> step + " AS " + predicate(2))
                .collect(Collectors.joining(", ")));
  }

  String predicate(int depth) {
    if (depth == 0 || oneIn(3)) {
      return test();
    }
    String joined = several(3, oneOf(" AND ", " OR ", " OR "), () -> predicate(depth - 1));
    return (oneIn(4) ? "NOT (" : "(") + joined + ")";
  }

  String test() {
    String flag = oneOf("risky", "remote");
    String number = oneOf("size", "size", "amount");
    String text = oneOf("kind", "kind", "label");
    String order = oneOf(" = ", " <> ", " < ", " <= ", " > ", " >= ");
    String not = oneIn(3) ? " NOT" : "";
    if (nullable && oneIn(6)) {
      return oneOf(flag, number, text) + " IS" + not + " NULL";
    }
    return switch (random.nextInt(12)) {
      case 0 -> flag + oneOf(" = ", " != ") + oneOf("TRUE", "FALSE", "remote");
      case 1, 2 -> number + order + numberLiteral();
      case 3 -> number + order + oneOf("size", "amount");
      case 4 -> text + order + oneOf(textLiteral(), "label");
      case 5 -> number + not + " IN (" + several(3, ", ", this::numberLiteral) + ")";
      case 6 -> text + not + " IN (" + several(3, ", ", this::textLiteral) + ")";
      case 7 -> text + not + " LIKE '" + oneOf(TEXTS) + "%'";
      case 8 -> "site <> " + site();
      default -> (oneIn(4) ? "NOT " : "") + flag;
    };
  }

  private String numberLiteral() {
    return Integer.toString(random.nextInt(NUMBERS));
  }

  private String textLiteral() {
    return "'" + oneOf(TEXTS) + "'";
  }

  private String site() {
    return "'" + oneOf(sites) + "'";
  }

  private Value chance() {
    return new Value.Chance(
        switch (random.nextInt(8)) {
          case 0 -> 0;
          case 1, 2 -> 1;
          case 3 -> random.nextDouble(0.002);
          case 4, 5 -> random.nextDouble();
          default -> random.nextDouble(0.8, 1);
        });
  }

  private Value choice(int domain, IntFunction<Value> valueAt) {
    int first = random.nextInt(domain);
    if (oneIn(2)) {
      return valueAt.apply(first);
    }
    List<Value.Outcome> outcomes = new ArrayList<>();
    double left = 1;
    for (int i = random.nextInt(1, 3); i >= 0; i--) {
      double probability = i == 0 ? left : left * random.nextDouble();
      outcomes.add(new Value.Outcome(valueAt.apply((first + i) % domain), probability));
      left -= probability;
    }
    return new Value.Choice(List.copyOf(outcomes));
  }

  String several(int most, String separator, Supplier<String> part) {
    return Stream.generate(part)
        .limit(random.nextInt(2, most + 1))
        .collect(Collectors.joining(separator));
  }

  boolean oneIn(int odds) {
    return random.nextInt(odds) == 0;
  }

  String oneOf(String... choices) {
    return oneOf(List.of(choices));
  }

  private String oneOf(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
