package dev.insitu.casework.backup;

import static dev.insitu.protocol.list.ListVersions.editedMs;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.alertlog.catalog.RuleHistory;
import dev.insitu.alertlog.catalog.RuleSet;
import dev.insitu.alertlog.list.ListHandler;
import dev.insitu.alertlog.list.ListRows;
import dev.insitu.alertlog.records.AlertPage;
import dev.insitu.alertlog.records.RecordLog;
import dev.insitu.casework.cases.CaseHandler;
import dev.insitu.casework.cases.CaseMerge;
import dev.insitu.casework.cases.CaseRows;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.list.ListCommands;
import dev.insitu.protocol.list.ListVersions;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.AuditRecord;
import dev.insitu.protocol.proto.BackupHead;
import dev.insitu.protocol.proto.BackupPiece;
import dev.insitu.protocol.proto.BeginRestore;
import dev.insitu.protocol.proto.CaseAlert;
import dev.insitu.protocol.proto.CaseEdit;
import dev.insitu.protocol.proto.CommandBody;
import dev.insitu.protocol.proto.EditList;
import dev.insitu.protocol.proto.ListComparison;
import dev.insitu.protocol.proto.ListEntry;
import dev.insitu.protocol.proto.ListHead;
import dev.insitu.protocol.proto.ListVersion;
import dev.insitu.protocol.proto.LogExtent;
import dev.insitu.protocol.proto.RestoreTurn;
import dev.insitu.protocol.proto.SavedCase;
import dev.insitu.protocol.proto.SavedCases;
import dev.insitu.protocol.proto.SavedList;
import dev.insitu.protocol.proto.SavedRecord;
import dev.insitu.protocol.proto.SavedRecords;
import dev.insitu.protocol.proto.SavedRule;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;

/**
 * Works out which commands bring one piece of a backup into the log. It does all the searching, so
 * that the thread which applies the log need not. Any other thread may use one.
 */
public final class RestorePlanner {
  private static final int COMMAND_BYTES = 16 << 10;

  /** Twice as long as a version prepares, unless no site can be reached. */
  private static final long PREPARING_MS = 120_000;

  /** What becomes of a version, a record or a case. */
  public enum Outcome {
    RESTORED,
    /** A record that gets a new offset, since this log has used its own for another. */
    MOVED,
    /** A version whose number has another text here. */
    CLASHING,
    /** A version that was preparing, and that this cluster has since refused or dropped. */
    ABANDONED,
    PRESENT,
    /** Retention has gone past it. */
    EXPIRED
  }

  /** How the cluster's list stands to that of the backup. */
  public enum ListStanding {
    SAME,
    /** It has the same entries as of the same change, but may lack some reasons or expiries. */
    ALIKE,
    OLDER,
    /** It lacks the backup's version, and has had no change since but by rules' actions. */
    ACTED_ON,
    CHANGED,
    /** The log has lost it, and no site has told of its version yet. */
    UNKNOWN
  }

  /**
   * @param mayLackChanges whether a site may hold a change since the backup that this log has lost
   * @param takesNotes whether an upload can bring its entries' reasons and expiries
   */
  public record Compared(ListStanding standing, boolean mayLackChanges, boolean takesNotes) {}

  private final AlertLogStateMachine state;
  private final BackupHead head;
  private final List<Command> commands = new ArrayList<>();
  private final Map<Outcome, Long> outcomes = new EnumMap<>(Outcome.class);
  private final RecordFinder finder = new RecordFinder();
  private final RestoreTurn turn;

  public RestorePlanner(AlertLogStateMachine state, BackupHead head) {
    this.state = state;
    this.head = head;
    turn =
        state.extension(RestoreHandler.class).turn().toBuilder()
            .setPlan(ThreadLocalRandom.current().nextLong())
            .build();
  }

  public List<Command> commands() {
    return commands;
  }

  public Map<Outcome, Long> outcomes() {
    return outcomes;
  }

  /**
   * Whether another restore has come between, so that the log may have ignored some records. Ask
   * once all commands are applied, and then plan the piece anew.
   */
  public boolean wasOvertaken() {
    return commands.stream()
            .anyMatch(it -> ((Command.Envelope) it).body().getRestoreRecords().hasTurn())
        && state.extension(RestoreHandler.class).turn().getPlan() != turn.getPlan();
  }

