package dev.insitu.coordinator.shard;

import dev.insitu.coordinator.evaluation.Decision;
import dev.insitu.coordinator.lane.LaneState;
import dev.insitu.coordinator.state.CopiedPage;
import dev.insitu.coordinator.state.KeyState;
import dev.insitu.coordinator.work.MemoryBudget;
import dev.insitu.coordinator.work.RescanRequest;
import dev.insitu.coordinator.work.ShardEnvironment;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Span;
import dev.insitu.protocol.proto.CopiedEnds;
import dev.insitu.protocol.proto.CopiedKeys;
import dev.insitu.protocol.proto.CopyMark;
import dev.insitu.protocol.proto.CopyPiece;
import dev.insitu.protocol.proto.UnfinishedRescan;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A shard's own part in being copied: it gives pieces of itself, or is put together from them. */
final class ShardCopies {
  /** A copy that nobody asks for any more is dropped after so many ticks. */
  private static final int IDLE_TICKS = 30;

  private final int shard;
  private final ShardEnvironment environment;
  private final Map<Integer, LaneState> lanes;
  private final ShardProgress progress;
  private final Rescans rescans;

  private @Nullable OutgoingCopy outgoing;
  private int idleTicks;

  ShardCopies(
      int shard,
      ShardEnvironment environment,
      Map<Integer, LaneState> lanes,
      ShardProgress progress,
      Rescans rescans) {
    this.shard = shard;
    this.environment = environment;
    this.lanes = lanes;
    this.progress = progress;
    this.rescans = rescans;
  }

  /** The piece has its name and number, and the mark the places in the reports. */
  CopyPiece give(CopyPiece.Builder piece, int mostBytes, CopyMark.Builder now) {
    if (outgoing == null || outgoing.id != piece.getCopy()) {
      if (piece.getNumber() > 0) {
        return piece.setStage(CopyPiece.Stage.UNKNOWN).build();
      }
      outgoing = new OutgoingCopy(piece.getCopy(), shard, environment, lanes);
    }
    idleTicks = 0;
    now.putAllOwedReplays(progress.debts());
    for (RescanRequest request : rescans.unfinished()) {
      now.addRescans(
          UnfinishedRescan.newBuilder()
              .setLane(request.scope().lane())
              .setRule(request.scope().rule())
              .setFromMs(request.fromMs())
              .setSinceBeat(request.sinceBeat()));
    }
    return outgoing.answer(piece, mostBytes, now.build());
  }

  void tick() {
    outgoing = ++idleTicks < IDLE_TICKS ? outgoing : null;
  }

  void take(CopyPiece piece) {
    for (CopyMark mark : piece.getMarksList()) {
      mark.getOwedReplaysMap().forEach(progress::inherit);
      for (UnfinishedRescan it : mark.getRescansList()) {
        rescans.add(
            new RescanRequest(
                new RescanRequest.Scope(it.getLane(), it.getRule()),
                it.getFromMs(),
                it.getSinceBeat()));
      }
    }
    for (CopiedKeys run : piece.getRunsList()) {
      LaneState lane = lanes.get(run.getLane());
      if (lane != null) {
        CopiedPage.addTo(
            lane.store(),
            run,
            lane.open()::contains,
            lane.parked()::adopt,
            key -> keepWithinBudget(lane, key));
        run.getUndecidedList().forEach(ends -> reopen(lane, ends));
      }
    }
  }

  /** What fits nowhere is fetched from its sites when it is needed, as the owner would have to. */
  private void keepWithinBudget(LaneState lane, KeyState key) {
    MemoryBudget memory = environment.memory();
    if ((key.isPaged() || !memory.mayHold(key.heldEvents()))
        && !memory.page(key)
        && !memory.mayHold(key.heldEvents())) {
      key.evictMost();
    }
    lane.floods().watch(key, memory, lane.context().nowMs());
  }

  private static void reopen(LaneState lane, CopiedEnds copied) {
    Span ends = new Span(copied.getFirstMs(), copied.getLastMs());
    LaneRule rule = lane.lane().member(copied.getRule());
    if (!copied.hasRule()) {
      lane.reopen(copied.getKey(), ends, copied.getSinceBeat());
    } else if (rule != null) {
      lane.due()
          .add(
              rule,
              copied.getKey(),
              new Decision.Due(ends, copied.getDueBeat()),
              copied.getSinceBeat());
    }
  }
}
