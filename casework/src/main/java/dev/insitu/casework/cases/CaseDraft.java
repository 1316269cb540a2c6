package dev.insitu.casework.cases;

import dev.insitu.alertlog.catalog.RuleHistory;
import dev.insitu.alertlog.catalog.RuleSet;
import dev.insitu.alertlog.records.RecordLog;
import dev.insitu.alertlog.store.KeyValueStore.Batch;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.Case;
import dev.insitu.protocol.proto.CaseAlert;
import dev.insitu.protocol.proto.CaseEdit;
import dev.insitu.protocol.proto.CaseStatus;
import dev.insitu.protocol.proto.JoinedCase;
import dev.insitu.rules.Severity;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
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
  private final RecordLog records;
  private final RuleSet rules;
  private final @Nullable Case stored;
  private final Map<Match, CaseAlert> added = new LinkedHashMap<>();
  private final Map<Match, CaseAlert> removed = new LinkedHashMap<>();
  private final List<CaseEdit> newEdits = new ArrayList<>();
  private @Nullable NavigableMap<Long, CaseEdit> history;

  /** The case that it has last given an alert or its edits to. */
  private @Nullable CaseDraft heir;

  /** When it had last been reopened, if it was then dissolved. */
  private long reopenedMs;

  private boolean hasGivenUpAlerts;

  private CaseDraft(
      CaseRows rows, RecordLog records, RuleSet rules, @Nullable Case stored, Case.Builder head) {
    this.rows = rows;
    this.records = records;
    this.rules = rules;
    this.stored = stored;
    this.head = head;
  }

  static CaseDraft ofStored(CaseRows rows, RecordLog records, RuleSet rules, Case stored) {
    return new CaseDraft(rows, records, rules, stored, stored.toBuilder());
  }

  /** A case that has neither alerts nor edits yet. */
  static CaseDraft ofNew(CaseRows rows, RecordLog records, RuleSet rules, Case.Builder head) {
    CaseDraft draft =
        new CaseDraft(
            rows, records, rules, null, head.clearRules().clearLastOffset().clearJoined());
    if (draft.isOfLevel13()) {
      head.clearProbability().clearSeverity().clearLastEndMs();
    }
    return draft;
  }

  /** From then on, a case's probability, severity and last end are those of the alerts it has. */
  private boolean isOfLevel13() {
    return rules.catalog().level().allows(FeatureLevel.V13);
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

  /** Only for a match that the case lacks. The severity is that of the case which had it. */
  void addAlert(CaseAlert alert, int severity) {
    added.put(new Match(alert), alert);
    CaseWriter.countAlerts(head, alert.getRule(), 1);
    head.setSeverity(Math.max(head.getSeverity(), severityOf(alert, severity)));
  }

  /** Only its record tells which of several texts under one number has raised an alert. */
  private int severityOf(CaseAlert alert, int most) {
    RuleHistory history = rules.history();
    if (!isOfLevel13()) {
      return most;
    } else if (history.restored().hasNamesakes(alert.getRule(), alert.getVersion())) {
      return rules.catalog().level().allows(FeatureLevel.V14)
              && alert.hasOffset()
              && records.find(alert.getOffset()).orElse(null) instanceof Command.Alert record
          ? history
              .severityOf(record, records.isRestored(alert.getOffset()))
              .map(Severity::rank)
              .orElse(0)
          : most;
    }
    return Math.min(
        most,
        history.severityOf(alert.getRule(), alert.getVersion()).map(Severity::rank).orElse(0));
  }

  /** Only for a match that the case has. A revision counts more events, and so is likelier. */
  void takeIfRevised(CaseAlert alert) {
    if (alert.hasOffset() && alert.getProbability() > find(alert).orElseThrow().getProbability()) {
      Match match = new Match(alert);
      if (added.put(match, alert) == null) {
        removed.put(match, alert);
      }
      head.setRevisions(head.getRevisions() + (isOfLevel13() ? 1 : 0));
    }
  }

  /** Only for a match that the case has. */
  void move(CaseAlert alert, CaseDraft to) {
    to.addAlert(find(alert).orElseThrow(), head.getSeverity());
    if (added.remove(new Match(alert)) == null) {
      removed.put(new Match(alert), alert);
    }
    CaseWriter.countAlerts(head, alert.getRule(), -1);
    hasGivenUpAlerts = true;
    heir = to;
  }

  /** It stops at the first stored alerts that account for the old figures. */
  private void takeFiguresFromAlertsLeft() {
    Case old = head.build();
    head.clearProbability().clearSeverity().clearLastEndMs();
    Consumer<CaseAlert> take =
        alert ->
            head.setProbability(Math.max(head.getProbability(), alert.getProbability()))
                .setSeverity(Math.max(head.getSeverity(), severityOf(alert, old.getSeverity())))
                .setLastEndMs(Math.max(head.getLastEndMs(), alert.getEndMs()));
    added.values().forEach(take);
    if (stored != null) {
      rows.scanAlerts(
          stored.getId(),
          Long.MAX_VALUE,
          alert -> {
            if (removed.containsKey(new Match(alert))) {
              return true;
            }
            take.accept(alert);
            return head.getProbability() < old.getProbability()
                || head.getSeverity() < old.getSeverity();
          });
    }
  }

  /** Hands all its alerts and edits to another case, which leaves this one blank. */
  void dissolveInto(CaseDraft other) {
    alerts().forEach(alert -> move(alert, other));
    edits().forEach(other::addEdit);
    heir = other;
    reopenedMs = latest(CaseEdit::hasStatus).map(CaseEdit::getAtMs).orElse(0L);
    history().clear();
  }

  /** What it knows of a case that has become a part of it. */
  Optional<JoinedCase> joined(long openedMs) {
    return head.getJoinedList().stream().filter(it -> it.getOpenedMs() == openedMs).findAny();
  }

  void takeIn(JoinedCase other) {
    JoinedCase known = joined(other.getOpenedMs()).orElse(other);
    release(other.getOpenedMs());
    List<JoinedCase> all = new ArrayList<>(head.getJoinedList());
    all.add(
        other.toBuilder()
            .setId(known.getId() == 0 ? other.getId() : known.getId())
            .setReopenedMs(Math.max(known.getReopenedMs(), other.getReopenedMs()))
            .build());
    all.sort(Comparator.comparingLong(JoinedCase::getOpenedMs));
    head.clearJoined().addAllJoined(all);
  }

  /** That case stands by itself again. */
  void release(long openedMs) {
    joined(openedMs).ifPresent(it -> head.removeJoined(head.getJoinedList().indexOf(it)));
  }

  /** Call it for a blank one. The case that has its alerts, if it had any. */
  Optional<CaseDraft> heir() {
    return Optional.ofNullable(heir).flatMap(it -> it.isBlank() ? it.heir() : Optional.of(it));
  }

  /** Itself and the cases in it, as parts of another. */
  List<JoinedCase> asJoined(long leastReopenedMs) {
    JoinedCase own =
        JoinedCase.newBuilder()
            .setId(head.getId())
            .setOpenedMs(head.getOpenedMs())
            .setReopenedMs(Math.max(reopenedMs, leastReopenedMs))
            .build();
    return Stream.concat(Stream.of(own), head.getJoinedList().stream()).toList();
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
    if (hasGivenUpAlerts && isOfLevel13()) {
      takeFiguresFromAlertsLeft();
    }
    removed.values().forEach(alert -> CaseWriter.deleteAlert(batch, head.getId(), alert));
    added.values().forEach(alert -> CaseWriter.putAlert(batch, head, alert));
    newEdits.forEach(edit -> CaseWriter.putEdit(batch, head.getId(), edit));
    for (JoinedCase part : head.getJoinedList()) {
      if (part.getId() != 0 && (stored == null || !stored.getJoinedList().contains(part))) {
        CaseWriter.retireId(batch, caseOf(part));
      }
    }
    writer.put(batch, stored, head.build());
  }

  /** As much as tells it from other cases. */
  Case caseOf(JoinedCase part) {
    return Case.newBuilder()
        .setId(part.getId())
        .setKey(head.getKey())
        .setOpenedMs(part.getOpenedMs())
        .build();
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
