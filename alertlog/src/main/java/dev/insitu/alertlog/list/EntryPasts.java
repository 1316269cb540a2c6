package dev.insitu.alertlog.list;

import static dev.insitu.alertlog.list.ListOrder.endOf;
import static dev.insitu.alertlog.store.KeyValueStore.Table.STATE;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.insitu.alertlog.store.KeyValueStore;
import dev.insitu.alertlog.store.KeyValueStore.Batch;
import dev.insitu.alertlog.store.Rows;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.codec.Protos;
import dev.insitu.protocol.proto.Claim;
import dev.insitu.protocol.proto.EntryPast;
import dev.insitu.protocol.proto.ListEntry;
import dev.insitu.protocol.proto.ListEntryOrBuilder;
import dev.insitu.protocol.proto.ListHead;
import dev.insitu.protocol.proto.ListVersion;
import dev.insitu.protocol.proto.Unlisting;
import java.util.ArrayList;
import java.util.List;

/**
 * When a person last removed each entry, and what {@link ListOrder} needs of its changes. An edit's
 * row does not tell that for long, since a later edit or an upload replaces it.
 */
final class EntryPasts {
  /** Only alerts that come in the reverse order of their windows leave more than two. */
  private static final int MOST_CLAIMS = 8;

  private final KeyValueStore store;

  EntryPasts(KeyValueStore store) {
    this.store = store;
  }

  /**
   * Ask {@link LeftOutEntries} too. An upload from before level 16 has brought none of those, so
   * the upload before it is asked, and for earlier ones the worst is assumed.
   *
   * @return {@link Time#MIN_TIME} if nobody has
   */
  long removedMs(ListHead head, String entry, boolean isListed) {
    EntryPast past = stored(head.getName(), entry);
    ListVersion upload = head.getBaseVersion();
    long notedMs = past.hasRemovedMs() ? past.getRemovedMs() : Time.MIN_TIME;
    boolean wasAdded =
        !head.getKeepsLeftOut() && past.getAddedIn() > 0 && past.getAddedIn() < upload.getNumber();
    if (isListed) {
      return notedMs;
    } else if ((wasAdded || notedMs < head.getReplacedMadeMs())
        && new ListRows(store, head.getName()).lastUploadLeftOut(head, entry)) {
      return Math.max(notedMs, upload.getChangedMs());
    } else if (wasAdded) {
      boolean wasGone = past.getAddedIn() <= head.getReplaced().getFloor().getNumber();
      return Math.max(notedMs, wasGone ? head.getReplacedMadeMs() : upload.getChangedMs());
    }
    return head.hasUnknownRemovalsUntilMs()
        ? Math.max(notedMs, head.getUnknownRemovalsUntilMs())
        : notedMs;
  }

  /** With {@code keepsOrder}, it notes what {@link ListOrder} needs too. */
  void noteEdited(
      Batch batch,
      ListHead head,
      ListEntryOrBuilder edit,
      boolean wasListed,
      long atMs,
      boolean keepsOrder) {
    long version = edit.getVersion().getNumber();
    EntryPast.Builder past = of(head, edit.getText(), keepsOrder).toBuilder();
    if (edit.getPresent()) {
      markAdded(past, version, removedMs(head, edit.getText(), wasListed));
    } else {
      past.clearAddedIn().setRemovedMs(atMs);
    }
    if (keepsOrder && !edit.getVersion().hasEditedMs()) {
      unindex(batch, head.getName(), edit.getText(), past);
      past.setEditedIn(version).clearClaims();
      past.setListedIn(wasListed ? past.getListedIn() : version);
    }
    write(batch, head.getName(), edit.getText(), past);
  }

  /** An action before level 16. */
  void noteAdded(Batch batch, String list, String entry, long version, long removedMs) {
    write(batch, list, entry, markAdded(EntryPast.newBuilder(), version, removedMs));
  }

  /** An action from level 16. */
  void noteClaimed(
      Batch batch, ListHead before, String entry, Claim claim, boolean isNew, long removedMs) {
    long version = claim.getVersion();
    EntryPast.Builder past = markAdded(of(before, entry).toBuilder(), version, removedMs);
    List<Claim> claims = new ArrayList<>(isNew ? List.of() : past.getClaimsList());
    claims.removeIf(old -> old.getEndMs() <= claim.getEndMs() && endOf(old) <= endOf(claim));
    claims.add(claim);
    if (claims.size() > MOST_CLAIMS) {
      claims.set(0, joined(claims.remove(0), claims.get(0)));
    }
    past.clearClaims().addAllClaims(claims).setListedIn(isNew ? version : past.getListedIn());
    if (version == before.getVersion().getNumber()) {
      index(batch, before.getName(), entry, past, version);
    }
    write(batch, before.getName(), entry, past);
  }

