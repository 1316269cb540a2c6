package dev.insitu.alertlog;

import static dev.insitu.protocol.list.ListVersions.editedMs;

import dev.insitu.alertlog.list.ListHandler;
import dev.insitu.alertlog.list.ListRows;
import dev.insitu.protocol.list.Change;
import dev.insitu.protocol.proto.ListEntry;
import dev.insitu.protocol.proto.ListHead;
import dev.insitu.protocol.proto.ListPage;
import dev.insitu.protocol.proto.ListVersion;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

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
        .max(Comparator.comparingLong(held -> held.getKey().getChangedMs()))
        .map(
            held ->
                new LostList(
                    head,
                    held.getKey(),
                    held.getValue(),
                    rows.versionAt(head, editedMs(held.getKey()))));
  }

  /** The name of a list that has such a version. The log then has only a part of it. */
  public static Optional<String> anyIn(AlertLogStateMachine state) {
    return state.catalog().extras().getFilledListsList().stream()
        .filter(list -> find(state, list).isPresent())
        .findFirst();
  }

  private static boolean isOnlyCopy(AlertLogStateMachine state, String list, ListVersion held) {
    long copies =
        state.siteList().names().stream()
            .filter(site -> state.lists().heldBy(site, list).getNumber() > 0)
            .count();
    return copies == 1 && held.getChangedMs() < state.lossFoundMs().orElse(Long.MIN_VALUE);
  }

  /**
   * The edit that gives one of its entries the sites' expiry, and the reason that the log still
   * has. An upload would drop both. There is none for an entry that a user has edited since the
   * loss.
   */
  public Optional<ListEntry> annotated(ListRows rows, Change entry, ListPage page) {
    ListEntry own = head.getVersion().getNumber() == 0 ? null : rows.editRow(entry.entry());
    ListEntry.Builder edit = entry.toEdit();
    boolean isOnTop = false;
    if (own != null && ListRows.counts(head, own)) {
      long editedIn = own.getExpiryOf() > 0 ? own.getExpiryOf() : own.getVersion().getNumber();
      isOnTop = editedIn > floor.getNumber();
      if (isOnTop && !rows.isRestored(own)) {
        return Optional.empty();
      }
      edit.setReason(own.getReason()).setRule(own.getRule());
      boolean sitesWereTold =
          page.getAllExpiries()
              || (head.getExpiriesSentFrom() > 0 && editedIn >= head.getExpiriesSentFrom());
      if (!sitesWereTold && (own.hasExpiresMs() || own.getExpiryOf() > 0)) {
        // Only the log knows of this expiry, and may have carried it out already.
        edit.setExpiresMs(
            own.hasExpiresMs() ? own.getExpiresMs() : own.getVersion().getChangedMs());
      }
    }
    if (page.containsExpiries(entry.text())) {
      edit.setExpiresMs(page.getExpiriesOrThrow(entry.text()));
    }
    return isOnTop || ListRows.isAnnotated(edit.build())
        ? Optional.of(edit.build())
        : Optional.empty();
  }
}
