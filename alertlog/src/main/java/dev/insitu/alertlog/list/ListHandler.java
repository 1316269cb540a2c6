package dev.insitu.alertlog.list;

import static dev.insitu.alertlog.store.KeyValueStore.Table.STATE;
import static dev.insitu.protocol.list.ListVersions.editedMs;

import dev.insitu.alertlog.catalog.CatalogState;
import dev.insitu.alertlog.handlers.CatalogHandler;
import dev.insitu.alertlog.sites.SiteTable;
import dev.insitu.alertlog.store.CommandRouter;
import dev.insitu.alertlog.store.KeyValueStore;
import dev.insitu.alertlog.store.KeyValueStore.Batch;
import dev.insitu.alertlog.store.StateHandler;
import dev.insitu.alertlog.store.StateMap;
import dev.insitu.alertlog.store.StateMaps;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.list.ListVersions;
import dev.insitu.protocol.proto.CommandBody;
import dev.insitu.protocol.proto.EditList;
import dev.insitu.protocol.proto.ExpireListEntries;
import dev.insitu.protocol.proto.FirstFilling;
import dev.insitu.protocol.proto.ListEntry;
import dev.insitu.protocol.proto.ListEntryOrBuilder;
import dev.insitu.protocol.proto.ListHead;
import dev.insitu.protocol.proto.ListHeld;
import dev.insitu.protocol.proto.ListVersion;
import dev.insitu.protocol.proto.Unlisting;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.LongStream;

/**
 * Applies the changes of lists, in the order that {@link ListOrder} states. No command's work grows
 * with the size of its list.
 */
public final class ListHandler implements StateHandler {
  public static final int MOST_LISTS = 100;
  public static final long MOST_ENTRIES = 20_000_000;

  /** So many expired entries go in one version. */
  private static final int EXPIRIES_AT_ONCE = 500;

  private final KeyValueStore store;
  private final CatalogState catalog;
  private final CatalogHandler rules;
  private final SiteTable sites;
  private final StateMap<ListHead> heads;
  private final StateMap<ListHeld> holdings;

