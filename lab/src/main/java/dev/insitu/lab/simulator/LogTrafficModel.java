package dev.insitu.lab.simulator;

import dev.insitu.protocol.codec.Abridging;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.codec.coding.RangeDecoder;
import dev.insitu.protocol.codec.coding.RangeEncoder;
import dev.insitu.protocol.codec.link.EntryModel;
import dev.insitu.protocol.codec.link.LinkEncoder;
import dev.insitu.protocol.message.Command;
import dev.insitu.replication.LogSettings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToIntFunction;

/**
 * Charges for the calls that the coordinators' log makes between locations. Entries go through the
 * real {@link EntryModel}, and every call and answer through a {@link WireCostModel}.
 */
final class LogTrafficModel {
  /** Raft's own fields in a call or an answer, as they are coded between real processes. */
  private static final int FIELD_BYTES = 1;

  /** One direction of the connection from a leader to a follower. */
  private final class Direction {
    private final RangeEncoder coder = new RangeEncoder(LinkEncoder.VERSION);
    private final EntryModel entries = new EntryModel(coder);
    private final RangeDecoder decoder = new RangeDecoder(LinkEncoder.VERSION);
    private final EntryModel decoded = new EntryModel(decoder);
    private final WireCostModel wireCost = new WireCostModel(timeline);

    void sendFields() {
      send(0, List.of());
    }

    void send(Entry entry) {
      coder.begin();
      entries.code(entry.bytes);
      byte[] coded = coder.finish();
      decoder.begin(coded);
      if (!Arrays.equals(decoded.code(new byte[0]), entry.bytes)) {
        throw new IllegalStateException("an entry has changed on its way");
      }
      decoder.finish();
      send(coded.length, entry.parts);
    }

    void send(int codedBytes, List<Part> parts) {
      int records = 0;
      int recordBytes = 0;
      for (Part part : parts) {
        int bytes = (int) Math.min(codedBytes - recordBytes, Math.round(codedBytes * part.share()));
        meter.now().addKind(part.kind(), part.records(), bytes);
        records += part.records();
        recordBytes += bytes;
      }
      int wireBytes = wireCost.wireBytes(true, new byte[FIELD_BYTES + codedBytes]);
      meter.count(1, wireBytes, records, recordBytes, true);
    }
  }

  private final class Connection {
    final Direction toFollower = new Direction();
    final Direction toLeader = new Direction();
    long appendedMs = timeline.nowMs();

    long answeredMs = appendedMs;

    /** Whether the last append had waited for its own commit. */
    boolean knowsCommit;

    void sendHeartbeat() {
      toFollower.sendFields();
      if (timeline.nowMs() - answeredMs >= LogSettings.Profile.WIDE.answerLastsMs()) {
        toLeader.sendFields();
        answeredMs = timeline.nowMs();
      }
    }
  }

  /** The records of one kind in an entry, and their share of its bytes. */
  private record Part(String kind, int records, double share) {}

  private static final class Entry {
    final byte[] bytes;
    final List<Part> parts = new ArrayList<>(1);

    Entry(byte[] bytes) {
      this.bytes = bytes;
      List<Command> commands = CommandCodec.decode(bytes);
      add("Alert", commands, command -> command instanceof Command.Published ? 1 : 0);
      add("Outline", commands, command -> command instanceof Command.Outline ? 1 : 0);
      add(
          "Pending",
          commands,
          command -> command instanceof Command.Pending pending ? pending.windows().size() : 0);
      add(
          "Counted",
          commands,
          command -> command instanceof Command.Counted counted ? counted.events().size() : 0);
      add(
          Usage.LOGGED_EVENTS,
          commands,
          command ->
              command instanceof Command.Block block
                  ? block.size()
                  : command instanceof Command.Sent sent ? sent.marks().size() : 0);
    }

    private void add(String kind, List<Command> commands, ToIntFunction<Command> recordsOf) {
      List<Command> own = commands.stream().filter(it -> recordsOf.applyAsInt(it) > 0).toList();
      if (!own.isEmpty()) {
        double share = (double) CommandCodec.encode(own).length / bytes.length;
        parts.add(new Part(kind, own.stream().mapToInt(recordsOf).sum(), share));
      }
    }
  }

  private final Timeline timeline;
  private final TrafficMeter meter;
  private final Map<Machine, Connection> connections = new LinkedHashMap<>();

  /** For one term, with the voters that are in other locations than its leader. */
  LogTrafficModel(Timeline timeline, TrafficMeter meter, List<Machine> distantFollowers) {
    this.timeline = timeline;
    this.meter = meter;
    distantFollowers.forEach(follower -> connections.put(follower, new Connection()));
  }

  /** Sends the heartbeats that are due. */
  void poll() {
    long heartbeatMs = LogSettings.Profile.WIDE.heartbeatMs;
    for (Connection connection : connections.values()) {
      if (timeline.nowMs() - connection.appendedMs >= heartbeatMs) {
        connection.appendedMs += heartbeatMs;
        connection.sendHeartbeat();
      }
    }
  }

  /** The leader takes an entry from this voter, which may be itself. */
  void append(Machine voter, byte[] bytes, Optional<Machine> spared) {
    Entry entry = new Entry(bytes);
    connections.forEach(
        (follower, connection) -> {
          connection.knowsCommit = spared.equals(Optional.of(follower));
          if (connection.knowsCommit) {
            connection.toFollower.send(new Entry(Abridging.abridge(bytes)));
          } else if (follower == voter) {
            // It is told to append the entry that it has forwarded.
            connection.toFollower.send(0, entry.parts);
          } else {
            connection.toFollower.send(entry);
          }
          if (follower == voter) {
            connection.toLeader.send(entry);
            connection.toFollower.sendFields();
          }
          connection.toLeader.sendFields();
          connection.answeredMs = timeline.nowMs();
          connection.appendedMs = timeline.nowMs();
        });
  }

  /** The last entry under way is committed, and a notice tells the followers so. */
  void announceCommit() {
    for (Connection connection : connections.values()) {
      if (!connection.knowsCommit) {
        connection.toFollower.sendFields();
      }
      connection.appendedMs = timeline.nowMs();
    }
  }
}
