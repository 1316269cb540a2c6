package dev.insitu.protocol;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * What has changed in one shard since the owner's last checkpoint to a standby.
 *
 * @param complete whether the standby has now been told of every key
 * @param rescanFromMs the windows from this instant on must be looked at again for all keys that
 *     are near a match, or {@link Time#MAX_TIME}
 * @param directory for a standby in another location: which sites have reported on which keys
 * @param copies for a standby in the same location: the keys' whole state
 */
public record ShardUpdate(
    int shard,
    Kind kind,
    boolean complete,
    long rescanFromMs,
    List<DirectoryEntries> directory,
    List<KeyCopy> copies,
    List<OpenKey> openKeys) {

  /** About how many bytes it takes on a link. */
  public int guessBytes() {
    return 4 * directory.stream().mapToInt(block -> block.entries().size()).sum()
        + copies.stream().mapToInt(copy -> copy.packed().limit()).sum()
        + 8 * openKeys.size();
  }

  /** Cuts the copies into pieces of about this size. The first piece has all the rest. */
  public List<ShardUpdate> split(int pieceBytes) {
    List<ShardUpdate> pieces = new ArrayList<>();
    int from = 0;
    do {
      int until = from;
      for (int bytes = 0; until < copies.size() && bytes < pieceBytes; until++) {
        bytes += copies.get(until).packed().limit();
      }
      boolean first = from == 0;
      pieces.add(
          new ShardUpdate(
              shard,
              first ? kind : Kind.DELTA,
              complete && until == copies.size(),
              rescanFromMs,
              first ? directory : List.of(),
              copies.subList(from, until),
              first ? openKeys : List.of()));
      from = until;
    } while (from < copies.size());
    return pieces;
  }

  public enum Kind {
    /** It adds to what the standby has. */
    DELTA,
    /** The standby must drop what it has. */
    RESET,
    /**
     * The owner starts to list all keys again. Once it is through, older entries can be dropped.
     */
    COMPACTION
  }

  /**
   * Entries whose fingerprints have the same length.
   *
   * @param entries in rising order, each a fingerprint of a lane and a key, followed by {@link
   *     #SEAT_BITS} for the site's seat in the {@link Roster}
   */
  public record DirectoryEntries(int fingerprintBits, List<Long> entries) {
    public static final int SEAT_BITS = 16;
    public static final int MOST_FINGERPRINT_BITS = 40;
  }

  /** The packed state of one key. */
  public record KeyCopy(int lane, ByteBuffer packed) {}

  /** A key with undecided windows from this instant on. With {@link Time#MAX_TIME}, it has none. */
  public record OpenKey(int lane, String key, long fromMs) {}
}
