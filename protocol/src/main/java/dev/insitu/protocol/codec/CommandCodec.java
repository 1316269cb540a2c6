package dev.insitu.protocol.codec;

import static dev.insitu.protocol.codec.WireException.require;

import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.catalog.Relevance;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.cluster.SiteList;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.AlertSummary;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.PendingWindow;
import dev.insitu.protocol.message.Projection;
import dev.insitu.protocol.proto.CommandBody;
import dev.insitu.rules.Event;
import dev.insitu.rules.Value;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Encodes one entry of the coordinators' log. An entry is readable alone, but within it a name is
 * spelled once, an exhibit leaves out its alert's key, and each time is relative to the last.
 *
 * <p>The first byte names the lowest {@link FeatureLevel} that has all of the entry's commands. The
 * form of a kind never changes. A new rare command is a {@link Command.Envelope}, and a new form of
 * a frequent one gets a new kind here.
 */
public final class CommandCodec {
  /** An entry of level 8 begins with a 1. */
  private static final int LEVEL_OFFSET = 7;

  private static final int ALERT = 0;
  private static final int REVISION = 1;
  private static final int GAP = 2;
  private static final int FOUND = 3;
  private static final int PUT_RULE = 4;
  private static final int DELETE_RULE = 5;
  private static final int REFILTER = 6;
  private static final int SETTLED = 7;
  private static final int OWED = 8;
  private static final int POSTED = 9;
  private static final int KNOWN = 10;
  private static final int ACTIVATE_RULE = 11;
  private static final int REFUSE_RULE = 12;
  private static final int RULE_PROGRESS = 13;
  private static final int REGISTER = 15;
  private static final int CHECKPOINT = 16;
  private static final int LIST_SITES = 18;
  private static final int HEARD = 19;
  private static final int TRIM = 20;
  private static final int PUT_STREAM = 30;
  private static final int RECOVER = 31;
  private static final int RESTORED = 40;
  private static final int SECRET = 41;
  private static final int WITNESSED = 42;
  private static final int SIGNER = 43;
  private static final int SENT = 50;
  private static final int COUNTED = 60;
  private static final int PENDING = 61;
  private static final int ALERT_WITH_SEATS = 70;

  // Since level 9.
  private static final int ENVELOPE = 80;
  private static final int FOUND_AT_LEVEL = 81;
  private static final int ALERT_WITH_SUMMARY = 90;
  private static final int BLOCK = 51;
  private static final int FENCE = 52;

  /** Far more than any stream has. It bounds what a garbled entry can allocate. */
  private static final int MOST_COLUMNS = 1 << 12;

  /** What events of a block have in common. It is spelled once, as a name is. */
  private record Form(String stream, int width, Projection columns, int copies) {}

  private CommandCodec() {}

  public static byte[] encode(List<Command> commands) {
    Writer writer = new Writer();
    writer.out.writeByte(0);
    writer.out.writeList(commands, writer::command);
    byte[] entry = writer.out.toByteArray();
    entry[0] = (byte) (writer.level.number() - LEVEL_OFFSET);
    return entry;
  }

  /**
   * Reads an entry.
   *
   * @throws UnknownFormatException if a later build may be able to read it
   * @throws WireException if no build can
   */
  public static List<Command> decode(byte[] entry) {
    ByteReader in = new ByteReader(entry);
    FeatureLevel.of(in.readByte() + LEVEL_OFFSET);
    List<Command> commands = in.readList(new Reader(in)::command);
    if (in.hasMore()) {
      throw new UnknownFormatException("the fields that follow an entry's last command");
    }
    return commands;
  }

  private static final class Writer {
    private final ByteWriter out = new ByteWriter();
    private final Map<String, Integer> names = new HashMap<>();
    private final Map<Relevance, Integer> relevances = new HashMap<>();
    private final Map<Form, Integer> forms = new HashMap<>();
    private String markedKey = "";
    private long lastMs;
    private long lastBeat;
    private FeatureLevel level = FeatureLevel.OLDEST;

    /** Call it for whatever the builds before this level can't read. */
    private void needs(FeatureLevel since) {
      level = level.max(since);
    }

