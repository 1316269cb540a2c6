package dev.insitu.coordinator.shard;

import dev.insitu.coordinator.lane.LaneState;
import dev.insitu.coordinator.lane.OpenKey;
import dev.insitu.coordinator.state.CopiedPage;
import dev.insitu.coordinator.state.KeyPlace;
import dev.insitu.coordinator.work.ShardEnvironment;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.proto.CopiedEnds;
import dev.insitu.protocol.proto.CopiedKeys;
import dev.insitu.protocol.proto.CopyMark;
import dev.insitu.protocol.proto.CopyPiece;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A copy of a shard that its owner is giving. Keys are read a page at a time while they go on
 * changing, so each range of them is followed by a mark that says where the owner then stood.
 */
final class OutgoingCopy {
  /** A piece passes the room that was granted for it by about this at most. */
  private static final int RUN_BYTES = 8 << 10;

  private static final int ENDS_PER_RUN = 128;

  final long id;
  private final int shard;
  private final ShardEnvironment environment;
  private final Map<Integer, LaneState> lanes;

  // What has been read and not yet sent, in this order.
  private @Nullable CopiedPage page;
  private final Queue<CopiedKeys> undecided = new ArrayDeque<>();
  private @Nullable CopyMark mark;

  private KeyPlace reached = KeyPlace.START;

  /** The reports that brought the events of the keys so far had closed no later beat. */
  private long lastBeat = Long.MIN_VALUE;

  private @Nullable CopyPiece lastPiece;

  OutgoingCopy(long id, int shard, ShardEnvironment environment, Map<Integer, LaneState> lanes) {
    this.id = id;
    this.shard = shard;
    this.environment = environment;
    this.lanes = lanes;
  }

  /**
   * Completes a piece that has its number already.
   *
   * @param now where the owner stands, with all that it has been given applied
   */
  CopyPiece answer(CopyPiece.Builder piece, int mostBytes, CopyMark now) {
    int due = lastPiece == null ? 0 : lastPiece.getNumber() + 1;
    if (lastPiece != null && piece.getNumber() == due - 1) {
      return lastPiece;
    } else if (piece.getNumber() != due) {
      return piece.setStage(CopyPiece.Stage.UNKNOWN).build();
    } else if (reached.equals(KeyPlace.END) && !hasUnsentKeys()) {
      // Nobody replays for a standby, so it would never learn of an event that the log lacks.
      boolean isLogged = environment.proposer().unloggedSinceBeat(shard) > lastBeat;
      return piece.setStage(isLogged ? CopyPiece.Stage.WHOLE : CopyPiece.Stage.NOT_YET).build();
    }
    if (due == 0) {
      piece.addMarks(markAt(now));
    }
    fill(piece, mostBytes, now);
    lastPiece = piece.setStage(CopyPiece.Stage.KEYS).build();
    return lastPiece;
  }

  private void fill(CopyPiece.Builder piece, int mostBytes, CopyMark now) {
    int room = drain(piece, mostBytes);
    KeyPlace from = reached;
    while (room > 0 && !reached.equals(KeyPlace.END)) {
      readPage();
      room = drain(piece, room);
    }
    if (!from.equals(reached)) {
      mark = markAt(now);
      lastBeat = now.getBeat() + now.getClosedBeatsList().stream().reduce(0L, Math::max);
      drain(piece, room);
    }
  }

  private CopyMark markAt(CopyMark now) {
    return now.toBuilder().setUntil(reached.bytes()).build();
  }

  private boolean hasUnsentKeys() {
    return (page != null && page.hasNext()) || !undecided.isEmpty();
  }

  /** Returns the room that is left. */
  private int drain(CopyPiece.Builder piece, int room) {
    while (room > 0 && hasUnsentKeys()) {
      CopiedKeys run = page != null && page.hasNext() ? page.next() : undecided.remove();
      piece.addRuns(run);
      room -= run.getSerializedSize();
    }
    if (mark != null && !hasUnsentKeys()) {
      piece.addMarks(mark);
      mark = null;
    }
    return room;
  }

  private void readPage() {
    LaneState lane = lanes.get(reached.lane());
    if (lane == null || lane.size() == 0) {
      reached =
          lanes.keySet().stream()
              .filter(later -> later > reached.lane())
              .findFirst()
              .map(KeyPlace::startOf)
              .orElse(KeyPlace.END);
      return;
    }
    CopiedPage read = new CopiedPage(lane.store(), reached, environment.limits().bytes(RUN_BYTES));
    page = read;
    reached = read.until();
    Iterator<CopiedEnds> ends =
        Stream.concat(
                read.unpackedKeys()
                    .map(lane::openKey)
                    .filter(Objects::nonNull)
                    .filter(key -> key.openFromMs() < Time.MAX_TIME)
                    .map(OutgoingCopy::endsOf),
                lane.due().isEmpty() ? Stream.empty() : read.keys().flatMap(lane.due()::copyOf))
            .toList()
            .iterator();
    while (ends.hasNext()) {
      CopiedKeys.Builder run = CopiedKeys.newBuilder().setLane(lane.id());
      while (ends.hasNext() && run.getUndecidedCount() < environment.limits().items(ENDS_PER_RUN)) {
        run.addUndecided(ends.next());
      }
      undecided.add(run.build());
    }
  }

  private static CopiedEnds endsOf(OpenKey key) {
    return CopiedEnds.newBuilder()
        .setKey(key.state.key)
        .setFirstMs(key.openFromMs())
        .setLastMs(Time.MAX_TIME)
        .setSinceBeat(key.sinceBeat)
        .build();
  }
}
