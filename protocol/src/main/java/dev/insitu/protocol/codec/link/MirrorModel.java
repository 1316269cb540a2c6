package dev.insitu.protocol.codec.link;

import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.codec.coding.Coder;
import dev.insitu.protocol.codec.coding.FlagModel;
import dev.insitu.protocol.codec.coding.NumberModel;
import dev.insitu.protocol.codec.coding.TextModel;
import dev.insitu.protocol.message.Message;
import java.nio.ByteBuffer;

/**
 * Codes what passes between a voter and a mirror. Within a location it is plain, and so are the few
 * marks that go to witnesses. A mirror whose lead is away follows a distant voter, and their
 * entries are coded as between voters.
 */
final class MirrorModel {
  static final ByteBuffer BLANK_ENTRY = ByteBuffer.allocate(0);

  // What a number is.
  private static final int POSITION = 0;
  private static final int ID = 1;
  private static final int SIZE = 2;

  private final Coder coder;
  private final NumberModel numbers;
  private final FlagModel flags;
  private final TextModel texts;

  private final boolean isDistant;
  private final FlagModel isModelled;
  private final Lazy<EntryModel> entries;

  MirrorModel(Coder coder, boolean isDistant) {
    this.isDistant = isDistant;
    this.isModelled = new FlagModel(coder, 1);
    this.entries = new Lazy<>(() -> new EntryModel(coder));
    this.coder = coder;
    this.numbers = new NumberModel(coder, SIZE + 1);
    this.flags = new FlagModel(coder, 1);
    this.texts = new TextModel(coder, 1);
  }

  Message.OfLog code(Message.OfLog given) {
    if (given instanceof Message.Follow follow) {
      return new Message.Follow(
          numbers.code(POSITION, follow.applied()),
          numbers.code(ID, follow.checksum()),
          flags.code(0, follow.rewind()),
          numbers.code(ID, follow.lastCall()));
    } else if (given instanceof Message.VoterStatus status) {
      return new Message.VoterStatus(
          numbers.code(POSITION, status.sent()),
          numbers.code(POSITION, status.applied()),
          flags.code(0, status.caughtUp()),
          text(status.trouble()),
          numbers.code(ID, status.finishedCall()),
          numbers.code(ID, status.snapshot()));
    } else if (given instanceof Message.Entries stretch) {
      return new Message.Entries(
          numbers.code(POSITION, stretch.after()),
          numbers.list(
              SIZE,
              stretch.entries(),
              new Message.Entries.Entry(0, BLANK_ENTRY),
              one ->
                  new Message.Entries.Entry(
                      numbers.code(POSITION, one.index()), logEntry(one.bytes()))));
    } else if (given instanceof Message.FetchSnapshot fetch) {
      return new Message.FetchSnapshot(
          numbers.code(ID, fetch.id()), (int) numbers.code(POSITION, fetch.part()));
    } else if (given instanceof Message.SnapshotPart part) {
      return new Message.SnapshotPart(
          numbers.code(ID, part.id()),
          (int) numbers.code(POSITION, part.number()),
          (int) numbers.code(POSITION, part.parts()),
          text(part.file()),
          entry(part.bytes()));
    } else if (given instanceof Message.Append append) {
      return new Message.Append(numbers.code(ID, append.id()), logEntry(append.entry()));
    }
    Message.Outcome outcome = (Message.Outcome) given;
    return new Message.Outcome(
        numbers.code(ID, outcome.id()),
        flags.code(0, outcome.confirmed()),
        numbers.code(POSITION, outcome.applied()));
  }

  Message.LogMark code(Message.LogMark mark) {
    return new Message.LogMark(
        numbers.code(POSITION, mark.offset()),
        numbers.code(ID, mark.checksum()),
        numbers.code(ID, mark.seal()));
  }

  Message.KeepMark code(Message.KeepMark keep) {
    return new Message.KeepMark(code(keep.mark()), numbers.code(ID, keep.replacedSeal()));
  }

  private String text(String given) {
    return texts.code(0, given);
  }

  private ByteBuffer logEntry(ByteBuffer given) {
    if (coder.format() < FeatureLevel.V15.linkFormat() || !isModelled.code(0, isDistant)) {
      return entry(given);
    }
    byte[] bytes = new byte[given.limit()];
    given.get(0, bytes);
    return ByteBuffer.wrap(entries.get().code(bytes));
  }

  ByteBuffer entry(ByteBuffer given) {
    byte[] bytes = new byte[coder.allocate(numbers.code(SIZE, given.limit()), 1)];
    for (int i = 0; i < bytes.length; i++) {
      bytes[i] = (byte) coder.raw(Byte.SIZE, i < given.limit() ? given.get(i) : 0);
    }
    return ByteBuffer.wrap(bytes);
  }
}
