package dev.insitu.alertlog.records;

import static dev.insitu.alertlog.records.RecordLog.BLOCK_RECORDS;
import static dev.insitu.alertlog.store.KeyValueStore.Table.RECORDS;
import static dev.insitu.alertlog.store.KeyValueStore.Table.TERM_INDEX;

import dev.insitu.alertlog.store.KeyValueStore;
import dev.insitu.alertlog.store.Rows;
import dev.insitu.protocol.codec.ByteReader;
import dev.insitu.protocol.codec.ByteWriter;
import dev.insitu.protocol.message.Command;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a search tests of each record in one block of offsets, laid out by column. Going through
 * these is a hundred times as fast as decoding the records.
 *
 * <p>The columns come in the order of their constants below, each with a place for every offset of
 * the block. The names of the rules follow.
 */
final class RecordColumns {
  /** The columns are rows of the term index, so that retention removes them with it. */
  private static final long TERM = TermIndex.GAP_TERM - 1;

  // Where each column begins.
  private static final int KINDS = 0;
  private static final int RULES = KINDS + BLOCK_RECORDS;
  private static final int ENDS = RULES + Short.BYTES * BLOCK_RECORDS;
  private static final int PROBABILITIES = ENDS + Long.BYTES * BLOCK_RECORDS;
  private static final int KEYS = PROBABILITIES + Double.BYTES * BLOCK_RECORDS;
  private static final int NAMES = KEYS + Long.BYTES * BLOCK_RECORDS;

  // An offset that has no record is of the kind 0.
  private static final byte ALERT = 1;
  private static final byte REVISION = 2;
  private static final byte GAP = 3;

  private final ByteBuffer columns;
  private final List<String> rules;

  private RecordColumns(byte[] row) {
    columns = ByteBuffer.wrap(row);
    ByteReader names = new ByteReader(row, NAMES);
    rules = names.readList(names::readString);
  }

  /** Null until the block is full and {@link #write} has been called for it. */
  static @Nullable RecordColumns stored(KeyValueStore store, long block) {
    byte[] row = store.get(TERM_INDEX, rowOf(block));
    return row == null ? null : new RecordColumns(row);
  }

  /** The stored columns, or else those of the records that the block has now. */
  static RecordColumns of(KeyValueStore store, long block) {
    RecordColumns stored = stored(store, block);
    return stored != null ? stored : new RecordColumns(encode(store, block));
  }

  static void write(KeyValueStore store, long block) {
    KeyValueStore.Batch batch = new KeyValueStore.Batch();
    batch.put(TERM_INDEX, rowOf(block), encode(store, block));
    store.write(batch);
  }

  static void delete(KeyValueStore.Batch batch, long block) {
    batch.delete(TERM_INDEX, rowOf(block));
  }

  /** The places of the records that may match. Only a gap, or a key of the same hash, may not. */
  BitSet select(AlertFilter filter) {
    int rule = filter.rule() == null ? -1 : rules.indexOf(filter.rule());
    String written = Objects.requireNonNullElse(filter.key(), "");
    long key = TermIndex.keyTerm(written);
    long[] keyByRule =
        rules.stream()
            .mapToLong(
                name -> TermIndex.keyTerm(filter.spellings().byRule().getOrDefault(name, written)))
            .toArray();
    BitSet places = new BitSet(BLOCK_RECORDS);
    for (int place = 0; place < BLOCK_RECORDS; place++) {
      byte kind = columns.get(KINDS + place);
      boolean selected =
          kind == GAP
              ? filter.withGaps()
              : kind != 0
                  && (filter.rule() == null || ruleAt(place) == rule)
                  && (filter.key() == null
                      || keyAt(place) == key
                      || keyAt(place) == keyByRule[ruleAt(place)])
                  && filter.overlaps(endAt(place), endAt(place))
                  && filter.admits(columns.getDouble(PROBABILITIES + Double.BYTES * place));
      if (selected) {
        places.set(place);
      }
    }
    return places;
  }

  /** Adds the matching alerts. A revision stands for a match that has been counted already. */
  void count(AlertFilter filter, int fromPlace, int untilPlace, AlertCounts counts) {
    BitSet places = select(filter);
    for (int place = fromPlace; place < untilPlace; place++) {
      if (places.get(place) && columns.get(KINDS + place) == ALERT) {
        counts.add(rules.get(ruleAt(place)), endAt(place));
      }
    }
  }

  private int ruleAt(int place) {
    return columns.getShort(RULES + Short.BYTES * place);
  }

  private long endAt(int place) {
    return columns.getLong(ENDS + Long.BYTES * place);
  }

  private long keyAt(int place) {
    return columns.getLong(KEYS + Long.BYTES * place);
  }

  private static byte[] encode(KeyValueStore store, long block) {
    ByteBuffer columns = ByteBuffer.allocate(NAMES);
    Map<String, Integer> rules = new LinkedHashMap<>();
    store.scan(
        RECORDS,
        Rows.of(block * BLOCK_RECORDS),
        Rows.of((block + 1) * BLOCK_RECORDS),
        (offset, row) -> {
          int place = (int) (Rows.number(offset, 1) % BLOCK_RECORDS);
          if (RecordLog.decode(row) instanceof Command.Alert alert) {
            int rule = rules.computeIfAbsent(alert.rule(), unused -> rules.size());
            columns.put(KINDS + place, alert.revision() ? REVISION : ALERT);
            columns.putShort(RULES + Short.BYTES * place, (short) rule);
            columns.putLong(ENDS + Long.BYTES * place, alert.endMs());
            columns.putDouble(PROBABILITIES + Double.BYTES * place, alert.probability());
            columns.putLong(KEYS + Long.BYTES * place, TermIndex.keyTerm(alert.key()));
          } else {
            columns.put(KINDS + place, GAP);
          }
          return true;
        });
    ByteWriter names = new ByteWriter();
    names.writeList(rules.keySet(), names::writeString);
    byte[] row = Arrays.copyOf(columns.array(), NAMES + names.size());
    System.arraycopy(names.toByteArray(), 0, row, NAMES, names.size());
    return row;
  }

  private static byte[] rowOf(long block) {
    return TermIndex.termRow(TERM, block * BLOCK_RECORDS, block);
  }
}
