package dev.insitu.alertlog.list;

import static dev.insitu.alertlog.store.KeyValueStore.Table.STATE;
import static dev.insitu.protocol.list.ListVersions.editedMs;

import dev.insitu.alertlog.catalog.CatalogState;
import dev.insitu.alertlog.store.KeyValueStore.Batch;
import dev.insitu.alertlog.store.Rows;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.list.Change;
import dev.insitu.protocol.list.ChangeReader;
import dev.insitu.protocol.list.ListCommands;
import dev.insitu.protocol.proto.BeginListUpload;
import dev.insitu.protocol.proto.CommitListUpload;
import dev.insitu.protocol.proto.EntryPast;
import dev.insitu.protocol.proto.FirstFilling;
import dev.insitu.protocol.proto.ListEntry;
import dev.insitu.protocol.proto.ListHead;
import dev.insitu.protocol.proto.ListRun;
import dev.insitu.protocol.proto.ListVersion;
import dev.insitu.protocol.proto.StageListPiece;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Applies the commands of uploads. Their rows change nothing until the last one commits them. */
final class Uploads {
  /** A version reaches a site in one piece, which must not hold up its line. */
  private static final int ON_TOP_AT_ONCE = 500;

  private static final byte[] NOTHING = {};

  private final ListHandler lists;
  private final CatalogState catalog;

  Uploads(ListHandler lists, CatalogState catalog) {
    this.lists = lists;
    this.catalog = catalog;
  }

  void begin(Batch batch, BeginListUpload begin) {
    ListHead head = lists.head(begin.getList());
    if (!lists.hasRoomFor(begin.getList()) || isNeedlessRecovery(begin, head)) {
      return;
    }
    if (begin.getUpload() == 0) {
      lists.put(batch, head.toBuilder());
    } else if (head.getUpload() != begin.getUpload()
        && head.getFirst().getUpload().getId() != begin.getUpload()
        && head.getEmptying().getBase().getId() != begin.getUpload()
        && head.getReplaced().getId() != begin.getUpload()
        && head.getBase().getId() != begin.getUpload()) {
      dropRuns(batch, head.getName(), head.getUpload());
      if (head.getUpload() != 0) {
        lists.rows(head.getName()).dropRun(batch, ListCommands.leftOutRun(head.getUpload()));
      }
      lists.put(
          batch,
          head.toBuilder().setUpload(begin.getUpload()).setUploadFloor(floorOf(begin, head)));
    }
  }

  /** A client has begun an upload since the recovery looked, or has even finished one. */
  private boolean isNeedlessRecovery(BeginListUpload begin, ListHead head) {
    return begin.hasRecoversInPlaceOf()
        && (begin.getRecoversInPlaceOf() != head.getUpload()
            || lists.holdersOfLostChanges(head).isEmpty());
  }

  /** The edits below the last upload's floor are gone, so no floor lies before that. */
  private ListVersion floorOf(BeginListUpload begin, ListHead head) {
    if (!begin.hasFloor() || !lists.ordersByRequest()) {
      return head.getVersion();
    }
    ListVersion lowest = head.getBase().getFloor();
    return begin.getFloor().getNumber() > lowest.getNumber() ? begin.getFloor() : lowest;
  }

  void stage(Batch batch, StageListPiece piece) {
    if (lists.head(piece.getList()).getUpload() != ListCommands.uploadOf(piece.getRun())) {
      return;
    }
    ListRows rows = lists.rows(piece.getList());
    if (piece.getAnnotatedCount() > 0) {
      piece.getAnnotatedList().forEach(entry -> rows.writeNote(batch, piece.getRun(), entry));
      return;
    }
    byte[] bytes = piece.getChanges().toByteArray();
    batch.put(STATE, rows.pieceKey(piece.getRun(), piece.getNumber()), bytes);
    ChangeReader reader = new ChangeReader(bytes);
    reader.seek(ListRows.afterAll(), 1);
    batch.put(
        STATE, rows.indexKey(piece.getRun(), reader.change().entry()), Rows.of(piece.getNumber()));
  }

