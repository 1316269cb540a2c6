package dev.insitu.cli.events;

import dev.insitu.cli.events.Overlap.Kind;
import dev.insitu.ingest.file.EventFile;
import dev.insitu.ingest.file.Lines;
import dev.insitu.ingest.file.TraceException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds where to go on in a followed file.
 *
 * <p>Rows with times could all be sent again, as their sites drop repeats. But that is slow, and
 * old rows would be set aside. So such a file is read from the first line that no file has had
 * below the same lines. A file that begins without a time goes on only from its own bookmark.
 */
final class Resumption {
  /** Opens the file anew. */
  interface Top {
    EventFile open() throws IOException;
  }

  /**
   * @param from the file's bookmark, whose place is yet to be found from its number of lines
   * @param loggedLines how many of those its own {@link LineLog} has
   * @param behind whether it ends within the lines of another file, and so has nothing to read
   * @param cutFrom the file within one of whose lines it may end, if that line has no break
   * @param retried the lines, from the header on, that were set aside from another file
   */
  record Point(
      Bookmark from, long loggedLines, boolean behind, Optional<String> cutFrom, BitSet retried) {}

  private static final Comparator<Overlap> BY_PROGRESS =
      Comparator.<Overlap>comparingLong(it -> it.lines)
          .thenComparing(it -> it.kind == Kind.ALL)
          .thenComparing(it -> it.bookmark.tail())
          .thenComparing(it -> it.bookmark.body() != null);

  private final Path path;
  private final String name;
  private final String stamp;
  private final Top top;
  private final Ledger ledger;
  private final FileStart start;
  private final List<Overlap> overlaps;
  private final String unendedLine;

  Resumption(Path path, String stamp, Top top, Ledger ledger) throws IOException {
    this.path = path;
    this.name = FileNames.of(path);
    this.stamp = stamp;
    this.top = top;
    this.ledger = ledger;
    start = FileStart.of(top.open());
    overlaps =
        ledger.bookmarks().stream()
            .filter(it -> hasStart(it) || hasName(it) || isOwn(it))
            .map(it -> new Overlap(it, ledger.linesOf(it)))
            .toList();
    unendedLine = overlaps.isEmpty() ? "" : Overlap.measure(overlaps, top.open(), start);
  }

  private boolean hasName(Bookmark bookmark) {
    return bookmark.name().equals(name);
  }

  private boolean hasStart(Bookmark bookmark) {
    return bookmark.start()
        == (bookmark.body() == null ? start.end().checksum() : start.fingerprint());
  }

  /**
   * Before 0.8.0, a file was known by its name and its lines, and its place was not always kept.
   */
  private boolean isOwn(Bookmark bookmark) {
    return Stamp.areOfOneFile(bookmark.stamp(), stamp)
        || (bookmark.key() == null
            && hasStart(bookmark)
            && (hasName(bookmark) || bookmark.stamp().isEmpty()));
  }

  private Optional<Overlap> furthest(Predicate<Overlap> among) {
    return overlaps.stream().filter(among).max(BY_PROGRESS);
  }

  /**
   * Null if that can't be told before the file has grown or settled.
   *
   * @param complete whether the file's writer is taken to have finished
   */
  @Nullable Point find(boolean complete, Consumer<String> notes) throws IOException {
    Predicate<Bookmark> isEarlierSelf = it -> isOwn(it) || (start.timed() && hasName(it));
    Optional<Overlap> own = furthest(it -> it.kind == Kind.ALL && isEarlierSelf.test(it.bookmark));
    Optional<Overlap> changed =
        furthest(
                it ->
                    it.kind != Kind.ALL && hasStart(it.bookmark) && isEarlierSelf.test(it.bookmark))
            .filter(it -> own.isEmpty() || it.bookmark.loggedLines() > own.get().lines);
    if (changed.isPresent() && start.fingerprint() != 0) {
      if (changed.get().kind == Kind.SHORTER && !complete) {
        return null;
      } else if (changed.get().bookmark.body() == null || hasRowWithoutTime()) {
        throw changedWithin(changed.get().bookmark);
      }
    }
    if (!start.timed() && start.fingerprint() != 0) {
      if (own.isEmpty()) {
        checkThatItIsNew(notes);
      }
      return after(own, own, Optional.empty());
    }
    Optional<Overlap> known = furthest(it -> hasStart(it.bookmark) || own.equals(Optional.of(it)));
    if (own.isEmpty() && known.isPresent()) {
      notes.accept(
          "%s: its first %,d lines were read already, in %s; only those that were set aside are tried again"
              .formatted(path, known.get().lines, known.get().bookmark.name()));
    }
    return after(known, own, cutFrom(known));
  }

  private IllegalArgumentException changedWithin(Bookmark read) {
    return new IllegalArgumentException(
        ("%s has changed within the %,d lines that were read already, and its site can't tell"
                + " which rows it has; put those that are new or mended in a file of their own")
            .formatted(path, read.place().lines()));
  }

