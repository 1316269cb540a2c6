package dev.insitu.protocol.codec;

import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.message.AlertSummary;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.PendingWindow;
import dev.insitu.protocol.proto.ActionOutcome;
import dev.insitu.rules.Value;
import java.util.List;
import java.util.Objects;

/** The stored forms of the {@code AlertCommands}. */
final class AlertKinds {
  private static final int ALERT = 0;
  private static final int REVISION = 1;

  static final List<CommandKind<?>> ALL =
      List.of(
          CommandKind.of(
              91,
              Command.Alert.class,
              alert -> alert.action() != null,
              AlertKinds::writeWithAction,
              AlertKinds::readWithAction),
          CommandKind.of(
              90,
              Command.Alert.class,
              alert -> alert.summary() != null,
              (out, alert) -> {
                out.needs(FeatureLevel.V9);
                writeWithSeats(out, alert);
                writeSummary(out, Objects.requireNonNull(alert.summary()));
              },
              in -> readWithSeats(in).withSummary(readSummary(in))),
          CommandKind.of(
              70,
              Command.Alert.class,
              alert -> alert.seats() != Command.Alert.ANY_SEATS,
              AlertKinds::writeWithSeats,
              AlertKinds::readWithSeats),
          CommandKind.of(
              REVISION,
              Command.Alert.class,
              Command.Alert::revision,
              AlertKinds::writeAlert,
              in -> readAlert(in, true)),
          CommandKind.of(
              ALERT, Command.Alert.class, AlertKinds::writeAlert, in -> readAlert(in, false)),
          CommandKind.of(
              62,
              Command.Counted.class,
              counted -> !counted.inBlocks().isEmpty(),
              AlertKinds::writeWithReferences,
              AlertKinds::readWithReferences),
          CommandKind.of(
              60, Command.Counted.class, AlertKinds::writeCounted, AlertKinds::readCounted),
          CommandKind.of(
              2,
              Command.Gap.class,
              (out, gap) -> {
                out.name(gap.site());
                out.time(gap.fromMs());
                out.time(gap.untilMs());
                out.time(gap.raisedAtMs());
                out.name(gap.rule());
              },
              in -> new Command.Gap(in.name(), in.time(), in.time(), in.time(), in.name())),
          CommandKind.of(
              61,
              Command.Pending.class,
              (out, pending) -> out.writeList(pending.windows(), one -> writeWindow(out, one)),
              in -> new Command.Pending(in.readList(() -> readWindow(in)))));

  private AlertKinds() {}

  private static void writeWithAction(EntryWriter out, Command.Alert alert) {
    out.needs(FeatureLevel.V15);
    writeWithSeats(out, alert);
    out.writeBoolean(alert.summary() != null);
    if (alert.summary() != null) {
      writeSummary(out, alert.summary());
    }
    out.writeBytes(Objects.requireNonNull(alert.action()).toByteArray());
  }

  private static Command.Alert readWithAction(EntryReader in) {
    return readWithSeats(in)
        .withSummary(in.readBoolean() ? readSummary(in) : null)
        .withAction(Protos.parse(ActionOutcome.parser(), in.readBytes()));
  }

  private static void writeWithSeats(EntryWriter out, Command.Alert alert) {
    out.writeBoolean(alert.revision());
    writeAlert(out, alert);
    out.writeVarLong(alert.seats());
  }

  private static Command.Alert readWithSeats(EntryReader in) {
    return readAlert(in, in.readBoolean()).withSeats(in.readVarInt());
  }

  private static void writeAlert(EntryWriter out, Command.Alert alert) {
    out.name(alert.rule());
    out.writeVarLong(alert.version());
    out.name(alert.stream());
    out.writeKey(alert.key());
    out.time(alert.endMs());
    out.writeDouble(alert.probability());
    out.time(alert.asOfMs());
    out.time(alert.raisedAtMs());
    out.names(alert.unheard());
    Value key = new Value.Text(alert.key());
    out.writeList(alert.evidence(), exhibit -> writeExhibit(out, exhibit, key));
  }

