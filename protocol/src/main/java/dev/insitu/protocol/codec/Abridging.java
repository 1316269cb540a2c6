package dev.insitu.protocol.codec;

import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.SentCommands.Block;
import dev.insitu.protocol.message.SentCommands.Outline;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * Makes the form in which a voter that has no use for the sites' events gets an entry of the
 * coordinators' log. If the first command is an abridgeable {@link Block}, an {@link Outline} takes
 * its place. Only {@link #abridge} reads more of an entry than its first bytes.
 */
public final class Abridging {
  /** What both forms of an entry have in common: the size and the checksum of the whole one. */
  public record Print(int bytes, int checksum) {}

  private Abridging() {}

  public static boolean isAbridgeable(byte[] entry) {
    return after(SentKinds.ABRIDGEABLE_BLOCK, entry).isPresent();
  }

  public static boolean isAbridged(byte[] entry) {
    return after(SentKinds.OUTLINE, entry).isPresent();
  }

  /** Any other entry is returned as it is. */
  public static byte[] abridge(byte[] entry) {
    if (!isAbridgeable(entry)) {
      return entry;
    }
    try {
      List<Command> commands = new ArrayList<>(CommandCodec.decode(entry));
      commands.set(0, Outline.of((Block) commands.get(0), entry.length, checksumOf(entry)));
      return CommandCodec.encode(commands);
    } catch (WireException unreadable) {
      return entry;
    }
  }

  /** It is empty for an entry that has only one form. */
  public static Optional<Print> printOf(byte[] entry) {
    if (isAbridgeable(entry)) {
      return Optional.of(new Print(entry.length, checksumOf(entry)));
    }
    try {
      return after(SentKinds.OUTLINE, entry)
          .map(in -> new Print(in.readVarInt(), (int) in.readSignedLong()));
    } catch (WireException unreadable) {
      return Optional.empty();
    }
  }

  private static int checksumOf(byte[] entry) {
    CRC32C checksum = new CRC32C();
    checksum.update(entry);
    return (int) checksum.getValue();
  }

  /** A reader of the first command's fields, if that is of this kind. */
  private static Optional<ByteReader> after(int tag, byte[] entry) {
    try {
      ByteReader in = new ByteReader(entry, 1);
      return entry.length > 2 && in.readVarInt() > 0 && in.readByte() == tag
          ? Optional.of(in)
          : Optional.empty();
    } catch (WireException unreadable) {
      return Optional.empty();
    }
  }
}
