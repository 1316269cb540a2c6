package dev.insitu.site.store;

import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;

/** A queue of slots with a few numbers each, which lie outside the heap if the pages do. */
public final class SlotQueue {
  private static final int SLOTS_A_CHUNK = 1 << 12;

  private final PagedLog pages;
  private final int fields;
  private final List<LongBuffer> chunks = new ArrayList<>();

  /** The slots before it in the first chunk are no longer used. */
  private int first;

  private int size;

  public SlotQueue(PagedLog pages, int fields) {
    this.pages = pages;
    this.fields = fields;
  }

  public int size() {
    return size;
  }

  /** What it takes of the heap, which is nothing if the pages lie outside. */
  public long heldBytes() {
    return chunks.isEmpty() || chunks.get(0).isDirect()
        ? 0
        : (long) Long.BYTES * chunks.get(0).capacity() * chunks.size();
  }

  /** It takes one number for each field. */
  public void add(long... numbers) {
    if (first + size == chunks.size() * SLOTS_A_CHUNK) {
      int bytes = SLOTS_A_CHUNK * fields * Long.BYTES;
      chunks.add(pages.allocate(bytes).order(ByteOrder.nativeOrder()).asLongBuffer());
    }
    chunkOf(size).put(placeOf(size), numbers, 0, fields);
    size++;
  }

  public long get(int index, int field) {
    return chunkOf(index).get(placeOf(index) + field);
  }

  public void changeAll(int field, LongUnaryOperator change) {
    for (int i = 0; i < size; i++) {
      chunkOf(i).put(placeOf(i) + field, change.applyAsLong(get(i, field)));
    }
  }

  public void removeFirst(int count) {
    size -= count;
    first += count;
    chunks.subList(0, first / SLOTS_A_CHUNK).clear();
    first %= SLOTS_A_CHUNK;
  }

  private LongBuffer chunkOf(int index) {
    return chunks.get((first + index) / SLOTS_A_CHUNK);
  }

  private int placeOf(int index) {
    return (first + index) % SLOTS_A_CHUNK * fields;
  }
}
