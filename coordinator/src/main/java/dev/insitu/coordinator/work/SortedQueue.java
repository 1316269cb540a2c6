package dev.insitu.coordinator.work;

import dev.insitu.protocol.clock.Time;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Items in the order of a number, and first in, first out among equals. An item leaves through its
 * {@link Place}, without a search. The numbers are times or beats, which many items share.
 */
public final class SortedQueue<T> {
  /** Where one item stands. The places of one number form a ring with a head that has no item. */
  public static final class Place<T> {
    final SortedQueue<T> queue;
    public final long at;
    private final @Nullable T item;
    private Place<T> before = this;
    private Place<T> after = this;

    private Place(SortedQueue<T> queue, long at, @Nullable T item) {
      this.queue = queue;
      this.at = at;
      this.item = item;
    }

    T item() {
      return Objects.requireNonNull(item);
    }

    /** Call it only once. */
    void leave() {
      before.after = after;
      after.before = before;
      queue.size--;
      if (before == after) {
        queue.heads.remove(at);
      }
    }
  }

  private final NavigableMap<Long, Place<T>> heads = new TreeMap<>();
  private int size;

  /** Moves an item to its new place, or out of all queues. One that is there keeps its turn. */
  public static <T> @Nullable Place<T> move(
      @Nullable Place<T> from, @Nullable SortedQueue<T> to, long at, T item) {
    if (from != null && from.queue == to && from.at == at) {
      return from;
    } else if (from != null) {
      from.leave();
    }
    return to == null ? null : to.add(at, item);
  }

  private Place<T> add(long at, T item) {
    Place<T> head = heads.computeIfAbsent(at, unused -> new Place<>(this, at, null));
    Place<T> place = new Place<>(this, at, item);
    place.before = head.before;
    place.after = head;
    head.before.after = place;
    head.before = place;
    size++;
    return place;
  }

  public int size() {
    return size;
  }

  /** The least number, or {@link Time#MAX_TIME} if there is no item. */
  public long firstAt() {
    return size == 0 ? Time.MAX_TIME : heads.firstKey();
  }

  /** The first item, unless its number is above this one. */
  public @Nullable T firstUpTo(long at) {
    return size == 0 || heads.firstKey() > at ? null : heads.firstEntry().getValue().after.item;
  }

  /** The items up to a number, in order and lazily. The queue must not change meanwhile. */
  public Stream<T> upTo(long at) {
    return heads.headMap(at, true).values().stream()
        .flatMap(head -> Stream.iterate(head.after, it -> it != head, it -> it.after))
        .map(Place::item);
  }

  public Stream<T> all() {
    return upTo(Long.MAX_VALUE);
  }
}
