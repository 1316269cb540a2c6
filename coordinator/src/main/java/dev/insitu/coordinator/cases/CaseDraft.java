package dev.insitu.coordinator.cases;

import dev.insitu.coordinator.log.KeyValueStore.Batch;
import dev.insitu.protocol.proto.Case;
import dev.insitu.protocol.proto.CaseAlert;
import dev.insitu.protocol.proto.CaseEdit;
import dev.insitu.protocol.proto.CaseStatus;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One case while a {@link CaseMerge} changes it: its stored rows, and the changes to them. */
final class CaseDraft {
  /** An edit is dated a little later if its case has another of that instant. */
  private static final long MOST_REDATED_MS = 1_000;

  private record Match(String rule, long endMs) {
    Match(CaseAlert alert) {
      this(alert.getRule(), alert.getEndMs());
    }
  }

  /** A new case's id is 0 if it is to get the next free one. */
  final Case.Builder head;

  private final CaseRows rows;
  private final @Nullable Case stored;
  private final Map<Match, CaseAlert> added = new LinkedHashMap<>();
  private final Map<Match, CaseAlert> removed = new LinkedHashMap<>();
  private final List<CaseEdit> newEdits = new ArrayList<>();
  private @Nullable NavigableMap<Long, CaseEdit> history;

  private CaseDraft(CaseRows rows, @Nullable Case stored, Case.Builder head) {
    this.rows = rows;
    this.stored = stored;
    this.head = head;
  }

  static CaseDraft ofStored(CaseRows rows, Case stored) {
    return new CaseDraft(rows, stored, stored.toBuilder());
  }

  /** A case that has neither alerts nor edits yet. */
  static CaseDraft ofNew(CaseRows rows, Case.Builder head) {
    return new CaseDraft(rows, null, head.clearRules().clearLastOffset());
  }

  boolean isOpen() {
    return head.getStatus() == CaseStatus.CASE_OPEN;
  }

  boolean isBlank() {
    return head.getRulesCount() == 0 && history().isEmpty();
  }

  Collection<CaseEdit> edits() {
    return history().values();
  }

  boolean has(CaseEdit edit) {
    return history()
        .subMap(edit.getAtMs() - MOST_REDATED_MS, edit.getAtMs() + MOST_REDATED_MS)
        .values()
        .stream()
        .anyMatch(own -> own.getCall() == edit.getCall());
  }

  Optional<CaseEdit> latest(Predicate<CaseEdit> kind) {
    return history().descendingMap().values().stream().filter(kind).findFirst();
  }

  void addEdit(CaseEdit edit) {
    long atMs = edit.getAtMs();
    while (history().containsKey(atMs)) {
      atMs++;
    }
    CaseEdit dated = edit.toBuilder().setAtMs(atMs).build();
    history().put(atMs, dated);
    newEdits.add(dated);
    head.setEditedMs(Math.max(head.getEditedMs(), atMs));
  }

  /** This case's form of the alert, which may be a revision. */
  Optional<CaseAlert> find(CaseAlert alert) {
    Match match = new Match(alert);
    return stored == null || added.containsKey(match) || removed.containsKey(match)
        ? Optional.ofNullable(added.get(match))
        : rows.alertLike(stored.getId(), alert);
  }

  List<CaseAlert> alerts() {
    Stream<CaseAlert> inStore =
        stored == null
            ? Stream.empty()
            : rows.alerts(stored.getId(), Long.MAX_VALUE, Integer.MAX_VALUE).stream();
    return Stream.concat(
            inStore.filter(it -> !removed.containsKey(new Match(it))), added.values().stream())
        .toList();
  }

  /** Only for a match that the case lacks. */
  void addAlert(CaseAlert alert, int severity) {
    added.put(new Match(alert), alert);
    CaseWriter.countAlerts(head, alert.getRule(), 1);
    head.setSeverity(Math.max(head.getSeverity(), severity));
  }

  /** Only for a match that the case has. A revision counts more events, and so is likelier. */
  void takeIfRevised(CaseAlert alert) {
    if (alert.hasOffset() && alert.getProbability() > find(alert).orElseThrow().getProbability()) {
      Match match = new Match(alert);
      if (added.put(match, alert) == null) {
        removed.put(match, alert);
      }
    }
  }

  /** Only for a match that the case has. */
  void move(CaseAlert alert, CaseDraft to) {
    to.addAlert(find(alert).orElseThrow(), head.getSeverity());
    if (added.remove(new Match(alert)) == null) {
      removed.put(new Match(alert), alert);
    }
    CaseWriter.countAlerts(head, alert.getRule(), -1);
  }

  /** Hands all its alerts and edits to another case, which leaves this one blank. */
  void dissolveInto(CaseDraft other) {
    alerts().forEach(alert -> move(alert, other));
    edits().forEach(other::addEdit);
    history().clear();
  }

  boolean isChanged() {
    return stored == null
        ? !isBlank()
        : !added.isEmpty() || !newEdits.isEmpty() || !head.build().equals(stored) || isBlank();
  }

  void write(Batch batch, CaseWriter writer) {
    if (stored != null && isBlank()) {
      writer.delete(batch, stored);
      CaseWriter.retireId(batch, stored);
      return;
    }
    if (head.getId() == 0) {
      head.setId(writer.newId(batch));
    } else if (stored != null
        && (head.getStatus() != stored.getStatus()
            || !head.getAssignee().equals(stored.getAssignee()))) {
      head.setVersion(Math.max(head.getVersion(), stored.getVersion() + 1));
    }
    removed.values().forEach(alert -> CaseWriter.deleteAlert(batch, head.getId(), alert));
    added.values().forEach(alert -> CaseWriter.putAlert(batch, head, alert));
    newEdits.forEach(edit -> CaseWriter.putEdit(batch, head.getId(), edit));
    writer.put(batch, stored, head.build());
  }

  private NavigableMap<Long, CaseEdit> history() {
    if (history == null) {
      history = new TreeMap<>();
      if (stored != null && stored.getEditedMs() != 0) {
        for (CaseEdit edit : rows.edits(stored.getId(), 0, Integer.MAX_VALUE)) {
          history.put(edit.getAtMs(), edit);
        }
      }
    }
    return history;
  }
}
