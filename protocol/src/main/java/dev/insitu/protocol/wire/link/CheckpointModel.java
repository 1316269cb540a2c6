package dev.insitu.protocol.wire.link;

import static dev.insitu.protocol.wire.WireException.require;

import dev.insitu.protocol.Message.Checkpoint;
import dev.insitu.protocol.ShardUpdate;
import dev.insitu.protocol.ShardUpdate.DirectoryEntries;
import dev.insitu.protocol.ShardUpdate.KeyCopy;
import dev.insitu.protocol.ShardUpdate.OpenKey;
import dev.insitu.protocol.Shards;
import dev.insitu.protocol.wire.coding.Coder;
import dev.insitu.protocol.wire.coding.FlagModel;
import dev.insitu.protocol.wire.coding.NumberModel;
import dev.insitu.protocol.wire.coding.SteadyModel;
import dev.insitu.protocol.wire.coding.SymbolModel;
import dev.insitu.protocol.wire.coding.TextModel;
import java.util.List;
import java.util.function.UnaryOperator;

/** Codes what the owner of some shards sends to their standby. */
final class CheckpointModel {
  private static final ShardUpdate BLANK_UPDATE =
      new ShardUpdate(0, ShardUpdate.Kind.DELTA, false, 0, List.of(), List.of(), List.of());
  private static final DirectoryEntries BLANK_ENTRIES = new DirectoryEntries(0, List.of());
  private static final KeyCopy BLANK_COPY = new KeyCopy(0, MirrorModel.BLANK_ENTRY);
  private static final OpenKey BLANK_KEY = new OpenKey(0, "", 0);
  private static final Checkpoint.Laggard BLANK_LAGGARD = new Checkpoint.Laggard("", 0);
  private static final int SHARD_BITS = Integer.numberOfTrailingZeros(Shards.COUNT);

  private enum Steady {
    NUMBER,
    SHARDS,
    SENT_BEAT,
    DECIDED_BEAT,
    RESCAN,
    FINGERPRINT_BITS,
    LANE
  }

  private enum Count {
    LAGGARDS,
    LAG,
    UPDATES,
    BLOCKS,
    ENTRIES,
    GAP,
    SEAT,
    COPIES,
    OPEN_KEYS
  }

  private final Coder coder;
  private final RecordMeter meter;
  private final int beatMs;
  private final SteadyModel steady;
  private final NumberModel counts;
  private final SymbolModel kinds;
  private final FlagModel flags;
  private final TextModel texts;
  private final TimeModel times;
  private final MirrorModel bytes;

  private long number;
  private long sentBeat;
  private long fingerprint;

  CheckpointModel(Coder coder, RecordMeter meter, int beatMs) {
    this.coder = coder;
    this.meter = meter;
    this.beatMs = beatMs;
    this.steady = new SteadyModel(coder, Steady.values().length);
    this.counts = new NumberModel(coder, Count.values().length);
    this.kinds = new SymbolModel(coder, 2, 1);
    this.flags = new FlagModel(coder, 2);
    this.texts = new TextModel(coder, 2);
    this.times = new TimeModel(coder, 1);
    this.bytes = new MirrorModel(coder);
  }

  Checkpoint code(Checkpoint given) {
    number = steady.near(Steady.NUMBER.ordinal(), number, given.number());
    boolean first = flags.code(0, given.first());
    long shards = steady.code(Steady.SHARDS.ordinal(), given.shards());
    sentBeat = steady.near(Steady.SENT_BEAT.ordinal(), sentBeat, given.sentBeat());
    long beat = steady.near(Steady.DECIDED_BEAT.ordinal(), sentBeat, given.beat());
    return new Checkpoint(
        number,
        first,
        shards,
        sentBeat,
        beat,
        list(Count.LAGGARDS, given.laggards(), BLANK_LAGGARD, this::laggard),
        list(Count.UPDATES, given.updates(), BLANK_UPDATE, this::update));
  }

  private Checkpoint.Laggard laggard(Checkpoint.Laggard given) {
    return new Checkpoint.Laggard(
        texts.code(0, given.site()), counts.near(Count.LAG.ordinal(), sentBeat, given.beat()));
  }

  private ShardUpdate update(ShardUpdate given) {
    double startBits = coder.positionBits();
    ShardUpdate coded =
        new ShardUpdate(
            (int) coder.raw(SHARD_BITS, given.shard()),
            kinds.code(0, given.kind(), ShardUpdate.Kind.values()),
            flags.code(1, given.complete()),
            steady.code(Steady.RESCAN.ordinal(), given.rescanFromMs()),
            list(Count.BLOCKS, given.directory(), BLANK_ENTRIES, this::entries),
            list(Count.COPIES, given.copies(), BLANK_COPY, this::copy),
            list(Count.OPEN_KEYS, given.openKeys(), BLANK_KEY, this::openKey));
    int records = coded.copies().size() + coded.openKeys().size();
    for (DirectoryEntries block : coded.directory()) {
      records += block.entries().size();
    }
    meter.add(records, coder.positionBits() - startBits);
    return coded;
  }

  /** Fingerprints are uniform, so the gaps between sorted ones get a Rice code. */
  private DirectoryEntries entries(DirectoryEntries given) {
    long bits = steady.code(Steady.FINGERPRINT_BITS.ordinal(), given.fingerprintBits());
    require(
        bits >= 0 && bits <= DirectoryEntries.MOST_FINGERPRINT_BITS, "a fingerprint is too long");
    long size = counts.code(Count.ENTRIES.ordinal(), given.entries().size());
    int noiseBits = (int) Math.max(0, bits - NumberModel.width(size - 1));
    fingerprint = 0;
    return new DirectoryEntries(
        (int) bits, coder.items(size, given.entries(), 0L, entry -> entry(noiseBits, entry)));
  }

  private long entry(int noiseBits, long given) {
    long gap = (given >>> DirectoryEntries.SEAT_BITS) - fingerprint;
    fingerprint +=
        counts.code(Count.GAP.ordinal(), gap >> noiseBits) << noiseBits | coder.raw(noiseBits, gap);
    return fingerprint << DirectoryEntries.SEAT_BITS
        | (char) counts.code(Count.SEAT.ordinal(), (char) given);
  }

  private KeyCopy copy(KeyCopy given) {
    return new KeyCopy(lane(given.lane()), bytes.entry(given.packed()));
  }

  private OpenKey openKey(OpenKey given) {
    return new OpenKey(
        lane(given.lane()),
        texts.code(1, given.key()),
        times.code(0, sentBeat * beatMs, given.fromMs()));
  }

  private int lane(int given) {
    return (int) steady.code(Steady.LANE.ordinal(), given);
  }

  private <T> List<T> list(Count count, List<T> given, T blank, UnaryOperator<T> codeItem) {
    return counts.list(count.ordinal(), given, blank, codeItem);
  }
}
