package dev.insitu.lab.traffic;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;

/** Random rules that also use lists, CASE, COALESCE and LENGTH. */
public sealed class RandomListRules extends RandomExtendedRules permits RandomTableRules {
  /** Contents for the two lists, which split the texts of random events in different ways. */
  public static final Map<String, Set<String>> LISTS =
      Map.of("hot", Set.of("a", "ba", "k1", "s1"), "cold", Set.of("ab", "b", "k", "s2"));

  /** Whether the test that is being drawn is part of a CASE. */
  private boolean nested;

  public RandomListRules(
      SplittableRandom random, List<String> sites, long withinMs, boolean nullable) {
    super(random, sites, withinMs, nullable);
  }

  @Override
  public String schemaText() {
    return super.schemaText() + "CREATE LIST hot; CREATE LIST cold;\n";
  }

  @Override
  String key() {
    return oneIn(8)
        ? "PARTITION BY subject, CASE WHEN label IN LIST hot THEN 'in' ELSE 'out' END"
        : super.key();
  }

  @Override
  String link(String step, String earlier) {
    return oneIn(2)
        ? super.link(step, earlier)
        : "(%s.label %s OR %s.label %s)".formatted(earlier, membership(), step, membership());
  }

  @Override
  String test() {
    if (oneIn(3)) {
      return !certain && oneIn(4)
          ? oneOf(
              "COALESCE(risky, prepaid, TRUE)",
              "CASE risky WHEN remote THEN prepaid ELSE remote END")
          : super.test();
    }
    String text = super.text();
    String doubt = certain ? "prepaid" : "risky";
    return oneOf(
            text,
            text,
            text,
            "subject",
            "site",
            "LEFT(" + text + ", 1)",
            "COALESCE(" + text + ", 'b')",
            "CASE WHEN " + doubt + " THEN label ELSE 'ab' END")
        + " "
        + membership();
  }

  String membership() {
    return oneOf("", "", "NOT ")
        + oneOf("IN", "STARTS WITH")
        + " LIST "
        + oneOf("hot", "hot", "cold");
  }

  @Override
  String expression() {
    if (nested || oneIn(2)) {
      return super.expression();
    }
    nested = true;
    String test = test();
    nested = false;
    return oneOf(
        "CASE WHEN " + test + " THEN price ELSE " + number() + " / 3 END",
        "CASE WHEN NOT " + test + " THEN " + number() + " END",
        "CASE " + text() + " WHEN 'a' THEN 2 WHEN 'b' THEN NULL ELSE 0.5 END",
        "LENGTH(" + text() + ")");
  }

  @Override
  String number() {
    String plain = super.number();
    return oneIn(4)
        ? oneOf(
            "COALESCE(" + plain + ", 2)",
            "CASE WHEN " + super.text() + " " + membership() + " THEN " + plain + " ELSE 1 END")
        : plain;
  }
}
