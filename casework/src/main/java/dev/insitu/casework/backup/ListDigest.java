package dev.insitu.casework.backup;

import dev.insitu.alertlog.list.ListRows;
import dev.insitu.protocol.list.Change;
import dev.insitu.protocol.proto.ListComparison;
import dev.insitu.protocol.proto.ListEntry;
import dev.insitu.protocol.proto.ListHead;
import dev.insitu.rules.KeyedHash;
import java.util.Iterator;
import java.util.List;

/** Holds a list of the log against the sums of hashes that a {@link ListComparison} gives. */
public final class ListDigest {
  private static final int NOTES_A_READ = 1000;

  private ListDigest() {}

  /** What an entry's reason and expiry add to the digest of its list's notes. */
  public static long ofNote(ListEntry entry) {
    return KeyedHash.shared(
        entry.getExpiresMs()
            + "/"
            + entry.getText().length()
            + "/"
            + entry.getText()
            + entry.getReason());
  }

  static boolean hasEntries(ListRows rows, ListHead own, ListComparison saved) {
    if (own.getSize() != saved.getSize()) {
      return false;
    }
    long digest = 0;
    for (Iterator<Change> entries = rows.entriesAfter(own, new byte[0]); entries.hasNext(); ) {
      digest += entries.next().digest();
    }
    return digest == saved.getDigest();
  }

  static boolean hasNotes(ListRows rows, ListHead own, ListComparison saved) {
    long digest = 0;
    List<ListEntry> notes = rows.annotatedAfter(own, new byte[0], NOTES_A_READ);
    while (!notes.isEmpty()) {
      digest += notes.stream().mapToLong(ListDigest::ofNote).sum();
      byte[] last = Change.of(notes.get(notes.size() - 1).getText(), true).entry();
      notes = rows.annotatedAfter(own, last, NOTES_A_READ);
    }
    return digest == saved.getNotesDigest();
  }
}