  public void plan(BackupPiece piece, long nowMs) {
    switch (piece.getKindCase()) {
      case HEAD ->
          add(
              CommandBody.newBuilder()
                  .setBeginRestore(BeginRestore.newBuilder().setHead(head).setAtMs(nowMs)));
      case RULE -> plan(piece.getRule());
      case LIST -> plan(piece.getList());
      case RECORDS -> plan(piece.getRecords(), nowMs);
      case CASES -> plan(piece.getCases());
      case AUDIT -> piece.getAudit().getRecordsList().forEach(this::plan);
      default -> throw new IllegalArgumentException("this is no piece that can be restored");
    }
  }

  private void plan(SavedRule saved) {
    RuleHistory.parse(saved);
    if (wasAbandoned(saved)) {
      count(Outcome.ABANDONED);
      return;
    }
    count(
        state
            .ruleSet()
            .history()
            .rule(saved.getName(), saved.getVersion())
            .map(own -> own.text().equals(saved.getText()) ? Outcome.PRESENT : Outcome.CLASHING)
            .orElse(Outcome.RESTORED));
    add(CommandBody.newBuilder().setRestoreRule(saved));
  }

  /** A log that has heard of the put, or of a later change, knows what has become of it. */
  private boolean wasAbandoned(SavedRule saved) {
    RuleSet rules = state.ruleSet();
    String name = saved.getName();
    long putMs =
        saved.hasHeardMs() ? Math.max(1, saved.getHeardMs()) : head.getTakenMs() - PREPARING_MS;
    return saved.getWanted()
        && !saved.hasFromMs()
        && rules.lastHeardMs(name) >= putMs
        && rules.rule(name).running().stream()
            .noneMatch(it -> it.rule().text().equals(saved.getText()))
        && rules.history().versionsOf(name, Long.MAX_VALUE, Integer.MAX_VALUE).stream()
            .noneMatch(
                it ->
                    it.text().equals(saved.getText())
                        && it.untilMs().orElse(0) > head.getTakenMs());
  }

  /**
   * Gives entries the reasons that the sites did not keep. Before level 16 it also adds the reasons
   * and expiries after a restore's upload, under its date.
   */
  private void plan(SavedList saved) {
    ListRows rows = state.lists().rows(saved.getName());
    ListHead own = rows.head();
    List<ListEntry> lacking = new ArrayList<>();
    for (ListEntry entry : saved.getAnnotatedList()) {
      ListEntry found = rows.find(own, entry.getText()).orElse(null);
      if (found != null
          && ListDigest.ofNote(found) != ListDigest.ofNote(entry)
          && ((standsAsUploaded(found, own) && isUploadOf(saved, own))
              || (own.getLacksReasons() && hasLostReason(found, entry)))) {
        count(Outcome.RESTORED);
        lacking.add(entry.toBuilder().setVersion(found.getVersion()).build());
      }
    }
    EditList edit =
        EditList.newBuilder()
            .setList(saved.getName())
            .setAtMs(own.getVersion().getChangedMs())
            .setRestores(true)
            .build();
    // Each version dates the list a millisecond later, so they share one from level 16.
    if (!state.catalog().level().allows(FeatureLevel.V16)) {
      for (ListEntry entry : lacking) {
        commands.add(
            ListCommands.edit(
                edit.toBuilder()
                    .setEntry(entry.toBuilder().clearVersion())
                    .setOnlyOver(entry.getVersion().getNumber())));
      }
    } else if (!lacking.isEmpty()) {
      commands.add(ListCommands.edit(edit.toBuilder().addAllSeveral(lacking)));
    }
  }

  /** Whether no user has edited it since the last upload was asked for, and nothing since that. */
  private static boolean standsAsUploaded(ListEntry entry, ListHead own) {
    ListVersion version = entry.getVersion();
    return version.equals(own.getBaseVersion())
        || (version.hasEditedMs() && version.getNumber() < own.getBaseVersion().getNumber());
  }

  /**
   * Whether the list's last upload has brought the backup's version back. It may have been this
   * restore's, that of one which was interrupted, or a recovery from the sites.
   */
  private static boolean isUploadOf(SavedList saved, ListHead own) {
    return saved.getOnlyLostReasons()
        ? isBroughtBack(saved.getVersion(), own)
        : !saved.hasRestoredAs() || own.getBaseVersion().getNumber() <= saved.getRestoredAs();
  }

  private static boolean isBroughtBack(ListVersion saved, ListHead own) {
    ListVersion upload = own.getBaseVersion();
    return upload.hasEditedMs() && upload.getEditedMs() == editedMs(saved);
  }

