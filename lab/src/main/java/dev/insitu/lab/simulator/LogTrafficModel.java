package dev.insitu.lab.simulator;

import dev.insitu.node.replication.LogSettings;
import dev.insitu.protocol.Command;
import dev.insitu.protocol.wire.CommandCodec;
import dev.insitu.protocol.wire.coding.RangeDecoder;
import dev.insitu.protocol.wire.coding.RangeEncoder;
import dev.insitu.protocol.wire.link.EntryModel;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Charges for the calls that the coordinators' log makes between locations. Entries go through the
 * real {@link EntryModel}, and every call and answer through a {@link WireCostModel}.
 */
final class LogTrafficModel {
  /** Raft's own fields in a call or an answer, as they are coded between real processes. */
  private static final int FIELD_BYTES = 1;

  /** One direction of the connection from a leader to a follower. */
  private final class Direction {
    private final RangeEncoder coder = new RangeEncoder();
    private final EntryModel entries = new EntryModel(coder);
    private final RangeDecoder decoder = new RangeDecoder();
    private final EntryModel decoded = new EntryModel(decoder);
    private final WireCostModel wireCost = new WireCostModel(timeline);

    void sendFields() {
      send(0, 0, 0);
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
      send(coded.length, entry.records, (int) Math.round(coded.length * entry.recordShare));
    }

    void send(int codedBytes, int records, int recordBytes) {
      if (records > 0) {
        meter.now().addKind("Alert", records, recordBytes);
      }
      int wireBytes = wireCost.wireBytes(true, new byte[FIELD_BYTES + codedBytes]);
      meter.count(1, wireBytes, records, recordBytes, true);
    }
  }

  private final class Connection {
    final Direction toFollower = new Direction();
    final Direction toLeader = new Direction();
    long appendedMs = timeline.nowMs();

    void appendNothing() {
      toFollower.sendFields();
      toLeader.sendFields();
    }
  }

  private static final class Entry {
    final byte[] bytes;
    final int records;
    final double recordShare;

    Entry(byte[] bytes) {
      List<Command> published =
          CommandCodec.decode(bytes).stream().filter(Command.Published.class::isInstance).toList();
      this.bytes = bytes;
      this.records = published.size();
      this.recordShare =
          published.isEmpty() ? 0 : (double) CommandCodec.encode(published).length / bytes.length;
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
        connection.appendNothing();
      }
    }
  }

  /** The leader takes an entry from this voter, which may be itself. */
  void append(Machine voter, byte[] bytes) {
    Entry entry = new Entry(bytes);
    connections.forEach(
        (follower, connection) -> {
          if (follower == voter) {
            // It forwards the entry, is told which one to append, and gets an answer.
            connection.toLeader.send(entry);
            connection.toFollower.send(0, entry.records, 0);
            connection.toFollower.sendFields();
          } else {
            connection.toFollower.send(entry);
          }
          connection.toLeader.sendFields();
          connection.appendedMs = timeline.nowMs();
        });
  }

  /** The last entry under way is committed, and an empty one tells the followers so. */
  void announceCommit() {
    for (Connection connection : connections.values()) {
      connection.appendNothing();
      connection.appendedMs = timeline.nowMs();
    }
  }
}
