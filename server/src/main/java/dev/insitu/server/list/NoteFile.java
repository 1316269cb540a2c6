package dev.insitu.server.list;

import dev.insitu.protocol.codec.Protos;
import dev.insitu.protocol.list.Change;
import dev.insitu.protocol.list.ChangeWriter;
import dev.insitu.protocol.list.Changes;
import dev.insitu.protocol.proto.ListEntry;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/** The entries of an upload that have a reason or an expiry, in a scratch file. */
final class NoteFile implements Closeable {
  private final Path file;
  private final OutputStream out;
  private final InputStream in;
  private boolean anyWasGiven;
  private long count;

  NoteFile(Path folder) throws IOException {
    file = Files.createTempFile(folder, "notes", null);
    out = new BufferedOutputStream(Files.newOutputStream(file));
    in = new BufferedInputStream(Files.newInputStream(file));
  }

  /**
   * Takes the notes off the entries of an {@link UploadedFile.OfList}, as those are read. It leaves
   * out the entries that have expired.
   */
  Iterator<Change> strip(Iterator<Change> entries, long nowMs) {
    return Changes.of(
        () -> {
          while (entries.hasNext()) {
            Change entry = entries.next();
            if (entry.values().length == 0) {
              return entry;
            } else if (keep(entry, nowMs)) {
              return new Change(entry.entry(), true);
            }
          }
          return null;
        });
  }

  private boolean keep(Change entry, long nowMs) {
    anyWasGiven = true;
    ListEntry note = Protos.parse(ListEntry.parser(), entry.values());
    if (note.hasExpiresMs() && note.getExpiresMs() <= nowMs) {
      return false;
    }
    try {
      note.toBuilder().setText(entry.text()).setPresent(true).build().writeDelimitedTo(out);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    count++;
    return true;
  }

  /** Even if all have expired. */
  boolean anyWasGiven() {
    return anyWasGiven;
  }

  boolean isEmpty() {
    return count == 0;
  }

  /** As many as fit into one command. There are none only at the end. */
  List<ListEntry> next() throws IOException {
    out.flush();
    List<ListEntry> notes = new ArrayList<>();
    for (int bytes = 0; bytes < ChangeWriter.PIECE_BYTES; ) {
      ListEntry note = ListEntry.parseDelimitedFrom(in);
      if (note == null) {
        break;
      }
      notes.add(note);
      bytes += note.getSerializedSize();
    }
    return notes;
  }

  @Override
  public void close() throws IOException {
    try (in;
        out) {
      Files.deleteIfExists(file);
    }
  }
}
