package dev.insitu.site.lane;

import static dev.insitu.rules.EventBlock.MOST_ROWS;
import static dev.insitu.rules.EventBlock.first;
import static dev.insitu.rules.EventBlock.next;

import dev.insitu.protocol.codec.Numeral;
import dev.insitu.site.index.BlockKeys;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds histories by key. It probes linearly through an array of hashes, so a search touches no
 * history but the one that it finds.
 */
final class HistoryTable {
  private static final int FREE = 0;

  private int[] tags = new int[16];
  private @Nullable KeyHistory[] histories = new KeyHistory[tags.length];
  private int size;

  /** Nobody reads it. Adding up what a block will need brings that into the cache together. */
  @SuppressWarnings("UnusedVariable")
  private long fetched;

  int size() {
    return size;
  }

  @Nullable KeyHistory get(String key) {
    long code = Numeral.codeOf(key);
    return histories[placeOf(tagOf(BlockKeys.hashOf(key, code)), code, key)];
  }

  /** Puts the history of each row's key, or null, at the row's place. */
  void getAll(BlockKeys keys, long rows, @Nullable KeyHistory[] found) {
    long sum = 0;
    for (int row = first(rows); row < MOST_ROWS; row = next(rows, row)) {
      int home = homeOf(tagOf(keys.hash(row)));
      sum += tags[home];
      found[row] = histories[home];
    }
    long tagged = 0;
    for (int row = first(rows); row < MOST_ROWS; row = next(rows, row)) {
      int tag = tagOf(keys.hash(row));
      int place = firstWith(tag, homeOf(tag));
      found[row] = histories[place];
      tagged |= (long) (tags[place] & 1) << row;
    }
    for (int row = first(tagged); row < MOST_ROWS; row = next(tagged, row)) {
      sum += Objects.requireNonNull(found[row]).code;
    }
    fetched = sum;
    for (int row = first(tagged); row < MOST_ROWS; row = next(tagged, row)) {
      long code = keys.code(row);
      if (code == Numeral.NO_CODE || code != Objects.requireNonNull(found[row]).code) {
        found[row] = histories[placeOf(tagOf(keys.hash(row)), code, keys.text(row))];
      }
    }
  }

  /** Its key must not be in the table. */
  void add(KeyHistory history) {
    if (++size > tags.length / 8 * 5) {
      resize(2 * tags.length);
    }
    put(tagOf(history), history);
  }

  void remove(KeyHistory history) {
    int mask = tags.length - 1;
    int hole = placeOf(tagOf(history), history.code, history.key);
    for (int place = (hole + 1) & mask; tags[place] != FREE; place = (place + 1) & mask) {
      if (((place - homeOf(tags[place])) & mask) >= ((place - hole) & mask)) {
        tags[hole] = tags[place];
        histories[hole] = histories[place];
        hole = place;
      }
    }
    tags[hole] = FREE;
    histories[hole] = null;
    if (--size < tags.length / 8 && tags.length > 16) {
      resize(tags.length / 2);
    }
  }

  private void resize(int places) {
    int[] oldTags = tags;
    @Nullable KeyHistory[] old = histories;
    tags = new int[places];
    histories = new KeyHistory[places];
    for (int place = 0; place < old.length; place++) {
      if (oldTags[place] != FREE) {
        put(oldTags[place], old[place]);
      }
    }
  }

  private void put(int tag, @Nullable KeyHistory history) {
    int place = firstWith(FREE, homeOf(tag));
    tags[place] = tag;
    histories[place] = history;
  }

  /** The key's place, or a free one. */
  private int placeOf(int tag, long code, String key) {
    for (int place = homeOf(tag); ; place++) {
      place = firstWith(tag, place);
      KeyHistory history = histories[place];
      if (history == null
          || (history.code == code && (code != Numeral.NO_CODE || history.key.equals(key)))) {
        return place;
      }
    }
  }

  /** The first place from this one on that has the tag, or is free. */
  private int firstWith(int tag, int from) {
    int place = from & (tags.length - 1);
    while (tags[place] != tag && tags[place] != FREE) {
      place = (place + 1) & (tags.length - 1);
    }
    return place;
  }

  /** The order of the places is that of the tags, so a resize writes from one end to the other. */
  private int homeOf(int tag) {
    return (int) (Integer.toUnsignedLong(tag) * tags.length >>> Integer.SIZE);
  }

  private static int tagOf(KeyHistory history) {
    return tagOf(BlockKeys.hashOf(history.key, history.code));
  }

  private static int tagOf(long hash) {
    return (int) hash | 1;
  }
}
