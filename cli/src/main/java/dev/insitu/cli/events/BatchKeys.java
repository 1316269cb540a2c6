package dev.insitu.cli.events;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.insitu.host.config.Digests;
import java.io.ByteArrayOutputStream;
import java.util.HexFormat;

/**
 * Gives the idempotency keys of the batches that one site gets from a file.
 *
 * <p>A key is a digest of all the site's rows up to and including the batch's first, however those
 * were batched. So it is the same when the file is sent again, even if the file has grown or a
 * later row was mended, and equal rows at different places stay different events.
 */
final class BatchKeys {
  private static final int MOST_UNDIGESTED_BYTES = 16 << 10;

  private final ByteArrayOutputStream passed = new ByteArrayOutputStream();

  /**
   * @param start what all batches have in common, such as the stream and the header
   */
  BatchKeys(String start) {
    pass(start);
  }

  /**
   * @param variant tells it from other files that began in the same way
   */
  String next(String firstRow, String variant) {
    byte[] rest = (variant + " " + firstRow).getBytes(UTF_8);
    return HexFormat.of().formatHex(Digests.sha256(passed.toByteArray(), rest));
  }

  void pass(String row) {
    passed.writeBytes(row.getBytes(UTF_8));
    if (passed.size() > MOST_UNDIGESTED_BYTES) {
      byte[] digest = Digests.sha256(passed.toByteArray());
      passed.reset();
      passed.writeBytes(digest);
    }
  }
}
