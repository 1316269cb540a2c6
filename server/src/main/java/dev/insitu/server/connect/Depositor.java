package dev.insitu.server.connect;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.insitu.alertlog.change.ConnectorRows;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.proto.ConnectorDeposit;
import dev.insitu.protocol.proto.MessageBody;
import dev.insitu.protocol.proto.SiteConnectors;
import dev.insitu.protocol.proto.StoredConnector;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Lets the coordinators' own connectors outlive their log. Each coordinator leaves those rows with
 * the members of a few sites, sealed with its key, and logs whatever comes back that the log lacks.
 * It writes to a member only in answer to what that one holds, so no deposit is replaced unread.
 * One thread makes all calls.
 */
final class Depositor {
  static final int SITES = 3;
  static final long AGAIN_MS = 1_000;

  /** A member may have lost its disk meanwhile. */
  static final long CHECK_MS = 600_000;

  /** After a loss, so long are the other sites waited for once one has answered. */
  static final long PATIENCE_MS = 10_000;

  /** The node that it works for. */
  interface Coordinator {
    /** In a lasting order, those first that it has links to. */
    List<Topology.Group> sites();

    /** The log's rows of the coordinators' connectors. */
    List<StoredConnector> rows();

    Seal seal();

    void send(String member, ByteString sealed);

    /** Completes on the depositor's thread, once this node has applied them. */
    CompletableFuture<?> log(List<StoredConnector> offers);
  }

  private record Confirmed(Set<StoredConnector> rows, long atMs) {}

  private final Coordinator node;
  private final Map<String, Confirmed> confirmed = new HashMap<>();
  private final Map<String, Long> sentMs = new HashMap<>();

  /** The members whose deposits the log has taken since this process started. */
  private final Set<String> read = new HashSet<>();

  /** Those that have been asked since they were last written to. */
  private final Set<String> asked = new HashSet<>();

  private long doubtMs = Time.MIN_TIME;

  Depositor(Coordinator node) {
    this.node = node;
  }

  static Message messageOf(ByteString sealed) {
    return new Message.Envelope(
        MessageBody.newBuilder()
            .setConnectorDeposit(ConnectorDeposit.newBuilder().setSealed(sealed))
            .build());
  }

  void poll(long monotonicMs) {
    Set<StoredConnector> rows = Set.copyOf(node.rows());
    for (Topology.Group site : keepers()) {
      for (String member : site.members()) {
        Confirmed last = confirmed.get(member);
        boolean isCurrent =
            last != null
                && last.rows().equals(rows)
                && (rows.isEmpty() || monotonicMs - last.atMs() < CHECK_MS);
        if (!isCurrent && monotonicMs - sentMs.getOrDefault(member, Time.MIN_TIME) >= AGAIN_MS) {
          sentMs.put(member, monotonicMs);
          asked.add(member);
          node.send(member, ByteString.EMPTY);
        }
      }
    }
  }

  void receive(String member, ByteString sealed, long monotonicMs) {
    if (!sentMs.containsKey(member)) {
      return;
    }
    List<StoredConnector> theirs = rowsIn(sealed);
    List<StoredConnector> known = node.rows();
    // A deletion may make room for another.
    List<StoredConnector> news =
        ConnectorRows.merged(known, theirs).stream()
            .filter(row -> !known.contains(row))
            .sorted(Comparator.comparing(ConnectorRows::isLive))
            .toList();
    var unused = node.log(news).thenRun(() -> answer(member, theirs, monotonicMs));
  }

  private void answer(String member, List<StoredConnector> theirs, long monotonicMs) {
    read.add(member);
    List<StoredConnector> rows = node.rows();
    if (Set.copyOf(theirs).equals(Set.copyOf(rows))) {
      confirmed.put(member, new Confirmed(Set.copyOf(rows), monotonicMs));
      sentMs.put(member, Time.MIN_TIME);
    } else if (asked.remove(member)) {
      List<StoredConnector> all = ConnectorRows.merged(rows, theirs);
      ByteString plain = SiteConnectors.newBuilder().addAllConnectors(all).build().toByteString();
      node.send(member, node.seal().close(plain));
    }
  }

  /** There are none in a forgery, or under a key that this node has given up. */
  private List<StoredConnector> rowsIn(ByteString sealed) {
    try {
      ByteString plain = node.seal().open(sealed).orElse(ByteString.EMPTY);
      return SiteConnectors.parseFrom(plain).getConnectorsList();
    } catch (InvalidProtocolBufferException impossible) {
      throw new IllegalStateException("this node has sealed something else", impossible);
    }
  }

  /**
   * Whether the log may have older settings than the sites, so that no connector should run yet.
   *
   * @param unsureMs the last instant at which the log was known to be new or to have lost entries
   */
  boolean isAwaited(long unsureMs, long nowMs) {
    doubtMs = Math.max(doubtMs, unsureMs);
    return Math.abs(nowMs - doubtMs) < PATIENCE_MS
        && keepers().stream()
            .map(Topology.Group::members)
            .anyMatch(
                members -> 2 * members.stream().filter(read::contains).count() <= members.size());
  }

  private List<Topology.Group> keepers() {
    return node.sites().stream().limit(SITES).toList();
  }
}
