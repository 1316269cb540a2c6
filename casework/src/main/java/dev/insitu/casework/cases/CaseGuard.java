package dev.insitu.casework.cases;

import dev.insitu.alertlog.store.ChangeGuard;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.CaseEdit;
import dev.insitu.protocol.proto.CaseStatus;
import dev.insitu.protocol.proto.ChangeOutcome;
import dev.insitu.protocol.proto.CommandBody;
import dev.insitu.protocol.proto.EditCase;
import dev.insitu.protocol.proto.OpenCase;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Decides whether a client's opening or edit of a case takes effect. */
final class CaseGuard implements ChangeGuard {
  private static final String STATUS = "case status/";
  private static final String ASSIGNEE = "case assignee/";
  private static final String CLOSED_KEY = "case closed/";

  private final CaseRows rows;

  CaseGuard(CaseRows rows) {
    this.rows = rows;
  }

  @Override
  public Optional<ChangeOutcome> obstacleTo(Command envelope) {
    CommandBody command = ChangeGuard.bodyOf(envelope);
    if (command.hasOpenCase()) {
      OpenCase open = command.getOpenCase();
      return rows.casesOf(open.getKey()).stream()
          .flatMap(one -> earlierUse(one.getId(), open.getEdit()).stream())
          .findFirst();
    }
    EditCase edit = command.getEditCase();
    return earlierUse(edit.getId(), edit.getEdit()).or(() -> rows.refusalOf(edit));
  }

  /** A case's history knows its requests too, and unlike a receipt it comes back from a backup. */
  private Optional<ChangeOutcome> earlierUse(long id, CaseEdit edit) {
    return rows.editOf(id, edit.getCall())
        .map(
            made ->
                made.toBuilder().setAtMs(edit.getAtMs()).build().equals(edit)
                    ? ChangeOutcome.CHANGE_MADE
                    : ChangeOutcome.CHANGE_KEY_REUSED);
  }

  @Override
  public Subjects subjectsOf(Command envelope) {
    CommandBody command = ChangeGuard.bodyOf(envelope);
    if (command.hasOpenCase()) {
      String key = command.getOpenCase().getKey();
      return new Subjects(
          List.of(CLOSED_KEY + key),
          rows.openCaseOf(key).map(open -> STATUS + open.getId()).stream().toList());
    }
    long id = command.getEditCase().getId();
    CaseEdit edit = command.getEditCase().getEdit();
    List<String> fields = new ArrayList<>();
    if (edit.hasStatus()) {
      fields.add(STATUS + id);
    }
    if (edit.hasAssignee()) {
      fields.add(ASSIGNEE + id);
    }
    List<String> changes = new ArrayList<>(fields);
    if (edit.getStatus() != CaseStatus.CASE_OPEN) {
      rows.find(id).ifPresent(closed -> changes.add(CLOSED_KEY + closed.getKey()));
    }
    return new Subjects(fields, changes);
  }
}
