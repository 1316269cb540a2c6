package dev.insitu.transport;

import dev.insitu.protocol.codec.ByteReader;
import dev.insitu.protocol.codec.ByteWriter;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.List;

/** What the two ends of a connection tell each other about the connection itself. */
public sealed interface Signal {
  /** The first bytes have come, and this is the newest format that both ends have. */
  record Greeting(int version) implements Signal {}

  /** The sender has moved on to a newer connection. */
  record Farewell() implements Signal {}

  /** The sender takes datagrams that are encrypted with this. */
  record Offer(DatagramCipher cipher) implements Signal {}

  /** The next message in the stream has this number: others went as datagrams, or it did. */
  record Jump(long number) implements Signal {}

  /** Datagrams get through, and every message before this number has arrived. */
  record Confirmation(long number) implements Signal {}

  /** This one is awaited: later messages have come, or datagrams have stopped. */
  record Missing(long number) implements Signal {}

  /** This one was awaited, and its datagram has come after all. From link format 25 on. */
  record Found(long number) implements Signal {}

  /** The sender has stopped reading datagrams for a while, so all must go in the stream. */
  record Withdrawal() implements Signal {}

  /** Comes before the first message, unless the sender has no secret for its shards. */
  record Sharding(long fingerprint) implements Signal {}

  /** The sender refuses the receiver, and these sites have been removed from the cluster. */
  record Refusal(List<String> removedSites) implements Signal {}

  /** Asks for a sign of life, or gives it. From feature level 15 on. */
  record Ping(boolean isAnswer) implements Signal {}

  static byte[] encode(Signal signal) {
    ByteWriter out = new ByteWriter();
    if (signal instanceof Offer offer) {
      out.writeByte('O');
      out.writeVarLong(offer.cipher().id());
      out.writeBytes(offer.cipher().key().getEncoded());
    } else if (signal instanceof Jump jump) {
      out.writeByte('J');
      out.writeVarLong(jump.number());
    } else if (signal instanceof Confirmation confirmation) {
      out.writeByte('C');
      out.writeVarLong(confirmation.number());
    } else if (signal instanceof Missing missing) {
      out.writeByte('M');
      out.writeVarLong(missing.number());
    } else if (signal instanceof Found found) {
      out.writeByte('A');
      out.writeVarLong(found.number());
    } else if (signal instanceof Refusal refusal) {
      out.writeByte('R');
      out.writeList(refusal.removedSites(), out::writeString);
    } else if (signal instanceof Sharding sharding) {
      out.writeByte('S');
      out.writeLong(sharding.fingerprint());
    } else if (signal instanceof Ping ping) {
      out.writeByte(ping.isAnswer() ? 'Q' : 'P');
    } else if (signal instanceof Withdrawal) {
      out.writeByte('W');
    } else {
      out.writeByte('F');
    }
    return out.toByteArray();
  }

  static Signal decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    return switch (in.readByte()) {
      case 'O' -> new Offer(DatagramCipher.of(in.readVarInt(), in.readBytes()));
      case 'J' -> new Jump(in.readVarLong());
      case 'C' -> new Confirmation(in.readVarLong());
      case 'M' -> new Missing(in.readVarLong());
      case 'A' -> new Found(in.readVarLong());
      case 'R' -> new Refusal(in.readList(in::readString));
      case 'S' -> new Sharding(in.readLong());
      case 'P' -> new Ping(false);
      case 'Q' -> new Ping(true);
      case 'W' -> new Withdrawal();
      case 'F' -> new Farewell();
      default -> throw new CorruptedFrameException("unknown kind of signal");
    };
  }
}
