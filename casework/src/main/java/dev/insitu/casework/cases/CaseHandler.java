package dev.insitu.casework.cases;

import static dev.insitu.alertlog.store.KeyValueStore.Table.STATE;

import dev.insitu.alertlog.catalog.CatalogState;
import dev.insitu.alertlog.change.AuditTrail;
import dev.insitu.alertlog.records.RecordLog;
import dev.insitu.alertlog.store.CommandRouter;
import dev.insitu.alertlog.store.KeyValueStore;
import dev.insitu.alertlog.store.KeyValueStore.Batch;
import dev.insitu.alertlog.store.Rows;
import dev.insitu.alertlog.store.StateHandler;
import dev.insitu.alertlog.store.StateMaps;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.Case;
import dev.insitu.protocol.proto.CaseAlert;
import dev.insitu.protocol.proto.CaseEdit;
import dev.insitu.protocol.proto.CaseTally;
import dev.insitu.protocol.proto.CommandBody;
import dev.insitu.protocol.proto.EditCase;
import dev.insitu.protocol.proto.OpenCase;
import dev.insitu.protocol.proto.SavedCase;
import java.util.List;

/**
 * Files each alert under its key's open case, and applies the analysts' edits. Every coordinator
 * files an alert as it applies it, so no byte crosses a link for that.
 *
 * <p>A case that nobody has edited goes once retention has removed all its alerts. Any other stays.
 */
public final class CaseHandler implements StateHandler {
  private static final byte[] SWEEP_ROW = Rows.of("case sweep");

  /** Alerts pay for the sweep as they come, at two cases each. */
  private static final int ALERTS_PER_SWEEP = 64;

  /** The cases swept with each {@code Settled}, so that an idle log shrinks too. */
  private static final int IDLE_SWEEP_CASES = 1024;

  private final KeyValueStore store;
  private final RecordLog records;
  private final CatalogState catalog;
  private final CaseRows rows;
  private final CaseWriter writer;

  /** The next id that the sweep looks at, or 0 between two passes. */
  private long sweepFrom;

  /** The log's first offset when the last pass began. Another follows only once that has moved. */
  private long sweptFirstOffset;

  public CaseHandler(KeyValueStore store, StateMaps maps, RecordLog records, CatalogState catalog) {
    this.store = store;
    this.records = records;
    this.catalog = catalog;
    rows = new CaseRows(store);
    writer =
        new CaseWriter(
            store,
            maps,
            records,
            () -> catalog.ruleSet().catalog().level().allows(FeatureLevel.V15));
  }

  @Override
  public void register(CommandRouter router) {
    router.guard(
        new CaseGuard(rows), CommandBody.KindCase.OPEN_CASE, CommandBody.KindCase.EDIT_CASE);
    router.on(CommandBody.KindCase.OPEN_CASE, (batch, body) -> open(batch, body.getOpenCase()));
    router.on(CommandBody.KindCase.EDIT_CASE, (batch, body) -> edit(batch, body.getEditCase()));
  }

  @Override
  public void load() {
    writer.load();
    byte[] row = store.get(STATE, SWEEP_ROW);
    sweepFrom = row == null ? 0 : Rows.number(row, 2);
    sweptFirstOffset = row == null ? 0 : Rows.number(row, 1);
  }

  @Override
  public void expire(Batch batch, long horizonMs) {
    if (isOn()) {
      sweep(batch, IDLE_SWEEP_CASES, 0);
    }
  }

  @Override
  public void onCommandWritten() {
    writer.onCommandWritten();
  }

  public CaseRows rows() {
    return rows;
  }

  /** By rule, after that of all cases. They may be a moment ahead of the store. */
  public List<CaseTally> tallies() {
    return List.copyOf(writer.tallies());
  }

  /** Takes an alert or a revision that is about to be published at this offset. */
  public void file(Batch batch, long offset, Command.Alert alert) {
    if (!isOn()) {
      return;
    }
    CaseAlert filed = CaseRows.summaryOf(offset, alert);
    if (alert.revision()) {
      revise(batch, alert.key(), filed);
      return;
    }
    Case old = rows.openCaseOf(alert.key()).orElse(null);
    Case.Builder next =
        old != null ? old.toBuilder() : newCase(batch, alert.key(), alert.raisedAtMs());
    CaseWriter.addAlert(batch, next, filed);
    catalog
        .ruleSet()
        .history()
        .severityOf(alert.rule(), alert.version())
        .ifPresent(severity -> next.setSeverity(Math.max(next.getSeverity(), severity.rank())));
    writer.put(batch, old, next.build());
    if (offset % ALERTS_PER_SWEEP == 0) {
      sweep(batch, 2 * ALERTS_PER_SWEEP, next.getId());
    }
  }