    void command(Command command) {
      if (command instanceof Command.Envelope envelope) {
        needs(FeatureLevel.V9);
        out.writeByte(ENVELOPE);
        out.writeBytes(envelope.body().toByteArray());
      } else if (command instanceof Command.Alert alert && alert.summary() != null) {
        needs(FeatureLevel.V9);
        out.writeByte(ALERT_WITH_SUMMARY);
        out.writeBoolean(alert.revision());
        alert(alert);
        out.writeVarLong(alert.seats());
        summary(alert.summary());
      } else if (command instanceof Command.Alert alert
          && alert.seats() != Command.Alert.ANY_SEATS) {
        out.writeByte(ALERT_WITH_SEATS);
        out.writeBoolean(alert.revision());
        alert(alert);
        out.writeVarLong(alert.seats());
      } else if (command instanceof Command.Alert alert) {
        out.writeByte(alert.revision() ? REVISION : ALERT);
        alert(alert);
      } else if (command instanceof Command.Counted counted) {
        out.writeByte(COUNTED);
        counted(counted);
      } else if (command instanceof Command.Pending pending) {
        out.writeByte(PENDING);
        out.writeList(pending.windows(), this::window);
      } else if (command instanceof Command.Gap gap) {
        out.writeByte(GAP);
        name(gap.site());
        time(gap.fromMs());
        time(gap.untilMs());
        time(gap.raisedAtMs());
        name(gap.rule());
      } else if (command instanceof Command.Found found) {
        needs(found.level());
        out.writeByte(found.level() == FeatureLevel.V8 ? FOUND : FOUND_AT_LEVEL);
        if (found.level() != FeatureLevel.V8) {
          out.writeVarLong(found.level().number());
        }
        name(found.voter());
        out.writeVarLong(found.quorum());
        out.writeByte(found.plan().ordinal());
        Plain.writeStreams(out, found.streams());
        out.writeList(found.rules(), out::writeString);
        time(found.atMs());
      } else if (command instanceof Command.PutStream put) {
        out.writeByte(PUT_STREAM);
        out.writeString(put.stream().text());
        time(put.atMs());
      } else if (command instanceof Command.Recover recover) {
        needs(recover.catalog().level());
        out.writeByte(RECOVER);
        Plain.writeCatalog(out, recover.catalog());
        time(recover.lostFromMs());
        time(recover.atMs());
      } else if (command instanceof Command.Restored restored) {
        out.writeByte(RESTORED);
        out.writeVarLong(restored.lastIndex());
        out.writeVarLong(restored.generation());
        time(restored.atMs());
      } else if (command instanceof Command.Secret secret) {
        out.writeByte(SECRET);
        out.writeSignedLong(secret.high());
        out.writeSignedLong(secret.low());
      } else if (command instanceof Command.Signer signer) {
        out.writeByte(SIGNER);
        out.writeString(signer.node());
        out.writeSignedLong(signer.authority());
      } else if (command instanceof Command.Witnessed witnessed) {
        out.writeByte(WITNESSED);
        out.writeSignedLong(witnessed.offset());
        out.writeSignedLong(witnessed.checksum());
        time(witnessed.atMs());
      } else if (command instanceof Command.PutRule put) {
        out.writeByte(PUT_RULE);
        out.writeString(put.text());
        time(put.atMs());
        time(put.askedMs());
        time(put.seenMs());
      } else if (command instanceof Command.ActivateRule activate) {
        out.writeByte(ACTIVATE_RULE);
        name(activate.name());
        out.writeVarLong(activate.version());
        time(activate.fromMs());
      } else if (command instanceof Command.RefuseRule refuse) {
        out.writeByte(REFUSE_RULE);
        name(refuse.name());
        out.writeVarLong(refuse.version());
        out.writeString(refuse.reason());
        time(refuse.atMs());
      } else if (command instanceof Command.RuleProgress progress) {
        out.writeByte(RULE_PROGRESS);
        name(progress.name());
        out.writeVarLong(progress.version());
        out.writeVarLong(progress.percent());
        out.writeSignedLong(progress.lagMs());
        out.writeDouble(progress.eventsPerSecond());
      } else if (command instanceof Command.DeleteRule delete) {
        out.writeByte(DELETE_RULE);
        name(delete.name());
        time(delete.fromMs());
        time(delete.askedMs());
        time(delete.seenMs());
      } else if (command instanceof Command.Refilter refilter) {
        out.writeByte(REFILTER);
        out.writeVarLong(refilter.lane());
        out.writeVarLong(refilter.rule());
        RangeCodec.writeFiltering(out, refilter.filter(), refilter.ranges());
        time(refilter.fromMs());
      } else if (command instanceof Command.Heard heard) {
        out.writeByte(HEARD);
        out.writeList(
            List.copyOf(heard.beats().entrySet()),
            beat -> {
              name(beat.getKey());
              time(beat.getValue());
            });
      } else if (command instanceof Command.Owed owed) {
        out.writeByte(OWED);
        name(owed.site());
        time(owed.fromMs());
      } else if (command instanceof Command.Register register) {
        out.writeByte(REGISTER);
        name(register.site());
        time(register.incarnation().sinceMs());
        time(register.incarnation().lostFromMs());
        time(register.atMs());
      } else if (command instanceof Command.ListSites listed) {
        out.writeByte(LIST_SITES);
        out.writeList(listed.list().sites(), this::group);
        out.writeList(listed.list().seats(), this::name);
        time(listed.atMs());
      } else if (command instanceof Command.Known known) {
        out.writeByte(KNOWN);
        out.writeVarLong(known.lane());
        out.writeKey(known.key());
        event(known.event(), new Value.Text(known.key()));
        Plain.writeProjection(out, known.columns());
        out.writeVarLong(known.proof().count());
        if (known.proof().count() > 0) {
          out.writeSignedLong(known.event().time() - known.proof().fromMs());
          out.writeSignedLong(known.proof().lostBeat());
        }
      } else if (command instanceof Command.Block block) {
        needs(FeatureLevel.V9);
        out.writeByte(BLOCK);
        out.writeSignedLong(block.beat());
        out.writeBoolean(block.keptLong());
        out.writeList(block.events(), this::sentEvent);
        out.writeList(block.marks(), this::mark);
      } else if (command instanceof Command.Fence fence) {
        needs(FeatureLevel.V9);
        out.writeByte(FENCE);
        out.writeVarLong(fence.position());
      } else if (command instanceof Command.Sent sent) {
        out.writeByte(SENT);
        out.writeSignedLong(sent.beat());
        out.writeList(sent.marks(), this::mark);
      } else if (command instanceof Command.Posted posted) {
        out.writeByte(POSTED);
        out.writeVarLong(posted.count());
        out.writeVarLong(posted.refused().size());
        posted.refused().forEach(out::writeVarLong);
      } else if (command instanceof Command.Trim trim) {
        out.writeByte(TRIM);
        out.writeVarLong(trim.firstOffset());
      } else if (command instanceof Command.Checkpoint checkpoint) {
        out.writeByte(CHECKPOINT);
        checkpoint(checkpoint);
      } else {
        Command.Settled settled = (Command.Settled) command;
        out.writeByte(SETTLED);
        out.writeSignedLong(settled.beat());
        laggards(settled.beat(), settled.laggards());
        laggards(settled.beat(), settled.firstOpenBeats());
      }
    }

