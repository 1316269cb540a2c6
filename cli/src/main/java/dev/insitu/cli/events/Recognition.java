package dev.insitu.cli.events;

import dev.insitu.cli.events.Overlap.Kind;
import dev.insitu.reference.trace.EventFile;
import dev.insitu.reference.trace.Lines;
import dev.insitu.reference.trace.TraceException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides where to go on in a followed file, by comparing its lines with those that were read under
 * any name. No line is read twice: where that can't be ruled out, the file is refused.
 */
final class Recognition {
  /** Opens the file anew. */
  interface Top {
    EventFile open() throws IOException;
  }

  /**
   * Where to go on.
   *
   * @param from the file's bookmark, whose place is yet to be found from its number of lines
   * @param loggedLines how many of those its own {@link LineLog} has
   * @param original the name under which they were read
   * @param behind whether it is a copy that ends within them, and so has nothing to read
   */
  record Resumption(Bookmark from, long loggedLines, String original, boolean behind) {}

  private final Path path;
  private final String name;
  private final Top top;
  private final Ledger ledger;
  private final boolean complete;
  private final FileStart start;
  private final List<Overlap> overlaps = new ArrayList<>();

  /** Those whose first good row this file has too. The others had its name, or an earlier one. */
  private final Set<Overlap> sameStart;

  private final String unendedLine;
  private final long latestGeneration;

  /**
   * @param complete whether the file's writer is taken to have finished
   */
  Recognition(Path path, Top top, Ledger ledger, boolean complete) throws IOException {
    this.path = path;
    this.name = FileNames.of(path);
    this.top = top;
    this.ledger = ledger;
    this.complete = complete;
    start = FileStart.of(top.open());
    List<Bookmark> related = withSameStart();
    sameStart =
        related.stream()
            .map(this::overlapWith)
            .collect(Collectors.toCollection(LinkedHashSet::new));
    List<Bookmark> namesakes = ledger.bookmarks().stream().filter(this::hasName).toList();
    latestGeneration = namesakes.stream().mapToLong(Bookmark::generation).max().orElse(0);
    overlaps.addAll(sameStart);
    namesakes.stream()
        .filter(it -> it.generation() == latestGeneration && !related.contains(it))
        .forEach(it -> overlaps.add(overlapWith(it)));
    ledger
        .originalOf(start.fingerprint())
        .filter(it -> overlaps.stream().noneMatch(known -> known.bookmark.equals(it)))
        .ifPresent(it -> overlaps.add(overlapWith(it)));
    unendedLine = overlaps.isEmpty() ? "" : Overlap.measure(overlaps, top.open(), start);
  }

  private Overlap overlapWith(Bookmark bookmark) {
    return new Overlap(bookmark, ledger.linesOf(bookmark));
  }

  private boolean hasName(Bookmark bookmark) {
    return bookmark.name().equals(name);
  }

  /**
   * Which row is the first good one changes when a row is mended or the stream gains a column. So a
   * bookmark's first row also counts wherever it is no further down than it was.
   */
  private List<Bookmark> withSameStart() throws IOException {
    Map<Long, List<Bookmark>> byStart =
        ledger.bookmarks().stream()
            .filter(it -> it.start() != 0)
            .collect(Collectors.groupingBy(Bookmark::start));
    List<Bookmark> found = new ArrayList<>(byStart.getOrDefault(start.fingerprint(), List.of()));
    found.addAll(byStart.getOrDefault(start.end().checksum(), List.of()));
    long lastLine = ledger.bookmarks().stream().mapToLong(Bookmark::startLine).max().orElse(0);
    Lines text = top.open().linesFromHeader();
    long number = 1;
    for (String line; number <= lastLine && (line = text.nextSoundText()) != null; number++) {
      for (Bookmark bookmark : byStart.getOrDefault(Fingerprints.of(line), List.of())) {
        if (number <= bookmark.startLine()) {
          found.add(bookmark);
        }
      }
    }
    return found.stream().distinct().toList();
  }

  /** Null if that can't be told before the file has grown or settled. */
  @Nullable Resumption resumption(String stamp) throws IOException {
    Overlap own =
        sameStart.stream()
            .filter(it -> hasName(it.bookmark))
            .max(Comparator.comparingLong(it -> it.bookmark.generation()))
            .orElse(null);
    if (own != null && own.kind == Kind.SHORTER && !complete) {
      return null;
    } else if (own != null && own.kind != Kind.ALL) {
      throw changed(own);
    }
    List<Overlap> known = new ArrayList<>();
    for (Overlap other : overlaps) {
      boolean related = sameStart.contains(other);
      if (related && other.bookmark.body() != null && endsWithin(other)) {
        if (own != null || isNoChance(other)) {
          return resumeAfter(other, true);
        } else if (!complete) {
          return null;
        }
      } else if (other.kind == Kind.ALL || (related && isNoChance(other))) {
        known.add(other);
      }
    }
    Overlap furthest =
        known.stream()
            .max(
                Comparator.<Overlap>comparingLong(it -> it.lines)
                    .thenComparing(sameStart::contains)
                    .thenComparing(it -> it.kind == Kind.ALL ? it.bookmark.tail() : "")
                    .thenComparing(it -> it.bookmark.body() != null)
                    .thenComparing(it -> hasName(it.bookmark)))
            .orElse(null);
    if (own == null && !rulesOutChanges(furthest)) {
      return null;
    } else if (own == null
        && furthest != null
        && sameStart.contains(furthest)
        && !isNoChance(furthest)
        && known.stream().allMatch(it -> it.bookmark.isOfOtherFileThan(stamp))) {
      throw new IllegalArgumentException(
          ("%s begins with the few rows of %s, which have no times, so it may be a copy;"
                  + " if its rows are new events, send it without --watch")
              .formatted(path, furthest.bookmark.name()));
    }
    return resumeAfter(furthest, false);
  }

