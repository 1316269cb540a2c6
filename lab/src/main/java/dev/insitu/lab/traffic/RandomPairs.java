package dev.insitu.lab.traffic;

/**
 * Makes patterns of two compared steps, of which the first is uncertain, for the stream of {@link
 * RandomRules}.
 */
public final class RandomPairs {
  private RandomPairs() {}

  public static String ruleText(RandomRules source, String name) {
    String first = source.oneOf("risky", "risky AND remote", "size > 1", "(kind = 'a' OR risky)");
    String second = source.oneOf(first, "TRUE", "NOT risky", "remote", "size < 3");
    String order = source.oneOf(" < ", " <= ", " > ", " >= ");
    String link =
        source.oneOf(
            second + " AND z.site <> a.site",
            second + " AND a.amount + 1 <> z.amount AND a.seconds > 30",
            second + " AND z.amount / 2" + order + "a.amount",
            second + " AND a.label" + order + "z.label",
            second + " AND z.time" + order + "a.time + a.amount",
            first + " AND z.site <> a.site AND z.time < a.time + 30 * a.seconds",
            first + " AND a.label <> z.label AND a.time + a.amount >= z.time");
    return source.ruleText(name).replaceFirst("(?s)(MILLISECONDS\n).*", "$1")
        + "PATTERN (a z) DEFINE a AS %s, z AS %s WITH PROBABILITY >= %s;\n"
            .formatted(first, link, source.oneOf("0.01", "0.5", "0.8", "1"));
  }
}
