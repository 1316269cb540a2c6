package dev.insitu.protocol.codec.link;

import dev.insitu.protocol.catalog.LaneSpec;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.cluster.SlotSet;
import dev.insitu.protocol.codec.Plain;
import dev.insitu.protocol.codec.RangeCodec;
import dev.insitu.protocol.codec.coding.Coder;
import dev.insitu.protocol.codec.coding.FlagModel;
import dev.insitu.protocol.codec.coding.NumberModel;
import dev.insitu.protocol.codec.coding.SymbolModel;
import dev.insitu.protocol.codec.coding.TextModel;
import dev.insitu.protocol.message.Message.Announcement;
import dev.insitu.protocol.message.Message.Catalog;
import dev.insitu.protocol.message.Message.CatalogConfirmation;
import dev.insitu.protocol.message.Message.ClosedBeat;
import dev.insitu.protocol.message.Message.Incarnation;
import dev.insitu.protocol.message.Message.NoRoom;
import dev.insitu.protocol.message.Message.Ping;
import dev.insitu.protocol.message.Message.Pong;
import dev.insitu.protocol.message.Message.ProbeAck;
import dev.insitu.protocol.message.Message.Scan;
import dev.insitu.protocol.message.Message.Subscribe;
import dev.insitu.rules.ColumnRange;
import dev.insitu.rules.Schema;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Codes the messages that keep a cluster going. Each number is coded against its last value. */
final class ControlModel {
  private static final LaneSpec BLANK_LANE = new LaneSpec(0, Plan.ADAPTIVE, List.of());
  private static final LaneSpec.Member BLANK_MEMBER = new LaneSpec.Member(0, "", 0, 0, 0, 0, false);

  private static final SlotSet BLANK_SLOTS = SlotSet.of();
  private static final Schema BLANK_STREAM = new Schema("", List.of());

  private enum Field {
    NEXT_REPORT,
    SETTLED_BEAT,
    EPOCH,
    HEARD_BEAT,
    ANNOUNCED_BYTES,
    INCARNATION,

    SCAN,
    SHARDS,
    SLOT,
    SINCE_BEAT,
    MOST_BYTES,
    PING_TIME,
    ECHOED_TIME,
    CLUSTER_TIME,
    TRUST,
    CATALOG_VERSION,
    WANTED_WINDOW,
    LANE,
    MEMBER,
    RULE_VERSION,
    PREPARING,
    FILTER,
    CREDIT
  }

  // What a constant is.
  private static final int ACTION = 0;
  private static final int SCOPE = 1;
  private static final int STATE = 2;
  private static final int PLAN = 3;

  private final long[] last = new long[Field.values().length];
  private final NumberModel numbers;
  private final NumberModel counts;
  private final SymbolModel constants;

  private final Lazy<TimeModel> bounds;
  private final Lazy<TextModel> texts;
  private final Lazy<MirrorModel> bytes;
  private final Lazy<ProtoModel> protos;

  private final Coder coder;
  private final FlagModel repeatsSlots;
  private List<SlotSet> lastSlots = List.of();

  ControlModel(Coder coder) {
    this.repeatsSlots = new FlagModel(coder, 1);
    this.coder = coder;
    this.numbers = new NumberModel(coder, last.length);
    this.counts = new NumberModel(coder, 1);
    this.constants = new SymbolModel(coder, 4, PLAN + 1);

    this.bounds = new Lazy<>(() -> new TimeModel(coder, 1));
    this.texts = new Lazy<>(() -> new TextModel(coder, 1));
    this.protos = new Lazy<>(() -> new ProtoModel(coder));
    this.bytes = new Lazy<>(() -> new MirrorModel(coder, false));
  }

  Subscribe code(Subscribe given) {
    return new Subscribe(
        constants.code(ACTION, given.action(), Subscribe.Action.values()),
        number(Field.EPOCH, given.epoch()),
        number(Field.NEXT_REPORT, given.next()),
        number(Field.HEARD_BEAT, given.heardBeat()),
        number(Field.CREDIT, given.credit()));
  }

  Scan code(Scan given) {
    return new Scan(
        number(Field.SCAN, given.id()),
        constants.code(SCOPE, given.scope(), Scan.Scope.values()),
        number(Field.SHARDS, given.shards()),
        (int) number(Field.SLOT, given.fromSlot()),
        number(Field.SINCE_BEAT, given.sinceBeat()),
        number(Field.SETTLED_BEAT, given.settledBeat()),
        (int) number(Field.MOST_BYTES, given.mostBytes()),
        slots(given.slots()));
  }

