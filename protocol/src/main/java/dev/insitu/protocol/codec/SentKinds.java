package dev.insitu.protocol.codec;

import static dev.insitu.protocol.codec.WireException.require;

import dev.insitu.protocol.catalog.Relevance;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Projection;
import dev.insitu.rules.Event;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Value;
import java.util.List;

/** The stored forms of the {@code SentCommands}. */
final class SentKinds {
  static final int ABRIDGEABLE_BLOCK = 54;
  static final int OUTLINE = 55;

  /** What events of a block have in common. It is spelled once, as a name is. */
  record Form(String stream, int width, Projection columns, int copies) {}

  static final List<CommandKind<?>> ALL =
      List.of(
          CommandKind.of(
              ABRIDGEABLE_BLOCK,
              Command.Block.class,
              Command.Block::isAbridgeable,
              (out, block) -> {
                out.needs(FeatureLevel.V15);
                out.writeSignedLong(block.beat());
                writeEvents(out, block.events(), true);
              },
              in -> Command.Block.abridgeable(in.readSignedLong(), readEvents(in, true))),
          CommandKind.of(
              OUTLINE,
              Command.Outline.class,
              (out, outline) -> {
                out.needs(FeatureLevel.V15);
                out.writeVarLong(outline.wholeBytes());
                out.writeSignedLong(outline.wholeChecksum());
                out.writeSignedLong(outline.beat());
                out.time(outline.lastMs());
                out.writeList(outline.sites(), out::name);
              },
              in ->
                  new Command.Outline(
                      in.readVarInt(),
                      (int) in.readSignedLong(),
                      in.readSignedLong(),
                      in.time(),
                      in.readList(in::name))),
          CommandKind.of(
              53,
              Command.Block.class,
              block -> block.events().stream().anyMatch(Command.SentEvent::hasSeq),
              (out, block) -> writeBlock(out, block, true),
              in -> readBlock(in, true)),
          CommandKind.of(
              51,
              Command.Block.class,
              (out, block) -> writeBlock(out, block, false),
              in -> readBlock(in, false)),
          CommandKind.of(
              52,
              Command.Fence.class,
              (out, fence) -> {
                out.needs(FeatureLevel.V9);
                out.writeVarLong(fence.position());
              },
              in -> new Command.Fence(in.readVarLong())),
          CommandKind.of(
              50,
              Command.Sent.class,
              (out, sent) -> {
                out.writeSignedLong(sent.beat());
                out.writeList(sent.marks(), one -> writeMark(out, one));
              },
              in -> new Command.Sent(in.readSignedLong(), in.readList(() -> readMark(in)))),
          CommandKind.of(
              10,
              Command.Known.class,
              (out, known) -> {
                out.writeVarLong(known.lane());
                out.writeKey(known.key());
                out.event(known.event(), new Value.Text(known.key()));
                Plain.writeProjection(out, known.columns());
                out.writeVarLong(known.proof().count());
                if (known.proof().count() > 0) {
                  out.writeSignedLong(known.event().time() - known.proof().fromMs());
                  out.writeSignedLong(known.proof().lostBeat());
                }
              },
              SentKinds::readKnown));

  private SentKinds() {}

  private static void writeBlock(EntryWriter out, Command.Block block, boolean withSeqs) {
    out.needs(withSeqs ? FeatureLevel.V12 : FeatureLevel.V9);
    out.writeSignedLong(block.beat());
    out.writeBoolean(block.keptLong());
    writeEvents(out, block.events(), withSeqs);
    out.writeList(block.marks(), one -> writeMark(out, one));
  }

  private static void writeEvents(
      EntryWriter out, List<Command.SentEvent> events, boolean withSeqs) {
    out.writeList(
        events,
        one -> {
          writeSentEvent(out, one);
          if (withSeqs) {
            out.writeSignedLong(one.seq());
          }
        });
  }

