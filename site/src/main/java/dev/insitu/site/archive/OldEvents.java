package dev.insitu.site.archive;

import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.codec.ByteReader;
import dev.insitu.protocol.codec.ByteWriter;
import dev.insitu.rules.Event;
import dev.insitu.rules.KeyedHash;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Value;
import dev.insitu.site.archive.RowKeys.Table;
import dev.insitu.site.archive.SortedStore.Write;
import dev.insitu.site.store.EventPage;
import dev.insitu.site.store.EventStore;
import dev.insitu.site.store.SavedEvent;
import dev.insitu.site.store.StreamVersions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * The events of late streams as they were saved, from when the log is about to drop them until no
 * rule can count them. People read them, in pages and as evidence. No verdict and no entry of the
 * log depends on them, so members need not agree on when they come or go.
 *
 * <p>A row is a <em>piece</em> of a batch, under its stream and its last public number.
 */
public final class OldEvents {
  private static final int EVENTS_A_PIECE = 128;
  private static final int BYTES_A_PIECE = 16 << 10;
  private static final int MOST_UNWRITTEN = 256;

  /** The events of so long a time expire together, with one write for each stream. */
  private static final long SPAN_MS = 10 * 60_000;

  /** The events before a public number have all aged since this instant or longer. */
  private record Mark(long agedFromMs, long untilPublicSeq) {}

  private final String site;
  private final SortedStore store;
  private final EventStore recent;
  private final List<Write> unwritten = new ArrayList<>();
  private Set<String> wanted = Set.of();

  // These are stored.
  private final Set<String> streams = new TreeSet<>();
  private final List<Mark> marks = new ArrayList<>();
  private long resumeSeq;
  private long leaptToMs = Time.MIN_TIME;
  private int mostEventBytes;

  OldEvents(String site, SortedStore store, EventStore recent) {
    this.site = site;
    this.store = store;
    this.recent = recent;
    byte[] head = store.get(RowKeys.of(Table.OLD_EVENTS_HEAD));
    if (head != null) {
      ByteReader in = new ByteReader(head);
      streams.addAll(in.readList(in::readString));
      marks.addAll(in.readList(() -> new Mark(in.readSignedLong(), in.readVarLong())));
      resumeSeq = in.readVarLong();
      leaptToMs = in.readSignedLong();
      mostEventBytes = in.readVarInt();
    }
  }

  private void commit() {
    ByteWriter out = new ByteWriter();
    out.writeList(List.copyOf(streams), out::writeString);
    out.writeList(
        marks,
        mark -> {
          out.writeSignedLong(mark.agedFromMs());
          out.writeVarLong(mark.untilPublicSeq());
        });
    out.writeVarLong(resumeSeq);
    out.writeSignedLong(leaptToMs);
    out.writeVarLong(mostEventBytes);
    unwritten.add(Write.put(RowKeys.of(Table.OLD_EVENTS_HEAD), out.toByteArray()));
    store.write(unwritten);
    unwritten.clear();
  }

  private static byte[] prefixOf(String stream) {
    return RowKeys.of(Table.OLD_EVENTS, KeyedHash.shared(stream));
  }

  // Taking.

  /** From now on it takes the events of these streams. */
  public void keep(Set<String> names) {
    wanted = names;
  }

  /** The first event that it has yet to be shown, or the highest number if it wants none. */
  public long resumeSeq() {
    return wanted.isEmpty() ? Long.MAX_VALUE : Math.max(resumeSeq, recent.firstSeq());
  }

  public void takeBefore(long untilSeq) {
    for (long seq = resumeSeq(); seq < untilSeq; seq = resumeSeq) {
      EventStore.Held batch = recent.batchHolding(seq);
      long endSeq = Math.min(untilSeq, batch.firstSeq() + batch.receipt().count());
      resumeSeq = wanted.contains(batch.stream()) ? takePiece(batch, seq, endSeq) : endSeq;
      if (resumeSeq == untilSeq || unwritten.size() > MOST_UNWRITTEN) {
        commit();
      }
    }
  }

  /** Returns the number after its last event. */
  private long takePiece(EventStore.Held batch, long fromSeq, long untilSeq) {
    long endSeq = fromSeq;
    for (int bytes = 0;
        endSeq < Math.min(untilSeq, fromSeq + EVENTS_A_PIECE) && bytes < BYTES_A_PIECE; ) {
      bytes += recent.bytesOf(endSeq++);
    }
    long savedAtMs = batch.receipt().savedAtMs();
    ByteWriter out = new ByteWriter();
    out.writeVarLong(fromSeq);
    out.writeVarLong(endSeq - fromSeq);
    out.writeSignedLong(savedAtMs);
    out.writeBytes(StreamVersions.encode(recent.original(fromSeq).stream()));
    recent.forEachOriginal(
        fromSeq,
        endSeq,
        (saved, seq) -> {
          ByteWriter event = new ByteWriter();
          event.writeSignedLong(savedAtMs - saved.event().time());
          saved.event().values().forEach(event::writeValue);
          out.writeBytes(event.toByteArray());
          mostEventBytes = Math.max(mostEventBytes, recent.bytesOf(seq));
        });
    long lastPublicSeq = recent.publicSeq(endSeq - 1);
    unwritten.add(
        Write.put(RowKeys.and(prefixOf(batch.stream()), lastPublicSeq), out.toByteArray()));
    streams.add(batch.stream());
    long agedFromMs = batch.agedFromMs() + SPAN_MS;
    if (!marks.isEmpty() && batch.agedFromMs() <= marks.get(marks.size() - 1).agedFromMs()) {
      agedFromMs = marks.remove(marks.size() - 1).agedFromMs();
    }
    marks.add(new Mark(agedFromMs, lastPublicSeq + 1));
    return endSeq;
  }