    private void alert(Command.Alert alert) {
      name(alert.rule());
      out.writeVarLong(alert.version());
      name(alert.stream());
      out.writeKey(alert.key());
      time(alert.endMs());
      out.writeDouble(alert.probability());
      time(alert.asOfMs());
      time(alert.raisedAtMs());
      out.writeList(alert.unheard(), this::name);
      Value key = new Value.Text(alert.key());
      out.writeList(alert.evidence(), exhibit -> exhibit(exhibit, key));
    }

    private void summary(AlertSummary summary) {
      out.writeVarLong(summary.eventCount());
      out.writeVarLong(2 * (summary.countsFromMs() + 1) + (summary.complete() ? 1 : 0));
      out.writeList(
          summary.totals(),
          total -> {
            name(total.of());
            out.writeDouble(total.expected());
            name(total.comparison());
            out.writeDouble(total.bound());
          });
      out.writeList(summary.steps(), this::name);
    }

    private void counted(Command.Counted counted) {
      out.writeByte(counted.window().revision() ? REVISION : ALERT);
      alert(counted.window());
      out.writeVarLong(counted.part());
      out.writeVarLong(counted.parts());
      Value key = new Value.Text(counted.window().key());
      out.writeList(
          counted.events(),
          one -> {
            out.writeSignedLong(one.seq());
            out.writeSignedLong(one.savedBeat() - lastBeat);
            lastBeat = one.savedBeat();
            event(one.event(), key);
          });
    }

