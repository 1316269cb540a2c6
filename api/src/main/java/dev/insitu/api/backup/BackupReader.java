package dev.insitu.api.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.proto.BackupPiece;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.zip.CRC32C;
import java.util.zip.InflaterInputStream;

/** Reads and checks what a {@link BackupWriter} has made, one piece at a time. */
public final class BackupReader implements AutoCloseable {
  private static final int MOST_PIECE_BYTES = 32 << 20;

  /** The file is no whole backup. */
  public static final class Damaged extends IllegalArgumentException {
    private Damaged(String message) {
      super(message);
    }
  }

  private final Path file;
  private final DataInputStream in;
  private final CRC32C checksum = new CRC32C();
  private long position;

  public BackupReader(Path file) throws IOException {
    this.file = file;
    if (Files.exists(file) && !Files.isRegularFile(file)) {
      throw new Damaged(file + " is not an ordinary file");
    }
    in = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)));
  }

  /** Whether nothing else would be lost if a backup replaced this file. */
  public static boolean isBackupOrEmpty(Path file) throws IOException {
    try (BackupReader reader = new BackupReader(file)) {
      return BackupWriter.FIRST_LINE.startsWith(reader.readFirstLine());
    }
  }

  private String readFirstLine() throws IOException {
    position = BackupWriter.FIRST_LINE.length();
    return new String(in.readNBytes((int) position), UTF_8);
  }

  /** How many bytes have been read. */
  public long position() {
    return position;
  }

  /** The first piece is the head. There is none after the one that is the end. */
  public BackupPiece next() throws IOException {
    boolean isFirst = position == 0;
    if (isFirst && !readFirstLine().equals(BackupWriter.FIRST_LINE)) {
      throw new Damaged(
          file + " is not a backup that 'insitu backup' has made; if it is packed, unpack it");
    }
    BackupPiece piece = readFrame();
    if (piece.getHead().getLevel() > FeatureLevel.NEWEST.number()) {
      throw new IllegalArgumentException(
          "%s was made by insitu %s, and needs that build or a later one"
              .formatted(file, piece.getHead().getBuild()));
    } else if (piece.hasHead() != isFirst
        || piece.getKindCase() == BackupPiece.KindCase.KIND_NOT_SET
        || (piece.hasEnd() && in.read() >= 0)) {
      throw damaged();
    }
    return piece;
  }

  private BackupPiece readFrame() throws IOException {
    try {
      int length = in.readInt();
      if (length <= 0 || length > MOST_PIECE_BYTES) {
        throw damaged();
      }
      byte[] stored = in.readNBytes(length);
      checksum.update(stored);
      if (in.readInt() != (int) checksum.getValue()) {
        throw damaged();
      }
      position += length + 2L * Integer.BYTES;
      try (InputStream piece = new InflaterInputStream(new ByteArrayInputStream(stored))) {
        return BackupPiece.parseFrom(piece.readNBytes(MOST_PIECE_BYTES));
      }
    } catch (EOFException cut) {
      throw new Damaged(
          String.format(
              Locale.ROOT, "%s is cut short: it is whole only up to byte %,d", file, position));
    }
  }

  private Damaged damaged() {
    return new Damaged(String.format(Locale.ROOT, "%s is damaged after byte %,d", file, position));
  }

  @Override
  public void close() throws IOException {
    in.close();
  }
}
