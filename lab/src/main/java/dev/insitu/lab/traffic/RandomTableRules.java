package dev.insitu.lab.traffic;

import dev.insitu.reference.Lists;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import dev.insitu.rules.TableSchema;
import dev.insitu.rules.Value;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Random rules that also look values up: by certain and uncertain keys, by prefixes and by other
 * lookups, and in keys, links and bounds for each key.
 */
public final class RandomTableRules extends RandomListRules {
  private static final String TABLES_TEXT =
      """
      CREATE TABLE plans (cap DECIMAL(6, 1) NULL, name TEXT PRIMARY KEY, weight INT, tier TEXT NULL, open BOOLEAN DEFAULT TRUE);
      CREATE TABLE grades (number INT PRIMARY KEY, cap INT NULL, tier TEXT);
      """;

  public static final List<TableSchema> TABLES = Script.parse(TABLES_TEXT).tables();

  /** First contents for all lists and tables. */
  public static final Lists CONTENTS = contents();

  public RandomTableRules(
      SplittableRandom random, List<String> sites, long withinMs, boolean nullable) {
    super(random, sites, withinMs, nullable);
  }

  private static Lists contents() {
    SplittableRandom random = new SplittableRandom(5);
    Map<String, Lists.Rows> tables = new TreeMap<>();
    TABLES.forEach(table -> tables.put(table.name(), rows(table, 0, random)));
    return new Lists(LISTS, tables);
  }

  /** Rows for most of the keys that events have, and so many further ones. */
  public static Lists.Rows rows(TableSchema table, int fillers, SplittableRandom random) {
    Map<String, List<Value>> rows = new TreeMap<>();
    Stream.concat(
            keysOf(table).stream().filter(key -> random.nextInt(5) > 0),
            IntStream.range(0, fillers).mapToObj(i -> Integer.toString(1_000_000 + 7 * i)))
        .forEach(key -> rows.put(key, row(table, key, random)));
    return new Lists.Rows(table, rows);
  }

  public static List<String> keysOf(TableSchema table) {
    return table.key().type() == Schema.Type.INT
        ? IntStream.range(0, 12).mapToObj(Integer::toString).toList()
        : List.of("a", "ab", "b", "ba", "k", "k0", "k1", "k2", "k3", "k7", "s0", "s1", "s2");
  }

  public static List<Value> row(TableSchema table, String key, SplittableRandom random) {
    return table.columns().stream()
        .map(column -> column.equals(table.key()) ? table.keyOf(key) : valueOf(column, random))
        .toList();
  }

  private static Value valueOf(Schema.Column column, SplittableRandom random) {
    if (!column.isRequired() && random.nextInt(8) == 0) {
      return column.whenMissing();
    }
    return switch (column.type()) {
      case TEXT -> new Value.Text(List.of("a", "ab", "b", "ba", "").get(random.nextInt(5)));
      case BOOLEAN -> new Value.Int(random.nextInt(2));
      default -> new Value.Int(random.nextInt(-1, 9) * (column.scale() > 0 ? 5 : 1));
    };
  }

  @Override
  public String schemaText() {
    return super.schemaText() + TABLES_TEXT;
  }

  @Override
  String key() {
    return oneIn(5)
        ? "PARTITION BY "
            + oneOf(
                "LOOKUP(grades.tier, account)",
                "LOOKUP_PREFIX(plans.name, subject)",
                "subject, LOOKUP(plans.cap, label)")
        : super.key();
  }

  @Override
  String link(String step, String earlier) {
    return oneIn(2)
        ? super.link(step, earlier)
        : oneOf(
                "LOOKUP(plans.weight, #.label) > LOOKUP(plans.cap, @.label)",
                "LOOKUP(grades.tier, @.amount) <> label")
            .replace("#", step)
            .replace("@", earlier);
  }

  @Override
  String test() {
    return switch (random.nextInt(8)) {
      case 0 -> lookup("plans.open");
      case 1 -> lookup("plans.tier") + " " + membership();
      case 2 ->
          lookup(oneOf("plans.cap", "grades.cap")) + oneOf(" IS NULL", " IS NOT NULL", " > amount");
      case 3 -> oneOf("label", "subject") + oneOf(" NOT", "") + " IN LIST plans";
      default -> super.test();
    };
  }

  @Override
  String number() {
    return oneIn(2) ? lookup(oneOf("plans.weight", "plans.cap", "grades.cap")) : super.number();
  }

  @Override
  String text() {
    return oneIn(2) ? lookup(oneOf("plans.tier", "plans.name", "grades.tier")) : super.text();
  }

  /** A count or a sum against a bound for each key. */
  String ownBound() {
    String added =
        oneOf(
            "SUM(price)",
            "SUM(" + number() + ")",
            "COUNT(*)",
            "SUM(amount - 1)",
            "SUM(price) + COUNT(*) / 2");
    String filter = " FILTER (WHERE " + predicate(0) + ")";
    String limit =
        oneOf("MAX(", "MAX(", "MAX(", "MIN(") + lookup(oneOf("plans.cap", "grades.cap")) + ")";
    return added
        + (added.endsWith(")") && oneIn(3) ? filter : "")
        + oneOf(" > ", " >= ", " > ", " = ", " < ")
        + oneOf("", "", "0.8 * ", "2 + ", "-1.5 + 2 * ", "3 - ")
        + limit
        + (oneIn(4) ? filter : "");
  }

  private String lookup(String field) {
    if (field.startsWith("grades")) {
      return "LOOKUP(%s, %s)"
          .formatted(field, oneOf("account", "amount", certain ? "price" : "size"));
    }
    String key =
        oneOf(
            "label",
            "subject",
            "subject",
            "site",
            "LOOKUP(grades.tier, amount)",
            certain ? "label" : oneOf("kind", "LOOKUP(grades.tier, size)"));
    return "%s(%s, %s)".formatted(oneOf("LOOKUP", "LOOKUP_PREFIX"), field, key);
  }
}
