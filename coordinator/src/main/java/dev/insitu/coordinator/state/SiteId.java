package dev.insitu.coordinator.state;

import dev.insitu.protocol.cluster.Roster;
import org.jspecify.annotations.Nullable;

/** A site. Its seat in the {@link Roster} is the same on every node, and indexes arrays. */
public record SiteId(int seat, String name) {
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof SiteId site && site.seat == seat;
  }

  @Override
  public int hashCode() {
    return seat;
  }
}
