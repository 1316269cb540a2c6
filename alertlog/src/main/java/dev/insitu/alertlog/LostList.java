package dev.insitu.alertlog;

import static dev.insitu.protocol.list.ListVersions.editedMs;

import dev.insitu.alertlog.list.ListHandler;
import dev.insitu.alertlog.list.ListRows;
import dev.insitu.protocol.list.Change;
import dev.insitu.protocol.list.ListVersions;
import dev.insitu.protocol.proto.CommitListUpload;
import dev.insitu.protocol.proto.ListEntry;
import dev.insitu.protocol.proto.ListHead;
import dev.insitu.protocol.proto.ListPage;
import dev.insitu.protocol.proto.ListRun;
import dev.insitu.protocol.proto.ListVersion;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A version of a list that the log has lost, and may take back from the sites. It returns as an
 * upload, so the edits that were made since the loss stay on top of it.
 *
 * <p>No site may write a list for others that have one. So two sites must hold the version, unless
 * the log knows of a loss, and only one site holds the list at all.
 *
 * @param head the list as the log has it
 * @param floor the log's last version from before the lost one
 */
public record LostList(
    ListHead head, ListVersion version, List<String> holders, ListVersion floor) {
  /** The latest such version. */
  public static Optional<LostList> find(AlertLogStateMachine state, String list) {
    ListHandler lists = state.lists();
    ListRows rows = lists.rows(list);
    ListHead head = rows.head();
    return lists.holdersOfLostChanges(head).stream()
        .collect(Collectors.groupingBy(site -> lists.heldBy(site, list)))
        .entrySet()
        .stream()
        .filter(held -> held.getValue().size() > 1 || isOnlyCopy(state, list, held.getKey()))
        .max(Map.Entry.comparingByKey(ListVersions.ORDER))
        .map(
            held ->
                new LostList(
                    head,
                    held.getKey(),
                    held.getValue(),
                    rows.versionAt(head, editedMs(held.getKey()))));
  }

  /**
   * The name of a list of which the log has only a part, even if it can't take the rest back, or no
   * site has told of that yet.
   */
  public static Optional<String> anyIn(AlertLogStateMachine state) {
    ListHandler lists = state.lists();
    return state.catalog().extras().getFilledListsList().stream()
        .map(list -> lists.rows(list).head())
        .filter(
            head ->
                head.getVersion().getNumber() == 0 || !lists.holdersOfLostChanges(head).isEmpty())
        .map(ListHead::getName)
        .findFirst();
  }

  private static boolean isOnlyCopy(AlertLogStateMachine state, String list, ListVersion held) {
    long copies =
        state.siteList().names().stream()
            .filter(site -> state.lists().heldBy(site, list).getNumber() > 0)
            .count();
    return copies == 1 && held.getChangedMs() < state.lossFoundMs().orElse(Long.MIN_VALUE);
  }

  /** Ends its upload. Sites take only a later version than their own. */
  public CommitListUpload.Builder commit(ListRun.Builder run, long nowMs) {
    return CommitListUpload.newBuilder()
        .setList(head.getName())
        .setBase(run)
        .setLacksReasons(true)
        .setAtMs(Math.max(nowMs, version.getChangedMs() + 1))
        .setEditedMs(editedMs(version));
  }

  /** One of its entries, with the sites' expiry, and the reason that the log still has. */
  public ListEntry asHeld(ListRows rows, Change entry, ListPage page) {
    ListEntry own = editOf(rows, entry);
    ListEntry.Builder held = entry.toEdit();
    if (own == null) {
      ListEntry filed = rows.withNote(head.getBase(), entry);
      held.setReason(filed.getReason()).setRule(filed.getRule());
    } else if (!isOnTop(own) || rows.isRestored(own)) {
      held.setReason(own.getReason()).setRule(own.getRule());
      boolean sitesWereTold =
          page.getAllExpiries()
              || (head.getExpiriesSentFrom() > 0 && editedIn(own) >= head.getExpiriesSentFrom());
      if (!sitesWereTold && (own.hasExpiresMs() || own.getExpiryOf() > 0)) {
        // Only the log knows of this expiry, and may have carried it out already.
        held.setExpiresMs(
            own.hasExpiresMs() ? own.getExpiresMs() : own.getVersion().getChangedMs());
      }
    }
    if (page.containsExpiries(entry.text())) {
      held.setExpiresMs(page.getExpiriesOrThrow(entry.text()));
    }
    return held.build();
  }

  /**
   * Before level 16, the edit that makes an entry {@link #asHeld}, since an upload has neither
   * expiries nor reasons. There is none for an entry that a user has edited since the loss.
   */
  public Optional<ListEntry> annotated(ListRows rows, Change entry, ListPage page) {
    ListEntry own = editOf(rows, entry);
    Optional<ListEntry> held = Optional.of(asHeld(rows, entry, page));
    return own != null && isOnTop(own)
        ? held.filter(any -> rows.isRestored(own))
        : held.filter(ListRows::isAnnotated);
  }

  private @Nullable ListEntry editOf(ListRows rows, Change entry) {
    ListEntry own = head.getVersion().getNumber() == 0 ? null : rows.editRow(entry.entry());
    return own != null && ListRows.counts(head, own) ? own : null;
  }

  private boolean isOnTop(ListEntry edit) {
    return editedIn(edit) > floor.getNumber();
  }

  private static long editedIn(ListEntry edit) {
    return edit.getExpiryOf() > 0 ? edit.getExpiryOf() : edit.getVersion().getNumber();
  }
}
