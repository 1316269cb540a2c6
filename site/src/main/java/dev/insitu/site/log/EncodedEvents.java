package dev.insitu.site.log;

import dev.insitu.protocol.codec.ByteReader;
import dev.insitu.protocol.codec.PackedEvents;
import dev.insitu.protocol.codec.RowLayout;
import dev.insitu.rules.Event;
import dev.insitu.rules.Schema;
import java.util.AbstractList;
import java.util.BitSet;
import java.util.Objects;
import java.util.RandomAccess;

/** The events in what {@link BatchCodec#encode} gave, each decoded when it is asked for. */
public final class EncodedEvents extends AbstractList<Event> implements RandomAccess {
  private final BatchCodec.Header header;
  private final int size;
  private final byte[] encodedStream;
  private final RowLayout layout;
  private final RowLayout.Body body;
  private final BitSet allColumns = new BitSet();
  private final PackedEvents unpacked;

  public EncodedEvents(String site, byte[] batch) {
    ByteReader in = new ByteReader(batch);
    header = BatchCodec.Header.read(in);
    size = header.count();
    layout = new RowLayout().load(in);
    int start = in.skipBytes();
    body = (offset, target, length) -> System.arraycopy(batch, start + offset, target, 0, length);
    encodedStream = in.readBytes();
    allColumns.set(0, layout.columns());
    unpacked = new PackedEvents(site, layout.columns(), 1);
  }

  public BatchCodec.Header header() {
    return header;
  }

  /** The stream as {@code StreamVersions} encodes it. */
  public byte[] encodedStream() {
    return encodedStream;
  }

  /** See {@link RowLayout#unpack}. */
  public void unpack(int fromRow, int untilRow, BitSet columns, PackedEvents table) {
    layout.unpack(body, fromRow, untilRow, columns, table);
  }

  /** The same batch of this stream with only some of its rows, and without notes. */
  public byte[] encodeOnly(BitSet rows, Schema stream) {
    PackedEvents table = new PackedEvents("", layout.columns(), rows.cardinality());
    for (int from = rows.nextSetBit(0); from >= 0; ) {
      int until = rows.nextClearBit(from);
      unpack(from, until, allColumns, table);
      from = rows.nextSetBit(until);
    }
    return BatchCodec.encode(
        new Batch(
            stream,
            header.identity(),
            header.bookmark(),
            header.shiftMs(),
            table,
            header.sender()));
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
