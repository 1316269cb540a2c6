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
import java.util.Optional;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Sorts the entries of an upload and drops repeated ones, in a heap that does not grow with their
 * number.
 */
final class ListSorter implements Closeable {
  private static final long HEAP_BYTES = 8 << 20;

  /** What an entry takes besides its text. */
  private static final int ENTRY_BYTES = 56;

  /** A compressed file can hold far more than it takes. */
  private static final long MOST_BYTES = 2L << 30;

  private final Path folder;
  private final BinaryOperator<Change> choice;
  private final List<Change> held = new ArrayList<>();
  private final List<PieceFile> spilled = new ArrayList<>();
  private long heldBytes;
  private long count;
  private long bytes;
  private @Nullable Change repeated;

  ListSorter(Path folder, BinaryOperator<Change> choice) {
    this.choice = choice;
    this.folder = folder;
  }

  void add(Change change) throws IOException {
    if (++count > ListHandler.MOST_ENTRIES) {
      throw Problem.tooLarge(
          String.format(Locale.ROOT, "a list has at most %,d entries", ListHandler.MOST_ENTRIES));
    }

    bytes += change.entry().length + change.values().length;
    if (bytes > MOST_BYTES) {
      throw Problem.tooLarge(
          "the rows take over " + (MOST_BYTES >> 30) + " GiB; declare fewer columns");
    }
    held.add(change);
    heldBytes +=
        ENTRY_BYTES
            + change.entry().length
            + (change.values().length == 0 ? 0 : 16 + change.values().length);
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
    return Changes.merge(parts, this::choose);
  }

  /** An entry that was dropped, once all have been read in order. */
  Optional<Change> repeated() {
    return Optional.ofNullable(repeated);
  }

  private Change choose(Change one, Change other) {
    repeated = repeated == null ? one : repeated;
    return choice.apply(one, other);
  }

  private Iterator<Change> sortHeld() {
    held.sort(Change.ORDER);
    List<Change> distinct = new ArrayList<>(held.size());
    for (int i = 0; i < held.size(); i++) {
      if (i > 0 && Change.ORDER.compare(held.get(i - 1), held.get(i)) == 0) {
        distinct.add(choose(distinct.remove(distinct.size() - 1), held.get(i)));
      } else {
        distinct.add(held.get(i));
      }
    }
    return distinct.iterator();
  }

  @Override
  public void close() throws IOException {
    for (PieceFile part : spilled) {
      part.close();
    }
  }
}
