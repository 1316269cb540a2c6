package dev.insitu.connectors;

import dev.insitu.ingest.Intake;
import dev.insitu.ingest.Rejections;
import dev.insitu.ingest.RowNotes;
import dev.insitu.site.log.Batch;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * One partition's bookmark, and the records after it that have been read and not yet saved.
 *
 * <p>A record becomes a dead letter only once the site has saved the move that refuses it. The site
 * remembers that until the next move, so the letters must be written before another is made.
 */
final class PartitionBacklog {
  private static final String REASON_HAS_PASSED =
      "it was refused when it was first read, for a reason that was lost in a failover";

  private final String name;
  private final List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();

  /** The offsets that an earlier reader has refused, and that have yet to be read again. */
  private final NavigableSet<Long> awaited;

  private final List<ConsumerRecord<byte[], byte[]>> readAgain = new ArrayList<>();
  private final List<PartitionBatch.DeadLetter> unwritten = new ArrayList<>();

  /** The digest of the id of the topic that is being read. */
  private final int topic;

  private long bookmark;

  /** Where the site has the bookmark. It differs only until a jump has been saved. */
  private long savedBookmark;

  /** A bookmark is saved even for an empty partition, so that later deletions count as losses. */
  private boolean isNew;

  private PartitionHistory history;
  private ReadEnds read;
  private ReadTrail trail;
  private ReadTrail trailAfterNext = ReadTrail.NONE;
  private boolean keepsTrail;
  private boolean hasDiverged;

  // The trail of another topic, which this one may still prove to mirror from this offset on.
  private ReadTrail elsewhere = ReadTrail.NONE;
  private long unsearchedOffset;
  private boolean isMirror;

  private boolean lastMoveRefused;
  private int mostRecords = Integer.MAX_VALUE;

  /** Why the site can't take the first record even by itself, if it can't. */
  private @Nullable String refusal;

  private RecordValue.Frames frames = RecordValue.Frames.PLAIN;

  /** By offset, why the site has refused records of the batch that is being offered. */
  private final Map<Long, String> refusedRows = new HashMap<>();

  PartitionBacklog(String name, Map<String, Long> savedBookmarks) {
    this(name, PartitionHistory.UNKNOWN.topic(), savedBookmarks);
  }

  PartitionBacklog(String name, int topic, Map<String, Long> savedBookmarks) {
    this.name = name;
    this.topic = topic;
    bookmark = savedBookmarks.getOrDefault(name, 0L);
    awaited = new TreeSet<>(Batch.Bookmark.lastRefused(name, savedBookmarks));
    savedBookmark = bookmark;
    isNew = !savedBookmarks.containsKey(name);
    history =
        awaited.headSet(0L).stream()
            .filter(note -> !ReadEnds.isEnd(note) && !ReadTrail.isPart(note))
            .findAny()
            .map(PartitionHistory::ofNote)
            .orElse(isNew ? new PartitionHistory(topic, -1) : PartitionHistory.UNKNOWN);
    boolean sameTopic = topic != 0 && topic == history.topic();
    read = ReadEnds.ofNotes(sameTopic ? awaited.headSet(0L) : List.of());
    trail = ReadTrail.ofNotes(awaited.headSet(0L));
    awaited.headSet(0L).clear();
    lastMoveRefused = !awaited.isEmpty();
  }

  long bookmark() {
    return bookmark;
  }

  PartitionHistory history() {
    return history;
  }

  ReadTrail trail() {
    return trail;
  }

  /** Makes each move save the trail. Without this call, the next move drops it. */
  void keepTrail() {
    keepsTrail = true;
  }

  boolean keepsTrail() {
    return keepsTrail;
  }

  /** Whether the record before the bookmark was added, and is not the one that was read there. */
  boolean hasDiverged() {
    return hasDiverged;
  }

  /**
   * A mirror that lags may get the records of this trail later. Once one has come, the trail's
   * doubt holds here too, unless it came from this offset on and a new search can tell better.
   */
  void watchFor(ReadTrail other, long fromOffset) {
    elsewhere = other;
    unsearchedOffset = fromOffset;
  }

  /** Whether one of those was added, so that the partition must be searched again. */
  boolean provesToBeMirror() {
    return isMirror;
  }

  /**
   * Goes to a place that was found by the records' content. Call it before any is added.
   *
   * @param firstNew no record from this offset on was read, whatever its epoch says
   */
  void goTo(long offset, ReadTrail trailThere, long firstNew) {
    awaited.tailSet(offset).clear();
    bookmark = offset;
    trail = trailThere;
    history = new PartitionHistory(topic, -1);
    read.forgetFrom(0, firstNew);
    isNew = true;
  }

  /** The records from this offset on are not those that were read. Call it before any is added. */
  void goBackTo(long offset) {
    trail = offset < bookmark ? trail.withoutMarks() : trail;
    bookmark = Math.min(bookmark, offset);
    awaited.tailSet(offset).clear();
    history = offset == 0 ? new PartitionHistory(topic, -1) : history;
  }

  /** Passes over the records before this offset. Call it before any is added. */
  void skipTo(long offset) {
    bookmark = Math.max(bookmark, offset);
    awaited.headSet(offset).clear();
  }

