package dev.insitu.connectors;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.insitu.connectors.registry.SchemaRegistry;
import dev.insitu.connectors.registry.UnreadableValue;
import dev.insitu.ingest.BadBatch;
import dev.insitu.ingest.BatchFormat;
import dev.insitu.ingest.Intake;
import dev.insitu.ingest.RecordJson;
import dev.insitu.ingest.RowNotes;
import dev.insitu.rules.Event;
import dev.insitu.rules.Value;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;

/**
 * Consecutive records of one partition, sorted into events and dead letters.
 *
 * @param notes an event's line in these is its record's place among the records, from 1
 * @param extras for each event, the fields that the stream has no column for
 */
record PartitionBatch(
    int records,
    long nextOffset,
    List<Event> events,
    RowNotes notes,
    List<DeadLetter> deadLetters,
    List<Map<String, CharSequence>> extras,
    long bytes) {
  /**
   * A batch ends with the record that takes it past this size, as it was sent or as it is decoded.
   * A record that was larger when it was sent is refused.
   */
  static final int MAX_BYTES = 512 << 10;

  static final int MAX_KEY_BYTES = 1024;

  private static final String MAY_BE_SAVED =
      "the site may have saved this record already, from another copy of the topic";

  record DeadLetter(ConsumerRecord<byte[], byte[]> record, String reason) {
    /** Cut to a size that a broker will take, or it would hold up its partition for ever. */
    ProducerRecord<byte[], byte[]> addressedTo(String topic) {
      var letter =
          new ProducerRecord<>(
              topic, start(record.key(), MAX_KEY_BYTES), start(record.value(), MAX_BYTES));
      String origin = record.topic() + "/" + record.partition() + "/" + record.offset();
      letter.headers().add("insitu-origin", origin.getBytes(UTF_8));
      letter.headers().add("insitu-reason", reason.getBytes(UTF_8));
      return letter;
    }

    private static byte[] start(byte[] bytes, int most) {
      return bytes == null || bytes.length <= most ? bytes : Arrays.copyOf(bytes, most);
    }
  }

  /** As many of the records, from the first on, as make one batch. */
  static PartitionBatch of(List<ConsumerRecord<byte[], byte[]>> fetched, Intake intake) {
    return of(fetched, intake, RecordValue.Frames.PLAIN, ReadTrail.NONE, Map.of());
  }

  /**
   * The same, but what the trail doubts is refused, unless UNIQUE lets the site tell.
   *
   * @param refusals by offset, why the site has refused some of them
   */
  static PartitionBatch of(
      List<ConsumerRecord<byte[], byte[]>> fetched,
      Intake intake,
      RecordValue.Frames frames,
      ReadTrail trail,
      Map<Long, String> refusals) {
    RowNotes.Builder notes = new RowNotes.Builder(intake);
    List<Event> events = new ArrayList<>();
    List<DeadLetter> deadLetters = new ArrayList<>();
    List<Map<String, CharSequence>> extras = new ArrayList<>();
    int taken = 0;
    long bytes = 0;
    for (; taken < fetched.size() && bytes < MAX_BYTES; taken++) {
      ConsumerRecord<byte[], byte[]> record = fetched.get(taken);
      byte[] value = record.value() == null ? new byte[0] : record.value();
      int before = events.size();
      int size = value.length;
      // After an outage, "now" would squeeze the whole backlog into one window.
      long untimedMs =
          record.timestamp() < 0 ? intake.nowMs() : Math.min(record.timestamp(), intake.nowMs());
      try {
        if (value.length > MAX_BYTES) {
          deadLetters.add(new DeadLetter(record, "the record has over " + MAX_BYTES + " bytes"));
        } else if (refusals.containsKey(record.offset())) {
          deadLetters.add(new DeadLetter(record, refusals.get(record.offset())));
        } else if (intake.stream().unique().isEmpty()
            && trail.doubts(record, intake.nowMs(), intake.stream().lateMs())) {
          deadLetters.add(new DeadLetter(record, MAY_BE_SAVED));
        } else {
          RowNotes.Builder own = new RowNotes.Builder(intake);
          RecordJson json = RecordValue.unwrap(value, intake.stream(), frames);
          size = Math.max(size, json.json().length);
          events.addAll(
              BatchFormat.decodeRecord(json, intake.withUntimedMs(untimedMs), own, extras::add));
          notes.addAll(taken + 1, own);
        }
      } catch (SchemaRegistry.SchemaIsLate late) {
        if (taken > 0) {
          break;
        }
        askAhead(fetched, intake, frames);
        throw late;
      } catch (BadBatch | UnreadableValue bad) {
        extras.subList(before, extras.size()).clear();
        deadLetters.add(new DeadLetter(record, Objects.requireNonNull(bad.getMessage())));
      }
      bytes += Math.max(size, sizeOf(events.subList(before, events.size())));
    }
    return new PartitionBatch(
        taken,
        fetched.get(taken - 1).offset() + 1,
        events,
        notes.build(),
        deadLetters,
        extras,
        bytes);
  }

  private static void askAhead(
      List<ConsumerRecord<byte[], byte[]>> fetched, Intake intake, RecordValue.Frames frames) {
    Set<ByteBuffer> asked = new HashSet<>();
    for (ConsumerRecord<byte[], byte[]> record : fetched) {
      byte[] value = record.value() == null ? new byte[0] : record.value();
      ByteBuffer frame = ByteBuffer.wrap(value, 0, Math.min(value.length, RecordValue.FRAME_BYTES));
      try {
        if (asked.size() < SchemaRegistry.MOST_ASKED_AHEAD && asked.add(frame)) {
          RecordValue.unwrap(value, intake.stream(), frames);
        }
      } catch (SchemaRegistry.SchemaIsLate | UnreadableValue whenItsTurnComes) {
        // Only the question counts.
      }
    }
  }

  /** The names of the fields that the stream has no column for. */
  Set<String> leftOut() {
    Set<String> names = new HashSet<>();
    extras.forEach(fields -> names.addAll(fields.keySet()));
    return names;
  }

  /** A batch that only passes over this record. */
  static PartitionBatch refusing(ConsumerRecord<byte[], byte[]> record, String reason) {
    return new PartitionBatch(
        1,
        record.offset() + 1,
        List.of(),
        RowNotes.NONE,
        List.of(new DeadLetter(record, reason)),
        List.of(),
        0);
  }

  /** Roughly, and with the values that were filled in. */
  private static long sizeOf(List<Event> events) {
    long size = 0;
    for (Event event : events) {
      for (Value value : event.values()) {
        size += value instanceof Value.Text text ? 1 + text.text().length() : 1;
      }
    }
    return size;
  }

  /** Returns once the broker has them all. */
  static void send(List<DeadLetter> deadLetters, Producer<byte[], byte[]> producer, String topic)
      throws ExecutionException, InterruptedException {
    List<Future<?>> sent = new ArrayList<>();
    for (DeadLetter letter : deadLetters) {
      Future<?> outcome = producer.send(letter.addressedTo(topic));
      if (outcome.isDone()) {
        // Without the topic each send would block for long before it fails.
        outcome.get();
      }
      sent.add(outcome);
    }
    for (Future<?> outcome : sent) {
      outcome.get();
    }
  }
}