  /** Rows without times may well begin two files in the same way. */
  private boolean isNoChance(Overlap other) {
    return start.timed() || other.lines - other.bookmark.startLine() >= Likeness.TELLING_ROWS;
  }

  /** A copy of a growing file may end within a line, which only the original can confirm. */
  private boolean endsWithin(Overlap other) {
    if (other.kind == Kind.SHORTER) {
      return true;
    }
    return isAtUnendedLine(other)
        && !hasName(other.bookmark)
        && nextLineOf(other)
            .filter(line -> line.startsWith(unendedLine) && !line.equals(unendedLine))
            .isPresent();
  }

  private boolean isAtUnendedLine(Overlap other) {
    return !unendedLine.isEmpty() && overlaps.stream().allMatch(it -> it.lines <= other.lines);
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

  /** Refuses a file that is new under its name, but is another one changed. False means wait. */
  private boolean rulesOutChanges(@Nullable Overlap furthest) throws IOException {
    for (Bookmark other : ledger.bookmarks()) {
      if (start.isCutFrom(other)) {
        throw new IllegalArgumentException(
            "%s ends within the first row of %s, like a copy that is cut short; if it is whole, end it with a line break"
                .formatted(path, other.name()));
      }
    }
    boolean isWholeCopy =
        furthest != null && furthest.kind == Kind.ALL && sameStart.contains(furthest);
    for (Overlap other : overlaps) {
      boolean related = sameStart.contains(other);
      if (other.kind == Kind.ALL) {
        continue;
      } else if (other.bookmark.body() == null) {
        if (related && other.kind == Kind.SHORTER && !complete) {
          return false;
        } else if (related && start.timed() && !(isWholeCopy && other.kind == Kind.DIFFERENT)) {
          throw changed(other);
        }
      } else if (other.kind == Kind.SHORTER) {
        continue;
      } else if (furthest != null && related && other.lines < furthest.lines) {
        // The file that was read further differed from it in the same place, and passed.
        continue;
      } else if ((start.timed() && other.sharesLaterRows(top.open(), related))
          || (!related && other.lines == 0 && start.isRewriteOf(other.bookmark))
          || (related && isNoChance(other) && isInDoubt(other))) {
        ledger.onChangedVersion(start.fingerprint(), other.bookmark);
        throw changed(other);
      }
    }
    if (furthest == null && start.timed()) {
      Optional<Bookmark> included = Inclusion.find(top, ledger);
      if (included.isPresent()) {
        throw changed(overlapWith(included.get()));
      }
    }
    return true;
  }

  /** Whether the lines after those that both have may be old ones, though none was recognized. */
  private boolean isInDoubt(Overlap other) {
    return !start.timed() || (isAtUnendedLine(other) && nextLineOf(other).isEmpty());
  }

  private IllegalArgumentException changed(Overlap other) {
    return new IllegalArgumentException(
        ("%s has changed within the %,d lines that were read already%s; put the rows that are"
                + " new or mended in a file of their own")
            .formatted(
                path,
                other.bookmark.place().lines(),
                hasName(other.bookmark) ? "" : ", in " + other.bookmark.name()));
  }

  private Resumption resumeAfter(@Nullable Overlap known, boolean behind) {
    boolean inherits = known != null && sameStart.contains(known) && known.bookmark.body() != null;
    long first = known != null && inherits ? known.bookmark.start() : start.fingerprint();
    long firstLine = known != null && inherits ? known.bookmark.startLine() : start.line();
    Optional<Bookmark> whole =
        Optional.ofNullable(known).filter(it -> it.kind == Kind.ALL).map(it -> it.bookmark);
    Optional<Bookmark> own =
        overlaps.stream()
            .filter(it -> it.kind == Kind.ALL && it.bookmark.body() != null)
            .map(it -> it.bookmark)
            .filter(it -> hasName(it) && it.start() == first)
            .findAny();
    // The row before a new file's first is the last of the files before it.
    long lastLocalMs =
        whole
            .map(Bookmark::lastLocalMs)
            .filter(timeMs -> timeMs != 0)
            .orElseGet(
                () -> ledger.bookmarks().stream().mapToLong(Bookmark::lastLocalMs).max().orElse(0));
    Bookmark from =
        new Bookmark(
            name,
            first,
            Lines.Place.START,
            whole.map(Bookmark::tail).orElse(""),
            whole.filter(Bookmark::tailSent).isPresent(),
            "",
            new Bookmark.Body(
                known == null ? 0 : known.lines,
                firstLine,
                start.text(),
                own.map(Bookmark::generation).orElse(latestGeneration + 1),
                lastLocalMs));
    return new Resumption(
        from,
        own.map(Bookmark::loggedLines).orElse(0L),
        known == null ? name : known.bookmark.name(),
        behind);
  }
}
