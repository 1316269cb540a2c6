package dev.insitu.api.routes;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.insitu.casework.cases.CaseRows;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.proto.Case;
import dev.insitu.protocol.proto.CaseEdit;
import dev.insitu.protocol.proto.CaseRule;
import dev.insitu.protocol.proto.CaseStatus;
import dev.insitu.protocol.proto.CaseTally;
import dev.insitu.rules.Severity;
import java.io.IOException;
import java.util.Locale;

/** Writes cases and their parts as the fields of JSON objects. */
public final class CaseJson {
  private CaseJson() {}

  /** As the API spells it. */
  public static String word(CaseStatus status) {
    return status.name().substring("CASE_".length()).toLowerCase(Locale.ROOT);
  }

  /** It covers comments only once every coordinator can read such a tag. */
  static String tagOf(Case one, FeatureLevel level) {
    String alerts = "." + CaseRows.alertCount(one);
    String revisions = one.getRevisions() > 0 ? "." + one.getRevisions() : "";
    String edited = level.allows(FeatureLevel.V15) ? "@" + one.getEditedMs() : "";
    return "\"" + one.getVersion() + alerts + revisions + edited + "\"";
  }

  static void write(JsonGenerator json, Case one, FeatureLevel level) throws IOException {
    json.writeNumberField("id", one.getId());
    json.writeStringField("key", one.getKey());
    json.writeStringField("status", word(one.getStatus()));
    json.writeStringField("assignee", one.getAssignee().isEmpty() ? null : one.getAssignee());
    json.writeStringField("etag", tagOf(one, level));
    json.writeNumberField("opened_at", one.getOpenedMs());
    if (one.getEditedMs() != 0) {
      json.writeNumberField("edited_at", one.getEditedMs());
    }
    json.writeNumberField("alerts", CaseRows.alertCount(one));
    json.writeArrayFieldStart("rules");
    for (CaseRule rule : one.getRulesList()) {
      json.writeStartObject();
      json.writeStringField("name", rule.getName());
      json.writeNumberField("alerts", rule.getAlerts());
      json.writeEndObject();
    }
    json.writeEndArray();
    if (one.getRulesCount() > 0) {
      json.writeNumberField("last_end", one.getLastEndMs());
      json.writeNumberField("probability", one.getProbability());
    }
    if (one.getSeverity() > 0) {
      json.writeStringField("severity", Severity.values()[one.getSeverity() - 1].label());
    }
  }

  static void write(JsonGenerator json, CasesApi.FiledAlert filed) throws IOException {
    json.writeStringField("rule", filed.alert().getRule());
    json.writeNumberField("version", filed.alert().getVersion());
    json.writeNumberField("end", filed.alert().getEndMs());
    json.writeNumberField("probability", filed.alert().getProbability());
    if (filed.offset().isPresent()) {
      json.writeNumberField("offset", filed.offset().getAsLong());
    }
  }

  static void write(JsonGenerator json, CaseEdit edit) throws IOException {
    json.writeNumberField("at", edit.getAtMs());
    json.writeStringField("by", edit.getAuthor());
    if (edit.hasStatus()) {
      json.writeStringField("status", word(edit.getStatus()));
    }
    if (edit.hasAssignee()) {
      json.writeStringField("assignee", edit.getAssignee().isEmpty() ? null : edit.getAssignee());
    }
    if (!edit.getComment().isEmpty()) {
      json.writeStringField("comment", edit.getComment());
    }
    if (!edit.getList().isEmpty()) {
      json.writeStringField("list", edit.getList());
    }
  }

  static void write(JsonGenerator json, CaseTally tally) throws IOException {
    if (!tally.getRule().isEmpty()) {
      json.writeStringField("name", tally.getRule());
    }
    json.writeNumberField("open", tally.getOpen());
    json.writeNumberField("fraud", tally.getFraud());
    json.writeNumberField("false_alarm", tally.getFalseAlarm());
    long closed = tally.getFraud() + tally.getFalseAlarm();
    if (closed == 0) {
      json.writeNullField("precision");
    } else {
      json.writeNumberField("precision", (double) tally.getFraud() / closed);
    }
  }
}
