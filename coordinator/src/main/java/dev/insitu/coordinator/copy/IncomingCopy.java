package dev.insitu.coordinator.copy;

import dev.insitu.coordinator.dispatch.Sieve;
import dev.insitu.coordinator.dispatch.SiteQuota;
import dev.insitu.coordinator.dispatch.SiteStream;
import dev.insitu.coordinator.state.KeyPlace;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.codec.ByteReader;
import dev.insitu.protocol.codec.Plain;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Statement;
import dev.insitu.protocol.proto.CopiedAllowance;
import dev.insitu.protocol.proto.CopyMark;
import dev.insitu.protocol.proto.CopyPiece;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One shard on its way from its owner. Its keys come range by range, each as of the owner's places
 * in the reports at that moment, while those reports arrive by another path. So a statement is held
 * until its key has come, and is dropped if the key had it already.
 */
final class IncomingCopy {
  private record Held(
      int position, Sieve.Source source, Statement.OfKey statement, KeyPlace place) {
    long bytes() {
      return SiteQuota.bytesToKeep(List.of(statement));
    }
  }

  final int shard;
  private final Holdings own;
  private final List<SiteStream> streams;

  /** For each site in turn, the reports that have been seen without a break: from, and until. */
  private final long[] seenFrom;

  private final long[] seenUntil;

  private final List<Held> held = new ArrayList<>();
  private long heldBytes;

  /** By the end of each range that has come, the owner's cursors. */
  private final NavigableMap<KeyPlace, long[]> cursorsByRange = new TreeMap<>();

  private @Nullable CopyPiece first;
  private CopyMark last = CopyMark.getDefaultInstance();
  private boolean isBroken;

  IncomingCopy(int shard, Holdings own) {
    this.shard = shard;
    this.own = own;
    this.streams = own.streams().all();
    this.seenFrom = streams.stream().mapToLong(stream -> stream.cursor).toArray();
    this.seenUntil = seenFrom.clone();
  }

  /** Whether it has taken the place of the shard's earlier state. */
  boolean hasBegun() {
    return first != null;
  }

  static boolean endsKeys(CopyPiece piece) {
    return piece.getMarksList().stream()
        .anyMatch(mark -> mark.getUntil().equals(KeyPlace.END.bytes()));
  }

  boolean hasAllKeys() {
    return cursorsByRange.containsKey(KeyPlace.END);
  }

  /**
   * Whether it can't be finished, as the reports do not fit the keys or the lanes have been lost.
   */
  boolean isBroken() {
    return isBroken || (first != null && !own.dispatcher().canRead(first.getCatalog()));
  }

  long heldBytes() {
    return heldBytes;
  }

  /** Call it for all that is taken in of the site at this position, even without statements. */
  void onTakenIn(int position, Sieve.Source source) {
    if (!Shards.contains(source.shards(), shard)) {
      seenFrom[position] = source.next();
    } else if (source.first() != seenUntil[position]) {
      seenFrom[position] = source.first();
    }
    seenUntil[position] = source.next();
  }

  /** Returns whether the shard is to get the statement now. */
  boolean admits(int position, Sieve.Source source, Statement.OfKey statement) {
    Held one =
        new Held(position, source, statement, KeyPlace.of(statement.lane(), statement.key()));
    if (!hasCome(one.place())) {
      held.add(one);
      heldBytes += one.bytes();
      return !hasBegun();
    }
    return isNews(one);
  }

  private boolean hasCome(KeyPlace place) {
    return cursorsByRange.higherKey(place) != null;
  }

  /** Whether its key lacks it. If the key has yet to come, whether it may. */
  private boolean isNews(Held one) {
    long[] cursors =
        Objects.requireNonNullElse(
                cursorsByRange.higherEntry(one.place()), cursorsByRange.lastEntry())
            .getValue();
    long cursor = cursors[one.position()];
    isBroken |= one.source().first() < cursor && cursor < one.source().next();
    return one.source().first() >= cursor;
  }

