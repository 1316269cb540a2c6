package dev.insitu.site.log;

import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Lets the leader write a move of any size. A site can't go on without its next move, and nothing
 * bounds what a checkpoint or the statements on one key hold. So a move that fits into no entry
 * goes as several, and takes effect at the last. Other entries may lie between them.
 *
 * <p>This holds at every feature level. A build before 0.9.0 stops at a part, but as the leader it
 * would stop the whole site at that move. See journal/checkpoint-that-fits-no-entry.md.
 */
public final class MoveParts {
  /** What the log takes as one entry. */
  public static final int MOST_ENTRY_BYTES = 4 << 20;

  private static final int PART_BYTES = 1 << 20;

  /**
   * A move that has been joined.
   *
   * @param firstIndex that of its first part. A replay that begins later misses the move.
   */
  public record Whole(long firstIndex, byte[] move) {}

  private record Begun(long index, long checksum, ByteArrayOutputStream bytes) {}

  private @Nullable Begun begun;

  /** The entries for an encoded move. */
  public static Iterator<byte[]> entriesOf(byte[] move) {
    if (move.length <= MOST_ENTRY_BYTES) {
      return List.of(move).iterator();
    }
    CRC32C checksum = new CRC32C();
    checksum.update(move);
    return IntStream.iterate(0, from -> from < move.length, from -> from + PART_BYTES)
        .mapToObj(
            from -> {
              int until = Math.min(move.length, from + PART_BYTES);
              return EntryCodec.encode(
                  new Entry.Part(
                      checksum.getValue(),
                      from,
                      until == move.length,
                      Arrays.copyOfRange(move, from, until)));
            })
        .iterator();
  }

  /** Takes the log's next part. A leader may give a move up at any part, and begin another. */
  public Optional<Whole> add(long index, Entry.Part part) {
    if (part.from() == 0) {
      begun = new Begun(index, part.checksum(), new ByteArrayOutputStream());
    }
    Begun move = begun;
    if (move == null || move.checksum() != part.checksum() || move.bytes().size() != part.from()) {
      return Optional.empty();
    }
    move.bytes().writeBytes(part.bytes());
    if (!part.isLast()) {
      return Optional.empty();
    }
    clear();
    return Optional.of(new Whole(move.index(), move.bytes().toByteArray()));
  }

  /** Forgets a move that is not whole yet. */
  public void clear() {
    begun = null;
  }
}
