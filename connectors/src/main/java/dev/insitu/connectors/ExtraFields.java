package dev.insitu.connectors;

import dev.insitu.host.config.KafkaSettings;
import dev.insitu.ingest.BadValue;
import dev.insitu.ingest.KeptFields;
import dev.insitu.rules.Event;
import dev.insitu.rules.Schema;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a source has done with the fields that its stream had no column for. If one proves to be a
 * column, its values are lost where they were left out, or were kept and are not of its type.
 */
final class ExtraFields {
  private static final Logger LOG = LoggerFactory.getLogger(ExtraFields.class);

  /** A producer that makes up names for its fields must not fill the heap or the log. */
  private static final int MOST_FIELDS = 100;

  private static final int LONGEST_FIELD = 200;

  private final KafkaSettings.Source source;
  private final Set<String> leftOut = new HashSet<>();
  private final Map<String, String> lastKept = new HashMap<>();

  ExtraFields(KafkaSettings.Source source) {
    this.source = source;
  }

  boolean wereLeftOut(Set<String> fields) {
    return leftOut.containsAll(fields);
  }

  void leaveOut(String field) {
    if (hasRoom(leftOut, field) && leftOut.add(field)) {
      LOG.warn(
          "Records of {} have the field {}, which is left out, as the stream {} has no such column",
          source.topic(),
          BadValue.quote(field),
          source.stream());
    }
  }

  /** The batch's events with their {@link KeptFields}. */
  List<Event> keep(PartitionBatch batch) {
    List<Event> events = new ArrayList<>();
    for (int i = 0; i < batch.events().size(); i++) {
      Set<String> dropped = new HashSet<>();
      events.add(KeptFields.keep(batch.events().get(i), batch.extras().get(i), dropped::add));
      dropped.forEach(this::leaveOut);
      for (Map.Entry<String, CharSequence> field : batch.extras().get(i).entrySet()) {
        if (!dropped.contains(field.getKey()) && hasRoom(lastKept.keySet(), field.getKey())) {
          lastKept.put(field.getKey(), field.getValue().toString());
        }
      }
    }
    return events;
  }

  private static boolean hasRoom(Set<String> fields, String field) {
    return fields.contains(field)
        || (fields.size() < MOST_FIELDS && field.length() <= LONGEST_FIELD);
  }

  void reportLosses(Schema stream, Connector.Assignment assignment) {
    List<String> lost = new ArrayList<>();
    for (Schema.Column column : stream.columns()) {
      String kept = lastKept.remove(column.name());
      if (leftOut.remove(column.name())
          || (kept != null && KeptFields.valueOf(column, kept).isEmpty())) {
        lost.add(column.name());
      }
    }
    if (!lost.isEmpty()) {
      assignment.warn(
          "saved events without their values for %s, before it heard that %s has such a column"
              .formatted(String.join(", ", lost), source.stream()));
    }
  }
}
