package dev.insitu.protocol.codec.link;

import dev.insitu.protocol.codec.ByteReader;
import dev.insitu.protocol.codec.ByteWriter;
import dev.insitu.protocol.codec.Plain;
import dev.insitu.protocol.codec.WireException;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Statement;
import java.util.ArrayList;
import java.util.List;

/**
 * Frames the messages of a link within one location. A gateway passes most statements on to its
 * teammates, and there bytes are free while coding them is not. So a relayed share is coded without
 * its statements, which follow it plain.
 */
public final class TeamBundles {
  /** Statements that take more than this are coded after all, so that they still fit a frame. */
  private static final int MOST_PLAIN_BYTES = 1 << 20;

  private TeamBundles() {}

  public static byte[] encode(Message message, LinkEncoder encoder) {
    ByteWriter plain = new ByteWriter();
    Statement before = null;
    for (Statement statement : statementsOf(message)) {
      Plain.writeStatement(plain, statement, before);
      before = statement;
    }
    boolean isPlain = plain.size() > 0 && plain.size() <= MOST_PLAIN_BYTES;
    ByteWriter out = new ByteWriter();
    out.writeBytes(encoder.encode(isPlain ? with(message, List.of()) : message));
    out.writeRaw(plain.toByteArray(), 0, isPlain ? plain.size() : 0);
    return out.toByteArray();
  }

  public static Message decode(byte[] payload, LinkDecoder decoder) {
    ByteReader in = new ByteReader(payload);
    Message message = decoder.decode(in.readBytes());
    List<Statement> statements = new ArrayList<>();
    for (Statement before = null; in.hasMore(); statements.add(before)) {
      before = Plain.readStatement(in, before);
    }
    return statements.isEmpty() ? message : with(message, statements);
  }

  private static List<Statement> statementsOf(Message message) {
    Message share = message instanceof Message.Relay relay ? relay.message() : null;
    return share instanceof Message.Reports reports
        ? reports.statements()
        : share instanceof Message.Restatements restated ? restated.statements() : List.of();
  }

  private static Message with(Message message, List<Statement> statements) {
    if (message instanceof Message.Relay relay) {
      return new Message.Relay(relay.from(), relay.to(), with(relay.message(), statements));
    } else if (message instanceof Message.Reports reports) {
      return reports.share(reports.shards(), statements);
    } else if (message instanceof Message.Restatements restated) {
      return restated.share(restated.page().shards(), statements);
    }
    throw new WireException("statements follow a message that has none");
  }
}
