package dev.insitu.replication.jraft;

import dev.insitu.protocol.codec.WireException;
import dev.insitu.protocol.codec.coding.Coder;
import dev.insitu.protocol.codec.coding.FlagModel;
import dev.insitu.protocol.codec.coding.NumberModel;
import dev.insitu.protocol.codec.link.EntryModel;
import dev.insitu.protocol.codec.link.KindBytes;
import dev.insitu.replication.peers.Call;
import dev.insitu.replication.peers.Frame;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;

/** Codes the frames of one direction of a connection. A heartbeat or its answer takes a byte. */
final class FrameModel {
  private static final byte[] NONE = {};

  static final Frame BLANK = new Frame(Frame.ANSWER, 0, NONE);

  /** A body of up to this size, such as the answer to an append, is coded against the last. */
  private static final int SHORT_BYTES = 16;

  /** It holds a full batch and the largest entry that has a model. */
  private static final int MOST_MODELLED_BYTES = 320 << 10;

  private enum Field {
    TYPE,
    CALL_NUMBER,
    ANSWER_NUMBER,
    SIZE,
    FORWARD_NUMBER
  }

  private enum Flag {
    MODELLED_APPEND,
    FORWARDED,
    NOTICE,
    MODELLED_ENTRIES
  }

  private final Coder coder;
  private final KindBytes meter;
  private final NumberModel numbers;
  private final NumberModel shortBytes;
  private final FlagModel flags;
  private final EntryModel entries;
  private final AppendModel appends;
  private final Map<Integer, byte[]> forwardedSameWay;
  private final Map<Integer, byte[]> forwardedOtherWay;
  private final byte[] lastShort = new byte[SHORT_BYTES];
  private int lastCall;
  private int lastAnswered;
  private int lastForwarded;

  /**
   * Takes the entries of the unanswered {@link Call#FORWARD}s, by number: those that went the same
   * way as these frames, and those that came the other way. The caller has each for as long as the
   * callee does, so the callee may refer to it.
   */
  FrameModel(
      Coder coder,
      KindBytes meter,
      Map<Integer, byte[]> forwardedSameWay,
      Map<Integer, byte[]> forwardedOtherWay) {
    this.coder = coder;
    this.meter = meter;
    this.forwardedSameWay = forwardedSameWay;
    this.forwardedOtherWay = forwardedOtherWay;
    this.numbers = new NumberModel(coder, Field.values().length);
    this.shortBytes = new NumberModel(coder, SHORT_BYTES);
    this.flags = new FlagModel(coder, Flag.values().length);
    this.entries = new EntryModel(coder, meter);
    this.appends = new AppendModel(coder, this::appendedEntry);
  }

  Frame code(Frame given) {
    int type = number(Field.TYPE, 0, given.type());
    if (type < 0) {
      lastAnswered = number(Field.ANSWER_NUMBER, lastAnswered + 1, given.number());
      forwardedOtherWay.remove(lastAnswered);
      return new Frame(type, lastAnswered, bytes(given.body()));
    }
    if (type == Call.APPEND_ENTRIES.ordinal()
        && flag(Flag.NOTICE, given.number() == Frame.UNANSWERED)) {
      return new Frame(type, Frame.UNANSWERED, append(given.body()));
    }
    lastCall = number(Field.CALL_NUMBER, lastCall + 1, given.number());
    if (type == Call.FORWARD.ordinal()) {
      byte[] entry = entries.code(given.body());
      forwardedSameWay.put(lastCall, entry);
      return new Frame(type, lastCall, entry);
    }
    return new Frame(
        type,
        lastCall,
        type == Call.APPEND_ENTRIES.ordinal() ? append(given.body()) : bytes(given.body()));
  }

  /** A form is used only if the very same bytes can be made of it again. */
  private byte[] append(byte[] given) {
    Optional<AppendModel.Parts> parts =
        given.length > MOST_MODELLED_BYTES ? Optional.empty() : AppendModel.split(given);
    Optional<AppendModel.Append> usual =
        parts.map(AppendModel.Parts::asUsual).filter(it -> Arrays.equals(it.toBytes(), given));
    if (flag(Flag.MODELLED_APPEND, usual.isPresent())) {
      return appends.code(usual.orElse(AppendModel.BLANK)).toBytes();
    }
    parts = parts.filter(it -> Arrays.equals(it.toBytes(), given));
    return flag(Flag.MODELLED_ENTRIES, parts.isPresent())
        ? appends.code(parts.orElse(AppendModel.Parts.BLANK))
        : bytes(given);
  }

  /** An entry that the follower has forwarded itself is only named. */
  private byte[] appendedEntry(byte[] given) {
    Optional<Integer> call =
        forwardedOtherWay.entrySet().stream()
            .filter(forwarded -> Arrays.equals(forwarded.getValue(), given))
            .map(Map.Entry::getKey)
            .findFirst();
    if (!flag(Flag.FORWARDED, call.isPresent())) {
      return entries.code(given);
    }
    lastForwarded = number(Field.FORWARD_NUMBER, lastForwarded + 1, call.orElse(0));
    byte[] entry = forwardedOtherWay.get(lastForwarded);
    if (entry == null) {
      throw new WireException("an append names an entry that was not forwarded");
    }
    coder.allocate(entry.length, 1);
    return entry;
  }

  private byte[] bytes(byte[] given) {
    int size = number(Field.SIZE, 0, given.length);
    if (size < 0 || size > SHORT_BYTES) {
      meter.add(given, given.length);
      return coder.bytes(size, given);
    }
    for (int i = 0; i < size; i++) {
      lastShort[i] = (byte) shortBytes.near(i, lastShort[i], i < given.length ? given[i] : 0);
    }
    return Arrays.copyOf(lastShort, size);
  }

  private boolean flag(Flag flag, boolean given) {
    return flags.code(flag.ordinal(), given);
  }

  private int number(Field field, int known, int given) {
    return (int) numbers.near(field.ordinal(), known, given);
  }
}
