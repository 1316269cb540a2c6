package dev.insitu.site.log;

import dev.insitu.ingest.Rejections;
import dev.insitu.ingest.RowNotes;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.codec.ByteReader;
import dev.insitu.protocol.codec.ByteWriter;
import dev.insitu.protocol.codec.PackedEvents;
import dev.insitu.protocol.codec.RowLayout;
import dev.insitu.site.store.StreamVersions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The encoding of batches on their way into the site's log, and of receipts on their way back. */
public final class BatchCodec {
  private static final int SAVED = 0;
  private static final int KEY_REUSED = 1;
  private static final int TOO_OLD = 2;
  private static final int TRY_AGAIN = 3;
  private static final int OVERTAKEN = 4;

  // Since level 15.
  private static final int SAVED_IN_PART = 5;
  private static final int REFUSED = 6;

  private static final int HAS_IDENTITY = 1;
  private static final int HAS_BOOKMARK = 2;
  private static final int HAS_SENDER = 4;

  /** No batch in the log begins so. One that does has its notes next, and then all the rest. */
  private static final byte WITH_NOTES = 64;

  private BatchCodec() {}

  /**
   * The start of an encoded batch. Its events follow in a {@link RowLayout}, and then its stream.
   */
  public record Header(
      Batch.@Nullable Identity identity,
      Batch.@Nullable Bookmark bookmark,
      Batch.@Nullable Sender sender,
      long shiftMs,
      long oldestMs,
      long newestMs,
      int count) {
    public static Header read(ByteReader in) {
      int parts = in.readByte();
      if (parts == WITH_NOTES) {
        in.skipBytes();
        parts = in.readByte();
      }
      Batch.Identity identity =
          (parts & HAS_IDENTITY) != 0
              ? new Batch.Identity(in.readLong(), in.readLong(), in.readLong())
              : null;
      Batch.Bookmark bookmark =
          (parts & HAS_BOOKMARK) != 0
              ? new Batch.Bookmark(
                  in.readString(), in.readVarLong(), in.readVarLong(), in.readList(in::readVarLong))
              : null;
      Batch.Sender sender =
          (parts & HAS_SENDER) != 0
              ? new Batch.Sender((int) in.readSignedLong(), in.readLong())
              : null;
      return new Header(
          identity,
          bookmark,
          sender,
          in.readSignedLong(),
          in.readSignedLong(),
          in.readSignedLong(),
          (int) in.readVarLong());
    }
  }

  /**
   * Encodes a batch once and for all: the log and the cache keep these bytes, but for the notes.
   */
  public static byte[] encode(Batch batch) {
    ByteWriter out =
        new ByteWriter(256 + 3 * batch.events().size() * batch.stream().columns().size());
    if (batch.notes() != null) {
      ByteWriter notes = new ByteWriter();
      batch.notes().write(notes);
      out.writeByte(WITH_NOTES);
      out.writeBytes(notes.toByteArray());
    }
    Batch.Identity identity = batch.identity();
    Batch.Bookmark bookmark = batch.bookmark();
    Batch.Sender sender = batch.sender();
    out.writeByte(
        (identity == null ? 0 : HAS_IDENTITY)
            | (bookmark == null ? 0 : HAS_BOOKMARK)
            | (sender == null ? 0 : HAS_SENDER));
    if (identity != null) {
      out.writeLong(identity.keyHigh());
      out.writeLong(identity.keyLow());
      out.writeLong(identity.body());
    }
    if (bookmark != null) {
      out.writeString(bookmark.name());
      out.writeVarLong(bookmark.from());
      out.writeVarLong(bookmark.to());
      out.writeList(bookmark.refused(), out::writeVarLong);
    }
    if (sender != null) {
      out.writeSignedLong(sender.token());
      out.writeLong(sender.source());
    }
    PackedEvents events = PackedEvents.of(batch.events());
    long oldestMs = Time.MAX_TIME;
    long newestMs = Time.MIN_TIME;
    for (int row = 0; row < events.size(); row++) {
      oldestMs = Math.min(oldestMs, events.timeMs(row));
      newestMs = Math.max(newestMs, events.timeMs(row));
    }
    out.writeSignedLong(batch.shiftMs());
    out.writeSignedLong(oldestMs);
    out.writeSignedLong(newestMs);
    out.writeVarLong(batch.events().size());
    RowLayout.write(out, events);
    out.writeBytes(StreamVersions.encode(batch.stream()));
    return out.toByteArray();
  }

  public static RowNotes notesOf(byte[] batch) {
    return batch[0] == WITH_NOTES
        ? RowNotes.read(new ByteReader(batch, new ByteReader(batch, 1).skipBytes()))
        : RowNotes.NONE;
  }

  /** The batch as the log keeps it. */
  public static byte[] withoutNotes(byte[] batch) {
    if (batch[0] != WITH_NOTES) {
      return batch;
    }
    ByteReader in = new ByteReader(batch, 1);
    in.skipBytes();
    return Arrays.copyOfRange(batch, in.position(), batch.length);
  }

  /** The receipts in the result of an entry, in the order of its batches. */
  public static List<Receipt> receipts(byte[] result) {
    ByteReader in = new ByteReader(result);
    List<Receipt> receipts = new ArrayList<>();
    while (in.hasMore()) {
      receipts.add(readReceipt(in));
    }
    return receipts;
  }

  public static void writeReceipt(ByteWriter out, Receipt receipt) {
    if (receipt instanceof Receipt.Saved saved) {
      boolean isWhole = saved.skipped().equals(Receipt.Skipped.NONE);
      out.writeVarLong(isWhole ? SAVED : SAVED_IN_PART);
      out.writeVarLong(saved.firstSeq());
      out.writeVarLong(saved.count());
      out.writeSignedLong(saved.savedAtMs());
      out.writeSignedLong(saved.shiftMs());
      if (!isWhole) {
        writeSkipped(out, saved.skipped());
      }
    } else if (receipt instanceof Receipt.Refused refused) {
      out.writeVarLong(REFUSED);
      refused.rows().write(out);
    } else if (receipt instanceof Receipt.KeyReused) {
      out.writeVarLong(KEY_REUSED);
    } else if (receipt instanceof Receipt.Overtaken) {
      out.writeVarLong(OVERTAKEN);
    } else {
      out.writeVarLong(receipt instanceof Receipt.TooOld ? TOO_OLD : TRY_AGAIN);
    }
  }

  static void writeSkipped(ByteWriter out, Receipt.Skipped skipped) {
    out.writeVarLong(skipped.repeats());
    skipped.rejected().write(out);
  }

  static Receipt.Skipped readSkipped(ByteReader in) {
    return new Receipt.Skipped(in.readVarInt(), Rejections.read(in));
  }

  private static Receipt.Saved readSaved(ByteReader in) {
    return new Receipt.Saved(
        in.readVarLong(), (int) in.readVarLong(), in.readSignedLong(), in.readSignedLong());
  }

  public static Receipt readReceipt(ByteReader in) {
    return switch ((int) in.readVarLong()) {
      case SAVED -> readSaved(in);
      case SAVED_IN_PART -> readSaved(in).with(readSkipped(in));
      case REFUSED -> new Receipt.Refused(Rejections.read(in));
      case KEY_REUSED -> new Receipt.KeyReused();
      case OVERTAKEN -> new Receipt.Overtaken();
      case TOO_OLD -> new Receipt.TooOld();
      default -> new Receipt.TryAgain();
    };
  }
}