  /** Sites give an entry back with its expiry but no reason, in a version that no user has made. */
  private static boolean hasLostReason(ListEntry own, ListEntry saved) {
    return own.getVersion().hasEditedMs()
        && own.getReason().isEmpty()
        && !saved.getReason().isEmpty()
        && own.getExpiresMs() == saved.getExpiresMs();
  }

  private void plan(SavedRecords saved, long nowMs) {
    RecordLog log = state.records().of(saved.getShadow());
    RecordPlacer placer = new RecordPlacer(state, log, nowMs);
    LogExtent extent = saved.getShadow() ? head.getShadows() : head.getAlerts();
    long left = Math.max(extent.getCount() - saved.getAfter(), saved.getRecordsCount());
    OptionalLong firstSpare = log.vacantRun(left, extent.getNextOffset());
    long moved = 0;
    EventLayouts layouts = new EventLayouts(head, state.catalog().streams());
    SavedRecords.Builder command =
        SavedRecords.newBuilder().setShadow(saved.getShadow()).setTurn(turn);
    int bytes = 0;
    for (SavedRecord record : saved.getRecordsList()) {
      Command.Published published = RecordLog.decode(record);
      Outcome outcome = placer.outcomeOf(record, published);
      count(outcome);
      if (outcome == Outcome.RESTORED || outcome == Outcome.MOVED) {
        long offset =
            outcome == Outcome.MOVED
                ? firstSpare.orElseThrow(
                        () -> new IllegalArgumentException("the log has no offsets left for it"))
                    + moved++
                : record.getOffset();
        command.addRecords(
            SavedRecord.newBuilder()
                .setOffset(offset)
                .setCommand(layouts.encode(published, record.getCommand())));
        bytes += record.getSerializedSize();
      }
      if (bytes >= COMMAND_BYTES) {
        add(CommandBody.newBuilder().setRestoreRecords(command));
        command.clearRecords();
        bytes = 0;
      }
    }
    if (bytes > 0) {
      add(CommandBody.newBuilder().setRestoreRecords(command));
    }
  }

  private void plan(SavedCases saved) {
    Map<Long, List<SavedCase>> partsById =
        saved.getCasesList().stream()
            .collect(
                Collectors.groupingBy(
                    part -> part.getHead().getId(), LinkedHashMap::new, Collectors.toList()));
    for (List<SavedCase> parts : partsById.values()) {
      // Each part gets the edit that decides the status, so that it does not matter which is
      // applied first.
      List<CaseEdit> deciding =
          parts.stream()
              .flatMap(part -> part.getEditsList().stream())
              .filter(CaseEdit::hasStatus)
              .max(Comparator.comparingLong(CaseEdit::getAtMs))
              .stream()
              .toList();
      List<Outcome> ofParts =
          parts.stream().map(part -> plan(part.toBuilder().addAllEdits(deciding).build())).toList();
      if (!parts.get(0).getContinued()) {
        count(ofParts.contains(Outcome.RESTORED) ? Outcome.RESTORED : ofParts.get(0));
      }
    }
  }

  private Outcome plan(SavedCase saved) {
    if (holds(saved)) {
      return Outcome.PRESENT;
    }
    List<CaseAlert> alerts =
        saved.getAlertsList().stream()
            .map(alert -> located(saved.getHead().getKey(), alert))
            .toList();
    SavedCase here = saved.toBuilder().clearAlerts().addAllAlerts(alerts).build();
    if (!here.equals(saved) && holds(here)) {
      return Outcome.PRESENT;
    } else if (saved.getHead().getEditedMs() == 0
        && alerts.stream().noneMatch(CaseAlert::hasOffset)) {
      return Outcome.EXPIRED;
    }
    add(CommandBody.newBuilder().setRestoreCase(here));
    return Outcome.RESTORED;
  }

  private boolean holds(SavedCase part) {
    return !new CaseMerge(
            state.extension(CaseHandler.class).rows(), state.records(), state.ruleSet(), part)
        .changesAnything();
  }

  private void plan(AuditRecord record) {
    boolean present = state.audit().holds(record);
    count(present ? Outcome.PRESENT : Outcome.RESTORED);
    if (!present) {
      add(CommandBody.newBuilder().setAudit(record));
    }
  }

