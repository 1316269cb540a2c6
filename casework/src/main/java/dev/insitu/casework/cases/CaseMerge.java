package dev.insitu.casework.cases;

import dev.insitu.alertlog.catalog.RuleSet;
import dev.insitu.alertlog.records.RecordLog;
import dev.insitu.alertlog.store.KeyValueStore.Batch;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.proto.Case;
import dev.insitu.protocol.proto.CaseAlert;
import dev.insitu.protocol.proto.CaseEdit;
import dev.insitu.protocol.proto.CaseStatus;
import dev.insitu.protocol.proto.JoinedCase;
import dev.insitu.protocol.proto.SavedCase;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Merges one part of a backup's case into its key's cases. A case is known by its key and the
 * instant at which it was opened. The parts may come twice, and in any order.
 *
 * <ol>
 *   <li>A case has the edits of both. The latest that sets a status or an assignee decides that.
 *   <li>An alert counts in one case. Of two that have it, that is the one whose status was set
 *       last.
 *   <li>A verdict covers only the alerts that its case had. Any other is in an open case.
 *   <li>A key has one open case. Two become one, with the alerts and the edits of both.
 *   <li>A case that is left with nothing of its own is a part of the one that has its alerts.
 * </ol>
 */
public final class CaseMerge {
  private static final Comparator<CaseEdit> BY_DATE = Comparator.comparingLong(CaseEdit::getAtMs);

  private final CaseRows rows;
  private final RecordLog records;
  private final RuleSet rules;
  private final SavedCase saved;
  private final List<CaseDraft> ofKey = new ArrayList<>();
  private final CaseDraft merged;
  private final boolean remembersJoins;
  private final boolean staysJoined;

  /** Works out the changes, and writes nothing. */
  public CaseMerge(CaseRows rows, RecordLog records, RuleSet rules, SavedCase saved) {
    this.records = records;
    this.rules = rules;
    this.rows = rows;
    this.saved = saved;
    Case head = saved.getHead();
    Optional<Case> withId = rows.find(head.getId());
    Stream.concat(
            withId.filter(one -> CaseRows.isSame(one, head)).stream(),
            rows.casesOf(head.getKey()).stream())
        .distinct()
        .forEach(one -> ofKey.add(CaseDraft.ofStored(rows, records, rules, one)));
    remembersJoins = rules.catalog().level().allows(FeatureLevel.V15);
    Optional<CaseDraft> host = hostOf(head.getOpenedMs());
    Optional<JoinedCase> known = host.flatMap(it -> it.joined(head.getOpenedMs()));
    // A verdict that the case's own reopening has ended can't take it out of its host again.
    staysJoined =
        head.getStatus() != CaseStatus.CASE_OPEN
            && known.filter(it -> it.getReopenedMs() > savedStatusMs()).isPresent();
    long id =
        known
            .map(JoinedCase::getId)
            .filter(it -> it != 0)
            .orElseGet(() -> rows.mayHaveItsId(head) ? head.getId() : 0);
    Optional<CaseDraft> own = openedAt(head.getOpenedMs());
    merged =
        own.or(() -> host.filter(it -> staysJoined))
            .orElseGet(() -> create(head.toBuilder().setId(id)));
    merge();
    if (remembersJoins) {
      noteJoins(own.isEmpty() && host.isEmpty());
    }
  }

  /** Whether the log lacks anything of this part. */
  public boolean changesAnything() {
    return ofKey.stream().anyMatch(CaseDraft::isChanged);
  }

  void write(Batch batch, CaseWriter writer) {
    ofKey.stream().filter(CaseDraft::isChanged).forEach(draft -> draft.write(batch, writer));
  }

  private void merge() {
    boolean wasOpen = merged.isOpen();
    mergeHistory();
    if (wasOpen && !merged.isOpen()) {
      // Each part takes back those that the backup's verdict covers.
      CaseDraft open = openCase();
      merged.alerts().forEach(alert -> merged.move(alert, open));
    }
    // The verdict is the log's own if the backup has the case open, and then covers none of these.
    boolean belongHere =
        merged.isOpen() || (saved.getHead().getStatus() != CaseStatus.CASE_OPEN && !staysJoined);
    for (CaseAlert alert : saved.getAlertsList()) {
      CaseDraft holder = first(one -> one.find(alert).isPresent()).orElse(null);
      if (holder == null) {
        (belongHere ? merged : openCase()).addAlert(alert, saved.getHead().getSeverity());
        continue;
      }
      holder.takeIfRevised(alert);
      if (belongHere && holder != merged && outranks(holder)) {
        holder.move(alert, merged);
      }
    }
    if (merged.isOpen() && !merged.isBlank()) {
      CaseDraft kept = merged;
      for (CaseDraft other : ofKey) {
        if (other != merged && other.isOpen()) {
          kept = join(kept, other);
        }
      }
    }
  }

  /** Whether the backup's case takes an alert that both have from another. */
  private boolean outranks(CaseDraft holder) {
    long holdersMs = dateOf(holder.latest(CaseEdit::hasStatus));
    Optional<CaseEdit> deciding = latest(CaseEdit::hasStatus);
    if (!remembersJoins) {
      return dateOf(deciding) > holdersMs;
    }
    // Two open cases become one anyway. A later status than the backup's was set without the alert.
    return savedStatusMs() > holdersMs
        && (merged.isOpen()
            ? !holder.isOpen()
            : saved.getEditsList().stream()
                .anyMatch(edit -> edit.getCall() == deciding.orElseThrow().getCall()));
  }

