package dev.insitu.coordinator.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.insitu.alertlog.list.ListHandler;
import dev.insitu.alertlog.list.ListRows;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.list.Change;
import dev.insitu.protocol.list.ChangeWriter;
import dev.insitu.protocol.proto.ListEdits;
import dev.insitu.protocol.proto.ListEntry;
import dev.insitu.protocol.proto.ListExpiries;
import dev.insitu.protocol.proto.ListHead;
import dev.insitu.protocol.proto.ListHolding;
import dev.insitu.protocol.proto.ListPiece;
import dev.insitu.protocol.proto.ListRun;
import dev.insitu.protocol.proto.ListUpdate;
import dev.insitu.protocol.proto.ListVersion;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Brings one site's copy of one list up to date. It goes by what the site last said, so any gateway
 * can take it over.
 */
final class ListTransfer {
  // Without an acknowledgement, it sends again after a time that doubles from the first of these to
  // the second.
  private static final long FIRST_PATIENCE_MS = 1_000;
  private static final long LAST_PATIENCE_MS = 16_000;

  /** An update with so many of the longest entries takes 34 kB. */
  private static final int EXPIRIES_AT_ONCE = 128;

  /**
   * A site is brought up to date at most once in each such period. While rules keep adding entries,
   * those share an update's headers, and all sites need the same update. An entry is due at a site
   * a second after its alert is, and the line and the site's log need the rest of that.
   */
  private static final long EDITS_EVERY_MS = 750;

  private static final int NOTES_A_READ = 1_000;

  private static final int FEW_EDITS_BYTES = 1_200;

  /** Names the edits that bring any site from one version to another. */
  record Span(String list, long run, ListVersion from, ListVersion to) {}

  private record Sent(long atMs, int bytes, boolean areFewEdits) {}

  private final ListHandler lists;
  private ListHolding holding;
  private final SiteWindow window;

  /** What has lately been read for any of the gateway's sites. */
  private final Map<Span, ListEdits> recent;

  /** The unacknowledged updates, the oldest first. */
  private final ArrayDeque<Sent> sent = new ArrayDeque<>();

  private long sentRun;
  private int nextPiece;

  // The last two periods in which the site was brought up to date by edits.
  private long editedPeriod = Long.MIN_VALUE;
  private long earlierPeriod = Long.MIN_VALUE;

  private long patienceMs = FIRST_PATIENCE_MS;

  ListTransfer(
      ListHandler lists, ListHolding holding, SiteWindow window, Map<Span, ListEdits> recent) {
    this.recent = recent;
    this.window = window;
    this.lists = lists;
    this.holding = holding;
  }

  ListVersion held() {
    return holding.getHeld();
  }

  void onAcknowledged(ListHolding later, long nowMs) {
    if (later.equals(holding)) {
      return;
    }
    int count =
        later.getRun() == holding.getRun()
            ? Math.max(1, later.getPieces() - holding.getPieces())
            : 1;
    for (; count > 0 && !sent.isEmpty(); count--) {
      Sent oldest = sent.remove();
      long roundTripMs = nowMs - oldest.atMs();
      window.onAcknowledged(oldest.bytes(), roundTripMs);
      patienceMs = Math.min(LAST_PATIENCE_MS, Math.max(FIRST_PATIENCE_MS, 4 * roundTripMs));
    }
    holding = later;
  }

  /** Whether edits keep coming, so that what the site holds now will soon be out of date. */
  boolean isTrickling(long nowMs) {
    long period = Math.floorDiv(nowMs, EDITS_EVERY_MS);
    return period >= editedPeriod && period - 2 <= earlierPeriod;
  }

  /** Whether it holds a part of the window, or the site lacks a version that it can be given. */
  boolean hasWork() {
    ListHead head = lists.head(holding.getList());
    return !sent.isEmpty()
        || lacksExpiries(head)
        || (!head.getVersion().equals(held())
            && head.getVersion().getNumber() > 0
            && !lists.isLost(head, held()));
  }

