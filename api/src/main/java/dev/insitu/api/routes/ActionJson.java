package dev.insitu.api.routes;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.insitu.alertlog.RuleStatus;
import dev.insitu.protocol.list.ActionResults;
import dev.insitu.protocol.proto.ActionOutcome;
import dev.insitu.protocol.proto.NotActed;
import java.io.IOException;
import java.util.Optional;

/** Renders what a rule's THEN has done. */
final class ActionJson {
  private ActionJson() {}

  static void write(JsonGenerator json, ActionOutcome outcome) throws IOException {
    json.writeObjectFieldStart("action");
    json.writeStringField("list", outcome.getList());
    json.writeBooleanField("acted", ActionResults.hasActed(outcome));
    writeResult(json, outcome);
    if (outcome.hasExpiresMs()) {
      json.writeNumberField("expires_at", outcome.getExpiresMs());
    }
    if (ActionResults.hasActed(outcome)) {
      json.writeNumberField("list_version", outcome.getListVersion());
    }
    json.writeEndObject();
  }

  static void write(JsonGenerator json, RuleStatus.Acting acting) throws IOException {
    json.writeObjectFieldStart("action");
    json.writeStringField("list", acting.action().list());
    if (acting.action().lifeMs().isPresent()) {
      json.writeNumberField("for_ms", acting.action().lifeMs().getAsLong());
    }
    json.writeNumberField("at_most_per_hour", acting.action().mostPerHour());
    json.writeNumberField("added_in_last_hour", acting.addedInLastHour());
    json.writeNumberField("not_acted", acting.tally().getNotActed());
    if (acting.tally().hasLastNotActed()) {
      NotActed last = acting.tally().getLastNotActed();
      json.writeObjectFieldStart("last_not_acted");
      json.writeNumberField("at", last.getAtMs());
      json.writeStringField("key", last.getKey());
      writeResult(json, last.getOutcome());
      json.writeEndObject();
    }
    json.writeEndObject();
  }

  private static void writeResult(JsonGenerator json, ActionOutcome outcome) throws IOException {
    json.writeStringField("result", ActionResults.word(outcome.getResult()));
    Optional<String> reason = ActionResults.whyNot(outcome);
    if (reason.isPresent()) {
      json.writeStringField("reason", reason.get());
    }
  }
}
