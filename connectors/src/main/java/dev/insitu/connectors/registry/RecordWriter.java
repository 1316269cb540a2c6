package dev.insitu.connectors.registry;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.util.JsonGeneratorDelegate;
import dev.insitu.ingest.RecordJson;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Writes one value as JSON, and notes which of its numbers are instants. */
final class RecordWriter extends JsonGeneratorDelegate {
  final List<RecordJson.Timestamp> timestamps = new ArrayList<>();

  RecordWriter(JsonGenerator json) {
    super(json);
  }

  void writeTimestamp(long epochMs) throws IOException {
    timestamps.add(new RecordJson.Timestamp(RecordJson.pathOf(getOutputContext()), epochMs));
    writeNumber(epochMs);
  }
}