  void commit(Batch batch, CommitListUpload commit) {
    ListHead head = lists.head(commit.getList());
    if (head.getUpload() != commit.getBase().getId()) {
      return;
    }
    ListHead.Builder next = head.toBuilder().clearUpload().clearUploadFloor();
    if (commit.getBase().getChanges() == 0
        && !lists.isFilled(head.getName())
        && !commit.getFills()) {
      boolean isKept = commit.hasEmptiedMs() && dateOf(commit) >= dateOf(head.getEmptying());
      dropRuns(batch, head.getName(), (isKept ? head.getEmptying() : commit).getBase().getId());
      lists.put(batch, isKept ? next.setEmptying(commit) : next);
      return;
    }
    dropRuns(batch, head.getName(), head.getEmptying().getBase().getId());
    next.clearEmptying();
    ListRows rows = lists.rows(head.getName());
    ListVersion floor = head.getUploadFloor();
    next.setBase(commit.getBase().toBuilder().setFloor(floor))
        .setSize(commit.getBase().getChanges())
        .setLacksReasons(commit.getLacksReasons())
        .clearDifference();
    if (commit.hasDifference()) {
      next.setDifference(
          commit.getDifference().toBuilder()
              .setDifference(true)
              .setFloor(floor)
              .setAnnotated(commit.getBase().getAnnotated()));
    }
    List<ListEntry> onTop = List.of();
    // A recovery that began before level 16 has logged its expiries as edits.
    if (lists.keepsOrder() && (commit.hasAskedMs() || !commit.getLacksReasons())) {
      onTop = judgeLaterChanges(batch, head, commit, next);
    } else {
      keepLaterEdits(batch, head, commit, next);
    }
    if (lists.keepsOrder()) {
      keepLeftOut(batch, head, commit, next);
      next.clearBroughtBackMs();
      if (commit.hasEditedMs()) {
        next.setBroughtBackMs(commit.getEditedMs());
      }
    } else {
      keepReplaced(batch, head, next);
    }
    dropEditsUnder(batch, head, next);
    rows.dueIn(commit.getBase(), 1).forEach(first -> ListHandler.noteExpiry(next, first));
    ListVersion version =
        commit.hasEditedMs()
            ? lists.uneditedAfter(head, commit.getAtMs(), commit.getEditedMs())
            : ListHandler.versionAfter(head, commit.getAtMs());
    lists.publish(
        batch,
        next.setBaseVersion(version),
        version,
        FirstFilling.newBuilder().setUpload(next.getBase()));
    writeOnTop(batch, head.getName(), onTop, commit.getAtMs());
  }

  /** Returns the edits that make the list what {@link ListOrder} gives, and counts its size. */
  private List<ListEntry> judgeLaterChanges(
      Batch batch, ListHead head, CommitListUpload commit, ListHead.Builder next) {
    ListRows rows = lists.rows(head.getName());
    ListOrder order = new ListOrder(commit, head.getUploadFloor());
    long floor = head.getUploadFloor().getNumber();
    Map<String, @Nullable ListEntry> changed = new LinkedHashMap<>();
    lists
        .pasts()
        .indexedFrom(head, commit.hasEditedMs() ? 0 : floor)
        .forEach(it -> changed.put(it, null));
    rows.scanFeed(
        floor,
        edit -> {
          changed.put(edit.getText(), edit);
          return true;
        });
    lists.pasts().dropIndexBefore(batch, head, floor);
    List<ListEntry> onTop = new ArrayList<>();
    changed.forEach(
        (text, edit) -> {
          ListEntry filed = rows.filed(commit.getBase(), text);
          EntryPast past = lists.pasts().of(head, text);
          ListOrder.Judged judged = order.judge(filed, edit, past);
          if (past.hasIndexedIn() || !judged.past().equals(past)) {
            lists.pasts().noteJudged(batch, head.getName(), text, judged.past(), floor);
          }
          ListEntry entry = judged.entry();
          next.setSize(
              next.getSize() + (entry.getPresent() ? 1 : 0) - (filed.getPresent() ? 1 : 0));
          // An edit that gives way stays an edit, since the upload's difference may lack its entry.
          if (!entry.equals(edit == null ? filed : ListOrder.undated(edit))) {
            onTop.add(entry);
          }
        });
    return onTop;
  }

  /** They get versions of their own, since a first filling is sent to the sites without edits. */
  private void writeOnTop(Batch batch, String list, List<ListEntry> entries, long atMs) {
    for (int from = 0; from < entries.size(); from += ON_TOP_AT_ONCE) {
      ListHead.Builder next = lists.head(list).toBuilder();
      ListVersion version = lists.uneditedAfter(lists.head(list), atMs, 0);
      for (ListEntry entry :
          entries.subList(from, Math.min(entries.size(), from + ON_TOP_AT_ONCE))) {
        lists.rows(list).write(batch, entry.toBuilder().setVersion(version).build());
        ListHandler.noteExpiry(next, entry);
      }
      lists.publish(batch, next, version);
    }
  }

  private void dropEditsUnder(Batch batch, ListHead head, ListHead.Builder next) {
    ListRows rows = lists.rows(head.getName());
    ListVersion floor = head.getUploadFloor();
    batch.deleteRange(
        STATE, rows.feedKey(0, NOTHING), rows.feedKey(floor.getNumber() + 1, NOTHING));
    batch.deleteRange(STATE, rows.versionKey(-1), rows.versionKey(floor.getNumber()));
    if (floor.equals(head.getVersion())) {
      batch.deleteRange(STATE, rows.editKey(NOTHING), rows.editKey(ListRows.afterAll()));
      batch.deleteRange(
          STATE, rows.expiryKey(Long.MIN_VALUE, NOTHING), rows.expiryKey(Long.MAX_VALUE, NOTHING));
      next.clearNextExpiryMs();
    }
  }

