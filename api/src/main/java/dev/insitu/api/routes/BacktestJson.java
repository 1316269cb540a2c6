package dev.insitu.api.routes;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.insitu.analysis.backtest.BacktestReport;
import dev.insitu.analysis.backtest.BacktestSpec;
import dev.insitu.ingest.Json;
import dev.insitu.protocol.proto.ListVersion;
import java.io.IOException;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** Renders the status of a backtest. */
final class BacktestJson {
  private BacktestJson() {}

  static void write(JsonGenerator json, String id, BacktestsApi.Status status) throws IOException {
    BacktestSpec spec = status.spec();
    json.writeStringField("id", id);
    json.writeStringField("rule", spec.rule().name());
    json.writeStringField("status", status.state().name().toLowerCase(Locale.ROOT));
    if (status.reason().isPresent()) {
      json.writeStringField("reason", status.reason().get());
    }
    json.writeNumberField("percent", status.percent());
    json.writeNumberField("elapsed_ms", status.elapsedMs());
    json.writeNumberField("since", spec.sinceMs());
    json.writeNumberField("until", spec.untilMs());
    json.writeNumberField("as_of", spec.asOfMs());
    if (!spec.lists().isEmpty()) {
      json.writeObjectFieldStart("lists");
      for (Map.Entry<String, ListVersion> list : new TreeMap<>(spec.lists()).entrySet()) {
        json.writeNumberField(list.getKey(), list.getValue().getNumber());
      }
      json.writeEndObject();
    }
    // Without a key or a site there is no count, and least of all one of 0.
    BacktestReport report =
        status
            .report()
            .filter(it -> it.keyShare() > 0 && it.unheard().size() < it.sites())
            .orElse(null);
    if (report != null) {
      json.writeObjectFieldStart("result");
      writeCounts(json, report);
      json.writeNumberField("listed", status.alerts().size());
      writeCoverage(json, report);
      double seconds = Math.max(1, (spec.untilMs() - report.sinceMs()) / 1000.0);
      json.writeNumberField("live_bytes_per_second", report.cost().bytes() / seconds);
      json.writeNumberField("central_bytes_per_second", report.cost().centralBytes() / seconds);
      json.writeNumberField("backtest_bytes", report.sentBytes());
      json.writeEndObject();
    }
  }

  private static void writeCounts(JsonGenerator json, BacktestReport report) throws IOException {
    json.writeNumberField("alerts", report.scaled(report.counts().alerts()));
    json.writeNumberField("keys", report.scaled(report.counts().keys()));
    json.writeArrayFieldStart("thresholds");
    for (BacktestReport.Sweep sweep : report.counts().sweeps()) {
      json.writeStartObject();
      json.writeStringField("of", sweep.of());
      json.writeArrayFieldStart("points");
      for (BacktestReport.Point point : sweep.points()) {
        json.writeStartObject();
        json.writeNumberField("value", point.value());
        json.writeNumberField("alerts", report.scaled(point.alerts()));
        json.writeBooleanField("current", point.isCurrent());
        json.writeEndObject();
      }
      json.writeEndArray();
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  private static void writeCoverage(JsonGenerator json, BacktestReport report) throws IOException {
    json.writeBooleanField("exact", report.isExact());
    json.writeNumberField("key_share", report.keyShare());
    json.writeNumberField("from", report.sinceMs());
    if (report.keptFromMs().isPresent()) {
      json.writeNumberField("kept_from", report.keptFromMs().getAsLong());
    }
    json.writeNumberField("events", report.events());
    json.writeNumberField("sites", report.sites());
    Json.writeNames(json, "unheard", report.unheard());
    json.writeNumberField("skipped", report.counts().skipped());
    Json.writeNames(json, "skipped_keys", report.counts().skippedKeys());
    if (!report.counts().warnings().isEmpty()) {
      Json.writeNames(json, "warnings", report.counts().warnings());
    }
  }
}
