package dev.insitu.lab.traffic;

import dev.insitu.rules.Event;
import dev.insitu.rules.RuleException;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Makes patterns on two streams out of {@link RandomRules}, and also HAVING out of {@link
 * RandomTableRules}. The second stream has the columns of the first in the opposite order, so any
 * test fits either.
 */
public final class RandomJoins {
  public static final String TWINS = "twins";

  private static final Pattern DEFINITION = Pattern.compile("\\b([a-z]) AS ");

  private static final Pattern AGGREGATE = Pattern.compile("\\b(?:COUNT|SUM|AVG|MIN|MAX)\\(");
  private static final String FILTER = " FILTER (";

  private RandomJoins() {}

  /** The second stream. */
  public static Schema twinOf(Schema things) {
    return new Schema(TWINS, reversed(things.columns()));
  }

  /** The same event in the second stream. */
  public static Event twinOf(Event thing) {
    return new Event(thing.time(), thing.site(), reversed(thing.values()));
  }

  /** Declares both streams, and any lists. */
  public static String schemaText(RandomRules source) {
    return source.schemaText()
        + twinOf(Script.parse(source.schemaText()).streams().get(0)).text()
        + "\n";
  }

  public static String ruleText(RandomRules source, String name) {
    return ruleText(source, () -> source.ruleText(name));
  }

  /** The same, out of other rules on the source's stream. */
  public static String ruleText(RandomRules source, Supplier<String> onOneStream) {
    while (true) {
      String text = onOneStream.get();
      boolean isPattern = text.contains("PATTERN");
      if ((isPattern || source instanceof RandomTableRules)
          && !text.substring(0, text.indexOf("WITHIN")).contains("LIST")) {
        text = text.replace("ON things", source.oneOf("ON things, twins", "ON twins, things"));
        String joined =
            !isPattern
                ? withStreamsInHaving(source, text)
                : DEFINITION
                    .matcher(text)
                    .replaceAll(step -> "$1 ON " + source.oneOf("things", TWINS) + " AS ");
        if (isAffordable(schemaText(source) + joined)) {
          return joined;
        }
      }
    }
  }

  /** Its WHERE can test only what all streams have. */
  private static String withStreamsInHaving(RandomRules source, String text) {
    int having = text.indexOf("HAVING");
    String head = text.substring(0, having).replaceFirst("WHERE .*", "");
    StringBuilder joined = new StringBuilder(head);
    if (head.contains("BY subject")) {
      joined.append(
          source.oneOf(
              "",
              "",
              "WHERE subject NOT IN LIST cold ",
              "WHERE LOOKUP_PREFIX(plans.weight, subject) > 0 "));
    }
    int copied = having;
    for (Matcher call = AGGREGATE.matcher(text); call.find(copied); ) {
      int end = call.end();
      for (int depth = 1; depth > 0; end++) {
        depth += text.charAt(end) == '(' ? 1 : text.charAt(end) == ')' ? -1 : 0;
      }
      boolean hasFilter = text.startsWith(FILTER, end);
      joined
          .append(text, copied, end)
          .append(FILTER + "ON ")
          .append(source.oneOf("things", TWINS))
          .append(hasFilter ? " " : ")");
      copied = hasFilter ? end + FILTER.length() : end;
    }
    return joined.append(text.substring(copied)).toString();
  }

  /** The test of the stream can take a rule just over a limit. */
  private static boolean isAffordable(String script) {
    try {
      return !Script.parse(script).rules().isEmpty();
    } catch (RuleException refusal) {
      if (refusal.isTooCostly()) {
        return false;
      }
      throw refusal;
    }
  }

  private static <T> List<T> reversed(List<T> items) {
    List<T> copy = new ArrayList<>(items);
    Collections.reverse(copy);
    return List.copyOf(copy);
  }
}
