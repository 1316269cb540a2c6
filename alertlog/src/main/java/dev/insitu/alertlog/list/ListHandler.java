package dev.insitu.alertlog.list;

import static dev.insitu.alertlog.store.KeyValueStore.Table.STATE;
import static dev.insitu.protocol.list.ListVersions.editedMs;

import dev.insitu.alertlog.catalog.CatalogState;
import dev.insitu.alertlog.handlers.CatalogHandler;
import dev.insitu.alertlog.sites.SiteTable;
import dev.insitu.alertlog.store.CommandRouter;
import dev.insitu.alertlog.store.KeyValueStore;
import dev.insitu.alertlog.store.KeyValueStore.Batch;
import dev.insitu.alertlog.store.Rows;
import dev.insitu.alertlog.store.StateHandler;
import dev.insitu.alertlog.store.StateMap;
import dev.insitu.alertlog.store.StateMaps;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.list.Change;
import dev.insitu.protocol.list.ChangeReader;
import dev.insitu.protocol.proto.BeginListUpload;
import dev.insitu.protocol.proto.CommandBody;
import dev.insitu.protocol.proto.CommitListUpload;
import dev.insitu.protocol.proto.EditList;
import dev.insitu.protocol.proto.ExpireListEntries;
import dev.insitu.protocol.proto.FirstFilling;
import dev.insitu.protocol.proto.ListEntry;
import dev.insitu.protocol.proto.ListHead;
import dev.insitu.protocol.proto.ListHeld;
import dev.insitu.protocol.proto.ListRun;
import dev.insitu.protocol.proto.ListVersion;
import dev.insitu.protocol.proto.StageListPiece;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** Applies the changes of lists. No command's work grows with the size of its list. */
public final class ListHandler implements StateHandler {
  public static final int MOST_LISTS = 100;
  public static final long MOST_ENTRIES = 20_000_000;

  /** So many expired entries go in one version. */
  private static final int EXPIRIES_AT_ONCE = 500;

  private static final byte[] NOTHING = {};

  private final KeyValueStore store;
  private final CatalogState catalog;
  private final CatalogHandler rules;
  private final SiteTable sites;
  private final StateMap<ListHead> heads;
  private final StateMap<ListHeld> holdings;

  private final EntryPasts pasts;
  private boolean changed;
  private volatile long changes;

  public ListHandler(
      KeyValueStore store,
      StateMaps maps,
      CatalogState catalog,
      CatalogHandler rules,
      SiteTable sites) {
    this.sites = sites;
    this.store = store;
    this.catalog = catalog;
    this.rules = rules;
    pasts = new EntryPasts(store);
    heads = maps.ofRows("list head", ListHead.parser());
    holdings = maps.ofRows("list holding", ListHeld.parser());
  }

  @Override
  public void register(CommandRouter router) {
    router.guard(
        new ListGuard(this),
        CommandBody.KindCase.BEGIN_LIST_UPLOAD,
        CommandBody.KindCase.COMMIT_LIST_UPLOAD,
        CommandBody.KindCase.EDIT_LIST);
    router.on(
        CommandBody.KindCase.BEGIN_LIST_UPLOAD,
        (batch, body) -> begin(batch, body.getBeginListUpload()));
    router.on(
        CommandBody.KindCase.STAGE_LIST_PIECE,
        (batch, body) -> stage(batch, body.getStageListPiece()));
    router.on(
        CommandBody.KindCase.COMMIT_LIST_UPLOAD,
        (batch, body) -> commit(batch, body.getCommitListUpload()));
    router.on(CommandBody.KindCase.EDIT_LIST, (batch, body) -> edit(batch, body.getEditList()));
    router.on(
        CommandBody.KindCase.EXPIRE_LIST_ENTRIES,
        (batch, body) -> expireEntries(batch, body.getExpireListEntries()));
    router.on(
        CommandBody.KindCase.NOTE_LISTS_HELD,
        (batch, body) ->
            body.getNoteListsHeld().getHeldList().forEach(held -> noteHeld(batch, held)));
  }

  private void noteHeld(Batch batch, ListHeld held) {
    holdings.put(batch, held.getList() + "/" + held.getSite(), held);
    ListHead head = head(held.getList());
    if (head.hasFirst()
        && sites.siteList().names().stream()
            .allMatch(site -> heldBy(site, head.getName()).getNumber() > 0)) {
      if (!ListRows.isFirst(head, head.getBase().getId())
          && !ListRows.isFirst(head, head.getReplaced().getId())) {
        dropRuns(batch, head.getName(), head.getFirst().getUpload().getId());
      }
      heads.put(batch, head.getName(), head.toBuilder().clearFirst().build());
    }
    emptyAfterAll(batch, head(held.getList()), held.getVersion());
  }

