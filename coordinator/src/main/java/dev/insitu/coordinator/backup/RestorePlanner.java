package dev.insitu.coordinator.backup;

import dev.insitu.coordinator.alerts.AlertPage;
import dev.insitu.coordinator.alerts.RecordLog;
import dev.insitu.coordinator.cases.CaseRows;
import dev.insitu.coordinator.catalog.RuleHistory;
import dev.insitu.coordinator.list.ListHandler;
import dev.insitu.coordinator.list.ListRows;
import dev.insitu.coordinator.log.AlertLogStateMachine;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.list.Change;
import dev.insitu.protocol.list.ListCommands;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.AuditRecord;
import dev.insitu.protocol.proto.BackupHead;
import dev.insitu.protocol.proto.BackupPiece;
import dev.insitu.protocol.proto.BeginRestore;
import dev.insitu.protocol.proto.CaseAlert;
import dev.insitu.protocol.proto.CommandBody;
import dev.insitu.protocol.proto.ListComparison;
import dev.insitu.protocol.proto.ListEntry;
import dev.insitu.protocol.proto.ListHead;
import dev.insitu.protocol.proto.ListVersion;
import dev.insitu.protocol.proto.SavedCase;
import dev.insitu.protocol.proto.SavedCases;
import dev.insitu.protocol.proto.SavedList;
import dev.insitu.protocol.proto.SavedRecord;
import dev.insitu.protocol.proto.SavedRecords;
import dev.insitu.protocol.proto.SavedRule;
import dev.insitu.rules.KeyedHash;
import dev.insitu.rules.Rule;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/**
 * Works out which commands bring one piece of a backup into the log. It does all the searching, so
 * that the thread which applies the log need not. Any other thread may use one.
 */
public final class RestorePlanner {
  private static final int COMMAND_BYTES = 16 << 10;

  /** What becomes of a version, a record or a case. */
  public enum Outcome {
    RESTORED,
    /** A record that gets a new offset, since this log has used its own for another. */
    MOVED,
    /** A version whose number has another text here. */
    CLASHING,
    PRESENT,
    /** Retention has gone past it. */
    EXPIRED
  }

  /** How the cluster's list stands to that of the backup. */
  public enum ListStanding {
    SAME,
    OLDER,
    CHANGED,
    /** The log has lost it, and no site has told of its version yet. */
    UNKNOWN
  }

  private final AlertLogStateMachine state;
  private final BackupHead head;
  private final List<Command> commands = new ArrayList<>();
  private final Map<Outcome, Long> outcomes = new EnumMap<>(Outcome.class);
  private final RecordFinder finder = new RecordFinder();
  private final Map<String, Long> quietMs = new HashMap<>();

  public RestorePlanner(AlertLogStateMachine state, BackupHead head) {
    this.state = state;
    this.head = head;
  }

  public List<Command> commands() {
    return commands;
  }

  public Map<Outcome, Long> outcomes() {
    return outcomes;
  }

  public void plan(BackupPiece piece, long nowMs) {
    switch (piece.getKindCase()) {
      case HEAD ->
          add(
              CommandBody.newBuilder()
                  .setBeginRestore(BeginRestore.newBuilder().setHead(head).setAtMs(nowMs)));
      case RULE -> plan(piece.getRule());
      case LIST -> plan(piece.getList());
      case RECORDS -> plan(piece.getRecords());
      case CASES -> plan(piece.getCases());
      case AUDIT -> piece.getAudit().getRecordsList().forEach(this::plan);
      default -> throw new IllegalArgumentException("this is no piece that can be restored");
    }
  }

  private void plan(SavedRule saved) {
    RuleHistory.parse(saved);
    count(
        state
            .ruleSet()
            .history()
            .rule(saved.getName(), saved.getVersion())
            .map(own -> own.text().equals(saved.getText()) ? Outcome.PRESENT : Outcome.CLASHING)
            .orElse(Outcome.RESTORED));
    add(CommandBody.newBuilder().setRestoreRule(saved));
  }

  /**
   * An upload has brought the entries back. This adds their reasons and expiries, under its date.
   */
  private void plan(SavedList saved) {
    ListRows rows = state.lists().rows(saved.getName());
    ListHead own = rows.head();
    for (ListEntry entry : saved.getAnnotatedList()) {
      if (rows.find(own, entry.getText()).filter(it -> !ListRows.isAnnotated(it)).isPresent()) {
        commands.add(
            ListCommands.edit(
                saved.getName(),
                entry.toBuilder().clearVersion().build(),
                own.getVersion().getChangedMs()));
      }
    }
  }

  private void plan(SavedRecords saved) {
    RecordLog log = state.records().of(saved.getShadow());
    // Each record has a spare offset just before the last gap, in case its own is taken.
    long spare =
        log.lastJump()
            - (saved.getShadow() ? head.getShadows() : head.getAlerts()).getCount()
            + saved.getAfter();
    EventLayouts layouts = new EventLayouts(head, state.catalog().streams());
    SavedRecords.Builder command = SavedRecords.newBuilder().setShadow(saved.getShadow());
    int bytes = 0;
    for (SavedRecord record : saved.getRecordsList()) {
      Command.Published published = RecordLog.decode(record);
      Outcome outcome = outcomeOf(log, record, published, spare);
      count(outcome);
      if (outcome == Outcome.RESTORED || outcome == Outcome.MOVED) {
        command.addRecords(
            SavedRecord.newBuilder()
                .setOffset(outcome == Outcome.MOVED ? spare : record.getOffset())
                .setCommand(layouts.encode(published, record.getCommand())));
        bytes += record.getSerializedSize();
      }
      if (bytes >= COMMAND_BYTES) {
        add(CommandBody.newBuilder().setRestoreRecords(command));
        command.clearRecords();
        bytes = 0;
      }
      spare++;
    }
    if (bytes > 0) {
      add(CommandBody.newBuilder().setRestoreRecords(command));
    }
  }

