package dev.insitu.protocol.list;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.insitu.protocol.codec.ByteReader;
import dev.insitu.protocol.codec.ByteWriter;
import dev.insitu.rules.ListEntries;
import dev.insitu.rules.Schema;
import dev.insitu.rules.TableSchema;
import dev.insitu.rules.Value;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * Encodes the values of a table's row: their number, the {@linkplain TableSchema#tagOf tag} of each
 * one's column, and then the values. So a row is read rightly whatever becomes of the declaration,
 * and the tags cost next to nothing, since the rows of a block share them. A column that a row
 * lacks has its default.
 */
public final class TableRows {
  private TableRows() {}

  /**
   * The row with these values, in the order of the table's columns. It throws an {@link
   * IllegalArgumentException} with the reason if no table can hold it.
   */
  public static Change of(TableSchema table, List<Value> values) {
    List<Schema.Column> columns = table.columns();
    int key = columns.indexOf(table.key());
    String entry = Objects.requireNonNullElse(TableSchema.entryOf(values.get(key)), "");
    Optional<String> refusal = ListEntries.refusal(entry);
    if (refusal.isPresent()) {
      throw new IllegalArgumentException(
          table.key().name() + ": " + refusal.get().replace("an entry", "a key"));
    }
    // Without the defaults at its end, a row stays the same when its table gains a column.
    int end = columns.size();
    while (end > 0 && values.get(end - 1).equals(columns.get(end - 1).fallback())) {
      end--;
    }
    ByteWriter out = new ByteWriter();
    out.writeByte(end - 1);
    for (int column = 0; column < end; column++) {
      for (int shift = 0; column != key && shift < Integer.SIZE; shift += Byte.SIZE) {
        out.writeByte(TableSchema.tagOf(columns.get(column)) >>> shift);
      }
    }
    for (int column = 0; column < end; column++) {
      if (column != key) {
        out.writeValue(values.get(column));
      }
    }
    if (out.size() > TableSchema.MOST_ROW_BYTES) {
      throw new IllegalArgumentException(
          "the row's values take over " + TableSchema.MOST_ROW_BYTES + " bytes");
    }
    return new Change(entry.getBytes(UTF_8), true, out.toByteArray());
  }

  /** What a row has in one of its table's columns. */
  public static Value valueOf(Change row, TableSchema table, Schema.Column column) {
    if (column.name().equals(table.key().name())) {
      return table.keyOf(row.text());
    }
    byte[] bytes = row.values();
    int count = bytes.length == 0 ? 0 : bytes[0];
    ByteBuffer tags = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    int tag = TableSchema.tagOf(column);
    for (int place = 0; place < count; place++) {
      if (tags.getInt(1 + Integer.BYTES * place) == tag) {
        ByteReader in = new ByteReader(bytes, 1 + Integer.BYTES * count);
        for (int before = 0; before < place; before++) {
          in.readValue();
        }
        return in.readValue();
      }
    }
    return column.whenMissing();
  }

  /** All of them, in the order of the table's columns. */
  public static List<Value> valuesOf(Change row, TableSchema table) {
    return table.columns().stream().map(column -> valueOf(row, table, column)).toList();
  }
}