  /**
   * Carries out an emptying that made no version, if it has come after a site's. The list has had
   * no upload since, so all its edits are later and stay on top.
   */
  private void emptyAfterAll(Batch batch, ListHead head, ListVersion held) {
    CommitListUpload emptying = head.getEmptying();
    long editedMs = dateOf(emptying);
    if (head.hasEmptying() && editedMs(held) <= editedMs && isLost(head, held)) {
      ListVersion version =
          uneditedAfter(head, Math.max(emptying.getEmptiedMs(), held.getChangedMs() + 1), editedMs);
      publish(
          batch,
          head.toBuilder().clearEmptying().setBase(emptying.getBase()).setBaseVersion(version),
          version);
    }
  }

  @Override
  public void load() {
    changed = true;
    onEntryWritten();
  }

  @Override
  @SuppressWarnings("NonAtomicVolatileUpdate") // One thread writes.
  public void onEntryWritten() {
    changes += changed ? 1 : 0;
    changed = false;
  }

  // Reading.

  /** It rises after the store has got a new version of any list. */
  public long changes() {
    return changes;
  }

  /** The lists that this log has had a command for. They may be a moment ahead of the store. */
  public Collection<ListHead> heads() {
    return heads.values();
  }

  public ListHead head(String list) {
    return Objects.requireNonNullElseGet(
        heads.get(list), () -> ListHead.newBuilder().setName(list).build());
  }

  /**
   * What a client is told the time is. No version so far has a later date, even if a faster clock
   * has dated it, so that instant orders the client's upload among them.
   */
  public long askingMs(long nowMs) {
    return heads().stream()
        .mapToLong(head -> head.getVersion().getChangedMs())
        .filter(changedMs -> changedMs <= nowMs + Time.CLOCKS_DIFFER_MS)
        .reduce(nowMs, Math::max);
  }

  public ListRows rows(String list) {
    return new ListRows(store, list);
  }

  /** The version that a site last told of. */
  public ListVersion heldBy(String site, String list) {
    ListHeld held = holdings.get(list + "/" + site);
    return held == null ? ListVersion.getDefaultInstance() : held.getVersion();
  }

  /**
   * Whether a site's version holds changes that this log has lost. Only an upload replaces such a
   * version.
   */
  public boolean isLost(ListHead head, ListVersion held) {
    return (!head.hasBaseVersion() || editedMs(held) > editedMs(head.getBaseVersion()))
        && !rows(head.getName()).hasHad(held);
  }

  /** The sites whose version {@link #isLost}. */
  public List<String> holdersOfLostChanges(ListHead head) {
    Map<ListVersion, Boolean> lost = new HashMap<>();
    return sites.siteList().names().stream()
        .filter(site -> lost.computeIfAbsent(heldBy(site, head.getName()), it -> isLost(head, it)))
        .toList();
  }

  /** The expiries of a lost list are logged before its entries, and make no whole version. */
  public boolean isBeingTakenBack(ListHead head) {
    return head.getUpload() != 0 && !holdersOfLostChanges(head).isEmpty();
  }

  public boolean hasRoomFor(String list) {
    return heads.get(list) != null || heads.values().size() < MOST_LISTS;
  }

  // Uploads.

  private void begin(Batch batch, BeginListUpload begin) {
    ListHead head = head(begin.getList());
    if (!hasRoomFor(begin.getList()) || isNeedlessRecovery(begin, head)) {
      return;
    }
    if (begin.getUpload() == 0) {
      heads.put(batch, head.getName(), head);
    } else if (head.getUpload() != begin.getUpload()
        && head.getFirst().getUpload().getId() != begin.getUpload()
        && head.getEmptying().getBase().getId() != begin.getUpload()
        && head.getReplaced().getId() != begin.getUpload()
        && head.getBase().getId() != begin.getUpload()) {
      dropRuns(batch, head.getName(), head.getUpload());
      heads.put(
          batch,
          head.getName(),
          head.toBuilder()
              .setUpload(begin.getUpload())
              .setUploadFloor(floorOf(begin, head))
              .build());
    }
  }

  /** A client has begun an upload since the recovery looked, or has even finished one. */
  private boolean isNeedlessRecovery(BeginListUpload begin, ListHead head) {
    return begin.hasRecoversInPlaceOf()
        && (begin.getRecoversInPlaceOf() != head.getUpload()
            || holdersOfLostChanges(head).isEmpty());
  }

