package dev.insitu.site.list;

import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.codec.UnknownFormatException;
import dev.insitu.protocol.list.Change;
import dev.insitu.protocol.list.ChangeReader;
import dev.insitu.protocol.proto.ListAnchor;
import dev.insitu.protocol.proto.ListEdits;
import dev.insitu.protocol.proto.ListExpiries;
import dev.insitu.protocol.proto.ListHolding;
import dev.insitu.protocol.proto.ListPiece;
import dev.insitu.protocol.proto.ListRun;
import dev.insitu.protocol.proto.ListUpdate;
import dev.insitu.protocol.proto.ListVersion;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One list, as the site's log has it: the versions that held events were saved under, and the next
 * one on its way.
 *
 * <p>An update takes effect only if it continues from where the list stands, so any may be logged
 * twice or late. A replay can begin at the list's <em>anchor</em>: the last update from which on
 * the log gives the whole list.
 */
final class HeldList {
  /**
   * A version, and the first event that is tested against it.
   *
   * @param fromSeq that event's number inside the site
   * @param lapse what it leaves out. The next version is still made from the whole one, as it may
   *     renew those entries.
   */
  record Use(
      ListVersion version,
      Contents contents,
      long fromSeq,
      long fromPublicSeq,
      @Nullable Lapse lapse) {
    Use(ListVersion version, Contents contents, long fromSeq, long fromPublicSeq) {
      this(version, contents, fromSeq, fromPublicSeq, null);
    }

    Contents tested() {
      return lapse == null ? contents : contents.under(lapse);
    }

    long expiredByMs() {
      return lapse == null ? Time.MIN_TIME : lapse.byMs();
    }
  }

  /** An update's place in the log, and when it was proposed. */
  record Anchor(long index, long atMs) {}

  /** The next version so far. {@code anchor} is set if it owes nothing to the one in use. */
  private record Transfer(
      @Nullable SortedRun run, Contents contents, ListVersion through, @Nullable Anchor anchor) {
    long runId() {
      return run == null ? 0 : run.id;
    }
  }

  private record Copy(SortedRun run, Contents contents, Anchor anchor) {}

  private static final Use NEVER_FILLED =
      new Use(ListVersion.getDefaultInstance(), Contents.EMPTY, 0, 0);

  final String name;
  final Expiries expiries;
  private final ListSpace space;

  /** The oldest first. */
  private final List<Use> uses = new ArrayList<>();

  private @Nullable Anchor anchor;
  private @Nullable Transfer transfer;
  private @Nullable Copy copy;
  private long receivedMs = Time.MIN_TIME;

  HeldList(String name, ListSpace space) {
    this.name = name;
    this.space = space;
    expiries = new Expiries(space);
  }

  boolean isFilled() {
    return !uses.isEmpty();
  }

  List<Use> uses() {
    return Collections.unmodifiableList(uses);
  }

  Use latest() {
    return uses.isEmpty() ? NEVER_FILLED : uses.get(uses.size() - 1);
  }

  /** Null if no update has taken effect. */
  @Nullable Anchor anchor() {
    return anchor == null && transfer != null ? transfer.anchor() : anchor;
  }

  /** When the unfinished transfer last got on, or {@link Time#MIN_TIME} if there is none. */
  long receivingMs() {
    return transfer == null ? Time.MIN_TIME : receivedMs;
  }

  /** The number of the next piece of this copy, or -1 if it is not being written. */
  int nextPieceOfCopy(long run) {
    return copy != null && copy.run().id == run ? copy.run().pieces() : -1;
  }

  ListHolding holding() {
    ListHolding.Builder holding =
        ListHolding.newBuilder().setList(name).setHeld(latest().version());
    if (transfer != null) {
      holding
          .setRun(transfer.runId())
          .setPieces(transfer.run() == null ? 0 : transfer.run().pieces())
          .setThrough(transfer.through());
    }
    expiries.lackingAfter().filter(entry -> isFilled()).ifPresent(holding::setLacksExpiriesAfter);
    return holding.build();
  }

