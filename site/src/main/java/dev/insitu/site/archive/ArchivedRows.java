package dev.insitu.site.archive;

import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.Selection;
import dev.insitu.protocol.codec.ByteReader;
import dev.insitu.protocol.codec.ByteWriter;
import dev.insitu.protocol.message.Message;
import dev.insitu.rules.Event;
import dev.insitu.rules.KeyedHash;
import dev.insitu.rules.ListTest;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Value;
import dev.insitu.site.list.SiteLists;
import dev.insitu.site.store.SavedEvent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The encoding of one selection's events. Columns go by their names, since positions may change.
 */
final class ArchivedRows {
  final Selection selection;
  final BitSet columns;

  /** Whether the stream has a column for people to read that is not among those. */
  final boolean lacksColumns;

  /** Its lists that have been filled. */
  final List<String> filled;

  /** What the others may yet bring in, if anything. */
  final @Nullable Selection widened;

  private final String site;
  private final Schema stream;
  private final int[] positions;
  private final int[] lookedUp;

  ArchivedRows(String site, Selection selection, List<String> filled) {
    this.filled = filled;
    this.widened =
        selection
            .widenedByFilling(
                selection.rule().lists().stream().filter(it -> !filled.contains(it)).toList())
            .orElse(null);
    this.site = site;
    this.selection = selection;
    this.stream = selection.rule().stream();
    this.columns = selection.rule().columns();
    this.lacksColumns =
        IntStream.range(0, stream.columns().size())
            .anyMatch(it -> !columns.get(it) && !stream.columns().get(it).isHidden());
    this.positions = byName(columns);
    this.lookedUp = byName(selection.onlyLookedUp());
  }

  static List<String> filledOf(Lane lane, Message.Catalog catalog) {
    return lane.lists().stream().filter(catalog.extras().getFilledListsList()::contains).toList();
  }

  private int[] byName(BitSet some) {
    return some.stream()
        .boxed()
        .sorted(Comparator.comparing(this::nameOf))
        .mapToInt(it -> it)
        .toArray();
  }

  /** Names what is kept. Other events pass a test of a list once that has been filled. */
  long digest(List<String> filledLists) {
    return KeyedHash.shared(
        selection.rule().text()
            + IntStream.of(positions).mapToObj(this::nameOf).toList()
            + filledLists);
  }

  private String nameOf(int position) {
    return stream.columns().get(position).name();
  }

  /** The columns that are only looked up come last, where only {@link #answeredAnew} reads them. */
  byte[] encode(long savedAtMs, long publicOffset, Event event, boolean withLookedUp) {
    ByteWriter out = new ByteWriter();
    out.writeSignedLong(savedAtMs);
    out.writeSignedLong(savedAtMs - event.time());
    out.writeVarLong(publicOffset);
    for (int position : positions) {
      out.writeValue(event.value(position));
    }
    for (int i = 0; withLookedUp && i < lookedUp.length; i++) {
      out.writeValue(event.value(lookedUp[i]));
    }
    return out.toByteArray();
  }

  /** The columns that were not kept are missing. */
  SavedEvent decode(long seq, byte[] row) {
    return decode(seq, new ByteReader(row));
  }

  private SavedEvent decode(long seq, ByteReader in) {
    long savedAtMs = in.readSignedLong();
    long timeMs = savedAtMs - in.readSignedLong();
    in.readVarLong();
    Value[] values = new Value[stream.columns().size()];
    Arrays.fill(values, Value.ABSENT);
    for (int position : positions) {
      values[position] = in.readValue();
    }
    return new SavedEvent(seq, savedAtMs, new Event(timeMs, site, Arrays.asList(values)));
  }

  /** The event with some lists' answers replaced by those of their first versions. */
  Event answeredAnew(long seq, byte[] row, List<String> anew, SiteLists lists) {
    ByteReader in = new ByteReader(row);
    Event event = decode(seq, in).event();
    List<Value> values = new ArrayList<>(event.values());
    for (int i = 0; in.hasMore(); i++) {
      values.set(lookedUp[i], in.readValue());
    }
    Event answered =
        lists.answeringRow(stream, 0, new Event(event.time(), site, List.copyOf(values)));
    for (int position : positions) {
      ListTest test = stream.columns().get(position).test();
      if (test != null && test.readsAny(anew)) {
        values.set(position, answered.value(position));
      }
    }
    return new Event(event.time(), site, values);
  }

  static long savedAtMs(byte[] row) {
    return new ByteReader(row).readSignedLong();
  }

  static long timeMs(byte[] row) {
    ByteReader in = new ByteReader(row);
    long savedAtMs = in.readSignedLong();
    return savedAtMs - in.readSignedLong();
  }

  /** How much higher the event's public number is. */
  static long publicOffset(byte[] row) {
    ByteReader in = new ByteReader(row);
    in.readSignedLong();
    in.readSignedLong();
    return in.readVarLong();
  }
}
