package dev.insitu.alertlog.list;

import dev.insitu.protocol.proto.Claim;
import dev.insitu.protocol.proto.CommitListUpload;
import dev.insitu.protocol.proto.EntryPast;
import dev.insitu.protocol.proto.ListEntry;
import dev.insitu.protocol.proto.ListVersion;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rule for a list: it is what its confirmed changes give in one order. That is the order of the
 * log, except that an upload stands where it was asked for, at its <em>floor</em>. So when an
 * upload commits, each entry that has been changed since is worked out anew, starting from the
 * file:
 *
 * <ol>
 *   <li>A person's edit replaces what the file has. So does a removal that found nothing to remove.
 *   <li>An alert lengthens it, even if it changed nothing at the time. But if the upload removes
 *       the entry, an alert for calls from before the upload counts as before it.
 *   <li>Nothing else counts. An expiry, a restore or another upload has only acted on what this
 *       upload replaces.
 * </ol>
 *
 * <p>A restore, or a recovery from the sites, stands at the date of the change that it brings back.
 */
final class ListOrder {
  /** An entry, which need not be present, and what is left of its past. */
  record Judged(ListEntry entry, EntryPast past) {}

  private final long floor;
  private final long placeMs;
  private final long nowMs;
  private final boolean bringsBack;

  ListOrder(CommitListUpload upload, ListVersion floor) {
    this.floor = floor.getNumber();
    placeMs = placeMs(upload);
    nowMs = Math.max(upload.getAtMs(), upload.getAskedMs());
    bringsBack = upload.hasEditedMs();
  }

  /** The instant at which an upload stands, and so removes the entries that it lacks. */
  static long placeMs(CommitListUpload upload) {
    return upload.hasEditedMs()
        ? upload.getEditedMs()
        : upload.hasAskedMs() ? upload.getAskedMs() : upload.getAtMs();
  }

  /**
   * @param filed the entry as the upload has it
   * @param edit its last edit, if that lies after the floor
   */
  Judged judge(ListEntry filed, @Nullable ListEntry edit, EntryPast past) {
    EntryPast.Builder next = past.toBuilder();
    boolean isDropped = past.getListedIn() <= floor && !filed.getPresent();
    if (edit != null && edit.getPresent() && isDropped) {
      noteRemoved(next, placeMs);
    }
    ListEntry entry = filed;
    if (!isUnlistedSince(past)) {
      next.clearUnlisting();
    } else if (filed.getPresent()) {
      noteRemoved(next, past.getUnlisting().getAtMs());
      entry = ListEntry.newBuilder().setText(filed.getText()).build();
    }
    if (filed.getPresent() && next.getRemovedMs() <= placeMs) {
      next.clearListedIn();
    }
    if (edit != null && past.getEditedIn() > floor) {
      return new Judged(undated(edit), next.build());
    }
    List<Claim> later = past.getClaimsList().stream().filter(it -> follows(it, isDropped)).toList();
    for (Claim claim : later) {
      ListEntry wanted = entryOf(filed.getText(), claim);
      entry = entry.getPresent() && endOf(entry) >= endOf(wanted) ? entry : wanted;
    }
    return new Judged(entry, next.clearClaims().addAllClaims(later).build());
  }

  private boolean isUnlistedSince(EntryPast past) {
    return past.hasUnlisting()
        && isLater(past.getUnlisting().getVersion(), past.getUnlisting().getAtMs());
  }

  private boolean follows(Claim claim, boolean isDropped) {
    return isLater(claim.getVersion(), claim.getAtMs())
        && endOf(claim) > nowMs
        && !(isDropped && claim.getEndMs() < placeMs);
  }

  /** Of a change that has made no version, only the date tells on which side of the floor it is. */
  private boolean isLater(long version, long atMs) {
    return version > floor || (atMs > placeMs && (version == floor || bringsBack));
  }

  private static void noteRemoved(EntryPast.Builder past, long atMs) {
    past.setRemovedMs(past.hasRemovedMs() ? Math.max(past.getRemovedMs(), atMs) : atMs);
  }

  static ListEntry undated(ListEntry edit) {
    return edit.toBuilder().clearVersion().clearExpiryOf().build();
  }

  static ListEntry entryOf(String text, Claim claim) {
    ListEntry.Builder entry =
        ListEntry.newBuilder()
            .setText(text)
            .setPresent(true)
            .setReason(claim.getReason())
            .setRule(claim.getRule());
    return (claim.hasExpiresMs() ? entry.setExpiresMs(claim.getExpiresMs()) : entry).build();
  }

  static long endOf(ListEntry entry) {
    return entry.hasExpiresMs() ? entry.getExpiresMs() : Long.MAX_VALUE;
  }

  static long endOf(Claim claim) {
    return claim.hasExpiresMs() ? claim.getExpiresMs() : Long.MAX_VALUE;
  }
}
