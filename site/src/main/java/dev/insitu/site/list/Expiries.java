package dev.insitu.site.list;

import com.google.protobuf.ByteString;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.list.Change;
import dev.insitu.protocol.list.ChangeReader;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * When the entries of one list expire. The coordinators remove them, so a site needs these only
 * while it hears nothing of that, and to give them back to coordinators that have lost their log.
 */
final class Expiries {
  /** They lie in the heap. Any further ones come back only from a backup. */
  private static final int MOST_ENTRIES = 100_000;

  private final Map<String, Long> expiresMs = new HashMap<>();

  /** The pieces of a copy that is being written may be out of date for these entries. */
  private @Nullable Set<String> editedDuringCopy;

  /** Those that were set before feature level 12 were not sent with their entries. */
  private boolean wasSentAll;

  private boolean overflowed;

  /** The last answer of {@link #expiredBy}, and the instant before which it holds. */
  private Map<String, Long> expired = Map.of();

  private long sameUntilMs = Time.MIN_TIME;

  /**
   * Those that are due by an instant, which must not go back. The answer is the same object while
   * nothing changes. It is empty unless all are known, since members may then know different ones.
   */
  Map<String, Long> expiredBy(long timeMs) {
    if (timeMs >= sameUntilMs) {
      expired = new HashMap<>();
      sameUntilMs = Time.MAX_TIME;
      expiresMs.forEach(
          (entry, atMs) -> {
            if (atMs <= timeMs) {
              expired.put(entry, atMs);
            } else {
              sameUntilMs = Math.min(sameUntilMs, atMs);
            }
          });
    }
    return areAll() ? expired : Map.of();
  }

  /** Whether every other entry is known to be lasting. */
  boolean areAll() {
    return wasSentAll && !overflowed;
  }

  void noteSentAll(boolean sentAll) {
    wasSentAll |= sentAll;
  }

  int size() {
    return expiresMs.size();
  }

  /** Those of some encoded entries. */
  Map<String, Long> of(ByteString changes) {
    Map<String, Long> found = new TreeMap<>();
    if (!expiresMs.isEmpty()) {
      for (Change change : ChangeReader.all(changes.toByteArray())) {
        found.computeIfAbsent(change.text(), expiresMs::get);
      }
    }
    return found;
  }

  void clear() {
    expiresMs.clear();
    sameUntilMs = Time.MIN_TIME;
    overflowed = false;
    editedDuringCopy = null;
  }

  void edit(List<Change> edits, Map<String, Long> expiries) {
    for (Change edit : edits) {
      expiresMs.remove(edit.text());
      sameUntilMs = expired.containsKey(edit.text()) ? Time.MIN_TIME : sameUntilMs;
      if (editedDuringCopy != null) {
        editedDuringCopy.add(edit.text());
      }
    }
    expiries.forEach(this::put);
  }

  void beginCopy() {
    editedDuringCopy = new HashSet<>();
  }

  /** Takes a piece of a copy, which is news only to a member that replays the log. */
  void copy(Map<String, Long> expiries, boolean isLast) {
    Set<String> edited = editedDuringCopy;
    if (edited != null) {
      expiries.entrySet().stream()
          .filter(expiry -> !edited.contains(expiry.getKey()))
          .forEach(expiry -> put(expiry.getKey(), expiry.getValue()));
    }
    editedDuringCopy = isLast ? null : edited;
  }

  private void put(String entry, long atMs) {
    if (expiresMs.size() < MOST_ENTRIES) {
      expiresMs.put(entry, atMs);
      sameUntilMs = expired.containsKey(entry) ? Time.MIN_TIME : Math.min(sameUntilMs, atMs);
    } else {
      overflowed = true;
    }
  }
}
