package dev.insitu.coordinator.state;

import dev.insitu.protocol.codec.ByteReader;
import dev.insitu.protocol.codec.ByteWriter;
import dev.insitu.rules.Value;
import java.util.AbstractList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An event's values, as they lie in a packed key. Most of a key's events are older than any window
 * that is being evaluated, so they are decoded only when they are first read. Any thread may read.
 */
final class PackedValues extends AbstractList<Value> {
  private final Value key;
  private final byte[] bytes;

  /** See {@link PushedEvent#units}. */
  final int units;

  /** The list is immutable, so threads that race to decode it do no harm. */
  private @Nullable List<Value> decoded;

  PackedValues(Value key, byte[] bytes, int units) {
    this.units = units;
    this.key = key;
    this.bytes = bytes;
  }

  /** The value that repeats the key is left out, and only its column is written. */
  static byte[] pack(Value key, List<Value> values) {
    if (values instanceof PackedValues packed) {
      return packed.bytes;
    }
    int keyColumn = values.indexOf(key);
    ByteWriter out = new ByteWriter();
    out.writeVarLong(values.size());
    out.writeSignedLong(keyColumn);
    for (int column = 0; column < values.size(); column++) {
      if (column != keyColumn) {
        out.writeValue(values.get(column));
      }
    }
    return out.toByteArray();
  }

  @Override
  public Value get(int column) {
    return values().get(column);
  }

  @Override
  public int size() {
    return values().size();
  }

  private List<Value> values() {
    List<Value> values = decoded;
    if (values == null) {
      ByteReader in = new ByteReader(bytes);
      Value[] read = new Value[in.readVarInt()];
      long keyColumn = in.readSignedLong();
      for (int column = 0; column < read.length; column++) {
        read[column] = column == keyColumn ? key : in.readValue();
      }
      values = List.of(read);
      decoded = values;
    }
    return values;
  }
}
