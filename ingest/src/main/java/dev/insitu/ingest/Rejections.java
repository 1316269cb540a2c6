package dev.insitu.ingest;

import com.google.protobuf.ByteString;
import dev.insitu.protocol.codec.ByteReader;
import dev.insitu.protocol.codec.ByteWriter;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/**
 * The bad rows of a batch, in the order of their lines. They pass through the site's log, so that a
 * retry gets the same answer. Their reasons are much alike, so they are held deflated.
 */
public record Rejections(int count, ByteString packed) {
  public static final Rejections NONE = new Rejections(0, ByteString.EMPTY);

  /** A reason may list all columns of a wide stream. */
  private static final int LONGEST_REASON = 300;

  private static final int BUFFER_BYTES = 8192;

  /**
   * One bad row.
   *
   * @param isConflict whether its only fault is that another record has its id
   */
  public record Row(long line, String reason, boolean isConflict) {
    public Row {
      reason =
          reason.length() > LONGEST_REASON ? reason.substring(0, LONGEST_REASON) + "..." : reason;
    }
  }

  public Rejections with(List<Row> more) {
    if (more.isEmpty()) {
      return this;
    }
    ByteWriter plain = new ByteWriter();
    long line = 0;
    for (Row row :
        Stream.concat(rows().stream(), more.stream())
            .sorted(Comparator.comparingLong(Row::line))
            .toList()) {
      plain.writeVarLong(row.line() - line);
      plain.writeString(row.reason());
      plain.writeBoolean(row.isConflict());
      line = row.line();
    }
    ByteString.Output bytes = ByteString.newOutput();
    Deflater quick = new Deflater(Deflater.BEST_SPEED);
    try (OutputStream out = new DeflaterOutputStream(bytes, quick, BUFFER_BYTES)) {
      out.write(plain.toByteArray());
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    } finally {
      quick.end();
    }
    return new Rejections(count + more.size(), bytes.toByteString());
  }

  public boolean isEmpty() {
    return count == 0;
  }

  public List<Row> rows() {
    if (isEmpty()) {
      return List.of();
    }
    try (InputStream inflated = new InflaterInputStream(packed.newInput())) {
      ByteReader in = new ByteReader(inflated.readAllBytes());
      List<Row> rows = new ArrayList<>();
      for (long line = 0; in.hasMore(); ) {
        line += in.readVarLong();
        rows.add(new Row(line, in.readString(), in.readBoolean()));
      }
      return rows;
    } catch (IOException damaged) {
      throw new UncheckedIOException(damaged);
    }
  }

  public static Rejections read(ByteReader in) {
    return new Rejections(in.readVarInt(), ByteString.copyFrom(in.readBytes()));
  }

  public void write(ByteWriter out) {
    out.writeVarLong(count);
    out.writeBytes(packed.toByteArray());
  }
}