  /**
   * What the event with this number is tested against. The oldest version also stands for all
   * earlier events.
   */
  Contents at(long seq) {
    int low = 0;
    for (int high = uses.size() - 1; low < high; ) {
      int middle = (low + high + 1) >>> 1;
      if (uses.get(middle).fromSeq() <= seq) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return uses.isEmpty() ? Contents.EMPTY : uses.get(low).tested();
  }

  /** A version that this completes holds from the event with these numbers on. */
  void apply(long index, ListUpdate update, long nextSeq, long nextPublicSeq) {
    Anchor place = new Anchor(index, update.getAtMs());
    switch (update.getKindCase()) {
      case PIECE -> add(update.getPiece(), place);
      case EDITS -> add(update.getEdits(), place, nextSeq, nextPublicSeq);
      case COPY -> copy(update.getCopy(), place);
      case EXPIRIES -> add(update.getExpiries());
      case KIND_NOT_SET -> throw new UnknownFormatException("an update of the list " + name);
    }
  }

  /** The events from these numbers on are tested without the entries that were due by then. */
  void lapse(long timeMs, long nextSeq, long nextPublicSeq) {
    Use latest = latest();
    Lapse lapse = isFilled() ? expiries.lapseBy(timeMs) : null;
    if (!Objects.equals(lapse, latest.lapse())) {
      uses.add(new Use(latest.version(), latest.contents(), nextSeq, nextPublicSeq, lapse));
    }
  }

  /**
   * Prepares a replay for the update at the anchor. A copy names the version that it is of. If a
   * whole list is known to have been completed, nothing took effect on the version before it, so
   * one that no update names stands in for that.
   */
  void beginAt(ListUpdate first, ListAnchor logged) {
    if (first.hasCopy()) {
      uses.add(new Use(first.getCopy().getAfter(), Contents.EMPTY, 0, 0));
    } else if (first.hasPiece() && logged.getVersion().getNumber() > 0) {
      uses.add(new Use(ListVersion.newBuilder().setNumber(-1).build(), Contents.EMPTY, 0, 0));
    }
  }

  private void add(ListPiece piece, Anchor place) {
    ListRun header = piece.getRun();
    if (piece.getNumber() == 0
        && (transfer == null || transfer.runId() != header.getId())
        && (!header.getDifference()
            || (isFilled() && piece.getAfter().equals(latest().version())))) {
      SortedRun run = new SortedRun(space, header);
      transfer =
          header.getDifference()
              ? new Transfer(run, latest().contents().with(run), header.getFloor(), null)
              : new Transfer(run, Contents.EMPTY.with(run), header.getFloor(), place);
      copy = header.getDifference() ? copy : null;
    }
    if (transfer != null && transfer.run() != null && transfer.run().add(piece)) {
      receivedMs = place.atMs();
    }
  }

  private void add(ListEdits edits, Anchor place, long nextSeq, long nextPublicSeq) {
    Transfer before = transfer;
    if (before == null
        || before.runId() != edits.getRun()
        || !before.through().equals(edits.getFrom())
        || (before.run() != null && !before.run().isComplete())) {
      if (edits.getRun() != 0 || !edits.getFrom().equals(latest().version())) {
        return;
      }
      before = new Transfer(null, latest().contents(), edits.getFrom(), isFilled() ? null : place);
      expiries.beginTransfer(false);
    }
    List<Change> changes = ChangeReader.all(edits.getChanges().toByteArray());
    if (before.run() != null && before.run().floor.equals(edits.getFrom())) {
      expiries.beginTransfer(true);
    }
    expiries.edit(changes, edits);
    Contents contents = before.contents().with(changes, space);
    receivedMs = place.atMs();
    transfer =
        edits.getComplete()
            ? null
            : new Transfer(before.run(), contents, edits.getTo(), before.anchor());
    if (edits.getComplete()) {
      anchor = before.anchor() == null ? anchor : before.anchor();
      uses.add(
          isFilled()
              ? new Use(edits.getTo(), contents, nextSeq, nextPublicSeq)
              : new Use(edits.getTo(), contents, 0, 0));
    }
  }

  private void add(ListExpiries more) {
    if (isFilled() && transfer == null && more.getVersion().equals(latest().version())) {
      expiries.add(more);
    }
  }

  /** The first piece drops any transfer, since a replay from there would lack its beginning. */
  private void copy(ListPiece piece, Anchor place) {
    Use latest = latest();
    boolean begins = piece.getNumber() == 0 && piece.getAfter().equals(latest.version());
    transfer = begins ? null : transfer;
    if (begins && isFilled()) {
      SortedRun run = new SortedRun(space, piece.getRun());
      expiries.beginCopy(piece);
      copy = new Copy(run, latest.contents().withCopy(run), place);
      uses.set(
          uses.size() - 1,
          new Use(
              latest.version(),
              copy.contents(),
              latest.fromSeq(),
              latest.fromPublicSeq(),
              latest.lapse()));
    }
    if (copy == null || !copy.run().add(piece)) {
      return;
    }
    expiries.copy(piece.getExpiriesMap(), copy.run().isComplete());
    if (copy.run().isComplete()) {
      copy.contents().finishCopy();
      anchor = copy.anchor();
      copy = null;
    }
  }

  /**
   * Keeps only the latest version, for a member that holds no event from before this public number.
   */
  void restart(ListAnchor logged, long nextPublicSeq) {
    Use latest = latest();
    if (isFilled()) {
      uses.clear();
      long seq =
          latest.version().equals(logged.getVersion())
              ? logged.getSeq()
              : logged.getVersion().getNumber() == 0 ? 0 : nextPublicSeq;
      uses.add(new Use(latest.version(), latest.contents(), 0, seq));
    }
  }

  /**
   * Call it after the first version has come, if earlier events have been tested as if that were
   * empty. It is not if the coordinators no longer had the one that was.
   */
  void keepEmptyBefore(long nextSeq, long nextPublicSeq) {
    Use first = latest();
    if (first.contents().mostEntries() > 0) {
      uses.set(0, NEVER_FILLED);
      uses.add(new Use(first.version(), first.contents(), nextSeq, nextPublicSeq));
    }
  }

  /** Drops the versions that only earlier events were saved under. */
  void expireBefore(long seq) {
    int expired = 0;
    while (expired + 1 < uses.size() && uses.get(expired + 1).fromSeq() <= seq) {
      expired++;
    }
    uses.subList(0, expired).clear();
  }

  /** Adds what it reads from. Most versions differ from the last only in their edits. */
  void addSourcesTo(Set<SortedRun> runs, Set<EntryTable> tables) {
    List<Layer> layers = new ArrayList<>();
    Contents last = Contents.EMPTY;
    for (Use use : uses) {
      if (!use.contents().liesWith(last)) {
        last = use.contents();
        layers.addAll(last.layers());
      }
      if (use.lapse() != null) {
        use.lapse().expiries().forEach(some -> tables.add(some.table()));
      }
    }
    if (transfer != null) {
      layers.addAll(transfer.contents().layers());
    }
    for (Layer layer : layers) {
      if (layer instanceof SortedRun run) {
        runs.add(run);
      } else if (layer instanceof Edits edits) {
        tables.add(edits.table());
      }
    }
    expiries.addTablesTo(tables);
  }
}
