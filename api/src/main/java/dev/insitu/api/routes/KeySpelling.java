package dev.insitu.api.routes;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.insitu.alertlog.records.Spellings;
import dev.insitu.api.http.Problem;
import dev.insitu.rules.Numbers;
import dev.insitu.rules.PartitionKey;
import dev.insitu.rules.Rule;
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
        boolean mayShorten = name != null || !cutsPlainText(rule.key());
        byKey
            .computeIfAbsent(rule.key(), key -> ifItFits(key, written))
            .filter(spelled -> !spelled.equals(written))
            .filter(spelled -> mayShorten || spelled.length() >= written.length())
            .ifPresent(spelled -> byRule.put(rule.name(), spelled));
      }
    }
    return new Spellings(byRule);
  }

  private static boolean cutsPlainText(PartitionKey key) {
    return key.parts().size() == 1
        && key.parts().get(0).type() == Schema.Type.TEXT
        && TextKeys.cuts(key.parts().get(0).value());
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
      return new Value.Text(TextKeys.meantBy(text, part.value()));
    }
    return part.type() == Schema.Type.BOOLEAN ? truth(text) : number(text, part.scale());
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