  /** The step runs once the shard has stored the piece. */
  void take(CopyPiece piece, Runnable then, long nowMs) {
    if (first == null) {
      own.drop(Shards.only(shard), nowMs);
    }
    for (CopyMark mark : piece.getMarksList()) {
      last = mark;
      cursorsByRange.put(
          new KeyPlace(mark.getUntil()),
          mark.getCursorsList().stream().mapToLong(Long::longValue).toArray());
      mark.getUnfinishedList()
          .forEach(
              scans -> own.recovery().inherit(own.streams().atSeat(scans.getSeat()), shard, scans));
    }
    if (first == null) {
      first = piece;
      begin(piece.getMarks(0), nowMs);
      own.gaps().inherit(piece.getAges());
    }
    own.dispatcher().followCatalog();
    own.dispatcher().dispatch(Shards.only(shard), nowMs);
    own.dispatcher().shard(shard).take(piece, then);
    if (piece.getMarksCount() > 0) {
      held.removeIf(this::handOn);
      heldBytes = held.stream().mapToLong(Held::bytes).sum();
    }
  }

  private void begin(CopyMark mark, long nowMs) {
    for (int position = 0; position < streams.size(); position++) {
      SiteStream stream = streams.get(position);
      long cursor = mark.getCursors(position);
      long seen = seenUntil[position] == stream.cursor ? seenFrom[position] : stream.cursor;
      if (!stream.hasStarted()) {
        moveTo(mark, position);
      } else if (seen > cursor && cursor != Message.Subscribe.LATEST) {
        stream.recent.add(
            Shards.only(shard), Message.Scan.Scope.MISSED, closedBeatOf(mark, position));
      }
    }
    long beat = own.alertLog().checkpointOf(shard).beat();
    own.dispatcher()
        .beginCopy(
            shard,
            new Command.Checkpoint(Shards.only(shard), beat, mark.getOwedReplaysMap(), List.of()),
            nowMs);
  }

  private void moveTo(CopyMark mark, int position) {
    streams.get(position).cursor = mark.getCursors(position);
    streams.get(position).closedBeat = closedBeatOf(mark, position);
    own.dispatcher().onChanged();
  }

  private static long closedBeatOf(CopyMark mark, int position) {
    return mark.getBeat() + mark.getClosedBeats(position);
  }

  /** Returns whether the statement need no longer be held. */
  private boolean handOn(Held one) {
    if (!isNews(one)) {
      return true;
    } else if (hasCome(one.place())) {
      own.dispatcher()
          .add(streams.get(one.position()).site, List.of(one.statement()), one.source());
      return true;
    }
    return false;
  }

  /** The positions of the unheard sites that have yet to tell the owner something of the shard. */
  IntStream lackedByOwner() {
    return last.getUnfinishedList().stream()
        .mapToInt(it -> own.streams().positionOf(own.streams().atSeat(it.getSeat()).site));
  }

  private IntStream sitesBehind() {
    return IntStream.range(0, streams.size())
        .filter(position -> streams.get(position).cursor < last.getCursors(position));
  }

  /** Whether every report has been taken in that any of the keys had. */
  boolean isReached() {
    return sitesBehind().findAny().isEmpty();
  }

  /**
   * Gives up the last reports of the unheard sites that have not come, since no further report will
   * show that they are lost. All shards here then lack them, until they are copied again.
   */
  void skipLostReports() {
    sitesBehind()
        .filter(position -> !streams.get(position).heard)
        .forEach(
            position -> {
              SiteStream stream = streams.get(position);
              stream.recent.add(
                  own.dispatcher().owned(), Message.Scan.Scope.MISSED, stream.closedBeat);
              moveTo(last, position);
            });
  }

  /** Call it when it has all keys, and they have been {@linkplain #isReached reached}. */
  void finish(long nowMs) {
    CopyPiece piece = Objects.requireNonNull(first);
    CopyMark mark = piece.getMarks(0);
    for (CopiedAllowance alike : piece.getAllowancesList()) {
      Statement.Allowance allowance =
          (Statement.Allowance)
              Plain.readStatement(new ByteReader(alike.getStatement().toByteArray()));
      for (int seat : alike.getSeatsList()) {
        SiteStream stream = own.streams().atSeat(seat);
        int position = own.streams().positionOf(stream.site);
        own.dispatcher()
            .inherit(
                stream.site,
                allowance,
                mark.getCursors(position),
                closedBeatOf(mark, position),
                shard);
      }
    }
    own.dispatcher().onChanged();
    own.dispatcher().dispatch(Shards.only(shard), nowMs);
    own.dispatcher().shard(shard).finishCopy();
  }
}