  private static Command.Alert readAlert(EntryReader in, boolean revision) {
    String rule = in.name();
    int version = in.readVarInt();
    String stream = in.name();
    Value.Text key = new Value.Text(in.readKey());
    return new Command.Alert(
        revision,
        rule,
        version,
        stream,
        key.text(),
        in.time(),
        in.readDouble(),
        in.time(),
        in.time(),
        in.readList(in::name),
        in.readList(() -> new Command.Exhibit(in.readSignedLong(), in.event(key))));
  }

  private static void writeExhibit(EntryWriter out, Command.Exhibit exhibit, Value key) {
    out.writeSignedLong(exhibit.seq());
    out.event(exhibit.event(), key);
  }

  private static void writeSummary(EntryWriter out, AlertSummary summary) {
    out.writeVarLong(summary.eventCount());
    out.writeVarLong(2 * (summary.countsFromMs() + 1) + (summary.complete() ? 1 : 0));
    out.writeList(
        summary.totals(),
        total -> {
          out.name(total.of());
          out.writeDouble(total.expected());
          out.name(total.comparison());
          out.writeDouble(total.bound());
        });
    out.writeList(summary.steps(), out::name);
  }

  private static AlertSummary readSummary(EntryReader in) {
    long events = in.readVarLong();
    long countsFromAndComplete = in.readVarLong();
    return new AlertSummary(
        events,
        countsFromAndComplete % 2 == 1,
        in.readList(
            () -> new AlertSummary.Total(in.name(), in.readDouble(), in.name(), in.readDouble())),
        in.readList(in::name),
        countsFromAndComplete / 2 - 1);
  }

  private static void writeWithReferences(EntryWriter out, Command.Counted counted) {
    out.needs(FeatureLevel.V15);
    writeCounted(out, counted);
    out.writeList(
        counted.inBlocks(),
        one -> {
          out.name(one.site());
          out.writeSignedLong(one.firstSeq());
          out.writeVarLong(one.count());
          out.writeSignedLong(one.checksum());
        });
  }

  private static Command.Counted readWithReferences(EntryReader in) {
    Command.Counted rest = readCounted(in);
    return new Command.Counted(
        rest.window(),
        rest.part(),
        rest.parts(),
        rest.events(),
        in.readList(
            () ->
                new Command.InBlocks(
                    in.name(), in.readSignedLong(), in.readVarInt(), (int) in.readSignedLong())));
  }

  private static void writeCounted(EntryWriter out, Command.Counted counted) {
    out.writeByte(counted.window().revision() ? REVISION : ALERT);
    writeAlert(out, counted.window());
    out.writeVarLong(counted.part());
    out.writeVarLong(counted.parts());
    Value key = new Value.Text(counted.window().key());
    out.writeList(
        counted.events(),
        one -> {
          out.writeSignedLong(one.seq());
          out.beat(one.savedBeat());
          out.event(one.event(), key);
        });
  }

  private static Command.Counted readCounted(EntryReader in) {
    Command.Alert window = readAlert(in, in.readByte() == REVISION);
    Value key = new Value.Text(window.key());
    return new Command.Counted(
        window,
        in.readVarInt(),
        in.readVarInt(),
        in.readList(() -> new Command.CountedEvent(in.readSignedLong(), in.beat(), in.event(key))));
  }

  private static void writeWindow(EntryWriter out, PendingWindow window) {
    out.name(window.rule());
    out.writeKey(window.key());
    out.time(window.endMs());
    out.names(window.waitingFor());
    if (!window.waitingFor().isEmpty()) {
      out.writeDouble(window.atLeast());
      out.writeBoolean(window.evaluating());
      out.writeSignedLong(window.textHash());
    }
  }

  private static PendingWindow readWindow(EntryReader in) {
    String rule = in.name();
    String key = in.readKey();
    long endMs = in.time();
    List<String> sites = in.readList(in::name);
    return sites.isEmpty()
        ? new PendingWindow(rule, key, endMs, 0, sites)
        : new PendingWindow(
            rule, key, endMs, in.readDouble(), sites, in.readBoolean(), (int) in.readSignedLong());
  }
}
