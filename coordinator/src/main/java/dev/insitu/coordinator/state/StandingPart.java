package dev.insitu.coordinator.state;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A hash table of the packed keys that have nothing but a few standing claims, as nearly all of a
 * carrier's phones do. They lie in the buckets themselves, so a key needs no slot, is found in one
 * place of the memory, and leaves no hole when it changes.
 *
 * <p>A bucket begins with how many bytes its entries take, and how many keys have passed it for
 * want of room. An entry is a packed key in which the length of the claims stands in for the flags.
 */
final class StandingPart {
  static final int FLAGS = KeyStateCodec.PERMANENT | KeyStateCodec.ONLY_CLAIMS;
  private static final int LONGEST = 64;

  private static final int BUCKET_BYTES = 256;
  private static final int HEAD_BYTES = 2;
  private static final int ROOM = BUCKET_BYTES - HEAD_BYTES;

  /** A count that has come so far stays there until the table is resized. */
  private static final int MOST_PASSED = 255;

  private static final double FULLEST = 0.9;
  private static final double GROWTH = 1.15;

  /** How much of a table is in use on average. */
  private static final double USUAL_FILL = 0.8;

  /** Tables that grew in step would all be new, and be copied, in the same collection. */
  private final double phase;

  private byte[] table = ByteArrays.EMPTY_ARRAY;
  private int buckets;
  private int size;
  private int liveBytes;

  /** The phase is from 0 to 1, and should differ between tables. */
  StandingPart(double phase) {
    this.phase = phase;
  }

  static boolean takes(byte[] packed) {
    return packed.length <= LONGEST && packed[1 + packed[0]] == FLAGS;
  }

  /** About how much heap a key takes here. */
  static long heapBytes(byte[] packed) {
    return Math.round(packed.length / USUAL_FILL);
  }

  byte @Nullable [] get(KeyName name) {
    int place = placeOf(name);
    return place < 0 ? null : packedAt(table, place);
  }

  /** Reads the bucket at which the key's search begins. The result means nothing. */
  int touch(KeyName name) {
    int sum = 0;
    for (int line = 0; line < BUCKET_BYTES && buckets > 0; line += 64) {
      sum += table[homeOf(name.hash) + line];
    }
    return sum;
  }

  /** The key must not be here, and must be one that it {@link #takes}. */
  void add(KeyName name, byte[] packed) {
    // Half an entry is lost at the end of a full bucket.
    if (liveBytes + packed.length > FULLEST * buckets * (ROOM - liveBytes / (2.0 * size + 1))) {
      grow();
    }
    int place;
    while ((place = reserve(name.hash, packed.length)) < 0) {
      grow();
    }
    System.arraycopy(packed, 0, table, place, packed.length);
    table[place + name.prefix.length] = (byte) (packed.length - name.prefix.length - 1);
    size++;
    liveBytes += packed.length;
  }

  byte @Nullable [] remove(KeyName name) {
    int place = placeOf(name);
    if (place < 0) {
      return null;
    }
    byte[] packed = packedAt(table, place);
    int bucket = place - place % BUCKET_BYTES;
    int next = place + packed.length;
    System.arraycopy(table, next, table, place, endOf(table, bucket) - next);
    table[bucket] = (byte) (table[bucket] - packed.length);
    countPassing(homeOf(name.hash), bucket, -1);
    size--;
    liveBytes -= packed.length;
    if (liveBytes < table.length / 4 - BUCKET_BYTES) {
      resize(buckets / 2);
    }
    return packed;
  }

  /** The visitor must not change the table. */
  void forEach(Consumer<byte[]> visitor) {
    for (int bucket = 0; bucket < table.length; bucket += BUCKET_BYTES) {
      for (int at = bucket + HEAD_BYTES; at < endOf(table, bucket); at += lengthAt(table, at)) {
        visitor.accept(packedAt(table, at));
      }
    }
  }

  private int placeOf(KeyName name) {
    byte[] prefix = name.prefix;
    if (prefix.length >= LONGEST) {
      return -1;
    }
    // Numbers are packed from their low end, so the first of their bytes tell most keys apart.
    int telling = Math.min(2, prefix.length - 1);
    for (int left = buckets, bucket = homeOf(name.hash); left > 0; left--, bucket = after(bucket)) {
      for (int at = bucket + HEAD_BYTES, end = endOf(table, bucket);
          at < end;
          at += lengthAt(table, at)) {
        if (table[at] == prefix[0]
            && table[at + telling] == prefix[telling]
            && Arrays.equals(table, at, at + prefix.length, prefix, 0, prefix.length)) {
          return at;
        }
      }
      if (table[bucket + 1] == 0) {
        break;
      }
    }
    return -1;
  }

  /** Returns where an entry of this length is to lie, or -1 if no bucket has room. */
  private int reserve(int hash, int length) {
    int home = homeOf(hash);
    for (int left = buckets, bucket = home; left > 0; left--, bucket = after(bucket)) {
      int end = endOf(table, bucket);
      if (end + length <= bucket + BUCKET_BYTES) {
        table[bucket] = (byte) (table[bucket] + length);
        countPassing(home, bucket, 1);
        return end;
      }
    }
    return -1;
  }

  private void countPassing(int home, int reached, int change) {
    for (int bucket = home; bucket != reached; bucket = after(bucket)) {
      int passed = Byte.toUnsignedInt(table[bucket + 1]);
      table[bucket + 1] = (byte) (passed == MOST_PASSED ? passed : passed + change);
    }
  }

  private void grow() {
    long step = Math.round(StrictMath.log(buckets + 0.5) / StrictMath.log(GROWTH) - phase);
    resize(Math.max(buckets + 1, (int) StrictMath.pow(GROWTH, step + 1 + phase)));
  }

  private void resize(int wanted) {
    byte[] before = table;
    for (buckets = wanted; !fillFrom(before); ) {
      buckets += 1 + buckets / 8;
    }
  }

  private boolean fillFrom(byte[] before) {
    table = new byte[buckets * BUCKET_BYTES];
    for (int bucket = 0; bucket < before.length; bucket += BUCKET_BYTES) {
      for (int at = bucket + HEAD_BYTES; at < endOf(before, bucket); at += lengthAt(before, at)) {
        int place = reserve(KeyName.hashOf(before, at, at + 1 + before[at]), lengthAt(before, at));
        if (place < 0) {
          return false;
        }
        System.arraycopy(before, at, table, place, lengthAt(before, at));
      }
    }
    return true;
  }

  private int homeOf(int hash) {
    return PackedPart.homeOf(hash, buckets) * BUCKET_BYTES;
  }

  private int after(int bucket) {
    return bucket + BUCKET_BYTES == table.length ? 0 : bucket + BUCKET_BYTES;
  }

  private static int endOf(byte[] table, int bucket) {
    return bucket + HEAD_BYTES + Byte.toUnsignedInt(table[bucket]);
  }

  private static int lengthAt(byte[] table, int place) {
    int prefix = 1 + table[place];
    return prefix + 1 + table[place + prefix];
  }

  private static byte[] packedAt(byte[] table, int place) {
    byte[] packed = Arrays.copyOfRange(table, place, place + lengthAt(table, place));
    packed[1 + packed[0]] = FLAGS;
    return packed;
  }
}
