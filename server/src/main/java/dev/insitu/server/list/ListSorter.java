package dev.insitu.server.list;

import dev.insitu.alertlog.list.ListHandler;
import dev.insitu.api.http.Problem;
import dev.insitu.protocol.list.Change;
import dev.insitu.protocol.list.Changes;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/**
 * Sorts the entries of an upload and drops repeats, in a heap that does not grow with their number.
 */
final class ListSorter implements Closeable {
  private static final long HEAP_BYTES = 8 << 20;

  /** What an entry takes besides its text. */
  private static final int ENTRY_BYTES = 52;

  private final Path folder;
  private final List<Change> held = new ArrayList<>();
  private final List<PieceFile> spilled = new ArrayList<>();
  private long heldBytes;
  private long count;

  ListSorter(Path folder) {
    this.folder = folder;
  }

  void add(String entry) throws IOException {
    if (++count > ListHandler.MOST_ENTRIES) {
      throw Problem.tooLarge(
          String.format(Locale.ROOT, "a list has at most %,d entries", ListHandler.MOST_ENTRIES));
    }
    Change change = Change.of(entry, true);
    held.add(change);
    heldBytes += ENTRY_BYTES + change.entry().length;
    if (heldBytes >= HEAP_BYTES) {
      PieceFile part = new PieceFile(folder);
      spilled.add(part);
      part.write(sortHeld(), Long.MAX_VALUE);
      held.clear();
      heldBytes = 0;
    }
  }

  Iterator<Change> sorted() throws IOException {
    List<Iterator<Change>> parts = new ArrayList<>(List.of(sortHeld()));
    for (PieceFile part : spilled) {
      parts.add(part.read());
    }
    return Changes.merge(parts);
  }

  private Iterator<Change> sortHeld() {
    held.sort(Change.ORDER);
    return IntStream.range(0, held.size())
        .filter(i -> i == 0 || Change.ORDER.compare(held.get(i - 1), held.get(i)) != 0)
        .mapToObj(held::get)
        .iterator();
  }

  @Override
  public void close() throws IOException {
    for (PieceFile part : spilled) {
      part.close();
    }
  }
}