  /**
   * The next update to send now, if any. Without {@code bulk}, that is no piece of a run but its
   * first.
   */
  @Nullable ListUpdate next(boolean bulk, long nowMs) {
    // A few edits may go as a datagram, whose loss only the repeat shows.
    if (!sent.isEmpty()
        && Math.abs(nowMs - sent.element().atMs())
            > (sent.element().areFewEdits() ? patienceMs / 2 : patienceMs)) {
      editedPeriod = Long.MIN_VALUE;
      patienceMs = Math.min(LAST_PATIENCE_MS, 2 * patienceMs);
      giveUp();
    }
    long period = Math.floorDiv(nowMs, EDITS_EVERY_MS);
    if (period == editedPeriod
        || !window.hasRoom()
        || (!sent.isEmpty() && (sentRun == 0 || !bulk))) {
      return null;
    }
    ListRows rows = lists.rows(holding.getList());
    ListHead head = rows.head();
    if ((head.getVersion().equals(held()) && !(lacksExpiries(head) && bulk))
        || head.getVersion().getNumber() == 0
        || lists.isBeingTakenBack(head)) {
      return null;
    }
    try {
      ListRun run = runFor(rows, head);
      int pieces = holding.getRun() == run.getId() ? holding.getPieces() : 0;
      ListUpdate.Builder update =
          lacksExpiries(head)
              ? sent.isEmpty() ? expiries(rows, head) : null
              : pieces < run.getPieces()
                  ? piece(rows, run, pieces, bulk)
                  : sent.isEmpty() ? edits(rows, head, run) : null;
      if (update == null) {
        return null;
      }
      if (update.hasEdits()
          && !update.getEdits().getComplete()
          && lists.level().allows(FeatureLevel.V16)) {
        update.getEditsBuilder().setProvisional(true);
      }
      int bytes =
          update.getPiece().getChanges().size()
              + update.getEdits().getChanges().size()
              + update.getExpiries().getSerializedSize();
      if (update.getEdits().getComplete() && run.getId() == 0 && held().getNumber() > 0) {
        earlierPeriod = editedPeriod;
        editedPeriod = period;
      }
      sent.add(new Sent(nowMs, bytes, update.hasEdits() && bytes < FEW_EDITS_BYTES));
      window.onSent(bytes);
      return update.setList(holding.getList()).build();
    } catch (ListRows.Replaced meanwhile) {
      return null;
    }
  }

  private void giveUp() {
    sent.forEach(update -> window.onGivenUp(update.bytes()));
    sent.clear();
  }

  /**
   * The run that the site needs first. It is the default, which has no pieces, if edits are enough.
   */
  private ListRun runFor(ListRows rows, ListHead head) {
    if (lacksFirst(head)) {
      return head.getFirst().getUpload();
    }
    boolean known = rows.hasHad(held());
    if (known && held().getNumber() >= head.getBaseVersion().getNumber()) {
      return ListRun.getDefaultInstance();
    }
    return known
            && head.hasDifference()
            && held().getNumber() >= Math.max(1, head.getDifference().getFloor().getNumber())
        ? head.getDifference()
        : head.getBase();
  }

  private boolean lacksFirst(ListHead head) {
    return head.hasFirst() && held().getNumber() == 0;
  }

  private ListUpdate.@Nullable Builder piece(
      ListRows rows, ListRun run, int received, boolean bulk) {
    if (sent.isEmpty() || sentRun != run.getId()) {
      giveUp();
      sentRun = run.getId();
      nextPiece = received;
    }
    if (nextPiece >= run.getPieces() || (nextPiece > 0 && !bulk)) {
      return null;
    }
    int number = nextPiece++;
    ListPiece.Builder piece =
        ListPiece.newBuilder()
            .setNumber(number)
            .setLast(nextPiece == run.getPieces())
            .setChanges(ByteString.copyFrom(rows.piece(run.getId(), number)));
    return ListUpdate.newBuilder()
        .setPiece(
            number == 0
                ? piece.setRun(run).setAfter(held())
                : piece.setRun(ListRun.newBuilder().setId(run.getId())));
  }