    private void window(PendingWindow window) {
      name(window.rule());
      out.writeKey(window.key());
      time(window.endMs());
      out.writeList(window.waitingFor(), this::name);
      if (!window.waitingFor().isEmpty()) {
        out.writeDouble(window.atLeast());
        out.writeBoolean(window.evaluating());
        out.writeSignedLong(window.textHash());
      }
    }

    private void exhibit(Command.Exhibit exhibit, Value key) {
      out.writeSignedLong(exhibit.seq());
      event(exhibit.event(), key);
    }

    private void event(Event event, Value key) {
      time(event.time());
      name(event.site());
      List<Value> others = new ArrayList<>(event.values());
      int keyColumn = others.indexOf(key);
      others.remove(key);
      out.writeList(others, out::writeValue);
      out.writeSignedLong(keyColumn);
    }

    private void sentEvent(Command.SentEvent sent) {
      List<Value> values = sent.event().values();
      Integer known =
          forms.putIfAbsent(
              new Form(sent.stream(), values.size(), sent.columns(), sent.copies()), forms.size());
      out.writeVarLong(known == null ? forms.size() - 1 : known);
      if (known == null) {
        name(sent.stream());
        out.writeVarLong(values.size());
        Plain.writeProjection(out, sent.columns());
        out.writeVarLong(sent.copies());
      }
      time(sent.event().time());
      name(sent.event().site());
      for (int column = 0; column < values.size(); column++) {
        if (sent.columns().columns().get(column)) {
          out.writeValue(values.get(column));
        }
      }
    }

    /** A relevance is spelled once, as a name is, and a key once for each run of its marks. */
    private void mark(Command.Mark mark) {
      Integer known = relevances.putIfAbsent(mark.relevance(), relevances.size());
      out.writeVarLong(relevances.get(mark.relevance()));
      if (known == null) {
        out.writeLong(mark.relevance().digest());
        out.writeVarLong(mark.relevance().gapMs());
      }
      out.writeBoolean(mark.key().equals(markedKey));
      if (!mark.key().equals(markedKey)) {
        out.writeKey(mark.key());
        markedKey = mark.key();
      }
      name(mark.site());
      time(mark.firstMs());
      time(mark.lastMs());
    }

    private void group(Topology.Group group) {
      name(group.name());
      out.writeList(group.members(), out::writeString);
    }

    private void checkpoint(Command.Checkpoint checkpoint) {
      out.writeSignedLong(checkpoint.beat());
      out.writeSignedLong(checkpoint.shards());
      laggards(checkpoint.beat(), checkpoint.laggards());
      out.writeList(
          checkpoint.openKeys(),
          open -> {
            out.writeVarLong(open.lane());
            out.writeKey(open.key());
            time(open.fromMs());
            out.writeSignedLong(checkpoint.beat() - open.sinceBeat());
          });
      out.writeVarLong(checkpoint.seats());
    }

    private void laggards(long beat, Map<String, Long> laggards) {
      out.writeVarLong(laggards.size());
      for (Map.Entry<String, Long> laggard : new TreeMap<>(laggards).entrySet()) {
        name(laggard.getKey());
        out.writeSignedLong(beat - laggard.getValue());
      }
    }

    /** Writes the name's number, and after a new number the name itself. */
    private void name(String name) {
      Integer known = names.putIfAbsent(name, names.size());
      out.writeVarLong(names.get(name));
      if (known == null) {
        out.writeString(name);
      }
    }

    private void time(long timeMs) {
      out.writeSignedLong(timeMs - lastMs);
      lastMs = timeMs;
    }
  }

  private static final class Reader {
    private final ByteReader in;
    private final List<String> names = new ArrayList<>();
    private final List<Relevance> relevances = new ArrayList<>();
    private final List<Form> forms = new ArrayList<>();
    private String markedKey = "";
    private long lastMs;
    private long lastBeat;

    Reader(ByteReader in) {
      this.in = in;
    }

