package dev.insitu.cli.events;

import dev.insitu.reference.trace.Lines;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;

/**
 * Finds a followed file within a new one, such as the next export of a series that has its newest
 * rows first. Two servers may share a flood, so it takes a long run of different lines that begins
 * with the other's first row, and that no line of either interrupts.
 */
final class Inclusion {
  private static final int SEARCHED_LINES = 20_000;
  private static final int FEWEST_LINES = 100;

  private Inclusion() {}

  static Optional<Bookmark> find(Recognition.Top file, Ledger ledger) throws IOException {
    Map<Long, Bookmark> byStart =
        ledger.bookmarks().stream()
            .filter(it -> it.loggedLines() - it.startLine() >= FEWEST_LINES)
            .collect(
                Collectors.toMap(
                    Bookmark::start,
                    it -> it,
                    BinaryOperator.maxBy(Comparator.comparingLong(Bookmark::loggedLines))));
    if (byStart.isEmpty()) {
      return Optional.empty();
    }
    Lines text = file.open().linesFromHeader();
    for (String line;
        text.place().lines() < SEARCHED_LINES && (line = text.nextSoundText()) != null; ) {
      Bookmark other = byStart.get(Fingerprints.of(line));
      if (other != null && goesOnLike(other, ledger.linesOf(other), text)) {
        return Optional.of(other);
      }
    }
    return Optional.empty();
  }

  private static boolean goesOnLike(Bookmark other, LineLog log, Lines text) throws IOException {
    LongSet different = new LongOpenHashSet();
    long number = other.startLine();
    for (String line; number < other.loggedLines() && (line = text.nextSoundText()) != null; ) {
      long fingerprint = Fingerprints.of(line);
      if (fingerprint != log.fingerprintOf(number++)) {
        return false;
      } else if (different.size() < FEWEST_LINES) {
        different.add(fingerprint);
      }
    }
    return different.size() == FEWEST_LINES;
  }
}
