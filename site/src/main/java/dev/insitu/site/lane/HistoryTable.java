package dev.insitu.site.lane;

import static dev.insitu.rules.EventBlock.MOST_ROWS;
import static dev.insitu.rules.EventBlock.first;
import static dev.insitu.rules.EventBlock.next;

import dev.insitu.protocol.codec.Numeral;
import dev.insitu.site.index.BlockKeys;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the histories, and finds them by key. It probes linearly through an array of hashes and
 * numbers, so a search touches no history but the one that it finds.
 *
 * <p>The references lie in the order of the numbers. In the order of the hashes, each new one would
 * give the collector another stretch of the array to scan.
 */
final class HistoryTable {
  private static final int FREE = 0;
  private static final int FEWEST_PLACES = 16;

  /** Each has a part of a key's hash, its tag, above the number. */
  private long[] places = new long[FEWEST_PLACES];

  /** No history has the number 0, which is that of a free place. */
  private @Nullable KeyHistory[] byNumber = new KeyHistory[FEWEST_PLACES];

  private final IntArrayList unused = new IntArrayList();
  private final int[] numbers = new int[MOST_ROWS];
  private int end = 1;

  /** Nobody reads it. Adding up what a block will need brings that into the cache together. */
  @SuppressWarnings("UnusedVariable")
  private long fetched;

  int size() {
    return end - 1 - unused.size();
  }

  /** All numbers are lower. */
  int end() {
    return end;
  }

  @Nullable KeyHistory numbered(int number) {
    return byNumber[number];
  }

  @Nullable KeyHistory get(String key) {
    long code = Numeral.codeOf(key);
    return at(placeOf(tagOf(BlockKeys.hashOf(key, code)), code, key));
  }

  /** Puts the history of each row's key, or null, at the row's place. */
  void getAll(BlockKeys keys, long rows, @Nullable KeyHistory[] found) {
    long sum = 0;
    for (int row = first(rows); row < MOST_ROWS; row = next(rows, row)) {
      sum += places[homeOf(tagOf(keys.hash(row)))];
    }
    long tagged = 0;
    for (int row = first(rows); row < MOST_ROWS; row = next(rows, row)) {
      int tag = tagOf(keys.hash(row));
      long place = places[firstWith(tag, homeOf(tag))];
      numbers[row] = (int) place;
      tagged |= (place >>> Integer.SIZE & 1) << row;
    }
    for (int row = first(rows); row < MOST_ROWS; row = next(rows, row)) {
      found[row] = byNumber[numbers[row]];
    }
    for (int row = first(tagged); row < MOST_ROWS; row = next(tagged, row)) {
      KeyHistory history = Objects.requireNonNull(found[row]);
      sum += history.code + (history.load == null ? 0 : 1);
    }
    fetched = sum;
    for (int row = first(tagged); row < MOST_ROWS; row = next(tagged, row)) {
      long code = keys.code(row);
      if (code == Numeral.NO_CODE || code != Objects.requireNonNull(found[row]).code) {
        found[row] = at(placeOf(tagOf(keys.hash(row)), code, keys.text(row)));
      }
    }
  }

  /** Returns its number. Its key must not be in the table. */
  int add(KeyHistory history) {
    int number = unused.isEmpty() ? end++ : unused.popInt();
    if (number == byNumber.length) {
      byNumber = Arrays.copyOf(byNumber, number + number / 2);
    }
    if (size() > places.length / 4 * 3) {
      resize(2 * places.length);
    }
    byNumber[number] = history;
    put((long) tagOf(history) << Integer.SIZE | number);
    return number;
  }

  void remove(KeyHistory history) {
    int mask = places.length - 1;
    int hole = placeOf(tagOf(history), history.code, history.key);
    byNumber[(int) places[hole]] = null;
    unused.push((int) places[hole]);
    for (int place = (hole + 1) & mask; places[place] != FREE; place = (place + 1) & mask) {
      if (((place - homeOf(tagAt(place))) & mask) >= ((place - hole) & mask)) {
        places[hole] = places[place];
        hole = place;
      }
    }
    places[hole] = FREE;
    if (size() < places.length / 8 && places.length > FEWEST_PLACES) {
      resize(places.length / 2);
    }
  }

  private void resize(int length) {
    long[] old = places;
    places = new long[length];
    for (long content : old) {
      if (content != FREE) {
        put(content);
      }
    }
  }

  private void put(long content) {
    places[firstWith(FREE, homeOf((int) (content >>> Integer.SIZE)))] = content;
  }

  /** The key's place, or a free one. */
  private int placeOf(int tag, long code, String key) {
    for (int place = homeOf(tag); ; place++) {
      place = firstWith(tag, place);
      KeyHistory history = at(place);
      if (history == null
          || (history.code == code && (code != Numeral.NO_CODE || history.key.equals(key)))) {
        return place;
      }
    }
  }

  /** The first place from this one on that has the tag, or is free. */
  private int firstWith(int tag, int from) {
    int place = from & (places.length - 1);
    while (tagAt(place) != tag && places[place] != FREE) {
      place = (place + 1) & (places.length - 1);
    }
    return place;
  }

  private @Nullable KeyHistory at(int place) {
    return byNumber[(int) places[place]];
  }

  private int tagAt(int place) {
    return (int) (places[place] >>> Integer.SIZE);
  }

  /** The order of the places is that of the tags, so a resize writes from one end to the other. */
  private int homeOf(int tag) {
    return (int) (Integer.toUnsignedLong(tag) * places.length >>> Integer.SIZE);
  }

  private static int tagOf(KeyHistory history) {
    return tagOf(BlockKeys.hashOf(history.key, history.code));
  }

  private static int tagOf(long hash) {
    return (int) hash | 1;
  }
}
