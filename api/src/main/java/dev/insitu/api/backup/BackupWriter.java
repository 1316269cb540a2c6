package dev.insitu.api.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.insitu.protocol.proto.BackupPiece;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;

/**
 * Makes the bytes of a backup: one line that names the format, and then a frame for each piece. A
 * frame has its length in four bytes, the piece's protobuf in zlib, and the CRC-32C of the pieces
 * so far as they are stored. So no frame can be changed, dropped or moved unnoticed.
 */
public final class BackupWriter {
  static final String FIRST_LINE = "insitu backup 1\n";

  private final CRC32C checksum = new CRC32C();

  /** The next part of the file. */
  public byte[] encode(BackupPiece piece) {
    byte[] start = (piece.hasHead() ? FIRST_LINE : "").getBytes(UTF_8);
    byte[] stored = deflate(piece);
    checksum.update(stored);
    return ByteBuffer.allocate(start.length + stored.length + 2 * Integer.BYTES)
        .put(start)
        .putInt(stored.length)
        .put(stored)
        .putInt((int) checksum.getValue())
        .array();
  }

  private static byte[] deflate(BackupPiece piece) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    Deflater fast = new Deflater(Deflater.BEST_SPEED);
    try (OutputStream out = new DeflaterOutputStream(bytes, fast, 1 << 16)) {
      out.write(piece.toByteArray());
    } catch (IOException impossibleInMemory) {
      throw new UncheckedIOException(impossibleInMemory);
    } finally {
      fast.end();
    }
    return bytes.toByteArray();
  }
}
