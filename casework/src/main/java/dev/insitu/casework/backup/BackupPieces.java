package dev.insitu.casework.backup;

import dev.insitu.alertlog.catalog.NamedRule;
import dev.insitu.alertlog.catalog.RestoredVersions;
import dev.insitu.alertlog.catalog.RuleSet;
import dev.insitu.alertlog.catalog.RuleVersion;
import dev.insitu.alertlog.catalog.Rulebook;
import dev.insitu.alertlog.change.AuditTrail;
import dev.insitu.alertlog.change.ConnectorRows;
import dev.insitu.alertlog.list.ListRows;
import dev.insitu.alertlog.records.RecordLog;
import dev.insitu.alertlog.store.KeyValueStore;
import dev.insitu.casework.cases.CaseRows;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.list.Change;
import dev.insitu.protocol.list.ChangeWriter;
import dev.insitu.protocol.proto.AuditRecord;
import dev.insitu.protocol.proto.BackupEnd;
import dev.insitu.protocol.proto.BackupHead;
import dev.insitu.protocol.proto.BackupPiece;
import dev.insitu.protocol.proto.Case;
import dev.insitu.protocol.proto.CaseAlert;
import dev.insitu.protocol.proto.CaseEdit;
import dev.insitu.protocol.proto.ListEntry;
import dev.insitu.protocol.proto.ListHead;
import dev.insitu.protocol.proto.LogExtent;
import dev.insitu.protocol.proto.SavedAudit;
import dev.insitu.protocol.proto.SavedCase;
import dev.insitu.protocol.proto.SavedCases;
import dev.insitu.protocol.proto.SavedList;
import dev.insitu.protocol.proto.SavedRecord;
import dev.insitu.protocol.proto.SavedRecords;
import dev.insitu.protocol.proto.SavedRule;
import dev.insitu.protocol.proto.StoredConnector;
import dev.insitu.rules.Schema;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/** Reads a backup from a store that does not change, one piece of bounded size at a time. */
public final class BackupPieces {
  private static final int PIECE_BYTES = 512 << 10;
  private static final int RECORDS_A_PIECE = 4000;
  private static final int ANNOTATED_A_PIECE = 500;
  private static final int ENTRIES_A_PIECE = 10_000;
  private static final int AUDIT_RECORDS_A_PIECE = 1000;
  private static final int CASES_A_SCAN = 200;
  private static final int ALERTS_A_CASE_PART = 500;
  private static final int EDITS_A_CASE_PART = 8;

  private final RuleSet rules;
  private final RecordLog records;
  private final CaseRows cases;
  private final AuditTrail audit;

  /** Each gives one piece, and may put its own continuation in front. */
  private final Deque<Supplier<BackupPiece.Builder>> steps = new ArrayDeque<>();

  public BackupPieces(KeyValueStore store, String build, long takenMs) {
    rules = new Rulebook(store).ruleSet();
    records = new RecordLog(store);
    records.load();
    records.shadows().load();
    cases = new CaseRows(store);
    audit = new AuditTrail(store);
    steps.add(() -> head(build, takenMs, ConnectorRows.of(store)));
    rules.history().forEachVersion((name, version) -> addRule(name, version, takenMs));
    ListRows.all(store).forEach(list -> steps.add(() -> entries(list, new byte[0])));
    steps.add(() -> records(false, 0, 0));
    steps.add(() -> records(true, 0, 0));
    steps.add(() -> cases(CasePlace.startOf(0)));
    steps.add(() -> audit(AuditTrail.Cursor.aheadOf(Time.MAX_TIME)));
    steps.add(() -> BackupPiece.newBuilder().setEnd(BackupEnd.getDefaultInstance()));
  }

  /** There is none after the one that is the end. */
  public BackupPiece next() {
    return steps.remove().get().build();
  }

  private BackupPiece.Builder head(String build, long takenMs, ConnectorRows connectors) {
    return BackupPiece.newBuilder()
        .setHead(
            BackupHead.newBuilder()
                .setLevel(rules.catalog().level().number())
                .setBuild(build)
                .setTakenMs(takenMs)
                .addAllStreams(rules.catalog().streams().stream().map(Schema::storedText).toList())
                .addAllTables(rules.catalog().extras().getTablesList())
                .setAlerts(extentOf(records))
                .setShadows(extentOf(records.of(true)))
                .addAllConnectors(connectors.live().stream().map(StoredConnector::getName).toList())
                .setNextCase(cases.nextId()));
  }

  private static LogExtent.Builder extentOf(RecordLog log) {
    LogExtent.Builder extent =
        LogExtent.newBuilder().setNextOffset(log.nextOffset()).setCount(log.count());
    log.saved(log.nextOffset() - 1, 1, 0).forEach(extent::setLast);
    return extent;
  }

  private void addRule(String name, int version, long takenMs) {
    NamedRule named = rules.rule(name);
    RestoredVersions restored = rules.history().restored();
    RuleVersion refused = named.refusal() == null ? null : named.candidate();
    if (refused != null && refused.version() == version) {
      return;
    }
    steps.add(
        () -> {
          SavedRule.Builder saved = rules.history().saved(name, version);
          RuleVersion current = named.current();
          if (current != null && current.version() == version) {
            saved.setFromMs(current.fromMs()).setUntilMs(takenMs);
          }
          RuleVersion wanted =
              rules.awaitsFurtherPuts(named)
                  ? current
                  : named.running().stream().reduce((earlier, later) -> later).orElse(null);
          saved.setWanted(wanted != null && wanted.version() == version);
          if (saved.getWanted()
              && !saved.hasFromMs()
              && rules.catalog().level().allows(FeatureLevel.V15)) {
            saved.setHeardMs(rules.lastHeardMs(name));
          }
          restored.changedMs(name, version, saved.getText()).ifPresent(saved::setChangedMs);
          return BackupPiece.newBuilder().setRule(saved);
        });
    for (SavedRule namesake : restored.namesakesOf(name, version)) {
      steps.add(() -> BackupPiece.newBuilder().setRule(namesake.toBuilder().clearWanted()));
    }
  }