    Command command() {
      int kind = in.readByte();
      return switch (kind) {
        case ENVELOPE -> envelope();
        case ALERT -> alert(false);
        case REVISION -> alert(true);
        case ALERT_WITH_SEATS -> alert(in.readBoolean()).withSeats(in.readVarInt());
        case ALERT_WITH_SUMMARY ->
            alert(in.readBoolean()).withSeats(in.readVarInt()).withSummary(summary());
        case COUNTED -> counted();
        case PENDING -> new Command.Pending(in.readList(this::window));
        case GAP -> new Command.Gap(name(), time(), time(), time(), name());
        case FOUND -> found(FeatureLevel.V8);
        case FOUND_AT_LEVEL -> found(FeatureLevel.of(in.readVarLong()));
        case PUT_STREAM -> new Command.PutStream(Plain.parseStream(in.readString()), time());
        case RECOVER -> new Command.Recover(Plain.readCatalog(in), time(), time());
        case RESTORED -> new Command.Restored(in.readVarLong(), in.readVarLong(), time());
        case SECRET -> new Command.Secret(in.readSignedLong(), in.readSignedLong());
        case SIGNER -> new Command.Signer(in.readString(), in.readSignedLong());
        case WITNESSED -> new Command.Witnessed(in.readSignedLong(), in.readSignedLong(), time());
        case PUT_RULE -> new Command.PutRule(in.readString(), time(), time(), time());
        case ACTIVATE_RULE -> new Command.ActivateRule(name(), in.readVarInt(), time());
        case REFUSE_RULE ->
            new Command.RefuseRule(name(), in.readVarInt(), in.readString(), time());
        case RULE_PROGRESS ->
            new Command.RuleProgress(
                name(), in.readVarInt(), in.readVarInt(), in.readSignedLong(), in.readDouble());
        case DELETE_RULE -> new Command.DeleteRule(name(), time(), time(), time());
        case REFILTER -> {
          int lane = in.readVarInt();
          int rule = in.readVarInt();
          RangeCodec.Filtering by = RangeCodec.readFiltering(in);
          yield new Command.Refilter(lane, rule, by.filter(), by.ranges(), time());
        }
        case POSTED -> new Command.Posted(in.readVarLong(), in.readList(in::readVarLong));
        case TRIM -> new Command.Trim(in.readVarLong());
        case SETTLED -> settled();
        case CHECKPOINT -> checkpoint();
        case HEARD -> heard();
        case OWED -> new Command.Owed(name(), time());
        case REGISTER ->
            new Command.Register(name(), new Message.Incarnation(time(), time()), time());
        case LIST_SITES ->
            new Command.ListSites(
                new SiteList(in.readList(this::group), in.readList(this::name)), time());
        case KNOWN -> known();
        case BLOCK ->
            new Command.Block(
                in.readSignedLong(),
                in.readBoolean(),
                in.readList(this::sentEvent),
                in.readList(this::mark));
        case FENCE -> new Command.Fence(in.readVarLong());
        case SENT -> new Command.Sent(in.readSignedLong(), in.readList(this::mark));
        default -> throw new UnknownFormatException("commands of kind " + kind);
      };
    }

    private Command.Envelope envelope() {
      CommandBody body = Protos.parse(CommandBody.parser(), in.readBytes());
      if (body.getKindCase() == CommandBody.KindCase.KIND_NOT_SET) {
        throw new UnknownFormatException("the command " + body.getUnknownFields().asMap().keySet());
      }
      return new Command.Envelope(body);
    }

    private Command.Found found(FeatureLevel level) {
      return new Command.Found(
          name(),
          in.readVarInt(),
          in.readOneOf(Plan.values()),
          Plain.readStreams(in),
          in.readList(in::readString),
          time(),
          level);
    }

    private Command.Alert alert(boolean revision) {
      String rule = name();
      int version = in.readVarInt();
      String stream = name();
      Value.Text key = new Value.Text(in.readKey());
      return new Command.Alert(
          revision,
          rule,
          version,
          stream,
          key.text(),
          time(),
          in.readDouble(),
          time(),
          time(),
          in.readList(this::name),
          in.readList(() -> new Command.Exhibit(in.readSignedLong(), event(key))));
    }

    private AlertSummary summary() {
      long events = in.readVarLong();
      long countsFromAndComplete = in.readVarLong();
      return new AlertSummary(
          events,
          countsFromAndComplete % 2 == 1,
          in.readList(
              () -> new AlertSummary.Total(name(), in.readDouble(), name(), in.readDouble())),
          in.readList(this::name),
          countsFromAndComplete / 2 - 1);
    }

