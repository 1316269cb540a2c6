package dev.insitu.api.routes;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.insitu.alertlog.records.Spellings;
import dev.insitu.api.http.Problem;
import dev.insitu.rules.Expressions;
import dev.insitu.rules.Numbers;
import dev.insitu.rules.PartitionKey;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Rule;
import dev.insitu.rules.ScalarFunction;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Value;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads a key as a client wrote it. In any spelling but the rule's own, it would be found clear.
 */
public final class KeySpelling {
  private static final JsonFactory JSON = new JsonFactory();

  /** Small enough to write out in full. */
  private static final Pattern NUMBER =
      Pattern.compile(
          "[-+]?([0-9]{1,200}(\\.[0-9]{0,200})?|\\.[0-9]{1,200})([eE][-+]?[0-9]{1,2})?");

  private KeySpelling() {}

  /** The key as alerts name it, or else a 400 if no event can have it. */
  public static String of(PartitionKey key, String written) {
    int count = key.parts().size();
    List<String> parts = count == 1 ? List.of(written) : items(written, count);
    return key.spell(part -> value(key.parts().get(part), parts.get(part)));
  }

  /**
   * What a filter for this key selects besides the text itself: the key that it means to each of
   * these rules. Unless the filter names the rule, a plain text is not cut down to what a rule
   * keeps of it.
   */
  static Spellings all(List<Rule> rules, @Nullable String name, String written) {
    Map<PartitionKey, Optional<String>> byKey = new HashMap<>();
    Map<String, String> byRule = new HashMap<>();
    for (Rule rule : rules) {
      if (name == null || rule.name().equals(name)) {
        boolean mayCut = name != null || !isPlainText(rule.key());
        byKey
            .computeIfAbsent(rule.key(), key -> ifItFits(key, written))
            .filter(spelled -> !spelled.equals(written))
            .filter(spelled -> mayCut || spelled.length() >= written.length())
            .ifPresent(spelled -> byRule.put(rule.name(), spelled));
      }
    }
    return new Spellings(byRule);
  }

  private static boolean isPlainText(PartitionKey key) {
    return key.parts().size() == 1 && key.parts().get(0).type() == Schema.Type.TEXT;
  }

  private static Optional<String> ifItFits(PartitionKey key, String written) {
    try {
      return Optional.of(of(key, written));
    } catch (Problem misfit) {
      return Optional.empty();
    }
  }

  private static List<String> items(String array, int count) {
    Problem misshapen =
        Problem.badRequest("a key of this rule is a JSON array of %d values".formatted(count));
    try (JsonParser json = JSON.createParser(array)) {
      List<String> items = new ArrayList<>();
      if (json.nextToken() != JsonToken.START_ARRAY) {
        throw misshapen;
      }
      while (json.nextToken().isScalarValue() && json.currentToken() != JsonToken.VALUE_NULL) {
        items.add(json.getText());
      }
      if (json.currentToken() != JsonToken.END_ARRAY
          || json.nextToken() != null
          || items.size() != count) {
        throw misshapen;
      }
      return items;
    } catch (IOException malformed) {
      throw misshapen;
    }
  }

  private static Value value(PartitionKey.Part part, String text) {
    if (part.type() == Schema.Type.TEXT) {
      if (!mayBeAppliedAgain(part.value())) {
        return new Value.Text(text);
      }
      Predicate.Literal written = new Predicate.Literal(new Value.Text(text));
      // Only a text that was copied from an alert has been through LOWER already.
      boolean isKey = folded(part.value(), written, true).equals(written);
      return isKey ? written.value() : folded(part.value(), written, false).value();
    }
    return part.type() == Schema.Type.BOOLEAN ? truth(text) : number(text, part.scale());
  }

  /** Whether the expression leaves its own results as they are, as those of alerts must stay. */
  private static boolean mayBeAppliedAgain(Predicate.Operand operand) {
    if (!(operand instanceof Predicate.Call call)) {
      return true;
    }
    return switch (call.function()) {
      case RIGHT, TRIM, E164 -> !(call.arguments().get(0) instanceof Predicate.Call);
      default -> isOnlyCutOrLowered(call);
    };
  }

  private static boolean isOnlyCutOrLowered(Predicate.Operand operand) {
    return !(operand instanceof Predicate.Call call)
        || ((call.function() == ScalarFunction.LEFT || call.function() == ScalarFunction.LOWER)
            && isOnlyCutOrLowered(call.arguments().get(0)));
  }

  /** Puts the text through the functions that the rule puts an event's text through. */
  private static Predicate.Literal folded(
      Predicate.Operand operand, Predicate.Literal text, boolean lowered) {
    if (!(operand instanceof Predicate.Call call)) {
      return text;
    }
    Predicate.Operand[] arguments = call.arguments().toArray(Predicate.Operand[]::new);
    Predicate.Literal inner =
        folded(
            arguments[0],
            lowered && call.function() == ScalarFunction.LOWER ? unexpanded(text) : text,
            lowered);
    arguments[0] = inner;
    return Expressions.call(call.function(), arguments) instanceof Predicate.Literal result
            && result.value() instanceof Value.Text
        ? result
        : inner;
  }

  /** LOWER makes two characters of a dotted capital I, which a LEFT before it counted as one. */
  private static Predicate.Literal unexpanded(Predicate.Literal text) {
    String written = ((Value.Text) text.value()).text();
    return new Predicate.Literal(new Value.Text(written.replace("i\u0307", "İ")));
  }

  private static Value truth(String text) {
    int truth = List.of("false", "true").indexOf(text.toLowerCase(Locale.ROOT));
    if (truth < 0) {
      throw Problem.badRequest("this rule's key needs true or false");
    }
    return new Value.Int(truth);
  }

  private static Value number(String text, int scale) {
    if (NUMBER.matcher(text).matches()) {
      BigDecimal digits = new BigDecimal(text).movePointRight(scale).stripTrailingZeros();
      if (digits.scale() <= 0) {
        return Numbers.of(digits);
      }
    }
    throw Problem.badRequest(
        "this rule's key needs a number with at most %d decimal places".formatted(scale));
  }
}