  private BackupPiece.Builder entries(ListRows list, byte[] after) {
    ListHead head = list.head();
    SavedList.Builder saved =
        SavedList.newBuilder().setName(head.getName()).setVersion(head.getVersion());
    Deque<ListEntry> annotated =
        new ArrayDeque<>(list.annotatedAfter(head, after, ANNOTATED_A_PIECE));
    Iterator<Change> entries = list.entriesAfter(head, after);
    ChangeWriter changes = new ChangeWriter();
    byte[] last = after;
    for (int count = 0;
        count < ENTRIES_A_PIECE
            && changes.size() < PIECE_BYTES
            && saved.getAnnotatedCount() < ANNOTATED_A_PIECE
            && entries.hasNext();
        count++) {
      Change entry = entries.next();
      changes.add(entry);
      last = entry.entry();
      if (!annotated.isEmpty() && annotated.element().getText().equals(entry.text())) {
        saved.addAnnotated(annotated.remove());
      }
    }
    if (entries.hasNext()) {
      byte[] reached = last;
      steps.addFirst(() -> entries(list, reached));
    }
    return BackupPiece.newBuilder()
        .setList(saved.setChanges(changes.toBytes()).setLast(!entries.hasNext()));
  }

  private BackupPiece.Builder records(boolean shadow, long from, long after) {
    List<SavedRecord> saved = records.of(shadow).saved(from, RECORDS_A_PIECE, PIECE_BYTES);
    if (!saved.isEmpty()) {
      steps.addFirst(
          () -> records(shadow, saved.get(saved.size() - 1).getOffset() + 1, after + saved.size()));
    }
    return BackupPiece.newBuilder()
        .setRecords(
            SavedRecords.newBuilder().setShadow(shadow).setAfter(after).addAllRecords(saved));
  }

  private BackupPiece.Builder cases(CasePlace from) {
    SavedCases.Builder saved = SavedCases.newBuilder();
    CasePlace place = from;
    Deque<Case> ahead = new ArrayDeque<>();
    Map<Long, List<CaseAlert>> readAhead = Map.of();
    for (int bytes = 0; bytes < PIECE_BYTES; ) {
      if (ahead.isEmpty()) {
        if (!ahead.addAll(cases.from(place.id, CASES_A_SCAN))) {
          return BackupPiece.newBuilder().setCases(saved);
        }
        readAhead = cases.alertsOfCasesFrom(place.id + 1, ALERTS_A_CASE_PART);
      }
      long id = ahead.element().getId();
      List<CaseAlert> whole = readAhead.remove(id);
      List<CaseAlert> alerts =
          whole != null ? whole : cases.alerts(id, place.beforeMs, ALERTS_A_CASE_PART);
      List<CaseEdit> edits =
          ahead.element().getEditedMs() == 0
              ? List.of()
              : cases.edits(id, place.afterMs, EDITS_A_CASE_PART);
      SavedCase part =
          SavedCase.newBuilder()
              .setHead(ahead.element())
              .addAllAlerts(alerts)
              .addAllEdits(edits)
              .setContinued(!place.equals(CasePlace.startOf(place.id)))
              .build();
      saved.addCases(part);
      bytes += part.getSerializedSize();
      if (alerts.size() < ALERTS_A_CASE_PART && edits.size() < EDITS_A_CASE_PART) {
        place = CasePlace.startOf(ahead.remove().getId() + 1);
      } else {
        place =
            new CasePlace(
                id,
                alerts.isEmpty() ? place.beforeMs : alerts.get(alerts.size() - 1).getEndMs(),
                edits.isEmpty() ? place.afterMs : edits.get(edits.size() - 1).getAtMs());
      }
    }
    CasePlace reached = place;
    steps.addFirst(() -> cases(reached));
    return BackupPiece.newBuilder().setCases(saved);
  }

  /** A case goes on with its alerts before one instant, and its edits after another. */
  private record CasePlace(long id, long beforeMs, long afterMs) {
    static CasePlace startOf(long id) {
      return new CasePlace(id, Long.MAX_VALUE, 0);
    }
  }

  private BackupPiece.Builder audit(AuditTrail.Cursor after) {
    AuditTrail.Page page =
        audit.search(new AuditTrail.Search(after, 0, record -> true, AUDIT_RECORDS_A_PIECE));
    SavedAudit.Builder saved = SavedAudit.newBuilder();
    Optional<AuditTrail.Cursor> next = page.next();
    int bytes = 0;
    for (AuditRecord record : page.records()) {
      saved.addRecords(record);
      bytes += record.getSerializedSize();
      if (bytes >= PIECE_BYTES) {
        next = Optional.of(new AuditTrail.Cursor(record.getAtMs(), record.getSerial()));
        break;
      }
    }
    next.ifPresent(reached -> steps.addFirst(() -> audit(reached)));
    return BackupPiece.newBuilder().setAudit(saved);
  }
}
