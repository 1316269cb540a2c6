package dev.insitu.coordinator.state;

import java.util.AbstractSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Some sites in a given order, which never change. Every shard compares such sets at every batch,
 * and hundreds of sites may be slow at once, so two of them are compared by a bit for each seat.
 */
public final class SiteSet extends AbstractSet<SiteId> {
  private final List<SiteId> sites;
  private final BitSet seats = new BitSet();
  private final int hash;

  public SiteSet(Collection<SiteId> some) {
    List<SiteId> distinct = new ArrayList<>(some.size());
    int sum = 0;
    for (SiteId site : some) {
      if (!seats.get(site.seat())) {
        seats.set(site.seat());
        distinct.add(site);
        sum += site.hashCode();
      }
    }
    this.sites = Collections.unmodifiableList(distinct);
    this.hash = sum;
  }

  @Override
  public Iterator<SiteId> iterator() {
    return sites.iterator();
  }

  @Override
  public int size() {
    return sites.size();
  }

  @Override
  public boolean contains(@Nullable Object other) {
    return other instanceof SiteId site && seats.get(site.seat());
  }

  @Override
  public boolean containsAll(Collection<?> others) {
    if (others.isEmpty() || !(others instanceof SiteSet set)) {
      return super.containsAll(others);
    }
    BitSet rest = (BitSet) set.seats.clone();
    rest.andNot(seats);
    return rest.isEmpty();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof SiteSet set ? seats.equals(set.seats) : super.equals(other);
  }

  @Override
  public int hashCode() {
    return hash;
  }
}
