package dev.insitu.coordinator.publish;

import dev.insitu.alertlog.sent.Keying;
import dev.insitu.coordinator.publish.Outbox.Part;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * One site's parts in the {@link Outbox}, the oldest first. An alert that leaves the site out looks
 * here for its key. That takes no walk, or each alert would cost more as the log falls behind.
 */
final class PartsOfSite {
  /** An index is made anew once it has had so many more parts than twice those that are left. */
  private static final int SPARE_PARTS = 64;

  /** Finds the parts by the keys that one keying gives their events, apart from their own. */
  private static final class Index {
    final Keying keying;
    final Map<String, List<Part>> byKey = new HashMap<>(0);
    boolean hasMarkOfAnyKey;
    int added;

    Index(Keying keying) {
      this.keying = keying;
    }

    void add(Part part) {
      added++;
      hasMarkOfAnyKey |= part.block.marks().stream().anyMatch(Keying::isOfAnyKey);
      keying.forEachKey(part.block, key -> add(key, part));
    }

    private void add(String key, Part part) {
      if (!key.equals(part.key)) {
        List<Part> own = byKey.computeIfAbsent(key, unused -> new ArrayList<>(1));
        if (own.isEmpty() || !own.get(own.size() - 1).equals(part)) {
          own.add(part);
        }
      }
    }
  }

  private final Deque<Part> parts = new ArrayDeque<>();
  private final List<Index> indexes = new ArrayList<>(0);

  void add(Part part) {
    parts.add(part);
    indexes.forEach(index -> index.add(part));
  }

  /** Logged parts leave only from the front. Returns whether none is left. */
  boolean dropLogged() {
    Outbox.withoutLogged(parts);
    indexes.removeIf(index -> index.added > 2 * parts.size() + SPARE_PARTS);
    return parts.isEmpty();
  }

  /** It has all that tell of this key, and were sent under another. It may have further ones. */
  Collection<Part> mayTellOf(Keying keying, String key) {
    Index index = indexOf(keying);
    return index.hasMarkOfAnyKey ? parts : index.byKey.getOrDefault(key, List.of());
  }

  private Index indexOf(Keying keying) {
    for (Index index : indexes) {
      if (index.keying.isSameAs(keying)) {
        return index;
      }
    }
    Index index = new Index(keying);
    parts.forEach(index::add);
    indexes.add(index);
    return index;
  }
}
