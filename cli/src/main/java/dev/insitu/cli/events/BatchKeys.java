package dev.insitu.cli.events;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.insitu.host.config.Digests;
import java.util.HexFormat;
import java.util.UUID;

/**
 * Gives the idempotency keys of the batches that one site gets from a file.
 *
 * <p>A key is a digest of all that the site gets up to and including the batch's first row. So it
 * is the same when the file is sent again, even if the file has grown or a later row was mended,
 * and equal rows at different places stay different events.
 */
final class BatchKeys {
  /** Events that are dated by this run are new ones in every run. */
  private final String run = UUID.randomUUID().toString();

  private byte[] sent;

  /**
   * @param start what all batches have in common, such as the stream and the header
   */
  BatchKeys(String start) {
    sent = Digests.sha256(start.getBytes(UTF_8));
  }

  /**
   * @param repeatable whether the events have times of their own
   * @param variant counts the other files that began in the same way
   */
  String next(String firstRow, boolean repeatable, int variant) {
    String rest = (repeatable ? "" : run) + " " + variant + " " + firstRow;
    return HexFormat.of().formatHex(Digests.sha256(sent, rest.getBytes(UTF_8)));
  }

  void onSaved(String rows) {
    sent = Digests.sha256(sent, rows.getBytes(UTF_8));
  }
}
