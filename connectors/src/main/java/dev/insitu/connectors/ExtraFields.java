package dev.insitu.connectors;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.insitu.api.routes.SiteApi;
import dev.insitu.host.config.KafkaSettings;
import dev.insitu.ingest.BadValue;
import dev.insitu.protocol.clock.Time;
import dev.insitu.rules.Schema;
import dev.insitu.site.log.Batch;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a source may leave out a field that its stream has no column for. The site may not
 * have heard of a new column yet, so a field that is new waits until the coordinators confirm the
 * site's catalog. The site keeps each such field as a bookmark, so that none waits twice.
 */
final class ExtraFields {
  private static final Logger LOG = LoggerFactory.getLogger(ExtraFields.class);

  /** A producer that makes up names for its fields must not fill the heap or the log. */
  private static final int MOST_FIELDS = 100;

  /** An event that is this old waits no longer, as it and those behind it would soon be refused. */
  private static final long OLDEST_WAITING_MS = 30 * 60_000;

  private final KafkaSettings.Source source;
  private final String sender;
  private final SiteApi site;
  private final KafkaSource.CatalogCheck coordinators;

  /** The bookmarks of the fields that are left out without a question. */
  private final Set<String> known = new HashSet<>();

  /** The fields that were left out because the coordinators did not answer in time. */
  private final Set<String> unconfirmed = new HashSet<>();

  // The present run of unanswered questions, by the monotonic clock.
  private long firstAskedMs;
  private long lastAskedMs = Time.MIN_TIME;

  ExtraFields(
      KafkaSettings.Source source,
      String sender,
      SiteApi site,
      KafkaSource.CatalogCheck coordinators) {
    this.source = source;
    this.sender = sender;
    this.site = site;
    this.coordinators = coordinators;
  }

  void load(Map<String, Long> bookmarks) {
    known.clear();
    bookmarks.keySet().stream().filter(name -> name.startsWith(prefix())).forEach(known::add);
  }

  boolean areKnown(Set<String> fields) {
    return fields.stream().map(this::bookmarkOf).allMatch(known::contains);
  }

  /**
   * Whether a batch with new fields may be saved now. If not, ask again soon.
   *
   * @param stream the stream as of the catalog with this version, by which the batch was decoded
   * @param fetchedMs when the batch's records had been read, by the monotonic clock
   */
  boolean admit(PartitionBatch batch, Schema stream, long catalogVersion, long fetchedMs)
      throws ExecutionException, InterruptedException {
    boolean confirmed = coordinators.confirms(catalogVersion, fetchedMs);
    if (confirmed) {
      lastAskedMs = Time.MIN_TIME;
    } else if (canWait(batch)) {
      return false;
    }
    for (String field : batch.leftOut()) {
      if (!known.contains(bookmarkOf(field))) {
        if (!confirmed && unconfirmed.size() < MOST_FIELDS) {
          unconfirmed.add(field);
        }
        remember(field, stream);
      }
    }
    return true;
  }

  /** However old its events are, the coordinators get some seconds to answer. */
  private boolean canWait(PartitionBatch batch) {
    long nowMs = site.monotonicMs();
    if (lastAskedMs < nowMs - Connector.TIMEOUT_MS) {
      firstAskedMs = nowMs;
    }
    lastAskedMs = nowMs;
    long oldestMs = site.clusterMs(nowMs) - OLDEST_WAITING_MS;
    return nowMs - firstAskedMs < Connector.TIMEOUT_MS
        || batch.events().stream().allMatch(event -> event.time() > oldestMs);
  }

  private void remember(String field, Schema stream)
      throws ExecutionException, InterruptedException {
    if (known.size() < MOST_FIELDS) {
      Batch.Bookmark mark = new Batch.Bookmark(bookmarkOf(field), 0, 0);
      site.save(new Batch(stream, null, mark, 0, List.of()), sender).get();
      known.add(mark.name());
      LOG.warn(
          "Records of {} have the field {}, which is left out, as the stream {} has no such column",
          source.topic(),
          BadValue.quote(field),
          source.stream());
    }
  }

  /** Tells of each field that could not wait, and has turned out to be a column. */
  void reportLosses(Schema stream, Connector.Assignment assignment) {
    List<String> lost =
        unconfirmed.stream().filter(field -> stream.indexOf(field) >= 0).sorted().toList();
    if (!lost.isEmpty()) {
      lost.forEach(unconfirmed::remove);
      assignment.warn(
          "saved events without their values for %s, which %s gained while the site was cut off"
              .formatted(String.join(", ", lost), source.stream()));
    }
  }

  private String bookmarkOf(String field) {
    return prefix() + UUID.nameUUIDFromBytes(field.getBytes(UTF_8));
  }

  private String prefix() {
    return source.topic() + "?";
  }
}