  private static Command.Block readBlock(EntryReader in, boolean withSeqs) {
    return new Command.Block(
        in.readSignedLong(),
        in.readBoolean(),
        readEvents(in, withSeqs),
        in.readList(() -> readMark(in)));
  }

  private static List<Command.SentEvent> readEvents(EntryReader in, boolean withSeqs) {
    return in.readList(
        () -> withSeqs ? readSentEvent(in).withSeq(in.readSignedLong()) : readSentEvent(in));
  }

  private static void writeSentEvent(EntryWriter out, Command.SentEvent sent) {
    List<Value> values = sent.event().values();
    Integer known =
        out.forms.putIfAbsent(
            new Form(sent.stream(), values.size(), sent.columns(), sent.copies()),
            out.forms.size());
    out.writeVarLong(known == null ? out.forms.size() - 1 : known);
    if (known == null) {
      out.name(sent.stream());
      out.writeVarLong(values.size());
      Plain.writeProjection(out, sent.columns());
      out.writeVarLong(sent.copies());
    }
    out.time(sent.event().time());
    out.name(sent.event().site());
    for (int column = 0; column < values.size(); column++) {
      if (sent.columns().columns().get(column)) {
        out.writeValue(values.get(column));
      }
    }
  }

  private static Command.SentEvent readSentEvent(EntryReader in) {
    int number = in.readVarInt();
    require(number >= 0 && number <= in.forms.size(), "unknown form of event");
    if (number == in.forms.size()) {
      in.forms.add(new Form(in.name(), in.readVarInt(), Plain.readProjection(in), in.readVarInt()));
    }
    Form form = in.forms.get(number);
    require(
        form.columns().columns().length() <= form.width() && form.width() <= Schema.MOST_COLUMNS,
        "an event's columns are out of range");
    long timeMs = in.time();
    String site = in.name();
    Value[] values = new Value[form.width()];
    for (int column = 0; column < values.length; column++) {
      values[column] = form.columns().columns().get(column) ? in.readValue() : Value.ABSENT;
    }
    return new Command.SentEvent(
            form.stream(), new Event(timeMs, site, List.of(values)), form.columns())
        .times(form.copies());
  }

  /** A relevance is spelled once, as a name is, and a key once for each run of its marks. */
  private static void writeMark(EntryWriter out, Command.Mark mark) {
    Integer known = out.relevances.putIfAbsent(mark.relevance(), out.relevances.size());
    out.writeVarLong(out.relevances.get(mark.relevance()));
    if (known == null) {
      out.writeLong(mark.relevance().digest());
      out.writeVarLong(mark.relevance().gapMs());
    }
    out.writeBoolean(mark.key().equals(out.markedKey));
    if (!mark.key().equals(out.markedKey)) {
      out.writeKey(mark.key());
      out.markedKey = mark.key();
    }
    out.name(mark.site());
    out.time(mark.firstMs());
    out.time(mark.lastMs());
  }

  private static Command.Mark readMark(EntryReader in) {
    int number = in.readVarInt();
    require(number >= 0 && number <= in.relevances.size(), "unknown relevance");
    if (number == in.relevances.size()) {
      in.relevances.add(new Relevance(in.readLong(), in.readVarInt()));
    }
    in.markedKey = in.readBoolean() ? in.markedKey : in.readKey();
    return new Command.Mark(
        in.relevances.get(number), in.markedKey, in.name(), in.time(), in.time());
  }

  private static Command.Known readKnown(EntryReader in) {
    int lane = in.readVarInt();
    String key = in.readKey();
    Event event = in.event(new Value.Text(key));
    Projection columns = Plain.readProjection(in);
    int count = in.readVarInt();
    Command.Known.Proof proof =
        count <= 0
            ? Command.Known.Proof.NONE
            : new Command.Known.Proof(
                event.time() - in.readSignedLong(), count, in.readSignedLong());
    return new Command.Known(lane, key, event, columns, proof);
  }
}
