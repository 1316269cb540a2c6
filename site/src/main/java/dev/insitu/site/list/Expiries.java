package dev.insitu.site.list;

import com.google.protobuf.ByteString;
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
 * When the entries of one list expire. A site removes no entry by itself. It keeps these only to
 * give them back to coordinators that have lost their log.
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
    overflowed = false;
    editedDuringCopy = null;
  }

  void edit(List<Change> edits, Map<String, Long> expiries) {
    for (Change edit : edits) {
      expiresMs.remove(edit.text());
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
    } else {
      overflowed = true;
    }
  }
}
