package dev.insitu.site.list;

import dev.insitu.protocol.list.Change;
import dev.insitu.protocol.list.ChangeReader;
import dev.insitu.protocol.list.ChangeWriter;
import dev.insitu.protocol.list.Changes;
import dev.insitu.protocol.proto.ListPiece;
import dev.insitu.protocol.proto.ListRun;
import dev.insitu.protocol.proto.ListVersion;
import dev.insitu.site.store.PagedLog;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * Sorted changes that lie on the member's pages. The heap holds a Bloom filter and the first entry
 * of each block, which is about 2 bytes for each change. A lookup that passes the filter reads one
 * block.
 */
final class SortedRun implements Layer {
  /** With five bits in one word, about one absent entry in a hundred passes. */
  private static final int FILTER_BITS = 12;

  private final PagedLog pages;
  private final long[] filter;
  private final BitSet lengths = new BitSet();

  // For each block.
  private byte[] firstEntries = {};
  private int firstEntryBytes;
  private final IntArrayList firstEntryEnds = new IntArrayList();
  private final LongArrayList positions = new LongArrayList();
  private final IntArrayList blockBytes = new IntArrayList();

  final long id;
  final ListVersion floor;

  /** Nothing of it lies before this position. */
  final long firstPosition;

  private int pieces;
  private long size;
  private long bytes;
  private boolean complete;

  SortedRun(PagedLog pages, ListRun run) {
    this.pages = pages;
    this.id = run.getId();
    this.floor = run.getFloor();
    this.firstPosition = pages.end();
    this.filter = new long[Math.toIntExact(1 + run.getChanges() * FILTER_BITS / Long.SIZE)];
  }

  int pieces() {
    return pieces;
  }

  boolean isComplete() {
    return complete;
  }

  @Override
  public long size() {
    return size;
  }

  long bytes() {
    return bytes;
  }

  long heldBytes() {
    return (long) Long.BYTES * filter.length
        + firstEntries.length
        + 16L * positions.elements().length;
  }

  /** Takes the piece if it is this run's next, and tells whether it was. */
  boolean add(ListPiece piece) {
    if (complete || piece.getRun().getId() != id || piece.getNumber() != pieces) {
      return false;
    }
    byte[] changes = piece.getChanges().toByteArray();
    long position = pages.append(changes);
    for (ChangeReader reader = new ChangeReader(changes); reader.position() < changes.length; ) {
      int start = reader.position();
      for (int i = 0; i < ChangeWriter.BLOCK_CHANGES && reader.advance(); i++) {
        if (i == 0) {
          firstEntries = ByteArrays.grow(firstEntries, firstEntryBytes + reader.length());
          System.arraycopy(reader.buffer(), 0, firstEntries, firstEntryBytes, reader.length());
          firstEntryBytes += reader.length();
          firstEntryEnds.add(firstEntryBytes);
        }
        long hash = EntryHash.of(reader.buffer(), reader.length());
        filter[wordOf(hash)] |= bitsOf(hash);
        lengths.set(reader.length());
        size++;
      }
      positions.add(position + start);
      blockBytes.add(reader.position() - start);
    }
    pieces++;
    bytes += changes.length;
    complete = piece.getLast();
    if (complete) {
      firstEntries = ByteArrays.trim(firstEntries, firstEntryBytes);
      firstEntryEnds.trim();
      positions.trim();
      blockBytes.trim();
    }
    return true;
  }

  @Override
  public @Nullable Change find(byte[] text, int length, long hash) {
    if (!lengths.get(length) || (~filter[wordOf(hash)] & bitsOf(hash)) != 0) {
      return null;
    }
    ChangeReader reader = new ChangeReader(block(blockOf(text, length)));
    return reader.seek(text, length) ? reader.change() : null;
  }

  @Override
  public Iterator<Change> changesFrom(byte[] entry) {
    int[] next = {blockOf(entry, entry.length)};
    return Changes.ofPieces(() -> next[0] < positions.size() ? block(next[0]++) : null);
  }

  private int wordOf(long hash) {
    return (int) ((hash >>> Integer.SIZE) * filter.length >>> Integer.SIZE);
  }

  private static long bitsOf(long hash) {
    return 1L << hash
        | 1L << (hash >>> 6)
        | 1L << (hash >>> 12)
        | 1L << (hash >>> 18)
        | 1L << (hash >>> 24);
  }

  private byte[] block(int block) {
    return pages.read(positions.getLong(block), blockBytes.getInt(block));
  }

  /** The last block that begins at or before the text, or else the first. */
  private int blockOf(byte[] text, int length) {
    int low = 0;
    for (int high = positions.size() - 1; low < high; ) {
      int middle = (low + high + 1) >>> 1;
      if (Arrays.compareUnsigned(
              firstEntries,
              firstEntryEnds.getInt(middle - 1),
              firstEntryEnds.getInt(middle),
              text,
              0,
              length)
          <= 0) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }
}
