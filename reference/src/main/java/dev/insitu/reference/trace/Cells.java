package dev.insitu.reference.trace;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Values as the text of CSV fields. A distribution is a JSON object. */
public final class Cells {
  private static final ObjectMapper JSON = new ObjectMapper();

  private Cells() {}

  /**
   * Reads a cell, which is null if it is missing. Throws an {@link IllegalArgumentException} that
   * says what is wrong with it.
   */
  public static Value parse(Schema.Column column, @Nullable String text) {
    if (text == null && column.isRequired()) {
      throw new IllegalArgumentException(
          "the value is missing, and the column is not declared NULL or with a DEFAULT");
    }
    return text == null ? column.whenMissing() : present(column, text);
  }

  private static Value present(Schema.Column column, String text) {
    return switch (column.type()) {
      case BOOLEAN, DECIMAL ->
          column
              .parse(text)
              .orElseThrow(
                  () -> new IllegalArgumentException("'" + text + "' is not " + column.expected()));
      case TEXT -> new Value.Text(text);
      case INT -> new Value.Int(wholeNumber(text));
      case UNCERTAIN_BOOLEAN -> new Value.Chance(probability(text));
      case UNCERTAIN_TEXT -> uncertain(new Schema.Column(column.name(), Schema.Type.TEXT), text);
      case UNCERTAIN_INT -> uncertain(new Schema.Column(column.name(), Schema.Type.INT), text);
    };
  }

  public static void append(StringBuilder row, Value value) {
    if (value instanceof Value.Int number) {
      row.append(number.number());
    } else if (value instanceof Value.Chance chance) {
      append(row, chance.probability());
    } else if (value instanceof Value.Choice choice) {
      ObjectNode outcomes = JSON.createObjectNode();
      choice.outcomes().forEach(it -> outcomes.put(plain(it.value()), it.probability()));
      append(row, outcomes.toString());
    } else if (value instanceof Value.Text text) {
      append(row, text.text());
    }
  }

  /** An empty text is quoted, because an empty cell is a missing value. */
  public static void append(StringBuilder row, String text) {
    if (text.isEmpty()) {
      row.append("\"\"");
    }
    for (int i = 0; i < text.length(); i++) {
      char next = text.charAt(i);
      if (next == ',' || next == '"' || next == '\n' || next == '\r') {
        row.append('"').append(text.replace("\"", "\"\"")).append('"');
        return;
      }
    }
    row.append(text);
  }

  /** Scores of four decimals are written as 0.0004, which reads better than 4.0E-4. */
  private static void append(StringBuilder row, double probability) {
    long digits = Math.round(probability * 10_000);
    if (digits < 10_000 && digits / 10_000.0 == probability) {
      row.append("0.").append(Long.toString(10_000 + digits), 1, 5);
    } else {
      row.append(probability);
    }
  }

  public static long wholeNumber(String text) {
    try {
      return Long.parseLong(text);
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException("'" + text + "' is not a whole number");
    }
  }

  private static String plain(Value value) {
    return value instanceof Value.Int number
        ? Long.toString(number.number())
        : ((Value.Text) value).text();
  }

  private static double probability(String text) {
    double probability;
    try {
      probability = text.equals("true") ? 1 : text.equals("false") ? 0 : Double.parseDouble(text);
    } catch (NumberFormatException e) {
      probability = Double.NaN;
    }
    if (!(probability >= 0 && probability <= 1)) {
      throw new IllegalArgumentException("'" + text + "' is not a probability from 0 to 1");
    }
    return probability;
  }

  private static Value uncertain(Schema.Column certain, String text) {
    if (!text.startsWith("{")) {
      return present(certain, text);
    }
    List<Value.Outcome> outcomes = new ArrayList<>();
    try {
      for (Map.Entry<String, JsonNode> entry : JSON.readTree(text).properties()) {
        outcomes.add(
            new Value.Outcome(
                present(certain, entry.getKey()), probability(entry.getValue().asText())));
      }
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException("'" + text + "' is not a JSON object");
    }
    double total = outcomes.stream().mapToDouble(Value.Outcome::probability).sum();
    if (Math.abs(total - 1) > 1e-9) {
      throw new IllegalArgumentException("the probabilities sum to " + total + ", not to 1");
    }
    return new Value.Choice(List.copyOf(outcomes));
  }
}
