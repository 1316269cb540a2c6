package dev.insitu.coordinator.evaluation;

import dev.insitu.coordinator.state.SiteId;
import java.util.AbstractSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * An immutable map from sites. A change copies only one short row and the list of rows, so that all
 * of a thousand sites can speak in one beat.
 */
final class BySeat<V> {
  private static final int ROW = 32;

  private record Entry(SiteId site, Object value) {}

  private final @Nullable Entry[][] rows;
  private final int size;

  BySeat(int seats) {
    this(new Entry[seats / ROW + 1][], 0);
    Arrays.fill(rows, new Entry[ROW]);
  }

  private BySeat(@Nullable Entry[][] rows, int size) {
    this.rows = rows;
    this.size = size;
  }

  /** An empty one for the same seats. */
  <W> BySeat<W> emptied() {
    return new BySeat<>((rows.length - 1) * ROW);
  }

  int size() {
    return size;
  }

  @SuppressWarnings("unchecked")
  @Nullable V get(SiteId site) {
    Entry entry = size == 0 ? null : rows[site.seat() / ROW][site.seat() % ROW];
    return entry == null ? null : (V) entry.value();
  }

  /** Null removes the site. */
  BySeat<V> with(SiteId site, @Nullable V value) {
    @Nullable Entry[][] changed = rows.clone();
    @Nullable Entry[] row = rows[site.seat() / ROW].clone();
    row[site.seat() % ROW] = value == null ? null : new Entry(site, value);
    changed[site.seat() / ROW] = row;
    return new BySeat<>(changed, size + (value == null ? 0 : 1) - (get(site) == null ? 0 : 1));
  }

  /** A view, in the order of the seats. */
  Set<SiteId> sites() {
    return new AbstractSet<>() {
      @Override
      public int size() {
        return size;
      }

      @Override
      public boolean contains(Object other) {
        return other instanceof SiteId site && get(site) != null;
      }

      @Override
      public Iterator<SiteId> iterator() {
        List<SiteId> all = new ArrayList<>(size);
        BySeat.this.forEach((site, value) -> all.add(site));
        return Collections.unmodifiableList(all).iterator();
      }
    };
  }

  /** In the order of the seats. */
  @SuppressWarnings("unchecked")
  void forEach(BiConsumer<SiteId, V> visitor) {
    for (int row = 0; row < rows.length && size > 0; row++) {
      for (Entry entry : rows[row]) {
        if (entry != null) {
          visitor.accept(entry.site(), (V) entry.value());
        }
      }
    }
  }
}
