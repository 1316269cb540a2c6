package dev.insitu.replication.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.insitu.replication.peers.Call;
import java.nio.ByteBuffer;

/**
 * Asks for the bytes of a file in the snapshot that ends at this index. Without a file, it asks for
 * the index and the files of the latest snapshot, which must not end before this index.
 */
public record FileRequest(long index, long offset, String file) {
  /** How many bytes the answer to such a call has, unless the file ends sooner. */
  public static int bytesOf(Call call) {
    return call == Call.READ_SNAPSHOT ? 1 << 20 : 256 << 10;
  }

  byte[] encode() {
    byte[] name = file.getBytes(UTF_8);
    ByteBuffer bytes = ByteBuffer.allocate(2 * Long.BYTES + name.length);
    return bytes.putLong(index).putLong(offset).put(name).array();
  }

  public static FileRequest decode(byte[] body) {
    ByteBuffer bytes = ByteBuffer.wrap(body);
    return new FileRequest(bytes.getLong(), bytes.getLong(), UTF_8.decode(bytes).toString());
  }
}