  private void plan(SavedCases saved) {
    for (SavedCase part : saved.getCasesList()) {
      Outcome outcome = plan(part);
      if (!part.getContinued()) {
        count(outcome);
      }
    }
  }

  private Outcome plan(SavedCase saved) {
    if (state.cases().rows().holds(saved)) {
      return Outcome.PRESENT;
    }
    List<CaseAlert> alerts =
        saved.getAlertsList().stream()
            .map(alert -> located(saved.getHead().getKey(), alert))
            .toList();
    if (saved.getHead().getEditedMs() == 0 && alerts.stream().noneMatch(CaseAlert::hasOffset)) {
      return Outcome.EXPIRED;
    }
    add(
        CommandBody.newBuilder()
            .setRestoreCase(saved.toBuilder().clearAlerts().addAllAlerts(alerts)));
    return Outcome.RESTORED;
  }

  private void plan(AuditRecord record) {
    boolean present = state.audit().holds(record);
    count(present ? Outcome.PRESENT : Outcome.RESTORED);
    if (!present) {
      add(CommandBody.newBuilder().setAudit(record));
    }
  }

  /** A list that the log has lost may still be in use at the sites, in a later version. */
  public ListStanding standingOf(ListComparison saved) {
    ListHandler lists = state.lists();
    String name = saved.getName();
    ListHead own = lists.rows(name).head();
    long lostMs =
        state.siteList().names().stream()
            .map(site -> lists.heldBy(site, name))
            .filter(held -> lists.isLost(own, held))
            .mapToLong(ListVersion::getChangedMs)
            .max()
            .orElse(0);
    if (lostMs == 0
        && lists.heads().stream().anyMatch(it -> it.getName().equals(name))
        && (own.getVersion().equals(saved.getVersion()) || hasEntries(own, saved))) {
      return ListStanding.SAME;
    }
    long changedMs = Math.max(lostMs, own.getVersion().getChangedMs());
    if (changedMs == 0 && state.catalog().extras().getFilledListsList().contains(name)) {
      return ListStanding.UNKNOWN;
    }
    return changedMs > saved.getVersion().getChangedMs()
        ? ListStanding.CHANGED
        : ListStanding.OLDER;
  }

  private boolean hasEntries(ListHead own, ListComparison saved) {
    if (own.getSize() != saved.getSize()) {
      return false;
    }
    long digest = 0;
    for (Iterator<Change> entries =
            state.lists().rows(own.getName()).entriesAfter(own, new byte[0]);
        entries.hasNext(); ) {
      digest += KeyedHash.shared(entries.next().text());
    }
    return digest == saved.getDigest();
  }

  private Outcome outcomeOf(
      RecordLog log, SavedRecord record, Command.Published published, long spare) {
    boolean hasPlace = log.isVacant(record.getOffset());
    if (record.getOffset() < log.firstOffset()) {
      return Outcome.EXPIRED;
    } else if (!hasPlace && log.holds(record)) {
      return Outcome.PRESENT;
    } else if (published instanceof Command.Alert alert
        && (!hasPlace || alert.endMs() >= head.getTakenMs() - Time.KEPT_MS)
        && isStoodFor(log, alert)) {
      return Outcome.PRESENT;
    }
    return hasPlace ? Outcome.RESTORED : log.isVacant(spare) ? Outcome.MOVED : Outcome.PRESENT;
  }

  /** Whether the log has the match at another offset, as when it was raised again after a loss. */
  private boolean isStoodFor(RecordLog log, Command.Alert alert) {
    long quiet = quietMs(alert.rule(), alert.version());
    Long near = state.alertedEnds(alert.rule(), alert.key()).higher(alert.endMs() - quiet);
    if (near == null) {
      return false;
    } else if (!alert.revision() && near - alert.endMs() < quiet) {
      return true;
    }
    // The index may have forgotten all but the key's latest end.
    return finder.near(log, alert.rule(), alert.key(), alert.endMs(), quiet).stream()
        .anyMatch(item -> !alert.revision() || item.record().raisedAtMs() >= alert.raisedAtMs());
  }

  private long quietMs(String rule, int version) {
    return quietMs.computeIfAbsent(
        rule + "/" + version,
        id -> state.ruleSet().history().rule(rule, version).map(Rule::quietMs).orElse(1L));
  }

  /** The same alert as this log has it, or the one that stands for it here. */
  private CaseAlert located(String key, CaseAlert alert) {
    RecordLog log = state.records();
    if (alert.hasOffset()
        && log.find(alert.getOffset()).orElse(null) instanceof Command.Alert found
        && found.key().equals(key)
        && found.rule().equals(alert.getRule())
        && found.endMs() == alert.getEndMs()) {
      return alert;
    }
    if (alert.hasOffset() && alert.getOffset() >= log.firstOffset()) {
      for (long reachMs : new long[] {1, quietMs(alert.getRule(), alert.getVersion())}) {
        List<AlertPage.Item> near =
            finder.near(log, alert.getRule(), key, alert.getEndMs(), reachMs);
        if (!near.isEmpty()) {
          AlertPage.Item last = near.get(near.size() - 1);
          return CaseRows.summaryOf(last.offset(), (Command.Alert) last.record());
        }
      }
    }
    return alert.toBuilder().clearOffset().build();
  }

  private void add(CommandBody.Builder body) {
    commands.add(new Command.Envelope(body.build()));
  }

  private void count(Outcome outcome) {
    outcomes.merge(outcome, 1L, Long::sum);
  }
}
