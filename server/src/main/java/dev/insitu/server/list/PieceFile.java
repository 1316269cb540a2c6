package dev.insitu.server.list;

import dev.insitu.protocol.list.Change;
import dev.insitu.protocol.list.ChangeWriter;
import dev.insitu.protocol.list.Changes;
import dev.insitu.protocol.proto.ListRun;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sorted changes in a scratch file, cut into the pieces that the log takes. There is at least one
 * piece.
 */
final class PieceFile implements Closeable {
  private final Path file;
  private final List<Closeable> readers = new ArrayList<>();
  private int pieces;
  private long changes;
  private long bytes;

  PieceFile(Path folder) throws IOException {
    file = Files.createTempFile(folder, "pieces", null);
  }

  /**
   * Writes the changes, and tells whether they took no more than so many bytes. If not, it stops
   * early.
   */
  boolean write(Iterator<Change> sorted, long mostBytes) throws IOException {
    try (DataOutputStream out =
        new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(file)))) {
      do {
        ChangeWriter piece = new ChangeWriter();
        for (; piece.size() < ChangeWriter.PIECE_BYTES && sorted.hasNext(); changes++) {
          piece.add(sorted.next());
        }
        out.writeInt(piece.size());
        piece.toBytes().writeTo(out);
        pieces++;
        bytes += piece.size();
      } while (sorted.hasNext() && bytes <= mostBytes);
    }
    return bytes <= mostBytes;
  }

  long bytes() {
    return bytes;
  }

  long changes() {
    return changes;
  }

  ListRun asRun(long id) {
    return ListRun.newBuilder().setId(id).setPieces(pieces).setChanges(changes).build();
  }

  /** Gives the pieces in turn, and then null. */
  Supplier<byte @Nullable []> pieces() throws IOException {
    DataInputStream in = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)));
    readers.add(in);
    int[] left = {pieces};
    return () -> {
      try {
        return left[0]-- > 0 ? in.readNBytes(in.readInt()) : null;
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    };
  }

  Iterator<Change> read() throws IOException {
    return Changes.ofPieces(pieces());
  }

  @Override
  public void close() throws IOException {
    for (Closeable reader : readers) {
      reader.close();
    }
    Files.deleteIfExists(file);
  }
}