  /** The edits below the last upload's floor are gone, so no floor lies before that. */
  private ListVersion floorOf(BeginListUpload begin, ListHead head) {
    if (!begin.hasFloor() || !ordersByRequest()) {
      return head.getVersion();
    }
    ListVersion lowest = head.getBase().getFloor();
    return begin.getFloor().getNumber() > lowest.getNumber() ? begin.getFloor() : lowest;
  }

  private void stage(Batch batch, StageListPiece piece) {
    if (head(piece.getList()).getUpload() != (piece.getRun() & ~1L)) {
      return;
    }
    ListRows rows = rows(piece.getList());
    byte[] bytes = piece.getChanges().toByteArray();
    batch.put(STATE, rows.pieceKey(piece.getRun(), piece.getNumber()), bytes);
    ChangeReader reader = new ChangeReader(bytes);
    reader.seek(ListRows.afterAll(), 1);
    batch.put(
        STATE, rows.indexKey(piece.getRun(), reader.change().entry()), Rows.of(piece.getNumber()));
  }

  /**
   * The edits that were made during the upload stay on top of it. An expiry that was set before the
   * upload is one of those that it drops, so an uploaded entry that has expired meanwhile returns.
   * So is whatever a restore or a recovery has brought back meanwhile.
   */
  private void commit(Batch batch, CommitListUpload commit) {
    ListHead head = head(commit.getList());
    if (head.getUpload() != commit.getBase().getId()) {
      return;
    }
    ListHead.Builder next = head.toBuilder().clearUpload().clearUploadFloor();
    if (commit.getBase().getChanges() == 0 && !isFilled(head.getName())) {
      boolean isKept = commit.hasEmptiedMs() && dateOf(commit) >= dateOf(head.getEmptying());
      dropRuns(batch, head.getName(), (isKept ? head.getEmptying() : commit).getBase().getId());
      heads.put(batch, head.getName(), (isKept ? next.setEmptying(commit) : next).build());
      return;
    }
    dropRuns(batch, head.getName(), head.getEmptying().getBase().getId());
    next.clearEmptying();
    ListRows rows = rows(head.getName());
    ListVersion floor = head.getUploadFloor();
    next.setBase(commit.getBase().toBuilder().setFloor(floor))
        .setSize(commit.getBase().getChanges())
        .setLacksReasons(commit.getLacksReasons())
        .clearDifference();
    if (commit.hasDifference()) {
      next.setDifference(commit.getDifference().toBuilder().setDifference(true).setFloor(floor));
    }
    boolean dropsRestored = level().allows(FeatureLevel.V14);
    rows.scanFeed(
        floor.getNumber(),
        edit -> {
          Optional<Change> own = rows.find(commit.getBase(), edit.getTextBytes().toByteArray());
          boolean uploaded = own.isPresent();
          // A recovery logs its own entries' expiries before its commit.
          boolean isOwn = uploaded && commit.getLacksReasons();
          // Those that give way stay edits, since the upload's difference may lack their entries.
          if (dropsRestored && !isOwn && rows.isRestored(edit)) {
            write(
                batch,
                rows,
                own.orElse(Change.of(edit.getText(), false))
                    .toEdit()
                    .setVersion(edit.getVersion())
                    .build());
          } else if (uploaded
              && edit.getExpiryOf() > 0
              && edit.getExpiryOf() <= floor.getNumber()) {
            write(batch, rows, edit.toBuilder().setPresent(true).clearExpiryOf().build());
          } else {
            next.setSize(next.getSize() + (edit.getPresent() ? 1 : 0) - (uploaded ? 1 : 0));
          }
          return true;
        });
    retireBase(batch, head, next);
    batch.deleteRange(
        STATE, rows.feedKey(0, NOTHING), rows.feedKey(floor.getNumber() + 1, NOTHING));
    batch.deleteRange(STATE, rows.versionKey(-1), rows.versionKey(floor.getNumber()));
    if (floor.equals(head.getVersion())) {
      batch.deleteRange(STATE, rows.editKey(NOTHING), rows.editKey(ListRows.afterAll()));
      batch.deleteRange(
          STATE, rows.expiryKey(Long.MIN_VALUE, NOTHING), rows.expiryKey(Long.MAX_VALUE, NOTHING));
      next.clearNextExpiryMs();
    }
    ListVersion version =
        commit.hasEditedMs()
            ? uneditedAfter(head, commit.getAtMs(), commit.getEditedMs())
            : versionAfter(head, commit.getAtMs());
    publish(
        batch,
        next.setBaseVersion(version),
        version,
        FirstFilling.newBuilder().setUpload(next.getBase()));
  }