  /**
   * All rows of a file without times are about to be saved. Its first may just have been mended.
   */
  private void checkThatItIsNew(Consumer<String> notes) throws IOException {
    Optional<Bookmark> like = Optional.empty();
    for (Overlap earlier : overlaps) {
      boolean keepsRows = !hasStart(earlier.bookmark) && earlier.keepsMostRows(top.open());
      if (keepsRows && isOwn(earlier.bookmark)) {
        throw changedWithin(earlier.bookmark);
      } else if (keepsRows || hasStart(earlier.bookmark)) {
        like = Optional.of(earlier.bookmark);
      }
    }
    like.ifPresent(
        it ->
            notes.accept(
                "warning: %s begins as the earlier %s did, but rows without times are new in each file"
                    .formatted(path, it.name())));
  }

  private boolean hasRowWithoutTime() throws IOException {
    EventFile rows = top.open();
    boolean found = !start.timed();
    while (!found && FileStart.advanceToGoodRow(rows)) {
      found = !rows.hasTime();
    }
    return found;
  }

  /** A copy of a growing file may end within a line, which would pass for another row. */
  private Optional<String> cutFrom(Optional<Overlap> known) {
    long lines = known.map(it -> it.lines).orElse(0L);
    return ledger.bookmarks().stream()
        .filter(start::isCutFrom)
        .findAny()
        .or(
            () ->
                furthest(it -> it.lines == lines && !hasName(it.bookmark) && endsWithin(it))
                    .map(it -> it.bookmark))
        .map(Bookmark::name);
  }

  private boolean endsWithin(Overlap other) {
    return !unendedLine.isEmpty()
        && hasStart(other.bookmark)
        && nextLineOf(other)
            .map(line -> line.startsWith(unendedLine) && !line.equals(unendedLine))
            .orElse(other.kind == Kind.DIFFERENT);
  }

  /** The line after those that both have, if the other file is still there. */
  private Optional<String> nextLineOf(Overlap other) {
    Bookmark bookmark = other.bookmark;
    if (other.kind == Kind.ALL && bookmark.tail().startsWith(unendedLine)) {
      return Optional.of(bookmark.tail());
    }
    long titleLines = bookmark.place().lines() - bookmark.loggedLines();
    try (Lines text = Lines.open(FileNames.in(path.resolveSibling("."), bookmark.name(), ""))) {
      text.skipTo(titleLines + bookmark.startLine() - 1);
      String first = text.nextText();
      text.skipTo(titleLines + other.lines);
      return first != null && Fingerprints.of(first) == bookmark.start()
          ? Optional.ofNullable(text.nextText())
          : Optional.empty();
    } catch (IOException | TraceException gone) {
      return Optional.empty();
    }
  }

  private Point after(Optional<Overlap> known, Optional<Overlap> own, Optional<String> cutFrom) {
    Optional<Bookmark> whole = known.filter(it -> it.kind == Kind.ALL).map(it -> it.bookmark);
    Optional<Bookmark> kept = own.map(it -> it.bookmark);
    // An export that is written anew takes the place of the last, so that they don't pile up.
    Optional<Bookmark> replaced =
        kept.or(
            () ->
                furthest(it -> start.timed() && hasName(it.bookmark) && hasStart(it.bookmark))
                    .map(it -> it.bookmark)
                    .filter(it -> it.keyedMs() == 0));
    // The row before a new file's first is the last of the files before it.
    long lastLocalMs =
        whole
            .map(Bookmark::lastLocalMs)
            .filter(timeMs -> timeMs != 0)
            .orElseGet(
                () -> ledger.bookmarks().stream().mapToLong(Bookmark::lastLocalMs).max().orElse(0));
    Bookmark from =
        new Bookmark(
            replaced.map(Bookmark::id).orElseGet(() -> UUID.randomUUID().toString()),
            name,
            start.fingerprint(),
            Lines.Place.START,
            whole.map(Bookmark::tail).orElse(""),
            whole.filter(Bookmark::tailSent).isPresent(),
            "",
            new Bookmark.Body(
                known.map(it -> it.lines).orElse(0L),
                start.line(),
                start.text(),
                replaced.map(Bookmark::generation).orElse(0L) + (kept.isPresent() ? 0 : 1),
                lastLocalMs),
            whole.filter(it -> it.body() == null).map(Bookmark::keyedMs).orElse(0L));
    boolean behind =
        known.isPresent()
            && furthest(it -> it.kind == Kind.SHORTER && hasStart(it.bookmark)).isPresent();
    BitSet retried = known.map(it -> it.setAside).orElseGet(BitSet::new);
    own.filter(it -> isOwn(it.bookmark))
        .ifPresent(it -> retried.clear(0, (int) Math.min(Integer.MAX_VALUE, it.lines + 1)));
    return new Point(from, kept.map(Bookmark::loggedLines).orElse(0L), behind, cutFrom, retried);
  }
}
