package dev.insitu.ingest;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Value;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Reads the value of one column from JSON, starting at the parser's current token. */
final class JsonCells {
  /** Names are not pooled, because those of outcomes are a sender's data, and endless. */
  static final JsonFactory FACTORY =
      new JsonFactoryBuilder()
          .enable(StreamReadFeature.USE_FAST_DOUBLE_PARSER)
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
          .build();

  private final RowReader row;

  JsonCells(RowReader row) {
    this.row = row;
  }

  Value read(JsonParser json, int column) throws IOException {
    if (json.currentToken() == JsonToken.VALUE_NULL) {
      return Value.ABSENT;
    }
    boolean uncertain = json.currentToken() == JsonToken.START_OBJECT;
    return switch (row.column(column).type()) {
      case TEXT -> text(json, column);
      case INT -> number(json, column);
      case BOOLEAN, DECIMAL -> exact(json, column);
      case UNCERTAIN_BOOLEAN -> new Value.Chance(chance(json, column));
      case UNCERTAIN_TEXT -> uncertain ? choice(json, column) : text(json, column);
      case UNCERTAIN_INT -> uncertain ? choice(json, column) : number(json, column);
    };
  }

  static long wholeNumber(JsonParser json, String name) throws IOException {
    if (json.currentToken() != JsonToken.VALUE_NUMBER_INT
        || json.getNumberType() == JsonParser.NumberType.BIG_INTEGER) {
      throw mismatch(json, name, "a whole number of at most 64 bits");
    }
    return json.getLongValue();
  }

  private Value number(JsonParser json, int column) throws IOException {
    return new Value.Int(wholeNumber(json, row.column(column).name()));
  }

  /** Takes a number's own digits, so that it never passes through a double. */
  private Value exact(JsonParser json, int column) throws IOException {
    if (json.currentToken() == JsonToken.VALUE_STRING) {
      throw mismatch(json, row.column(column).name(), row.column(column).expected());
    }
    return row.exact(column, json.getText());
  }

  private Value text(JsonParser json, int column) throws IOException {
    if (json.currentToken() != JsonToken.VALUE_STRING) {
      throw mismatch(json, row.column(column).name(), "text in quotes");
    }
    return row.text(column, json.getText());
  }

  private double chance(JsonParser json, int column) throws IOException {
    if (json.currentToken().isBoolean()) {
      return json.getBooleanValue() ? 1 : 0;
    }
    return probability(json, column);
  }

  private double probability(JsonParser json, int column) throws IOException {
    if (!json.currentToken().isNumeric()) {
      throw mismatch(json, row.column(column).name(), "a probability");
    }
    return row.probability(column, json.getDoubleValue());
  }

  private Value choice(JsonParser json, int column) throws IOException {
    boolean numbers = row.column(column).type() == Schema.Type.UNCERTAIN_INT;
    List<Value.Outcome> outcomes = new ArrayList<>();
    while (json.nextToken() == JsonToken.FIELD_NAME) {
      if (outcomes.size() == Value.Choice.MOST_OUTCOMES) {
        throw row.bad(column, "has more than " + Value.Choice.MOST_OUTCOMES + " outcomes");
      }
      Value value =
          numbers ? row.number(column, json.currentName()) : row.text(column, json.currentName());
      json.nextToken();
      outcomes.add(new Value.Outcome(value, probability(json, column)));
    }
    return row.choice(column, outcomes);
  }

  private static BadValue mismatch(JsonParser json, String name, String expected)
      throws IOException {
    String found =
        json.currentToken() == JsonToken.VALUE_STRING
            ? "the text " + BadValue.quote(json.getText())
            : BadValue.quote(json.getText());
    return new BadValue(name + " must be " + expected + ", not " + found);
  }

  /** The start of the parser's complaint; the rest is advice for programmers. */
  static String explain(IOException malformed) {
    String message =
        malformed instanceof JsonProcessingException known
            ? known.getOriginalMessage()
            : malformed.getMessage();
    return "malformed JSON: " + String.valueOf(message).split(": | \\(", 2)[0];
  }
}
