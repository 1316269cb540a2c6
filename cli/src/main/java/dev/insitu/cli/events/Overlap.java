package dev.insitu.cli.events;

import dev.insitu.ingest.file.EventFile;
import dev.insitu.ingest.file.Lines;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** How far a file has the same lines as the one that a bookmark was made for. */
final class Overlap {
  enum Kind {
    /** The file has all the lines that were read. */
    ALL,
    /** The file ends before they do. */
    SHORTER,
    DIFFERENT
  }

  private static final int COMPARED_ROWS = 1_000;

  final Bookmark bookmark;
  private final LineLog log;
  Kind kind = Kind.SHORTER;

  /** The lines that are known to be the same, counted from the header. */
  long lines;

  /** Those of them that were set aside, counted from 1. */
  final BitSet setAside = new BitSet();

  Overlap(Bookmark bookmark, LineLog log) {
    this.bookmark = bookmark;
    this.log = log;
  }

  /**
   * Reads the file as far as it agrees with any of the bookmarks.
   *
   * @return the line after that if it is the last and has no line break, or else an empty text
   */
  static String measure(List<Overlap> overlaps, EventFile top, FileStart start) throws IOException {
    long titleLines = top.titleLines();
    Lines text = top.linesFromHeader();
    List<Overlap> open = new ArrayList<>(overlaps);
    String unended = "";
    while (true) {
      open.removeIf(it -> it.endsAt(text.place(), titleLines, start));
      String line = open.isEmpty() ? text.nextSoundText() : text.nextText();
      if (line == null) {
        return unended;
      }
      long fingerprint = Fingerprints.of(line);
      for (Overlap overlap : open) {
        overlap.compare(fingerprint);
      }
      open.removeIf(it -> it.kind == Kind.DIFFERENT);
      if (text.isInLastLine() && open.stream().allMatch(it -> it.bookmark.body() == null)) {
        unended = line;
      }
      if (open.isEmpty()) {
        return unended;
      }
    }
  }

  /**
   * Whether the file has most of the bookmark's first rows. One that was there several times may be
   * in any new log too, so it counts only on its old line.
   */
  boolean keepsMostRows(EventFile top) throws IOException {
    if (bookmark.startLine() == 0) {
      return false;
    }
    int from = (int) Math.min(bookmark.startLine() - 1, COMPARED_ROWS);
    int until = (int) Math.min(bookmark.loggedLines(), from + COMPARED_ROWS);
    Lines text = top.linesFromHeader();
    List<Long> present = new ArrayList<>();
    for (String line;
        present.size() < until + COMPARED_ROWS && (line = text.nextSoundText()) != null; ) {
      present.add(unmarked(Fingerprints.of(line)));
    }
    List<Long> read = new ArrayList<>();
    for (int line = 0; line < until; line++) {
      read.add(unmarked(log.fingerprintOf(line)));
    }
    long blank = unmarked(Fingerprints.of(""));
    int[] rows = IntStream.range(from, until).filter(line -> read.get(line) != blank).toArray();
    long kept =
        IntStream.of(rows)
            .filter(
                line ->
                    (line < present.size() && present.get(line).equals(read.get(line)))
                        || (Collections.frequency(read, read.get(line)) == 1
                            && present.contains(read.get(line))))
            .count();
    return 2 * kept > rows.length;
  }

  /** The same whether or not the line was set aside. */
  private static long unmarked(long fingerprint) {
    return Math.max(fingerprint, ~fingerprint);
  }

  private void compare(long fingerprint) throws IOException {
    if (bookmark.body() == null) {
      return;
    }
    long logged = log.fingerprintOf(lines);
    if (logged == fingerprint) {
      lines++;
    } else if (logged == ~fingerprint) {
      lines++;
      if (lines < Integer.MAX_VALUE) {
        setAside.set((int) lines);
      }
    } else {
      kind = Kind.DIFFERENT;
    }
  }

  private boolean endsAt(Lines.Place place, long titleLines, FileStart start) {
    if (bookmark.body() != null) {
      kind = lines == bookmark.loggedLines() ? Kind.ALL : kind;
    } else if (place.lines() >= bookmark.place().lines()) {
      // 0.4.0 kept only checksums that include the title. What it added after the first row is
      // the same under any title.
      boolean same =
          place.equals(bookmark.place())
              || (start.timed()
                  && place.lines() > start.end().lines() + 1
                  && place.withChecksumAt(start.end(), bookmark.start()).equals(bookmark.place()));
      kind = same ? Kind.ALL : Kind.DIFFERENT;
      lines = same ? place.lines() - titleLines : 0;
    }
    return kind != Kind.SHORTER;
  }
}