  /** If rules act on the list, its old upload stays until the next, for {@link EntryPasts}. */
  private void retireBase(Batch batch, ListHead head, ListHead.Builder next) {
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
    return catalog.ruleSet().named().values().stream()
        .flatMap(rule -> rule.running().stream())
        .flatMap(version -> version.rule().action().stream())
        .anyMatch(action -> action.list().equals(list));
  }

  /** A restore's emptying has the date of the change that it brings back. */
  private static long dateOf(CommitListUpload emptying) {
    return emptying.hasEditedMs() ? emptying.getEditedMs() : emptying.getEmptiedMs();
  }

  /** Drops an upload's whole list and its difference. */
  private void dropRuns(Batch batch, String list, long upload) {
    if (upload != 0) {
      ListRows rows = rows(list);
      batch.deleteRange(STATE, rows.pieceKey(upload), rows.pieceKey(upload + 2));
      batch.deleteRange(STATE, rows.indexKey(upload, NOTHING), rows.indexKey(upload + 2, NOTHING));
    }
  }

  // Edits.

  private void edit(Batch batch, EditList edit) {
    if (edit.getSeveralCount() > 0) {
      editSeveral(batch, edit);
      return;
    }
    ListHead head = head(edit.getList());
    ListEntry wanted = edit.getEntry();
    Optional<ListEntry> old = rows(head.getName()).find(head, wanted.getText());
    boolean same =
        old.map(entry -> entry.toBuilder().clearVersion().build().equals(wanted))
            .orElse(!wanted.getPresent());
    boolean renews = edit.getRenews() && ordersByRequest();
    if ((same && !renews)
        || (edit.hasOnlyDuring() && edit.getOnlyDuring() != head.getUpload())
        || (edit.hasOnlyOver()
            && old.filter(it -> it.getVersion().getNumber() == edit.getOnlyOver()).isEmpty())
        || (edit.hasOnlyOver() && level().allows(FeatureLevel.V14) && isBeingTakenBack(head))
        || !hasRoomFor(head.getName())
        || (old.isEmpty() && head.getSize() >= MOST_ENTRIES)) {
      return;
    }
    ListVersion version =
        edit.getRestores()
            ? uneditedAfter(head, edit.getAtMs(), 0)
            : versionAfter(head, edit.getAtMs());
    ListHead.Builder next = head.toBuilder();
    change(batch, next, wanted.toBuilder().setVersion(version), old.isPresent(), edit.getAtMs());
    publish(batch, next, version, FirstFilling.newBuilder().setEdit(wanted));
  }

  /** {@link ListGuard} has found room for them. */
  private void editSeveral(Batch batch, EditList edit) {
    ListHead head = head(edit.getList());
    ListHead.Builder next = head.toBuilder();
    ListVersion version = versionAfter(head, edit.getAtMs());
    FirstFilling.Builder first = FirstFilling.newBuilder();
    for (ListEntry wanted : edit.getSeveralList()) {
      boolean wasListed = rows(head.getName()).find(head, wanted.getText()).isPresent();
      if (wanted.getPresent() || wasListed) {
        change(batch, next, wanted.toBuilder().setVersion(version), wasListed, edit.getAtMs());
        first.addSeveral(wanted);
      }
    }
    if (first.getSeveralCount() > 0) {
      publish(batch, next, version, first);
    }
  }

  /** Adds an entry that holds only for later events, so an unfilled list is first filled empty. */
  void addLater(Batch batch, String list, ListEntry entry, boolean wasListed, long atMs) {
    if (!isFilled(list)) {
      publish(
          batch, head(list).toBuilder(), versionAfter(head(list), atMs), FirstFilling.newBuilder());
    }
    ListHead.Builder next = head(list).toBuilder();
    ListVersion version = versionAfter(head(list), atMs);
    change(batch, next, entry.toBuilder().setVersion(version), wasListed, atMs);
    publish(batch, next, version);
  }

  private void change(
      Batch batch, ListHead.Builder head, ListEntry.Builder entry, boolean wasListed, long atMs) {
    write(batch, rows(head.getName()), entry.build());
    head.setSize(head.getSize() + (entry.getPresent() ? 1 : 0) - (wasListed ? 1 : 0));
    if (entry.hasExpiresMs()
        && (!head.hasNextExpiryMs() || entry.getExpiresMs() < head.getNextExpiryMs())) {
      head.setNextExpiryMs(entry.getExpiresMs());
    }
    if (!entry.getPresent() && level().allows(FeatureLevel.V15)) {
      pasts.noteRemoved(batch, head.getName(), entry.getText(), atMs);
    } else if (entry.getRule().isEmpty() && level().allows(FeatureLevel.V15)) {
      long removedMs = pasts.removedMs(head.build(), entry.getText(), wasListed);
      long version = entry.getVersion().getNumber();
      pasts.noteAdded(batch, head.getName(), entry.getText(), version, removedMs);
    }
  }