  /** It errs towards keeping a bar. */
  private static Claim joined(Claim older, Claim newer) {
    return (endOf(older) > endOf(newer) ? older : newer)
        .toBuilder()
            .setVersion(newer.getVersion())
            .setAtMs(newer.getAtMs())
            .setEndMs(Math.max(older.getEndMs(), newer.getEndMs()))
            .build();
  }

  private static EntryPast.Builder markAdded(EntryPast.Builder past, long version, long removedMs) {
    past.setAddedIn(version);
    return removedMs == Time.MIN_TIME ? past : past.setRemovedMs(removedMs);
  }

  void noteUnlisted(Batch batch, ListHead head, String entry, Unlisting unlisting) {
    EntryPast.Builder past = of(head, entry).toBuilder().setUnlisting(unlisting);
    index(batch, head.getName(), entry, past, unlisting.getVersion());
    write(batch, head.getName(), entry, past);
  }

  void noteExpired(Batch batch, ListHead head, String entry, boolean keepsOrder) {
    EntryPast.Builder past = of(head, entry, keepsOrder).toBuilder();
    if (!past.hasUnlisting()) {
      unindex(batch, head.getName(), entry, past);
    }
    write(batch, head.getName(), entry, past.clearAddedIn().clearListedIn().clearClaims());
  }

  /** What an upload has left of it. A later one, which has no lower floor, finds it again. */
  void noteJudged(Batch batch, String list, String entry, EntryPast judged, long floor) {
    EntryPast.Builder past = judged.toBuilder();
    if (past.getClaimsCount() == 0 && !past.hasUnlisting()) {
      unindex(batch, list, entry, past);
    } else if (past.hasIndexedIn()) {
      index(batch, list, entry, past, Math.max(floor, past.getIndexedIn()));
    }
    write(batch, list, entry, past);
  }

  // The index has the entries with a change that has left no edit, by the list's version then.

  List<String> indexedFrom(ListHead head, long version) {
    List<String> entries = new ArrayList<>();
    store.scan(
        STATE,
        indexKey(head.getName(), version, ""),
        indexKey(head.getName(), Long.MAX_VALUE, ""),
        (key, row) -> entries.add(new String(row, UTF_8)));
    return entries;
  }

  void dropIndexBefore(Batch batch, ListHead head, long version) {
    batch.deleteRange(
        STATE, indexKey(head.getName(), -1, ""), indexKey(head.getName(), version, ""));
  }

  private static void index(
      Batch batch, String list, String entry, EntryPast.Builder past, long version) {
    unindex(batch, list, entry, past);
    batch.put(STATE, indexKey(list, version, entry), Rows.of(entry));
    past.setIndexedIn(version);
  }

  private static void unindex(Batch batch, String list, String entry, EntryPast.Builder past) {
    if (past.hasIndexedIn()) {
      batch.delete(STATE, indexKey(list, past.getIndexedIn(), entry));
      past.clearIndexedIn();
    }
  }

  private EntryPast of(ListHead head, String entry, boolean keepsOrder) {
    return keepsOrder ? of(head, entry) : stored(head.getName(), entry);
  }

  /** Of an edit from before level 16, only its row tells. */
  EntryPast of(ListHead head, String entry) {
    EntryPast past = stored(head.getName(), entry);
    ListEntry edit =
        past.getClaimsCount() > 0 || past.getEditedIn() > 0
            ? null
            : new ListRows(store, head.getName()).editRow(Rows.of(entry));
    if (edit == null || !ListRows.counts(head, edit) || edit.getVersion().hasEditedMs()) {
      return past;
    }
    long version = edit.getVersion().getNumber();
    if (edit.getRule().isEmpty()) {
      return past.toBuilder().setEditedIn(version).build();
    }
    Claim.Builder claim =
        Claim.newBuilder()
            .setVersion(version)
            .setEndMs(edit.getVersion().getChangedMs())
            .setReason(edit.getReason())
            .setRule(edit.getRule());
    return past.toBuilder()
        .setListedIn(version)
        .addClaims(edit.hasExpiresMs() ? claim.setExpiresMs(edit.getExpiresMs()) : claim)
        .build();
  }

  private EntryPast stored(String list, String entry) {
    byte[] row = store.get(STATE, key(list, entry));
    return row == null ? EntryPast.getDefaultInstance() : Protos.parse(EntryPast.parser(), row);
  }

  private static void write(Batch batch, String list, String entry, EntryPast.Builder past) {
    byte[] row = past.build().toByteArray();
    if (row.length == 0) {
      batch.delete(STATE, key(list, entry));
    } else {
      batch.put(STATE, key(list, entry), row);
    }
  }

  private static byte[] key(String list, String entry) {
    return Rows.of("list past/" + list + "/" + entry);
  }

  private static byte[] indexKey(String list, long version, String entry) {
    return ListRows.join(Rows.of(Rows.of("list unedited/" + list + "/"), version), Rows.of(entry));
  }
}
