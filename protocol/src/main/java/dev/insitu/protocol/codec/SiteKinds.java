package dev.insitu.protocol.codec;

import dev.insitu.protocol.cluster.SiteList;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The stored forms of the {@code SiteCommands}. */
final class SiteKinds {
  static final List<CommandKind<?>> ALL =
      List.of(
          CommandKind.of(
              18,
              Command.ListSites.class,
              (out, listed) -> {
                out.writeList(listed.list().sites(), one -> writeGroup(out, one));
                out.writeList(listed.list().seats(), out::name);
                out.time(listed.atMs());
              },
              in ->
                  new Command.ListSites(
                      new SiteList(in.readList(() -> readGroup(in)), in.readList(in::name)),
                      in.time())),
          CommandKind.of(
              15,
              Command.Register.class,
              (out, register) -> {
                out.name(register.site());
                out.time(register.incarnation().sinceMs());
                out.time(register.incarnation().lostFromMs());
                out.time(register.atMs());
              },
              in ->
                  new Command.Register(
                      in.name(), new Message.Incarnation(in.time(), in.time()), in.time())),
          CommandKind.of(
              19,
              Command.Heard.class,
              (out, heard) -> {
                out.writeList(
                    List.copyOf(heard.beats().entrySet()),
                    beat -> {
                      out.name(beat.getKey());
                      out.time(beat.getValue());
                    });
              },
              SiteKinds::readHeard),
          CommandKind.of(
              8,
              Command.Owed.class,
              (out, owed) -> {
                out.name(owed.site());
                out.time(owed.fromMs());
              },
              in -> new Command.Owed(in.name(), in.time())),
          CommandKind.of(
              7,
              Command.Settled.class,
              (out, settled) -> {
                out.writeSignedLong(settled.beat());
                writeLaggards(out, settled.beat(), settled.laggards());
                writeLaggards(out, settled.beat(), settled.firstOpenBeats());
              },
              SiteKinds::readSettled),
          CommandKind.of(
              16, Command.Checkpoint.class, SiteKinds::writeCheckpoint, SiteKinds::readCheckpoint));

  private SiteKinds() {}

  private static void writeGroup(EntryWriter out, Topology.Group group) {
    out.name(group.name());
    out.writeList(group.members(), out::writeString);
  }

  private static Topology.Group readGroup(EntryReader in) {
    return new Topology.Group(in.name(), in.readList(in::readString));
  }

  private static Command.Heard readHeard(EntryReader in) {
    Map<String, Long> beats = new TreeMap<>();
    in.readList(() -> Map.entry(in.name(), in.time()))
        .forEach(beat -> beats.put(beat.getKey(), beat.getValue()));
    return new Command.Heard(beats);
  }

  private static Command.Settled readSettled(EntryReader in) {
    long beat = in.readSignedLong();
    return new Command.Settled(beat, readLaggards(in, beat), readLaggards(in, beat));
  }

  private static void writeCheckpoint(EntryWriter out, Command.Checkpoint checkpoint) {
    out.writeSignedLong(checkpoint.beat());
    out.writeSignedLong(checkpoint.shards());
    writeLaggards(out, checkpoint.beat(), checkpoint.laggards());
    out.writeList(
        checkpoint.openKeys(),
        open -> {
          out.writeVarLong(open.lane());
          out.writeKey(open.key());
          out.time(open.fromMs());
          out.writeSignedLong(checkpoint.beat() - open.sinceBeat());
        });
    out.writeVarLong(checkpoint.seats());
  }

  private static Command.Checkpoint readCheckpoint(EntryReader in) {
    long beat = in.readSignedLong();
    return new Command.Checkpoint(
        in.readSignedLong(),
        beat,
        readLaggards(in, beat),
        in.readList(
            () ->
                new Command.Checkpoint.OpenKey(
                    in.readVarInt(), in.readKey(), in.time(), beat - in.readSignedLong())),
        in.readVarInt());
  }

  private static void writeLaggards(EntryWriter out, long beat, Map<String, Long> laggards) {
    out.writeVarLong(laggards.size());
    for (Map.Entry<String, Long> laggard : new TreeMap<>(laggards).entrySet()) {
      out.name(laggard.getKey());
      out.writeSignedLong(beat - laggard.getValue());
    }
  }

  private static Map<String, Long> readLaggards(EntryReader in, long beat) {
    Map<String, Long> laggards = new TreeMap<>();
    for (int left = in.readCount(); left > 0; left--) {
      laggards.put(in.name(), beat - in.readSignedLong());
    }
    return Collections.unmodifiableMap(laggards);
  }
}