  /** Of the list's old uploads, only what each has removed is kept. */
  private void keepLeftOut(
      Batch batch, ListHead head, CommitListUpload commit, ListHead.Builder next) {
    long removedMs = ListOrder.placeMs(commit);
    if (!head.getKeepsLeftOut() && head.getBaseVersion().getNumber() > 1) {
      next.setUnknownRemovalsUntilMs(head.getBaseVersion().getChangedMs());
    }
    if (commit.hasLeftOut()) {
      lists.leftOut(head.getName()).add(batch, next, commit.getLeftOut(), removedMs);
    } else if (head.hasBase() || head.getUploadFloor().getNumber() > 0) {
      next.setUnknownRemovalsUntilMs(Math.max(next.getUnknownRemovalsUntilMs(), removedMs));
    }
    next.setKeepsLeftOut(true).clearReplaced().clearReplacedMadeMs();
    dropUnlessFirst(batch, head, head.getReplaced());
    dropUnlessFirst(batch, head, head.getBase());
  }

  /**
   * Before level 16, each edit since the floor stays on top as it is, but for an expiry that was
   * set before the upload, and for whatever a restore or a recovery has brought back meanwhile.
   */
  private void keepLaterEdits(
      Batch batch, ListHead head, CommitListUpload commit, ListHead.Builder next) {
    ListRows rows = lists.rows(head.getName());
    ListVersion floor = head.getUploadFloor();
    boolean dropsRestored = lists.level().allows(FeatureLevel.V14);
    rows.scanFeed(
        floor.getNumber(),
        edit -> {
          Optional<Change> own = rows.find(commit.getBase(), edit.getTextBytes().toByteArray());
          boolean uploaded = own.isPresent();
          // A recovery logs its own entries' expiries before its commit.
          boolean isOwn = uploaded && commit.getLacksReasons();
          // Those that give way stay edits, since the upload's difference may lack their entries.
          if (dropsRestored && !isOwn && rows.isRestored(edit)) {
            rows.write(
                batch,
                own.orElse(Change.of(edit.getText(), false))
                    .toEdit()
                    .setVersion(edit.getVersion())
                    .build());
          } else if (uploaded
              && edit.getExpiryOf() > 0
              && edit.getExpiryOf() <= floor.getNumber()) {
            rows.write(batch, edit.toBuilder().setPresent(true).clearExpiryOf().build());
          } else {
            next.setSize(next.getSize() + (edit.getPresent() ? 1 : 0) - (uploaded ? 1 : 0));
          }
          return true;
        });
  }

  /**
   * Before level 16, the old upload of a list that rules act on stays until the next, for {@link
   * EntryPasts}.
   */
  private void keepReplaced(Batch batch, ListHead head, ListHead.Builder next) {
    long madeMs = head.getBaseVersion().getChangedMs();
    next.clearReplaced().clearReplacedMadeMs();
    if (head.hasReplaced()) {
      next.setUnknownRemovalsUntilMs(madeMs);
      dropUnlessFirst(batch, head, head.getReplaced());
    }
    if (head.getBase().getChanges() > 0 && isActedOn(head.getName())) {
      next.setReplaced(head.getBase()).setReplacedMadeMs(madeMs);
    } else {
      dropUnlessFirst(batch, head, head.getBase());
    }
  }

  private void dropUnlessFirst(Batch batch, ListHead head, ListRun upload) {
    if (!ListRows.isFirst(head, upload.getId())) {
      dropRuns(batch, head.getName(), upload.getId());
    }
  }

  private boolean isActedOn(String list) {
    return catalog.ruleSet().named().keySet().stream().anyMatch(rule -> lists.addsTo(rule, list));
  }

  /** A restore's emptying has the date of the change that it brings back. */
  private static long dateOf(CommitListUpload emptying) {
    return emptying.hasEditedMs() ? emptying.getEditedMs() : emptying.getEmptiedMs();
  }

  /** Drops an upload's whole list, its reasons and expiries, and its difference. */
  private void dropRuns(Batch batch, String list, long upload) {
    if (upload != 0) {
      ListRows rows = lists.rows(list);
      rows.dropRun(batch, upload);
      rows.dropNotes(batch, upload);
    }
  }

  /** No site needs the first filling any more. */
  void dropFirst(Batch batch, ListHead head) {
    if (!ListRows.isFirst(head, head.getBase().getId())
        && !ListRows.isFirst(head, head.getReplaced().getId())) {
      dropRuns(batch, head.getName(), head.getFirst().getUpload().getId());
    }
    lists.put(batch, head.toBuilder().clearFirst());
  }

  /**
   * Carries out an emptying that made no version, if it has come after a site's. The list has had
   * no upload since, so all its edits are later and stay on top.
   */
  void emptyAfterAll(Batch batch, ListHead head, ListVersion held) {
    CommitListUpload emptying = head.getEmptying();
    long editedMs = dateOf(emptying);
    if (head.hasEmptying() && editedMs(held) <= editedMs && lists.isLost(head, held)) {
      ListVersion version =
          lists.uneditedAfter(
              head, Math.max(emptying.getEmptiedMs(), held.getChangedMs() + 1), editedMs);
      lists.publish(
          batch,
          head.toBuilder().clearEmptying().setBase(emptying.getBase()).setBaseVersion(version),
          version);
    }
  }
}