  /**
   * Goes back to the first record of Kafka's present history that may not have been read. Call it
   * before any is added.
   *
   * @return where that is, unless there is no telling. If it is not sure, a backlog that keeps a
   *     trail stays where it is, as that can tell better.
   */
  Optional<ReadEnds.Parting> goBackToFirstUnread(ReadEnds.Broker broker) {
    var parting = history.knownEpoch().flatMap(epoch -> read.firstUnread(epoch, broker));
    parting.filter(it -> it.isSure() || !keepsTrail).ifPresent(it -> goBackTo(it.offset()));
    return parting;
  }

  /**
   * The present leader gives new records this epoch. If any past the bookmark were read in it
   * before, then Kafka was restored, and those are not the ones that will come.
   */
  void onLedIn(int epoch) {
    read.forgetFrom(epoch, bookmark);
  }

  /** Where reading has to start. */
  long firstOffset() {
    return awaited.isEmpty() ? bookmark : awaited.first();
  }

  void add(ConsumerRecord<byte[], byte[]> record) {
    hasDiverged |= record.offset() == bookmark - 1 && keepsTrail && trail.endsOtherwiseThan(record);
    if (record.offset() >= bookmark) {
      if (elsewhere.hasMarkOf(record)) {
        isMirror |= record.offset() >= unsearchedOffset;
        trail = trail.mergedWith(elsewhere);
      }
      if (!read.covers(record)) {
        records.add(record);
      }
    } else if (awaited.contains(record.offset())) {
      readAgain.add(record);
    }
    awaited.headSet(record.offset(), true).clear();
  }

  boolean isEmpty() {
    return records.isEmpty();
  }

  /** A batch without records lets the site forget the last refusals, or saves a jump. */
  boolean hasNext() {
    return !records.isEmpty()
        || ((isNew || lastMoveRefused || bookmark != savedBookmark) && awaited.isEmpty());
  }

  PartitionBatch next(Intake intake) {
    PartitionBatch batch = decode(intake);
    if (keepsTrail) {
      trailAfterNext =
          trail.after(
              records.subList(0, batch.records()), intake.nowMs(), intake.stream().lateMs());
    }
    return batch;
  }

  void readFramesWith(RecordValue.Frames reader) {
    frames = reader;
  }

  private PartitionBatch decode(Intake intake) {
    if (records.isEmpty()) {
      return new PartitionBatch(0, bookmark, List.of(), RowNotes.NONE, List.of(), List.of(), 0);
    }
    return refusal != null
        ? PartitionBatch.refusing(records.get(0), refusal)
        : PartitionBatch.of(
            records.subList(0, Math.min(mostRecords, records.size())),
            intake,
            frames,
            trail,
            refusedRows);
  }

  /** The letters for what the site has refused. A reader that fails to write them must stop. */
  List<PartitionBatch.DeadLetter> takeDeadLetters(Intake intake) {
    List<PartitionBatch.DeadLetter> letters = new ArrayList<>(unwritten);
    for (ConsumerRecord<byte[], byte[]> record : readAgain) {
      letters.add(
          PartitionBatch.of(List.of(record), intake, frames, ReadTrail.NONE, Map.of())
              .deadLetters()
              .stream()
              .findAny()
              .orElseGet(() -> new PartitionBatch.DeadLetter(record, REASON_HAS_PASSED)));
    }
    unwritten.clear();
    readAgain.clear();
    return letters;
  }

  Batch.Bookmark move(PartitionBatch batch) {
    List<Long> refused = new ArrayList<>(readAfter(batch).toNotes());
    refused.addAll(trailAfterNext.toNotes());
    if (!historyAfter(batch).equals(PartitionHistory.UNKNOWN)) {
      refused.add(historyAfter(batch).toNote());
    }
    batch.deadLetters().forEach(it -> refused.add(it.record().offset()));
    Collections.sort(refused);
    return new Batch.Bookmark(name, savedBookmark, batch.nextOffset(), refused);
  }

  private ReadEnds readAfter(PartitionBatch batch) {
    return read.after(records.subList(0, batch.records()));
  }

  private PartitionHistory historyAfter(PartitionBatch batch) {
    return batch.records() == 0
        ? history
        : new PartitionHistory(topic, records.get(batch.records() - 1).leaderEpoch().orElse(-1));
  }

  void onSaved(PartitionBatch batch) {
    history = historyAfter(batch);
    read = readAfter(batch);
    trail = trailAfterNext;
    records.subList(0, batch.records()).clear();
    bookmark = batch.nextOffset();
    savedBookmark = bookmark;
    isNew = false;
    unwritten.addAll(batch.deadLetters());
    lastMoveRefused = !batch.deadLetters().isEmpty();
    refusal = null;
    refusedRows.clear();
    // Batches grow back, since it may have been only a few records that were costly.
    mostRecords = (int) Math.min(Integer.MAX_VALUE, mostRecords + mostRecords / 4L + 1);
  }

  /** The last batch has rows that are too old, or whose ids belong to other events. */
  void onRefused(Rejections rows) {
    for (Rejections.Row row : rows.rows()) {
      refusedRows.putIfAbsent(records.get((int) row.line() - 1).offset(), row.reason());
    }
  }

  /** The site will never take this batch whole. */
  void onTooMuch(PartitionBatch batch, String reason) {
    mostRecords = Math.max(1, batch.records() / 2);
    refusal = batch.records() == 1 ? reason : null;
  }
}
