package dev.insitu.connectors;

import dev.insitu.host.config.KafkaSettings;
import dev.insitu.ingest.BadValue;
import dev.insitu.rules.Schema;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The fields that a source has left out, as its stream had no column for them. A site that is cut
 * off must go on saving and can't know of a new column, so one that proves to be a column is a
 * loss.
 */
final class ExtraFields {
  private static final Logger LOG = LoggerFactory.getLogger(ExtraFields.class);

  /** A producer that makes up names for its fields must not fill the heap or the log. */
  private static final int MOST_FIELDS = 100;

  private static final int LONGEST_FIELD = 200;

  private final KafkaSettings.Source source;
  private final Set<String> leftOut = new HashSet<>();

  ExtraFields(KafkaSettings.Source source) {
    this.source = source;
  }

  boolean areKnown(Set<String> fields) {
    return leftOut.containsAll(fields);
  }

  void note(String field) {
    if (leftOut.size() < MOST_FIELDS && field.length() <= LONGEST_FIELD && leftOut.add(field)) {
      LOG.warn(
          "Records of {} have the field {}, which is left out, as the stream {} has no such column",
          source.topic(),
          BadValue.quote(field),
          source.stream());
    }
  }

  void reportLosses(Schema stream, Connector.Assignment assignment) {
    List<String> lost =
        leftOut.stream().filter(field -> stream.indexOf(field) >= 0).sorted().toList();
    if (!lost.isEmpty()) {
      lost.forEach(leftOut::remove);
      assignment.warn(
          "saved events without their values for %s, before it heard that %s has such a column"
              .formatted(String.join(", ", lost), source.stream()));
    }
  }
}