  /**
   * The feed has only the last edit of each entry, so the site has a whole version only at its end.
   */
  private ListUpdate.@Nullable Builder edits(ListRows rows, ListHead head, ListRun run) {
    ListVersion start = run.getId() == 0 ? held() : run.getFloor();
    ListVersion through = holding.getThrough();
    boolean resumes =
        holding.getRun() == run.getId()
            && (!through.getNotedThrough().isEmpty()
                || (through.getNumber() > start.getNumber() && rows.hasHad(through)));
    ListVersion from = resumes ? through : start;
    ListEdits.Builder edits =
        ListEdits.newBuilder().setRun(run.getId()).setFrom(from).setTo(from).setComplete(true);
    ChangeWriter changes = new ChangeWriter();
    if (from.getNumber() == start.getNumber() && addUploaded(rows, run, changes, edits)) {
      sentRun = 0;
      return wasReplaced(rows, head)
          ? null
          : ListUpdate.newBuilder().setEdits(edits.setChanges(changes.toBytes()));
    }
    if (lacksFirst(head)) {
      if (head.getFirst().hasEdit()) {
        add(head.getFirst().getEdit(), changes, edits);
      }
      head.getFirst().getSeveralList().forEach(entry -> add(entry, changes, edits));
      edits.setAllExpiries(true);
      return ListUpdate.newBuilder()
          .setEdits(edits.setTo(head.getFirst().getVersion()).setChanges(changes.toBytes()));
    }
    sentRun = 0;
    Span span = new Span(head.getName(), run.getId(), from, head.getVersion());
    if (recent.containsKey(span)) {
      return ListUpdate.newBuilder().setEdits(recent.get(span));
    }
    rows.scanFeed(
        from.getNumber(),
        edit -> {
          if (changes.size() >= ChangeWriter.PIECE_BYTES
              && !edit.getVersion().equals(edits.getTo())) {
            edits.setComplete(false);
            return false;
          }
          add(edit, changes, edits);
          edits.setTo(edit.getVersion());
          return true;
        });
    if (edits.getComplete() && head.getVersion().getNumber() > edits.getTo().getNumber()) {
      edits.setTo(head.getVersion());
    }
    if (edits.getComplete() && head.getExpiriesSentFrom() > 0) {
      // A run's expiries come as edits, and the site has got those at this level.
      edits.setAllExpiries(
          run.getId() != 0 && head.getBaseVersion().getNumber() >= head.getExpiriesSentFrom());
    }
    if (wasReplaced(rows, head)) {
      return null;
    }
    recent.put(span, edits.setChanges(changes.toBytes()).build());
    return ListUpdate.newBuilder().setEdits(recent.get(span));
  }

  /** An upload that was committed during a scan has taken rows away. */
  private static boolean wasReplaced(ListRows rows, ListHead head) {
    return !rows.head().getBase().equals(head.getBase());
  }

  /**
   * The expiries that have come with an upload go on top of its run before any edit does, so the
   * site never uses the entries without them. Returns false once the site has them all.
   */
  private boolean addUploaded(
      ListRows rows, ListRun run, ChangeWriter changes, ListEdits.Builder edits) {
    int[] read = {0};
    rows.scanNotes(
        run,
        edits.getFrom().getNotedThroughBytes().toByteArray(),
        entry -> {
          if (entry.hasExpiresMs()) {
            add(entry, changes, edits);
          }
          edits.setComplete(false).getToBuilder().setNotedThrough(entry.getText());
          return ++read[0] < NOTES_A_READ && changes.size() < ChangeWriter.PIECE_BYTES;
        });
    return read[0] > 0;
  }

  private boolean lacksExpiries(ListHead head) {
    return holding.hasLacksExpiriesAfter()
        && head.getVersion().equals(held())
        && lists.level().allows(FeatureLevel.V15);
  }

  /** Sites were sent no expiry before level 12, and kept only 100,000 before level 15. */
  private ListUpdate.Builder expiries(ListRows rows, ListHead head) {
    String after = holding.getLacksExpiriesAfter();
    List<ListEntry> next = rows.annotatedAfter(head, after.getBytes(UTF_8), EXPIRIES_AT_ONCE);
    ListExpiries.Builder more =
        ListExpiries.newBuilder()
            .setVersion(held())
            .setAfter(after)
            .setLast(next.size() < EXPIRIES_AT_ONCE);
    for (ListEntry entry : next) {
      more.setThrough(entry.getText());
      if (entry.hasExpiresMs()) {
        more.putExpiries(entry.getText(), entry.getExpiresMs());
      }
    }
    sentRun = 0;
    return ListUpdate.newBuilder().setExpiries(more);
  }

  private void add(ListEntry edit, ChangeWriter changes, ListEdits.Builder edits) {
    changes.add(Change.of(edit));
    if (edit.hasExpiresMs()) {
      edits.putExpiries(edit.getText(), edit.getExpiresMs());
    }
  }
}