  /** Keeps the ids of a backup's cases free for them. */
  public void reserveIdsBefore(Batch batch, long id) {
    writer.reserveIds(batch, id - 1);
  }

  public void restore(Batch batch, SavedCase saved) {
    if (catalog.ruleSet().catalog().level().allows(FeatureLevel.V12)) {
      new CaseMerge(rows, records, catalog.ruleSet(), saved).write(batch, writer);
    } else {
      new Level10CaseMerge(rows, writer, batch, saved).write();
    }
  }

  private boolean isOn() {
    return catalog.ruleSet().catalog().level().allows(FeatureLevel.V10);
  }

  private Case.Builder newCase(Batch batch, String key, long atMs) {
    return Case.newBuilder().setId(writer.newId(batch)).setKey(key).setOpenedMs(atMs);
  }

  /** A revision stays with its alert, even if that case is closed. */
  private void revise(Batch batch, String key, CaseAlert revision) {
    for (Case old : rows.casesOf(key)) {
      if (rows.alertLike(old.getId(), revision).isPresent()) {
        Case.Builder next = old.toBuilder();
        CaseWriter.putAlert(batch, next, revision);
        if (catalog.ruleSet().catalog().level().allows(FeatureLevel.V13)) {
          next.setRevisions(old.getRevisions() + 1);
        }
        writer.put(batch, old, next.build());
        return;
      }
    }
  }

  private void open(Batch batch, OpenCase open) {
    CaseEdit edit = open.getEdit();
    if (rows.casesOf(open.getKey()).stream()
        .allMatch(old -> rows.editOf(old.getId(), edit.getCall()).isEmpty())) {

      Case old = rows.openCaseOf(open.getKey()).orElse(null);
      if (open.getLeastId() > 0) {
        reserveIdsBefore(batch, open.getLeastId());
      }
      Case opened = old != null ? old : newCase(batch, open.getKey(), edit.getAtMs()).build();
      AuditTrail.add(
          batch, open.getAudit().toBuilder().setName(Long.toString(opened.getId())).build());
      writer.put(batch, old, edited(batch, opened, edit));
    }
  }

  private void edit(Batch batch, EditCase command) {
    if (rows.editOf(command.getId(), command.getEdit().getCall()).isEmpty()
        && rows.refusalOf(command).isEmpty()) {
      AuditTrail.add(batch, command.getAudit());
      Case old = rows.find(command.getId()).orElseThrow();
      writer.put(batch, old, edited(batch, old, command.getEdit()));
    }
  }

  /** Adds the edit to the case's history, and returns what it makes of the case. */
  private static Case edited(Batch batch, Case old, CaseEdit edit) {
    Case.Builder next =
        old.toBuilder()
            .setStatus(edit.hasStatus() ? edit.getStatus() : old.getStatus())
            .setAssignee(edit.hasAssignee() ? edit.getAssignee() : old.getAssignee());
    if (!next.build().equals(old)) {
      next.setVersion(old.getVersion() + 1);
    }
    long atMs = Math.max(edit.getAtMs(), old.getEditedMs() + 1);
    CaseWriter.putEdit(batch, old.getId(), edit.toBuilder().setAtMs(atMs).build());
    return next.setEditedMs(atMs).build();
  }

  /** It spares the case that this batch has changed, of which the store has an older row. */
  private void sweep(Batch batch, int count, long sparedId) {
    long firstOffset = records.firstOffset();
    if (sweepFrom == 0) {
      if (firstOffset == sweptFirstOffset) {
        return;
      }
      sweptFirstOffset = firstOffset;
    }
    List<Case> swept = rows.from(sweepFrom, count);
    for (Case old : swept) {
      if (old.getEditedMs() == 0 && old.getLastOffset() < firstOffset && old.getId() != sparedId) {
        writer.delete(batch, old);
      }
    }
    sweepFrom = swept.size() < count ? 0 : swept.get(count - 1).getId() + 1;
    batch.put(STATE, SWEEP_ROW, Rows.of(sweepFrom, sweptFirstOffset));
  }
}
