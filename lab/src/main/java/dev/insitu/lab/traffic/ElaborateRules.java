package dev.insitu.lab.traffic;

import static dev.insitu.lab.traffic.CarrierRules.pick;

import java.util.List;
import java.util.SplittableRandom;

/** {@link CarrierRules} with computed keys, compound goals and comparisons between steps. */
final class ElaborateRules {
  private static final int KINDS = 12;

  private ElaborateRules() {}

  /** Every twelve numbers in a row give one rule of each kind. */
  static String text(String name, int number, SplittableRandom dice) {
    int minutes = pick(dice, List.of(5, 10, 15, 30));
    double strictness = dice.nextDouble(1, 2);
    int longCall = 300 * dice.nextInt(2, 6);
    int shortCall = dice.nextInt(2, 16);
    long several = Math.round(strictness * (6 + 0.7 * minutes));
    String within = " WITHIN " + minutes + " MINUTES ";
    String body =
        switch (number % KINDS) {
          case 0 -> "caller, callee" + within + "WHERE # HAVING COUNT(*) >= " + dice.nextInt(4, 9);
          case 1 ->
              "LEFT(callee, %d)%sWHERE # HAVING COUNT(DISTINCT caller) >= %d"
                  .formatted(dice.nextInt(9, 12), within, 10 * several);
          case 2 ->
              "caller, LEFT(callee, %d)%sWHERE duration <= %d HAVING COUNT(DISTINCT callee) >= %d"
                  .formatted(dice.nextInt(8, 12), within, shortCall, 20 + several);
          case 3 ->
              "caller WITHIN 5 MINUTES WHERE # HAVING COUNT(*) >= %d OR SUM(duration) > %d"
                  .formatted(dice.nextInt(8, 14), 100 * dice.nextInt(30, 45));
          case 4 ->
              "caller%sHAVING COUNT(*) FILTER (WHERE #) >= %d AND COUNT(*) FILTER (WHERE duration <= %d) >= %d"
                  .formatted(within, several, shortCall, dice.nextInt(2, 30));
          case 5 ->
              "caller%sHAVING MAX(duration) > %d AND COUNT(*) >= %d"
                  .formatted(within, 6 * longCall, 20 * several);
          case 6 ->
              "caller%sPATTERN (a b) DEFINE a AS duration <= %d, b AS # AND duration >= %d AND b.callee = a.callee"
                  .formatted(within, 3 * shortCall, longCall);
          case 7 ->
              "caller WITHIN %d SECONDS PATTERN (a b c d) DEFINE b AS b.site <> a.site, c AS c.site <> b.site, d AS d.site <> c.site"
                  .formatted(dice.nextInt(5, 30));
          case 8 ->
              "caller%sPATTERN (PERMUTE(a, b)) DEFINE a AS abroad AND duration <= %d, b AS premium AND duration >= %d"
                  .formatted(within, shortCall, longCall);
          case 9 ->
              "caller"
                  + within
                  + "PATTERN (a b) DEFINE a AS #, b AS # AND b.site <> a.site AND b.time < a.time + 1000 * a.duration";
          case 10 ->
              "caller%sPATTERN (a b) DEFINE b AS # AND duration >= %d AND b.duration > %d * a.duration"
                  .formatted(within, longCall, 20 * shortCall);
          default ->
              "caller WITHIN %d HOURS WHERE # HAVING COUNT(*) >= %d"
                  .formatted(dice.nextInt(2, 25), 30 + 2 * several);
        };
    return "CREATE RULE %s ON calls PARTITION BY %s%s QUIET 1 HOUR;"
        .formatted(
            name,
            body.replace("#", pick(dice, List.of("premium", "premium", "abroad"))),
            body.matches(".*(#|premium).*") ? " WITH PROBABILITY >= 0." + dice.nextInt(5, 10) : "");
  }
}
