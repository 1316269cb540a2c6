package dev.insitu.ingest;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import dev.insitu.protocol.codec.ByteReader;
import dev.insitu.protocol.codec.ByteWriter;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/**
 * The bad rows of a batch, in the order of their lines. They pass through the site's log, so that a
 * retry gets the same answer. Their reasons are much alike, so they are held deflated.
 */
public record Rejections(int count, ByteString packed) implements Iterable<Rejections.Row> {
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
    Iterator<Row> own = iterator();
    List<Row> others = more.stream().sorted(Comparator.comparingLong(Row::line)).toList();
    ByteString.Output bytes = ByteString.newOutput();
    Deflater quick = new Deflater(Deflater.BEST_SPEED);
    try (OutputStream out = new DeflaterOutputStream(bytes, quick, BUFFER_BYTES)) {
      CodedOutputStream plain = CodedOutputStream.newInstance(out, BUFFER_BYTES);
      long line = 0;
      Row held = own.hasNext() ? own.next() : null;
      for (int next = 0; held != null || next < others.size(); ) {
        Row row = held;
        if (row != null && (next == others.size() || row.line() <= others.get(next).line())) {
          held = own.hasNext() ? own.next() : null;
        } else {
          row = others.get(next++);
        }
        write(plain, row, line);
        line = row.line();
      }
      plain.flush();
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    } finally {
      quick.end();
    }
    return new Rejections(count + more.size(), bytes.toByteString());
  }

  private static void write(CodedOutputStream out, Row row, long lastLine) throws IOException {
    out.writeUInt64NoTag(row.line() - lastLine);
    out.writeUInt32NoTag(row.reason().length());
    for (int i = 0; i < row.reason().length(); i++) {
      out.writeUInt32NoTag(row.reason().charAt(i));
    }
    out.writeBoolNoTag(row.isConflict());
  }

  public boolean isEmpty() {
    return count == 0;
  }

  public List<Row> rows() {
    return stream().toList();
  }

  /** It inflates only as far as it is read. */
  public Stream<Row> stream() {
    return StreamSupport.stream(spliterator(), false);
  }

  @Override
  public Iterator<Row> iterator() {
    return isEmpty() ? Collections.emptyIterator() : new Reader(this);
  }

  private static final class Reader implements Iterator<Row> {
    private final InputStream inflated;
    private final CodedInputStream in;
    private int left;
    private long line;

    Reader(Rejections rows) {
      inflated = new InflaterInputStream(rows.packed.newInput());
      in = CodedInputStream.newInstance(inflated, BUFFER_BYTES);
      left = rows.count;
    }

    @Override
    public boolean hasNext() {
      return left > 0;
    }

    @Override
    public Row next() {
      try {
        line += in.readUInt64();
        char[] reason = new char[in.readUInt32()];
        for (int i = 0; i < reason.length; i++) {
          reason[i] = (char) in.readUInt32();
        }
        Row row = new Row(line, new String(reason), in.readBool());
        if (--left == 0) {
          inflated.close();
        }
        return row;
      } catch (IOException damaged) {
        throw new UncheckedIOException(damaged);
      }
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
