package dev.insitu.protocol.message;

import dev.insitu.protocol.codec.ByteWriter;
import java.util.List;

/**
 * Guesses what a message takes of a site's line, before it is encoded. Whoever waits behind it
 * allows that time, so a guess is seldom too low, even for keys that can't be compressed.
 */
public final class LineBytes {
  /** A message of this size is announced. A 1 Mbit/s line takes about 30 ms for it. */
  public static final int LARGE = 4096;

  /**
   * One of this size can outlast its gateway by itself, so all possible gateways are told of it.
   */
  public static final int OUTLASTING = 32 << 10;

  private static final int BYTES_PER_STATEMENT = 8;
  private static final int BYTES_PER_REQUEST = 4;

  /** So many bytes of a key count half, since most keys are numbers. */
  private static final int SHORT_KEY_BYTES = 24;

  private LineBytes() {}

  public static int of(List<Statement> statements) {
    int bytes = 0;
    for (Statement statement : statements) {
      bytes += of(statement);
    }
    return bytes;
  }

  public static int of(Statement statement) {
    int bytes = BYTES_PER_STATEMENT;
    if (statement instanceof Statement.Push push) {
      ByteWriter values = new ByteWriter();
      push.values().forEach(values::writeValue);
      bytes += values.size();
    }
    Statement.OfKey ofKey = statement.ofKey();
    return bytes + (ofKey != null ? ofKey(ofKey.key()) : 0);
  }

  /** Of a message to a site. The kinds that are always short count for nothing. */
  public static int toSite(Message message) {
    if (message instanceof Message.Scan scan) {
      return scan.listBytes();
    } else if (message instanceof Message.Requests requests) {
      return requests.requests().stream()
          .mapToInt(
              it -> BYTES_PER_REQUEST + (it instanceof Request.OfKey of ? ofKey(of.key()) : 0))
          .sum();
    } else if (message instanceof Message.Catalog catalog) {
      return catalog.lanes().stream()
              .flatMap(lane -> lane.members().stream())
              .mapToInt(member -> member.text().length())
              .sum()
          + catalog.extras().getSerializedSize();
    } else if (message instanceof Message.Envelope envelope) {
      return envelope.body().getSerializedSize();
    }
    return 0;
  }

  private static int ofKey(String key) {
    int bytes = 0;
    for (int i = 0; i < key.length(); i++) {
      bytes += key.charAt(i) < 0x80 ? 1 : 3;
    }
    return Math.max(bytes / 2, bytes - SHORT_KEY_BYTES / 2);
  }
}