  /** An owner sends the same lookup to each site of a teammate, and its slots cross only once. */
  private List<SlotSet> slots(List<SlotSet> given) {
    if (!repeatsSlots.code(0, given.equals(lastSlots))) {
      lastSlots =
          counts.list(0, given, BLANK_SLOTS, set -> new SlotSet(bytes.get().entry(set.bytes())));
    }
    return lastSlots;
  }

  Announcement code(Announcement given) {
    return new Announcement((int) number(Field.ANNOUNCED_BYTES, given.bytes()));
  }

  Incarnation code(Incarnation given) {
    return new Incarnation(number(Field.INCARNATION, given.sinceMs()), bound(given.lostFromMs()));
  }

  ClosedBeat code(ClosedBeat given) {
    return new ClosedBeat(number(Field.HEARD_BEAT, given.beat()));
  }

  NoRoom code(NoRoom given) {
    return new NoRoom(text(given.rule()), (int) number(Field.RULE_VERSION, given.version()));
  }

  ProbeAck code(ProbeAck given) {
    return new ProbeAck(constants.code(STATE, given.state(), ProbeAck.State.values()));
  }

  Ping code(Ping given) {
    return new Ping(number(Field.PING_TIME, given.sentMs()));
  }

  Pong code(Pong given) {
    long sentMs = number(Field.ECHOED_TIME, given.sentMs());
    // The two clocks keep nearly the same distance.
    long clusterMs = sentMs + number(Field.CLUSTER_TIME, given.clusterMs() - sentMs);
    return new Pong(sentMs, clusterMs, (int) number(Field.TRUST, given.trust()));
  }

  Catalog code(Catalog given) {
    return new Catalog(
        number(Field.CATALOG_VERSION, given.version()),
        bound(given.changedMs()),
        bound(given.beganMs()),
        bound(given.recoveredMs()),
        counts.list(
            0,
            given.streams(),
            BLANK_STREAM,
            stream -> Plain.parseStream(text(stream.storedText()))),
        counts.list(0, given.lanes(), BLANK_LANE, this::lane),
        number(Field.WANTED_WINDOW, given.wantedWindowMs()),
        text(given.signature()),
        Plain.parseExtras(protos.get().code(given.extras())));
  }

  CatalogConfirmation code(CatalogConfirmation given) {
    return new CatalogConfirmation(
        number(Field.CATALOG_VERSION, given.version()), bound(given.atMs()));
  }

  String text(String given) {
    return texts.get().code(0, given);
  }

  private LaneSpec lane(LaneSpec given) {
    return new LaneSpec(
        (int) number(Field.LANE, given.id()),
        constants.code(PLAN, given.plan(), Plan.values()),
        counts.list(0, given.members(), BLANK_MEMBER, this::member),
        keep(given.keep()),
        bound(given.graceMs()));
  }

  private LaneSpec.@Nullable Keep keep(LaneSpec.@Nullable Keep given) {
    String text = text(given == null ? "" : given.text());
    return text.isEmpty()
        ? null
        : new LaneSpec.Keep(text, bound(given == null ? 0 : given.countsFromMs()));
  }

  private LaneSpec.Member member(LaneSpec.Member given) {
    return new LaneSpec.Member(
        (int) number(Field.MEMBER, given.id()),
        text(given.text()),
        (int) number(Field.RULE_VERSION, given.version()),
        (int) number(Field.FILTER, given.filter()),
        bound(given.fromMs()),
        bound(given.untilMs()),
        number(Field.PREPARING, given.preparing() ? 1 : 0) != 0,
        ranges(given.ranges()));
  }

  private Map<String, List<ColumnRange>> ranges(Map<String, List<ColumnRange>> given) {
    byte[] bytes = RangeCodec.encode(given);
    return RangeCodec.decode(coder.bytes(counts.code(0, bytes.length), bytes));
  }

  private long bound(long givenMs) {
    return bounds.get().code(0, 0, givenMs);
  }

  private long number(Field field, long given) {
    int index = field.ordinal();
    last[index] = numbers.near(index, last[index], given);
    return last[index];
  }
}
