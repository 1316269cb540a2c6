package dev.insitu.alertlog.list;

import dev.insitu.alertlog.store.ChangeGuard;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.BeginListUpload;
import dev.insitu.protocol.proto.ChangeOutcome;
import dev.insitu.protocol.proto.CommandBody;
import dev.insitu.protocol.proto.CommitListUpload;
import dev.insitu.protocol.proto.EditList;
import dev.insitu.protocol.proto.ListEntry;
import dev.insitu.protocol.proto.ListHead;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Decides whether a client's edit or upload of a list takes effect. */
final class ListGuard implements ChangeGuard {
  private final ListHandler lists;

  ListGuard(ListHandler lists) {
    this.lists = lists;
  }

  @Override
  public Optional<ChangeOutcome> obstacleTo(Command envelope) {
    CommandBody command = ChangeGuard.bodyOf(envelope);
    if (command.hasEditList()) {
      return obstacleTo(command.getEditList());
    } else if (command.hasBeginListUpload()) {
      return obstacleTo(command.getBeginListUpload());
    }
    CommitListUpload commit = command.getCommitListUpload();
    return lists.head(commit.getList()).getUpload() == commit.getBase().getId()
        ? Optional.empty()
        : Optional.of(ChangeOutcome.CHANGE_UPLOAD_REPLACED);
  }

  private Optional<ChangeOutcome> obstacleTo(BeginListUpload begin) {
    String list = begin.getList();
    long unfinished = lists.head(list).getUpload();
    if (!lists.hasRoomFor(list)) {
      return Optional.of(ChangeOutcome.CHANGE_TOO_MANY_LISTS);
    }
    boolean inUse = lists.isFilled(list) || (unfinished != 0 && unfinished != begin.getUpload());
    return begin.getOnlyIfUnfilled() && inUse
        ? Optional.of(ChangeOutcome.CHANGE_WOULD_EMPTY_LIST)
        : Optional.empty();
  }

  private Optional<ChangeOutcome> obstacleTo(EditList edit) {
    ListRows rows = lists.rows(edit.getList());
    ListHead head = rows.head();
    long growth = 0;
    for (ListEntry entry : entriesOf(edit)) {
      growth +=
          (entry.getPresent() ? 1 : 0) - (rows.find(head, entry.getText()).isPresent() ? 1 : 0);
    }
    if (!lists.hasRoomFor(edit.getList())) {
      return Optional.of(ChangeOutcome.CHANGE_TOO_MANY_LISTS);
    } else if (!lists.holdersOfLostChanges(head).isEmpty()) {
      // The edit would never reach those sites.
      return Optional.of(ChangeOutcome.CHANGE_LIST_INCOMPLETE);
    } else if (edit.hasEntry() && !edit.getEntry().getPresent() && growth == 0) {
      return Optional.of(ChangeOutcome.CHANGE_NO_SUCH_ENTRY);
    } else if (growth > 0 && head.getSize() + growth > ListHandler.MOST_ENTRIES) {
      return Optional.of(ChangeOutcome.CHANGE_LIST_FULL);
    }
    return entriesOf(edit).stream()
            .anyMatch(it -> it.hasExpiresMs() && it.getExpiresMs() <= edit.getAtMs())
        ? Optional.of(ChangeOutcome.CHANGE_EXPIRY_PASSED)
        : Optional.empty();
  }

  private static List<ListEntry> entriesOf(EditList edit) {
    return edit.getSeveralCount() > 0 ? edit.getSeveralList() : List.of(edit.getEntry());
  }

  /** An upload need not yield to later edits, since they stay on top of it. */
  @Override
  public Subjects subjectsOf(Command envelope) {
    CommandBody command = ChangeGuard.bodyOf(envelope);
    if (command.hasEditList()) {
      String list = "list/" + command.getEditList().getList();
      List<String> entries =
          entriesOf(command.getEditList()).stream().map(it -> list + "/" + it.getText()).toList();
      return new Subjects(Stream.concat(Stream.of(list), entries.stream()).toList(), entries);
    } else if (command.getBeginListUpload().getUpload() != 0) {
      List<String> list = List.of("list/" + command.getBeginListUpload().getList());
      return new Subjects(list, list);
    }
    return Subjects.NONE;
  }
}