  private final EntryPasts pasts;
  private final Uploads uploads;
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
    uploads = new Uploads(this, catalog);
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
        (batch, body) -> uploads.begin(batch, body.getBeginListUpload()));
    router.on(
        CommandBody.KindCase.STAGE_LIST_PIECE,
        (batch, body) -> uploads.stage(batch, body.getStageListPiece()));
    router.on(
        CommandBody.KindCase.COMMIT_LIST_UPLOAD,
        (batch, body) -> uploads.commit(batch, body.getCommitListUpload()));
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
    if (head(held.getList()).hasFirst()
        && sites.siteList().names().stream()
            .allMatch(site -> heldBy(site, held.getList()).getNumber() > 0)) {
      uploads.dropFirst(batch, head(held.getList()));
    }
    uploads.emptyAfterAll(batch, head(held.getList()), held.getVersion());
  }

  @Override
  public void expire(Batch batch, long horizonMs) {
    for (ListHead head : heads()) {
      if (head.hasFirstLeftOutMs() && head.getFirstLeftOutMs() < horizonMs) {
        put(batch, leftOut(head.getName()).expire(batch, head.toBuilder(), horizonMs));
      }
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
        .flatMapToLong(
            head -> LongStream.of(head.getVersion().getChangedMs(), head.getUnversionedMs()))
        .filter(changedMs -> changedMs <= nowMs + Time.CLOCKS_DIFFER_MS)
        .reduce(nowMs, Math::max);
  }

  /**
   * The floor of an upload whose client saw the list at this instant. From level 16 even a later
   * expiry lies after it, since the changes that make no version are placed by the one they found.
   */
  public ListVersion floorAt(ListHead head, long atMs) {
    return rows(head.getName())
        .versionAt(head, atMs, keepsOrder() ? ListVersion::getChangedMs : ListVersions::editedMs);
  }

  public ListRows rows(String list) {
    return new ListRows(store, list);
  }

  LeftOutEntries leftOut(String list) {
    return new LeftOutEntries(store, rows(list));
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

  /** Whether the rule of this name, as it stands now, adds to the list. */
  boolean addsTo(String rule, String list) {
    return catalog.ruleSet().rule(rule).running().stream()
        .flatMap(version -> version.rule().action().stream())
        .anyMatch(action -> action.list().equals(list));
  }

  public boolean hasRoomFor(String list) {
    return heads.get(list) != null || heads.values().size() < MOST_LISTS;
  }

  // Edits.

  private void edit(Batch batch, EditList edit) {
    if (edit.getSeveralCount() > 0 && edit.getRestores()) {
      giveReasons(batch, edit);
      return;
    } else if (edit.getSeveralCount() > 0) {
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

  /** Each has no effect unless the list still has its entry from the version that it names. */
  private void giveReasons(Batch batch, EditList edit) {
    ListHead head = head(edit.getList());
    ListHead.Builder next = head.toBuilder();
    ListVersion version = uneditedAfter(head, edit.getAtMs(), 0);
    List<ListEntry> unchanged =
        edit.getSeveralList().stream()
            .filter(
                wanted ->
                    rows(head.getName())
                        .find(head, wanted.getText())
                        .filter(old -> old.getVersion().equals(wanted.getVersion()))
                        .isPresent())
            .toList();
    if (!unchanged.isEmpty() && !isBeingTakenBack(head)) {
      unchanged.forEach(
          it -> change(batch, next, it.toBuilder().setVersion(version), true, edit.getAtMs()));
      publish(batch, next, version);
    }
  }

  /** {@link ListGuard} has found room for them. */
  private void editSeveral(Batch batch, EditList edit) {
    ListHead head = head(edit.getList());
    ListHead.Builder next = head.toBuilder();
    ListVersion version = versionAfter(head, edit.getAtMs());
    FirstFilling.Builder first = FirstFilling.newBuilder();
    List<String> lacking = new ArrayList<>();
    for (ListEntry wanted : edit.getSeveralList()) {
      boolean wasListed = rows(head.getName()).find(head, wanted.getText()).isPresent();
      if (wanted.getPresent() || wasListed) {
        change(batch, next, wanted.toBuilder().setVersion(version), wasListed, edit.getAtMs());
        first.addSeveral(wanted);
      } else if (keepsOrder()) {
        lacking.add(wanted.getText());
      }
    }
    if (!lacking.isEmpty()) {
      // The file of an upload that is on its way may have them.
      Unlisting unlisting =
          Unlisting.newBuilder()
              .setVersion((first.getSeveralCount() > 0 ? version : head.getVersion()).getNumber())
              .setAtMs(edit.getAtMs())
              .build();
      lacking.forEach(entry -> pasts.noteUnlisted(batch, head, entry, unlisting));
      noteUnversioned(batch, next, edit.getAtMs());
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
    ListVersion version = actedAfter(head(list), atMs);
    change(batch, next, entry.toBuilder().setVersion(version), wasListed, atMs);
    publish(batch, next, version);
  }

  private void change(
      Batch batch, ListHead.Builder head, ListEntry.Builder entry, boolean wasListed, long atMs) {
    rows(head.getName()).write(batch, entry.build());
    head.setSize(head.getSize() + (entry.getPresent() ? 1 : 0) - (wasListed ? 1 : 0));
    noteExpiry(head, entry);
    if (level().allows(FeatureLevel.V15) && (!entry.getPresent() || entry.getRule().isEmpty())) {
      pasts.noteEdited(batch, head.build(), entry, wasListed, atMs, keepsOrder());
    }
  }

  static void noteExpiry(ListHead.Builder head, ListEntryOrBuilder entry) {
    if (entry.hasExpiresMs()
        && (!head.hasNextExpiryMs() || entry.getExpiresMs() < head.getNextExpiryMs())) {
      head.setNextExpiryMs(entry.getExpiresMs());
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
        continue;
      }
      rows.dropExpiry(batch, head, entry);
      if (ListRows.counts(head, entry)) {
        rows.write(
            batch,
            ListEntry.newBuilder()
                .setText(entry.getText())
                .setVersion(version)
                .setExpiryOf(ordersByRequest() ? entry.getVersion().getNumber() : 0)
                .build());
        next.setSize(next.getSize() - 1);
        pasts.noteExpired(batch, head, entry.getText(), keepsOrder());
      }
    }
    if (next.getSize() < head.getSize()) {
      publish(batch, next, version);
    } else if (head.hasNextExpiryMs()) {
      heads.put(batch, head.getName(), next.build());
    }
  }

  static ListVersion versionAfter(ListHead head, long atMs) {
    ListVersion last = head.getVersion();
    return ListVersion.newBuilder()
        .setNumber(last.getNumber() + 1)
        .setChangedMs(last.getNumber() == 0 ? atMs : Math.max(atMs, last.getChangedMs() + 1))
        .build();
  }

  /**
   * Over 1,000 actions a second would date the list ever further ahead, so from level 16 those
   * share a date. An upload's is never shared, since later dates tell what it has not replaced.
   */
  private ListVersion actedAfter(ListHead head, long atMs) {
    ListVersion next = versionAfter(head, atMs);
    long lastMs = head.getVersion().getChangedMs();
    return keepsOrder()
            && lastMs >= atMs + Time.CLOCK_TOLERANCE_MS
            && !head.getVersion().hasEditedMs()
            && !head.getVersion().equals(head.getBaseVersion())
        ? next.toBuilder().setChangedMs(lastMs).build()
        : next;
  }

  /** A version that no user has made. It may bring back changes up to {@code editedMs}. */
  ListVersion uneditedAfter(ListHead head, long atMs, long editedMs) {
    ListVersion next = versionAfter(head, atMs);
    return level().allows(FeatureLevel.V12)
        ? next.toBuilder().setEditedMs(Math.max(editedMs, editedMs(head.getVersion()))).build()
        : next;
  }

  void publish(
      Batch batch, ListHead.Builder head, ListVersion version, FirstFilling.Builder ifFirst) {
    if (!isFilled(head.getName()) && level().allows(FeatureLevel.V12)) {
      head.setFirst(ifFirst.setVersion(version));
    }
    publish(batch, head, version);
  }

  void publish(Batch batch, ListHead.Builder head, ListVersion version) {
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
      rules.change(batch, book -> book.noteFilled(list, head.hasFirst() && head.getSize() == 0));
    }
    changed = true;
  }

  /** An upload that is asked for after this change must get no earlier date. */
  void noteUnversioned(Batch batch, ListHead.Builder head, long atMs) {
    boolean wasSetBack = head.getUnversionedMs() > atMs + Time.LATEST_MS;
    put(batch, head.setUnversionedMs(wasSetBack ? atMs : Math.max(atMs, head.getUnversionedMs())));
  }

  void put(Batch batch, ListHead.Builder head) {
    heads.put(batch, head.getName(), head.build());
  }

  /** Whether {@link ListOrder} decides what an upload gives. */
  boolean keepsOrder() {
    return level().allows(FeatureLevel.V16);
  }

  boolean ordersByRequest() {
    return level().allows(FeatureLevel.V12);
  }

  public FeatureLevel level() {
    return catalog.ruleSet().catalog().level();
  }

  boolean isFilled(String list) {
    return catalog.rulebook().catalog().extras().getFilledListsList().contains(list);
  }
}