  public Compared compare(ListComparison saved, long nowMs) {
    return new Compared(
        standingOf(saved),
        state.mayHaveLostRules(nowMs)
            || state.lossFoundMs().orElse(Long.MIN_VALUE) > head.getTakenMs(),
        state.catalog().level().allows(FeatureLevel.V16));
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
            .mapToLong(held -> editedMsBeside(held, saved.getVersion()))
            .max()
            .orElse(0);
    ListRows rows = lists.rows(name);
    if (lostMs == 0 && lists.heads().stream().anyMatch(it -> it.getName().equals(name))) {
      // Restores date their versions alike, so only a user's version stands for its contents.
      if (own.getVersion().equals(saved.getVersion()) && !own.getVersion().hasEditedMs()) {
        return ListStanding.SAME;
      }
      boolean lacksFilling =
          own.getVersion().getNumber() == 0 && saved.getVersion().getNumber() > 0;
      if (!lacksFilling && ListDigest.hasEntries(rows, own, saved)) {
        if (ListDigest.hasNotes(rows, own, saved)) {
          return ListStanding.SAME;
        }
        if (isBroughtBack(saved.getVersion(), own)
            && editedMs(own.getVersion()) == editedMs(saved.getVersion())) {
          return ListStanding.ALIKE;
        }
        if (own.getVersion().getChangedMs() == saved.getVersion().getChangedMs() + 1) {
          // A restore has dated it so, and was interrupted before it had brought all notes back.
          return ListStanding.OLDER;
        }
      }
    }
    long changedMs = Math.max(lostMs, editedMs(own.getVersion()));
    if (changedMs == 0 && state.catalog().extras().getFilledListsList().contains(name)) {
      return ListStanding.UNKNOWN;
    }
    long savedMs = editedMs(saved.getVersion());
    if (changedMs <= savedMs && !hasActedSince(saved.getVersion(), rows)) {
      return ListStanding.OLDER;
    }
    return lostMs <= savedMs
            && !rows.hasHad(saved.getVersion())
            && hasOnlyActionsAfter(savedMs, rows, own)
        ? ListStanding.ACTED_ON
        : ListStanding.CHANGED;
  }

  /** A burst of actions shares a date, so a version with a higher number counts as later. */
  private static long editedMsBeside(ListVersion held, ListVersion saved) {
    boolean sharesDate = !held.hasEditedMs() && held.getChangedMs() == saved.getChangedMs();
    return editedMs(held) + (sharesDate && ListVersions.isAfter(held, saved) ? 1 : 0);
  }

  private static boolean hasActedSince(ListVersion saved, ListRows rows) {
    boolean[] found = {false};
    if (saved.getNumber() > 0 && rows.hasHad(saved)) {
      rows.scanFeed(saved.getNumber(), edit -> !(found[0] = !edit.getVersion().hasEditedMs()));
    }
    return found[0];
  }

  /** A rule that acts before the operator gets to restore its list must not keep that out. */
  private static boolean hasOnlyActionsAfter(long atMs, ListRows rows, ListHead own) {
    long uploadedMs =
        own.hasBroughtBackMs() ? own.getBroughtBackMs() : editedMs(own.getBaseVersion());
    boolean[] only = {uploadedMs <= atMs};
    rows.scanFeed(
        rows.versionAt(own, atMs).getNumber(),
        edit -> only[0] &= !edit.getRule().isEmpty() || edit.getVersion().hasEditedMs());
    return only[0];
  }

  /** The same alert as this log has it. */
  private CaseAlert located(String key, CaseAlert alert) {
    RecordLog log = state.records();
    if (alert.hasOffset()
        && log.find(alert.getOffset()).orElse(null) instanceof Command.Alert found
        && found.key().equals(key)
        && found.rule().equals(alert.getRule())
        && found.endMs() == alert.getEndMs()) {
      return alert;
    }
    Optional<AlertPage.Item> own =
        alert.hasOffset() && alert.getOffset() >= log.firstOffset()
            ? finder.ofMatch(log, alert.getRule(), key, alert.getEndMs()).stream()
                .reduce((earlier, later) -> later)
            : Optional.empty();
    return own.map(item -> CaseRows.summaryOf(item.offset(), (Command.Alert) item.record()))
        .orElseGet(() -> alert.toBuilder().clearOffset().build());
  }

  private void add(CommandBody.Builder body) {
    commands.add(new Command.Envelope(body.build()));
  }

  private void count(Outcome outcome) {
    outcomes.merge(outcome, 1L, Long::sum);
  }
}