  EntryPasts pasts() {
    return pasts;
  }

  private void expireEntries(Batch batch, ExpireListEntries expire) {
    ListHead head = head(expire.getList());
    ListRows rows = rows(head.getName());
    ListHead.Builder next = head.toBuilder().clearNextExpiryMs();
    ListVersion version = uneditedAfter(head, expire.getAtMs(), 0);
    List<ListEntry> expiring = rows.expiring(EXPIRIES_AT_ONCE + 1);
    for (int i = 0; i < expiring.size() && !next.hasNextExpiryMs(); i++) {
      ListEntry entry = expiring.get(i);
      if (i == EXPIRIES_AT_ONCE || entry.getExpiresMs() > expire.getAtMs()) {
        next.setNextExpiryMs(entry.getExpiresMs());
      } else if (ListRows.counts(head, entry)) {
        write(
            batch,
            rows,
            ListEntry.newBuilder()
                .setText(entry.getText())
                .setVersion(version)
                .setExpiryOf(ordersByRequest() ? entry.getVersion().getNumber() : 0)
                .build());
        next.setSize(next.getSize() - 1);
        pasts.noteExpired(batch, head.getName(), entry.getText());
      } else {
        batch.delete(
            STATE, rows.expiryKey(entry.getExpiresMs(), entry.getTextBytes().toByteArray()));
      }
    }
    if (next.getSize() < head.getSize()) {
      publish(batch, next, version);
    } else if (head.hasNextExpiryMs()) {
      heads.put(batch, head.getName(), next.build());
    }
  }

  /** Replaces the last edit of an entry, under each of its keys. */
  private static void write(Batch batch, ListRows rows, ListEntry edit) {
    byte[] entry = edit.getTextBytes().toByteArray();
    ListEntry old = rows.editRow(entry);
    if (old != null) {
      batch.delete(STATE, rows.feedKey(old.getVersion().getNumber(), entry));
      batch.delete(STATE, rows.expiryKey(old.getExpiresMs(), entry));
    }
    byte[] row = edit.toByteArray();
    batch.put(STATE, rows.editKey(entry), row);
    batch.put(STATE, rows.feedKey(edit.getVersion().getNumber(), entry), row);
    if (edit.hasExpiresMs()) {
      batch.put(STATE, rows.expiryKey(edit.getExpiresMs(), entry), row);
    }
  }

  private static ListVersion versionAfter(ListHead head, long atMs) {
    ListVersion last = head.getVersion();
    return ListVersion.newBuilder()
        .setNumber(last.getNumber() + 1)
        .setChangedMs(last.getNumber() == 0 ? atMs : Math.max(atMs, last.getChangedMs() + 1))
        .build();
  }

  /** A version that no user has made. It may bring back changes up to {@code editedMs}. */
  private ListVersion uneditedAfter(ListHead head, long atMs, long editedMs) {
    ListVersion next = versionAfter(head, atMs);
    return level().allows(FeatureLevel.V12)
        ? next.toBuilder().setEditedMs(Math.max(editedMs, editedMs(head.getVersion()))).build()
        : next;
  }

  private void publish(
      Batch batch, ListHead.Builder head, ListVersion version, FirstFilling.Builder ifFirst) {
    if (!isFilled(head.getName()) && level().allows(FeatureLevel.V12)) {
      head.setFirst(ifFirst.setVersion(version));
    }
    publish(batch, head, version);
  }

  private void publish(Batch batch, ListHead.Builder head, ListVersion version) {
    String list = head.getName();
    if (head.getExpiriesSentFrom() == 0 && level().allows(FeatureLevel.V12)) {
      head.setExpiriesSentFrom(version.getNumber());
    }
    if (!isFilled(list) && level().allows(FeatureLevel.V15)) {
      head.setFilledMs(version.getChangedMs());
    }
    heads.put(batch, list, head.setVersion(version).build());
    batch.put(STATE, rows(list).versionKey(version.getNumber()), version.toByteArray());
    if (!isFilled(list)) {
      rules.change(batch, book -> book.noteFilled(list));
    }
    changed = true;
  }

  private boolean ordersByRequest() {
    return level().allows(FeatureLevel.V12);
  }

  public FeatureLevel level() {
    return catalog.ruleSet().catalog().level();
  }

  boolean isFilled(String list) {
    return catalog.rulebook().catalog().extras().getFilledListsList().contains(list);
  }
}
