package dev.insitu.ingest.file;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.insitu.rules.Value;

/** Writes values as CSV cells. A distribution is a JSON object. */
public final class Cells {
  private static final ObjectMapper JSON = new ObjectMapper();

  private Cells() {}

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

  private static String plain(Value value) {
    return value instanceof Value.Int number
        ? Long.toString(number.number())
        : ((Value.Text) value).text();
  }
}
