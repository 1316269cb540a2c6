package dev.insitu.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.insitu.protocol.proto.ListEntry;
import dev.insitu.rules.ListEntries;
import java.util.Map;
import java.util.Optional;

/** The expiry and the reason of an entry in a {@link ListFile}, as a JSON object. */
final class EntryNote {
  static final String EXPECTED =
      "after a tab comes only a JSON object, with expires_at in epoch milliseconds or a reason of at most "
          + ListEntries.MOST_REASON_CHARACTERS
          + " characters";

  /** In 1973. Anything earlier was meant as seconds, and its entry would be left out as expired. */
  private static final long EARLIEST_EXPIRY_MS = 100_000_000_000L;

  private static final ObjectReader JSON =
      new JsonMapper().reader(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  private EntryNote() {}

  static String format(ListEntry note) {
    return new String(
        Json.object(
            json -> {
              if (note.hasExpiresMs()) {
                json.writeNumberField("expires_at", note.getExpiresMs());
              }
              if (!note.getReason().isEmpty()) {
                json.writeStringField("reason", note.getReason());
              }
              if (!note.getRule().isEmpty()) {
                json.writeStringField("rule", note.getRule());
              }
            }),
        UTF_8);
  }

  /** An entry without its text. It is empty if the object is not as {@link #EXPECTED}. */
  static Optional<ListEntry> parse(String object) {
    ListEntry.Builder note = ListEntry.newBuilder();
    try {
      for (Map.Entry<String, JsonNode> field : JSON.readTree(object).properties()) {
        JsonNode value = field.getValue();
        boolean isText =
            value.isTextual() && value.asText().length() <= ListEntries.MOST_REASON_CHARACTERS;
        if (field.getKey().equals("expires_at")
            && value.isLong()
            && value.asLong() >= EARLIEST_EXPIRY_MS) {
          note.setExpiresMs(value.asLong());
        } else if (field.getKey().equals("reason") && isText) {
          note.setReason(value.asText());
        } else if (field.getKey().equals("rule") && isText) {
          note.setRule(value.asText());
        } else {
          return Optional.empty();
        }
      }
      return Optional.of(note.build());
    } catch (JsonProcessingException malformed) {
      return Optional.empty();
    }
  }
}