  // Reading.

  /** As {@link EventStore#page}, but only of the events that the log has dropped. */
  public EventPage page(String stream, long fromSeq, int limit) {
    long untilSeq = recent.publicSeq(recent.firstSeq());
    PageReader reader = new PageReader(fromSeq, untilSeq, limit);
    if (streams.contains(stream) && fromSeq < untilSeq) {
      byte[] prefix = prefixOf(stream);
      store.scan(RowKeys.and(prefix, Math.max(0, fromSeq)), RowKeys.after(prefix), reader::read);
    }
    return reader.events.isEmpty()
        ? new EventPage(new Schema(stream, List.of()), List.of())
        : recent.asShown(reader.columns, reader.events);
  }

  private final class PageReader {
    final List<SavedEvent> events = new ArrayList<>();
    byte[] columns = new byte[0];

    private final long fromSeq;
    private final long untilSeq;
    private final int limit;
    private int bytesLeft = EventStore.BYTES_PER_PAGE;

    PageReader(long fromSeq, long untilSeq, int limit) {
      this.fromSeq = fromSeq;
      this.untilSeq = untilSeq;
      this.limit = limit;
    }

    /** Returns whether the page may go on with the next piece. */
    boolean read(byte[] key, byte[] piece) {
      ByteReader in = new ByteReader(piece);
      in.readVarLong();
      long seq = RowKeys.numberOf(key) + 1 - in.readVarLong();
      long savedAtMs = in.readSignedLong();
      byte[] own = in.readBytes();
      if (!events.isEmpty() && !Arrays.equals(columns, own)) {
        return false;
      }
      columns = own;
      for (; in.hasMore() && seq < untilSeq && events.size() < limit; seq++) {
        if (seq < fromSeq) {
          in.skipBytes();
        } else {
          events.add(new SavedEvent(seq, savedAtMs, decode(in.readBytes(), savedAtMs)));
        }
      }
      bytesLeft -= piece.length;
      return seq < untilSeq && events.size() < limit && bytesLeft > 0;
    }
  }

  private Event decode(byte[] event, long savedAtMs) {
    ByteReader in = new ByteReader(event);
    long timeMs = savedAtMs - in.readSignedLong();
    List<Value> values = new ArrayList<>();
    while (in.hasMore()) {
      values.add(in.readValue());
    }
    return new Event(timeMs, site, values);
  }

  boolean hasAnyOf(Schema rows) {
    return !streams.isEmpty() && streams.stream().anyMatch(rows::reads);
  }

  /** The event with this public number as a row of this type, without its hidden columns. */
  Optional<Event> find(Schema rows, long publicSeq) {
    return rows.sources().stream()
        .flatMap(source -> page(source.name(), publicSeq, 1).as(rows).stream())
        .filter(saved -> saved.seq() == publicSeq)
        .map(SavedEvent::event)
        .findAny();
  }

  /** No event has had more by {@link EventStore#bytesOf}. */
  int mostEventBytes() {
    return mostEventBytes;
  }

  // Forgetting.

  /** As {@link EventStore#discountLeap}. A replay finds the store's leaps counted already. */
  public void discountLeap(long leapMs, long toMs) {
    if (leapMs > 0 && toMs > leaptToMs && !marks.isEmpty()) {
      leaptToMs = toMs;
      marks.replaceAll(mark -> new Mark(mark.agedFromMs() + leapMs, mark.untilPublicSeq()));
      commit();
    }
  }

  public void expireBefore(long floorMs) {
    while (!marks.isEmpty() && marks.get(0).agedFromMs() < floorMs) {
      long untilSeq = marks.remove(0).untilPublicSeq();
      for (String stream : streams) {
        unwritten.add(new Write(prefixOf(stream), null, RowKeys.and(prefixOf(stream), untilSeq)));
      }
      if (marks.isEmpty()) {
        streams.clear();
        mostEventBytes = 0;
      }
      commit();
    }
  }

  /** Forgets the events from this number on. It reads all rows, but only a loss calls for it. */
  void forgetFrom(long seq) {
    if (resumeSeq > seq) {
      byte[] all = RowKeys.of(Table.OLD_EVENTS);
      store.scan(
          all,
          RowKeys.after(all),
          (key, piece) ->
              new ByteReader(piece).readVarLong() < seq || unwritten.add(Write.delete(key)));
      resumeSeq = seq;
      commit();
    }
  }
}
