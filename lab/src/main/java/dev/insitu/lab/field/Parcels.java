package dev.insitu.lab.field;

import it.unimi.dsi.fastutil.io.FastBufferedInputStream;
import it.unimi.dsi.fastutil.io.FastBufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A file of byte strings, each with a small number. Safe for concurrent use. */
final class Parcels implements Closeable {
  private static final int BUFFER_BYTES = 1 << 16;

  /** Stands in the length's byte when the length is larger, and follows as an int. */
  private static final int LONG = 255;

  interface Reader {
    void read(int label, byte[] parcel) throws IOException;
  }

  private final DataOutputStream out;

  Parcels(Path file) throws IOException {
    out =
        new DataOutputStream(
            new FastBufferedOutputStream(Files.newOutputStream(file), BUFFER_BYTES));
  }

  synchronized void add(int label, byte[] parcel) {
    try {
      out.writeShort(label);
      out.writeByte(Math.min(parcel.length, LONG));
      if (parcel.length >= LONG) {
        out.writeInt(parcel.length);
      }
      out.write(parcel);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  static void read(Path file, Reader reader) throws IOException {
    try (DataInputStream in =
        new DataInputStream(
            new FastBufferedInputStream(Files.newInputStream(file), BUFFER_BYTES))) {
      for (int high; (high = in.read()) >= 0; ) {
        int label = high << 8 | in.readUnsignedByte();
        int length = in.readUnsignedByte();
        byte[] parcel = new byte[length == LONG ? in.readInt() : length];
        in.readFully(parcel);
        reader.read(label, parcel);
      }
    }
  }

  @Override
  public synchronized void close() throws IOException {
    out.close();
  }
}
