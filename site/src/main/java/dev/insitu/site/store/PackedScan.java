package dev.insitu.site.store;

import dev.insitu.protocol.codec.PackedEvents;
import dev.insitu.rules.Event;
import dev.insitu.rules.Expressions;
import dev.insitu.rules.ListTest;
import dev.insitu.rules.Row;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Value;
import dev.insitu.site.list.SiteLists;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * How one scan unpacks the batches of a current version. Hidden columns leave the others packed, so
 * that a rule pays for no other rule's lists.
 *
 * @param columns the saved columns that the scan reads, or that its answers are made from
 */
record PackedScan(PackedEvents rows, BitSet columns, @Nullable Hidden hidden) {
  /**
   * How rules see rows that lack the hidden columns of their stream.
   *
   * @param packedAs for each column, its position in those rows, or -1 if it is hidden
   * @param areOrdinary false if an answer that is read may be a long text
   */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  record Hidden(Schema stream, int[] packedAs, @Nullable SiteLists lists, boolean areOrdinary) {
    Event event(PackedEvents rows, int row, long seq, String site) {
      Value[] values = new Value[packedAs.length];
      for (int column = 0; column < values.length; column++) {
        values[column] = packedAs[column] < 0 ? Value.ABSENT : rows.value(row, packedAs[column]);
      }
      Event event = new Event(rows.timeMs(row), site, Arrays.asList(values));
      return lists == null ? event : lists.answering(stream, seq, event);
    }

    Value answer(int column, long seq, Row event) {
      ListTest test = stream.columns().get(column).test();
      return lists == null || test == null ? Value.ABSENT : lists.answer(test, seq, event);
    }
  }

  static PackedScan of(
      String site, StreamVersions.Version version, BitSet wanted, @Nullable SiteLists lists) {
    PackedEvents rows = new PackedEvents(site, version.schema.columns().size(), 0);
    Schema stream = version.withTests();
    if (stream == null) {
      return new PackedScan(rows, wanted, null);
    }
    BitSet read = (BitSet) wanted.clone();
    BitSet saved = new BitSet();
    int[] packedAs = new int[stream.columns().size()];
    boolean areOrdinary = true;
    // A test reads only columns that come before its own.
    for (int column = packedAs.length - 1, next = rows.columns() - 1; column >= 0; column--) {
      Schema.Column declared = stream.columns().get(column);
      ListTest test = declared.test();
      packedAs[column] = test == null ? next-- : -1;
      if (read.get(column) && test == null) {
        saved.set(packedAs[column]);
      } else if (read.get(column) && test != null) {
        read.or(Expressions.columns(test.operand()));
        areOrdinary &= declared.type() != Schema.Type.TEXT;
      }
    }
    return new PackedScan(rows, saved, new Hidden(stream, packedAs, lists, areOrdinary));
  }
}