  /**
   * Makes each case that is blank now a part of another, so that its id goes on naming its alerts.
   *
   * @param isNews whether the log had never heard of the backup's case
   */
  private void noteJoins(boolean isNews) {
    Optional<CaseDraft> holder = holderOfSaved();
    if (isNews && merged.isBlank() && merged.isOpen() && merged.heir().isEmpty()) {
      holder.filter(CaseDraft::isOpen).ifPresent(open -> join(merged, open));
    }
    Optional<CaseDraft> home =
        merged.isBlank()
            ? merged.heir().or(() -> hostOf(merged.head.getOpenedMs())).or(() -> holder)
            : Optional.of(merged);
    for (CaseDraft draft : ofKey) {
      Optional<CaseDraft> heir = draft == merged ? home : draft.heir();
      if (draft.isBlank() && heir.isPresent() && (draft == merged || draft.head.getId() != 0)) {
        draft
            .asJoined(draft == merged && draft.isOpen() ? savedStatusMs() : 0)
            .forEach(part -> place(part, heir.get()));
      }
    }
    for (JoinedCase part : saved.getHead().getJoinedList()) {
      JoinedCase here =
          rows.mayHaveItsId(merged.caseOf(part)) ? part : part.toBuilder().clearId().build();
      home.ifPresent(it -> place(here, it));
    }
    for (CaseDraft standing : ofKey.stream().filter(it -> !it.isBlank()).toList()) {
      ofKey.forEach(draft -> draft.release(standing.head.getOpenedMs()));
    }
  }

  /** A case that is a part of another stays there. */
  private void place(JoinedCase part, CaseDraft otherwise) {
    hostOf(part.getOpenedMs()).orElse(otherwise).takeIn(part);
  }

  private Optional<CaseDraft> hostOf(long openedMs) {
    return first(one -> one.joined(openedMs).isPresent() && !one.isBlank());
  }

  private Optional<CaseDraft> holderOfSaved() {
    return Stream.concat(
            saved.getEditsList().stream().map(edit -> first(one -> one.has(edit))),
            saved.getAlertsList().stream().map(alert -> first(one -> one.find(alert).isPresent())))
        .flatMap(Optional::stream)
        .findFirst();
  }

  private void mergeHistory() {
    for (CaseEdit edit : saved.getEditsList()) {
      if (first(one -> one.has(edit)).isEmpty()) {
        merged.addEdit(edit);
      }
    }
    Case before = merged.head.build();
    latest(CaseEdit::hasStatus).ifPresent(edit -> merged.head.setStatus(edit.getStatus()));
    // Each part has the deciding status, but only some of the assignments that a join has taken.
    (remembersJoins ? merged.latest(CaseEdit::hasAssignee) : latest(CaseEdit::hasAssignee))
        .ifPresent(edit -> merged.head.setAssignee(edit.getAssignee()));
    if (!merged.head.build().equals(before)) {
      merged.head.setVersion(Math.max(before.getVersion(), saved.getHead().getVersion()));
    }
  }

  /**
   * Returns the one that is left. That is the log's own if somebody works on it, or if the other
   * has lost its id.
   */
  private static CaseDraft join(CaseDraft restored, CaseDraft own) {
    CaseDraft kept = own.edits().isEmpty() && restored.head.getId() != 0 ? restored : own;
    (kept == own ? restored : own).dissolveInto(kept);
    kept.latest(CaseEdit::hasAssignee).ifPresent(edit -> kept.head.setAssignee(edit.getAssignee()));
    return kept;
  }

  /** The backup's edits count even if an earlier join has taken them to another case. */
  private Optional<CaseEdit> latest(Predicate<CaseEdit> kind) {
    return Stream.concat(merged.latest(kind).stream(), saved.getEditsList().stream().filter(kind))
        .max(BY_DATE);
  }

  private long savedStatusMs() {
    return dateOf(saved.getEditsList().stream().filter(CaseEdit::hasStatus).max(BY_DATE));
  }

  private static long dateOf(Optional<CaseEdit> edit) {
    return edit.map(CaseEdit::getAtMs).orElse(0L);
  }

  /** The key's open case. If it has none, one is opened just after the merged case's last edit. */
  private CaseDraft openCase() {
    return first(CaseDraft::isOpen)
        .orElseGet(
            () -> {
              long openedMs = merged.head.getEditedMs() + 1;
              while (openedAt(openedMs).isPresent() || hostOf(openedMs).isPresent()) {
                openedMs++;
              }
              return create(Case.newBuilder().setKey(merged.head.getKey()).setOpenedMs(openedMs));
            });
  }

  private Optional<CaseDraft> openedAt(long openedMs) {
    return first(one -> one.head.getOpenedMs() == openedMs);
  }

  private Optional<CaseDraft> first(Predicate<CaseDraft> test) {
    return ofKey.stream().filter(test).findFirst();
  }

  private CaseDraft create(Case.Builder head) {
    CaseDraft draft = CaseDraft.ofNew(rows, records, rules, head);
    ofKey.add(draft);
    return draft;
  }
}
