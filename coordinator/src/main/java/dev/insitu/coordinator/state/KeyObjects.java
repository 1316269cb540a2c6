package dev.insitu.coordinator.state;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The keys of a store that are objects, and the heap that they take. A key is counted again only if
 * it has changed.
 */
final class KeyObjects {
  private final Map<String, Entry> byKey = new HashMap<>();
  private final List<Entry> changed = new ArrayList<>();
  private final SeatBytes bytes;

  /** The key that was added last, until it has an entry. Most are removed before they need one. */
  private @Nullable KeyState newest;

  KeyObjects(SeatBytes bytes) {
    this.bytes = bytes;
  }

  private final class Entry implements Runnable {
    final KeyState state;

    /** Its place among the changed ones, or -1. */
    int place = -1;

    int countedSeat;
    long countedBytes;

    Entry(KeyState state) {
      this.state = state;
    }

    @Override
    public void run() {
      if (place < 0) {
        place = changed.size();
        changed.add(this);
      }
    }

    void uncount() {
      bytes.add(countedSeat, -countedBytes);
      countedBytes = 0;
    }
  }

  int size() {
    return byKey.size() + (newest == null ? 0 : 1);
  }

  @Nullable KeyState get(String key) {
    if (newest != null && newest.key.equals(key)) {
      return newest;
    }
    Entry entry = byKey.get(key);
    return entry == null ? null : entry.state;
  }

  Stream<KeyState> all() {
    enterNewest();
    return byKey.values().stream().map(entry -> entry.state);
  }

  void add(KeyState state) {
    enterNewest();
    newest = state;
  }

  private void enterNewest() {
    if (newest != null) {
      Entry entry = new Entry(newest);
      newest = null;
      byKey.put(entry.state.key, entry);
      entry.state.onChange = entry;
      entry.run();
    }
  }

  void remove(KeyState state) {
    if (newest != null && newest.key.equals(state.key)) {
      newest = null;
      return;
    }
    Entry entry = byKey.remove(state.key);
    if (entry == null) {
      return;
    }
    entry.state.onChange = KeyState.UNWATCHED;
    entry.uncount();
    if (entry.place >= 0) {
      Entry last = changed.remove(changed.size() - 1);
      if (last != entry) {
        last.place = entry.place;
        changed.set(last.place, last);
      }
    }
  }

  void countChanged() {
    enterNewest();
    for (Entry entry : changed) {
      entry.place = -1;
      entry.uncount();
      if (!entry.state.parties.isEmpty()) {
        entry.countedSeat = entry.state.chargedSite().seat();
        entry.countedBytes = entry.state.heapBytes();
        bytes.add(entry.countedSeat, entry.countedBytes);
      }
    }
    changed.clear();
  }
}
