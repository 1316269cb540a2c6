package dev.insitu.alertlog.list;

import static dev.insitu.alertlog.store.KeyValueStore.Table.STATE;

import dev.insitu.alertlog.store.KeyValueStore;
import dev.insitu.alertlog.store.KeyValueStore.Batch;
import dev.insitu.alertlog.store.Rows;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.codec.Protos;
import dev.insitu.protocol.proto.EntryPast;
import dev.insitu.protocol.proto.ListHead;
import dev.insitu.protocol.proto.ListVersion;

/**
 * When a person last removed each entry. An edit's row does not tell that for long, since a later
 * edit or an upload replaces it.
 */
final class EntryPasts {
  private final KeyValueStore store;

  EntryPasts(KeyValueStore store) {
    this.store = store;
  }

  /**
   * An upload removes the entries that its file lacks. It cannot note each, since no command's work
   * grows with its list. So the upload before it is asked, and for earlier ones the worst is
   * assumed.
   *
   * @return {@link Time#MIN_TIME} if nobody has
   */
  long removedMs(ListHead head, String entry, boolean isListed) {
    EntryPast past = of(head.getName(), entry);
    ListVersion upload = head.getBaseVersion();
    long notedMs = past.hasRemovedMs() ? past.getRemovedMs() : Time.MIN_TIME;
    boolean wasAdded = past.getAddedIn() > 0 && past.getAddedIn() < upload.getNumber();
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

  void noteAdded(Batch batch, String list, String entry, long version, long removedMs) {
    EntryPast.Builder past = EntryPast.newBuilder().setAddedIn(version);
    write(batch, list, entry, removedMs == Time.MIN_TIME ? past : past.setRemovedMs(removedMs));
  }

  void noteRemoved(Batch batch, String list, String entry, long atMs) {
    write(batch, list, entry, EntryPast.newBuilder().setRemovedMs(atMs));
  }

  void noteExpired(Batch batch, String list, String entry) {
    EntryPast past = of(list, entry);
    if (past.hasRemovedMs()) {
      write(batch, list, entry, past.toBuilder().clearAddedIn());
    } else if (past.getAddedIn() > 0) {
      batch.delete(STATE, key(list, entry));
    }
  }

  private EntryPast of(String list, String entry) {
    byte[] row = store.get(STATE, key(list, entry));
    return row == null ? EntryPast.getDefaultInstance() : Protos.parse(EntryPast.parser(), row);
  }

  private static void write(Batch batch, String list, String entry, EntryPast.Builder past) {
    batch.put(STATE, key(list, entry), past.build().toByteArray());
  }

  private static byte[] key(String list, String entry) {
    return Rows.of("list past/" + list + "/" + entry);
  }
}
