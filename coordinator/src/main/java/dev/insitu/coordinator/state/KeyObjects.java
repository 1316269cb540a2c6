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
    return byKey.size();
  }

  @Nullable KeyState get(String key) {
    Entry entry = byKey.get(key);
    return entry == null ? null : entry.state;
  }

  Stream<KeyState> all() {
    return byKey.values().stream().map(entry -> entry.state);
  }

  void add(KeyState state) {
    Entry entry = new Entry(state);
    byKey.put(state.key, entry);
    state.onChange = entry;
    entry.run();
  }

  void remove(KeyState state) {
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