    private Command.Counted counted() {
      Command.Alert window = alert(in.readByte() == REVISION);
      Value key = new Value.Text(window.key());
      return new Command.Counted(
          window,
          in.readVarInt(),
          in.readVarInt(),
          in.readList(() -> new Command.CountedEvent(in.readSignedLong(), beat(), event(key))));
    }

    private PendingWindow window() {
      String rule = name();
      String key = in.readKey();
      long endMs = time();
      List<String> sites = in.readList(this::name);
      return sites.isEmpty()
          ? new PendingWindow(rule, key, endMs, 0, sites)
          : new PendingWindow(
              rule,
              key,
              endMs,
              in.readDouble(),
              sites,
              in.readBoolean(),
              (int) in.readSignedLong());
    }

    private long beat() {
      lastBeat += in.readSignedLong();
      return lastBeat;
    }

    private Topology.Group group() {
      return new Topology.Group(name(), in.readList(in::readString));
    }

    private Command heard() {
      Map<String, Long> beats = new TreeMap<>();
      in.readList(() -> Map.entry(name(), time()))
          .forEach(beat -> beats.put(beat.getKey(), beat.getValue()));
      return new Command.Heard(beats);
    }

    private Command.Known known() {
      int lane = in.readVarInt();
      String key = in.readKey();
      Event event = event(new Value.Text(key));
      Projection columns = Plain.readProjection(in);
      int count = in.readVarInt();
      Command.Known.Proof proof =
          count <= 0
              ? Command.Known.Proof.NONE
              : new Command.Known.Proof(
                  event.time() - in.readSignedLong(), count, in.readSignedLong());
      return new Command.Known(lane, key, event, columns, proof);
    }

    private Command.SentEvent sentEvent() {
      int number = in.readVarInt();
      require(number >= 0 && number <= forms.size(), "unknown form of event");
      if (number == forms.size()) {
        forms.add(new Form(name(), in.readVarInt(), Plain.readProjection(in), in.readVarInt()));
      }
      Form form = forms.get(number);
      require(
          form.columns().columns().length() <= form.width() && form.width() <= MOST_COLUMNS,
          "an event's columns are out of range");
      long timeMs = time();
      String site = name();
      Value[] values = new Value[form.width()];
      for (int column = 0; column < values.length; column++) {
        values[column] = form.columns().columns().get(column) ? in.readValue() : Value.ABSENT;
      }
      return new Command.SentEvent(
          form.stream(), new Event(timeMs, site, List.of(values)), form.columns(), form.copies());
    }

    private Command.Mark mark() {
      int number = in.readVarInt();
      require(number >= 0 && number <= relevances.size(), "unknown relevance");
      if (number == relevances.size()) {
        relevances.add(new Relevance(in.readLong(), in.readVarInt()));
      }
      markedKey = in.readBoolean() ? markedKey : in.readKey();
      return new Command.Mark(relevances.get(number), markedKey, name(), time(), time());
    }

    private Event event(Value key) {
      long timeMs = time();
      String site = name();
      List<Value> values = new ArrayList<>(in.readList(in::readValue));
      long keyColumn = in.readSignedLong();
      require(keyColumn <= values.size(), "the key's column is out of range");
      if (keyColumn >= 0) {
        values.add((int) keyColumn, key);
      }
      return new Event(timeMs, site, List.copyOf(values));
    }

    private Command.Settled settled() {
      long beat = in.readSignedLong();
      return new Command.Settled(beat, laggards(beat), laggards(beat));
    }

    private Command.Checkpoint checkpoint() {
      long beat = in.readSignedLong();
      return new Command.Checkpoint(
          in.readSignedLong(),
          beat,
          laggards(beat),
          in.readList(
              () ->
                  new Command.Checkpoint.OpenKey(
                      in.readVarInt(), in.readKey(), time(), beat - in.readSignedLong())),
          in.readVarInt());
    }

    private Map<String, Long> laggards(long beat) {
      Map<String, Long> laggards = new TreeMap<>();
      for (int left = in.readCount(); left > 0; left--) {
        laggards.put(name(), beat - in.readSignedLong());
      }
      return Collections.unmodifiableMap(laggards);
    }

    private String name() {
      int number = in.readVarInt();
      require(number >= 0 && number <= names.size(), "unknown name");
      if (number == names.size()) {
        names.add(in.readString());
      }
      return names.get(number);
    }

    private long time() {
      lastMs += in.readSignedLong();
      return lastMs;
    }
  }
}
