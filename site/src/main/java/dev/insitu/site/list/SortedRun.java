package dev.insitu.site.list;

import dev.insitu.protocol.list.Change;
import dev.insitu.protocol.list.ChangeReader;
import dev.insitu.protocol.list.Changes;
import dev.insitu.protocol.proto.ListPiece;
import dev.insitu.protocol.proto.ListRun;
import dev.insitu.protocol.proto.ListVersion;
import dev.insitu.site.store.PagedLog;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Sorted changes that lie on the member's pages. Memory holds a Bloom filter and the first entry of
 * each block, which is 2 or 3 bytes for each change. A lookup that passes the filter reads one
 * block.
 */
final class SortedRun implements Layer {
  /** A shorter run is mostly in the processor's caches anyway. */
  private static final int LEAST_LONG_SIZE = 100_000;

  private static final int OWN_BYTES = 600;

  private static final AtomicInteger SERIALS = new AtomicInteger();

  /** Unlike its id, no other run of this process has it. */
  private final int serial = SERIALS.incrementAndGet();

  private final PagedLog pages;
  private final EntryFilter filter;
  private final BitSet lengths = new BitSet();

  private final BlockIndex blocks;

  final long id;
  final ListVersion floor;

  /** Nothing of it lies before this position. */
  final long firstPosition;

  private int pieces;
  private long size;
  private long bytes;
  private boolean complete;

  SortedRun(ListSpace space, ListRun run) {
    this.pages = space.pages;
    this.id = run.getId();
    this.floor = run.getFloor();
    this.firstPosition = pages.end();
    this.filter = new EntryFilter(space, run.getChanges());
    this.blocks = new BlockIndex(space);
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
    return OWN_BYTES + filter.heldBytes() + blocks.heldBytes();
  }

  /** Takes the piece if it is this run's next, and tells whether it was. */
  boolean add(ListPiece piece) {
    if (complete || piece.getRun().getId() != id || piece.getNumber() != pieces) {
      return false;
    }
    byte[] changes = piece.getChanges().toByteArray();
    long position = pages.append(changes);
    ChangeReader reader = new ChangeReader(changes);
    for (int read = 0; reader.position() < changes.length; ) {
      int start = reader.position();
      byte[] first = null;
      do {
        reader.advance();
        first = first != null ? first : Arrays.copyOf(reader.buffer(), reader.length());
        filter.add(EntryHash.of(reader.buffer(), reader.length()));
        lengths.set(reader.length());
        size++;
      } while (!reader.endsBlock(++read));
      blocks.add(first, position + start, reader.position() - start);
    }
    pieces++;
    bytes += changes.length;
    complete = piece.getLast();
    if (complete) {
      blocks.finish();
    }
    return true;
  }

  @Override
  public @Nullable Change find(byte[] text, int length, long hash) {
    if (!lengths.get(length) || !filter.mayHave(hash)) {
      return null;
    }
    return ChangeReader.find(block(blocks.blockOf(text, length)), text, length);
  }

  @Override
  public @Nullable Change find(byte[] text, int length, long hash, RecentRows recent) {
    if (size < LEAST_LONG_SIZE || !lengths.get(length)) {
      return find(text, length, hash);
    }
    Change change = recent.find(serial, text, length, hash);
    if (change == null && (change = find(text, length, hash)) != null) {
      recent.keep(serial, change, hash);
    }
    return change;
  }

  @Override
  public Iterator<Change> changesFrom(byte[] entry) {
    int[] next = {blocks.blockOf(entry, entry.length)};
    return Changes.ofPieces(() -> next[0] < blocks.size() ? block(next[0]++) : null);
  }

  private byte[] block(int block) {
    return pages.read(blocks.position(block), blocks.bytes(block));
  }
}
