package dev.insitu.api.routes;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.insitu.api.http.Problem;
import dev.insitu.api.http.Request;
import dev.insitu.protocol.proto.ListEntry;
import dev.insitu.rules.ListEntries;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/** Reads the bodies that add entries to a list, or remove them. */
final class ListEditJson {
  /** One version travels to a site in one piece, which must not hold up its line. */
  static final int MOST_ENTRIES = 1_000;

  /** In the year 5138. Anything later was not meant as milliseconds. */
  private static final long LATEST_EXPIRY_MS = 100_000_000_000_000L;

  private static final String BODY =
      "the body is empty, or a JSON object with reason, and with expires_at or expires_in";

  private static final String SEVERAL =
      "the body is a JSON object with add, an array of objects with entry and perhaps reason and expires_at or expires_in, and with remove, an array of texts";

  private ListEditJson() {}

  static ListsApi.Edit addition(Request request) {
    return addition(checked(request.arguments().get(1)), JsonBody.fieldsOf(request, BODY), BODY);
  }

  static List<ListsApi.Edit> several(Request request) {
    String expected = SEVERAL + "; they have 1 to %d entries together".formatted(MOST_ENTRIES);
    Map<String, ListsApi.Edit> edits = new LinkedHashMap<>();
    for (Map.Entry<String, JsonNode> field :
        JsonBody.ofMany(request.body(), expected).properties()) {
      boolean adds = field.getKey().equals("add");
      if (!(adds || field.getKey().equals("remove"))
          || !(field.getValue().isArray() || field.getValue().isNull())) {
        throw Problem.badRequest(expected);
      }
      for (int i = 0; i < field.getValue().size(); i++) {
        try {
          ListsApi.Edit edit =
              adds ? addition(field.getValue().get(i)) : removal(field.getValue().get(i));
          if (!edits.computeIfAbsent(edit.entry().getText(), text -> edit).equals(edit)) {
            throw Problem.badRequest("this entry is given twice, in different ways");
          }
        } catch (Problem bad) {
          throw Problem.badRequest("%s[%d]: %s".formatted(field.getKey(), i, bad.getMessage()));
        }
      }
    }
    if (edits.isEmpty() || edits.size() > MOST_ENTRIES) {
      throw Problem.badRequest(expected);
    }
    return List.copyOf(edits.values());
  }

  private static ListsApi.Edit removal(JsonNode text) {
    return new ListsApi.Edit(
        ListEntry.newBuilder().setText(checked(text)).build(), OptionalLong.empty());
  }

  private static ListsApi.Edit addition(JsonNode item) {
    return addition(
        checked(item.path("entry")),
        item.properties().stream().filter(field -> !field.getKey().equals("entry")).toList(),
        SEVERAL);
  }

  private static ListsApi.Edit addition(
      String text, Collection<Map.Entry<String, JsonNode>> fields, String expected) {
    ListEntry.Builder entry = ListEntry.newBuilder().setText(text).setPresent(true);
    OptionalLong lifeMs = OptionalLong.empty();
    for (Map.Entry<String, JsonNode> field : fields) {
      if (field.getValue().isNull()) {
        continue;
      }
      switch (field.getKey()) {
        case "reason" -> entry.setReason(reason(field.getValue()));
        case "expires_at" -> entry.setExpiresMs(milliseconds(field));
        case "expires_in" -> lifeMs = OptionalLong.of(milliseconds(field));
        default ->
            throw Problem.badRequest("there is no field '" + field.getKey() + "'; " + expected);
      }
    }
    if (entry.hasExpiresMs() && lifeMs.isPresent()) {
      throw Problem.badRequest("give expires_at or expires_in, but not both");
    }
    return new ListsApi.Edit(entry.build(), lifeMs);
  }

  private static String checked(JsonNode text) {
    if (!text.isTextual() || !UTF_8.newEncoder().canEncode(text.asText())) {
      throw Problem.badRequest("an entry is a text of whole characters, in quotes; " + SEVERAL);
    }
    return checked(text.asText());
  }

  static String checked(String text) {
    ListEntries.refusal(text)
        .ifPresent(
            reason -> {
              throw Problem.badRequest(reason);
            });
    return text;
  }

  private static String reason(JsonNode value) {
    if (!value.isTextual() || value.asText().length() > ListEntries.MOST_REASON_CHARACTERS) {
      throw Problem.badRequest(
          "reason is a text of at most " + ListEntries.MOST_REASON_CHARACTERS + " characters");
    }
    return value.asText();
  }

  private static long milliseconds(Map.Entry<String, JsonNode> field) {
    JsonNode value = field.getValue();
    if (!value.isIntegralNumber()
        || !value.canConvertToLong()
        || value.asLong() <= 0
        || value.asLong() > LATEST_EXPIRY_MS) {
      throw Problem.badRequest(field.getKey() + " is a whole number of milliseconds, above 0");
    }
    return value.asLong();
  }
}
