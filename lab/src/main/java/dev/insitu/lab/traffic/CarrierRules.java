package dev.insitu.lab.traffic;

import dev.insitu.rules.Rule;
import dev.insitu.rules.Script;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Random rules of the kinds that a carrier's fraud desk writes, on {@link Traffic#CALLS}. Their
 * thresholds grow with their windows, so that ordinary phones seldom match. {@link RandomRules} is
 * for finding bugs instead: its rules use all of the language, and match often.
 */
public final class CarrierRules {
  private static final int KINDS = 12;

  private CarrierRules() {}

  /** The seed's first rules. Every twelve in a row have one of each kind. */
  public static List<Rule> of(long seed, int count) {
    SplittableRandom dice = new SplittableRandom(seed);
    int firstKind = dice.nextInt(KINDS);
    return IntStream.range(0, count)
        // Five and twelve have no common factor.
        .mapToObj(i -> text("rule_" + i, (firstKind + 5 * i) % KINDS, dice.split()))
        .map(text -> Script.parseRule(text, List.of(Traffic.CALLS)))
        .toList();
  }

  /** The same, but every other rule uses what goes beyond one total or a plain pattern. */
  public static List<Rule> ofWholeLanguage(long seed, int count) {
    SplittableRandom dice = new SplittableRandom(~seed);
    return Stream.concat(
            of(seed, count / 2).stream(),
            IntStream.range(count / 2, count)
                .mapToObj(
                    i ->
                        Script.parseRule(
                            ElaborateRules.text("rule_" + i, i, dice.split()),
                            List.of(Traffic.CALLS))))
        .toList();
  }

  /** The text of a rules file with these rules. */
  public static String file(List<Rule> rules) {
    String columns =
        Traffic.CALLS.columns().stream()
            .map(column -> column.name() + " " + column.type().name().replace('_', ' '))
            .collect(Collectors.joining(", "));
    return rules.stream()
        .map(rule -> rule.text().replaceFirst(";?\\s*$", ";\n"))
        .collect(Collectors.joining("", "CREATE STREAM calls (" + columns + ");\n", ""));
  }

  private static String text(String name, int kind, SplittableRandom dice) {
    int minutes = pick(dice, kind == 0 ? List.of(1, 2, 3, 5) : List.of(5, 10, 10, 15, 20, 30, 60));
    double strictness = dice.nextDouble(1, 2);
    String suspect = pick(dice, List.of("premium", "premium", "abroad"));
    String other = suspect.equals("premium") ? "abroad" : "premium";
    long manySeconds = Math.round(strictness * (30 + 1.5 * minutes)) * 100;
    String body =
        switch (kind) {
          case 0 -> "HAVING COUNT(DISTINCT site) >= " + dice.nextInt(6, 10);
          case 1 -> "HAVING COUNT(*) >= " + Math.round(strictness * 120 * minutes);
          case 2 ->
              "HAVING COUNT(DISTINCT callee) >= " + Math.round(strictness * (60 + 10 * minutes));
          case 3 ->
              "WHERE duration <= %d HAVING COUNT(DISTINCT callee) >= %d"
                  .formatted(dice.nextInt(1, 6), Math.round(strictness * (20 + minutes)));
          case 4 -> "WHERE %s HAVING SUM(duration) > %d".formatted(suspect, manySeconds);
          case 5 ->
              "WHERE %s HAVING COUNT(DISTINCT site) >= %d AND SUM(duration) > %d"
                  .formatted(suspect, dice.nextInt(2, 5), manySeconds / 2);
          case 6 ->
              "WHERE %s HAVING COUNT(*) >= %d"
                  .formatted(
                      pick(dice, List.of(suspect, "premium OR abroad")),
                      Math.round(strictness * (6 + 0.7 * minutes)));
          case 7 ->
              "WHERE %s AND %s HAVING COUNT(*) >= %d"
                  .formatted(
                      suspect,
                      pick(dice, List.of(other, "duration >= " + 300 * dice.nextInt(2, 7))),
                      dice.nextInt(2, 5));
          case 8 ->
              "PATTERN (probe %s) DEFINE probe AS %s AND duration <= %d, pump AS %s AND duration >= %d"
                  .formatted(
                      "pump ".repeat(dice.nextInt(2, 4)).strip(),
                      other,
                      dice.nextInt(3, 16),
                      suspect,
                      100 * dice.nextInt(4, 10));
          case 9 ->
              "WHERE %s HAVING COUNT(DISTINCT caller) >= %d"
                  .formatted(suspect, Math.round(strictness * 20 * minutes));
          case 10 -> "WHERE %s HAVING SUM(duration) > %d".formatted(suspect, 5 * manySeconds);
          default ->
              "WHERE duration >= %d HAVING COUNT(DISTINCT site) >= %d AND COUNT(*) >= %d"
                  .formatted(
                      300 * dice.nextInt(2, 5),
                      dice.nextInt(3, 5),
                      dice.nextInt(4, 8) + minutes / 6);
        };
    boolean certain = !body.contains("premium") && !body.contains("abroad");
    return String.format(
        Locale.ROOT,
        "CREATE RULE %s ON calls PARTITION BY %s WITHIN %d MINUTES %s"
            + " WITH PROBABILITY >= %.1f QUIET %d MINUTES;",
        name,
        kind == 9 || kind == 10 ? "callee" : "caller",
        minutes,
        body,
        certain ? 1 : dice.nextInt(5, 10) / 10.0,
        pick(dice, List.of(minutes, 60)));
  }

  static <T> T pick(SplittableRandom dice, List<T> choices) {
    return choices.get(dice.nextInt(choices.size()));
  }
}
