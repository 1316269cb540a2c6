package dev.insitu.site.log;

import dev.insitu.protocol.codec.ByteReader;
import dev.insitu.protocol.codec.PackedEvents;
import dev.insitu.protocol.codec.RowLayout;
import dev.insitu.rules.Event;
import java.util.AbstractList;
import java.util.BitSet;
import java.util.Objects;
import java.util.RandomAccess;

/** The events in what {@link BatchCodec#encode} gave, each decoded when it is asked for. */
public final class EncodedEvents extends AbstractList<Event> implements RandomAccess {
  private final int size;
  private final RowLayout layout;
  private final RowLayout.Body body;
  private final BitSet allColumns = new BitSet();
  private final PackedEvents unpacked;

  public EncodedEvents(String site, int columns, byte[] batch) {
    ByteReader in = new ByteReader(batch);
    size = BatchCodec.Header.read(in).count();
    layout = new RowLayout().load(in);
    int start = in.skipBytes();
    body = (offset, target, length) -> System.arraycopy(batch, start + offset, target, 0, length);
    allColumns.set(0, columns);
    unpacked = new PackedEvents(site, columns, 1);
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public Event get(int row) {
    Objects.checkIndex(row, size);
    unpacked.clear();
    layout.unpack(body, row, row + 1, allColumns, unpacked);
    return unpacked.get(0);
  }
}
