package dev.insitu.lab.traffic;

import dev.insitu.rules.Event;
import dev.insitu.rules.RuleException;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/**
 * Makes patterns on two streams out of {@link RandomRules}. The second stream has the columns of
 * the first in the opposite order, so any test fits either.
 */
public final class RandomJoins {
  public static final String TWINS = "twins";

  private static final Pattern DEFINITION = Pattern.compile("\\b([a-z]) AS ");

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
      if (text.contains("PATTERN") && !text.substring(0, text.indexOf("WITHIN")).contains("LIST")) {
        String joined =
            DEFINITION
                .matcher(
                    text.replace("ON things", source.oneOf("ON things, twins", "ON twins, things")))
                .replaceAll(step -> "$1 ON " + source.oneOf("things", TWINS) + " AS ");
        if (isAffordable(schemaText(source) + joined)) {
          return joined;
        }
      }
    }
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
