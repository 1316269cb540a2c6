package dev.insitu.casework.cases;

import static dev.insitu.alertlog.store.KeyValueStore.Table.STATE;

import dev.insitu.alertlog.records.RecordLog;
import dev.insitu.alertlog.store.KeyValueStore;
import dev.insitu.alertlog.store.KeyValueStore.Batch;
import dev.insitu.alertlog.store.Rows;
import dev.insitu.alertlog.store.StateMap;
import dev.insitu.alertlog.store.StateMaps;
import dev.insitu.protocol.proto.Case;
import dev.insitu.protocol.proto.CaseAlert;
import dev.insitu.protocol.proto.CaseEdit;
import dev.insitu.protocol.proto.CaseRule;
import dev.insitu.protocol.proto.CaseStatus;
import dev.insitu.protocol.proto.CaseTally;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Writes cases, and keeps their index and their tallies in step with them. */
final class CaseWriter {

  private static final byte[] NOTHING = {};

  /** Deleted ranges slow every scan of the store, so fewer alerts are deleted one by one. */
  private static final int LEAST_ALERTS_OF_A_RANGE = 256;

  private final CaseRows rows;
  private final RecordLog records;
  private final StateMap<CaseTally> tallies;
  private final BooleanSupplier ranks;
  private long nextId;

  /** Those that the command under way has changed. */
  private final Map<String, CasesOfKey> unwritten = new TreeMap<>();

  /**
   * @param ranks whether every voter's build keeps the ranks in the index up to date
   */
  CaseWriter(KeyValueStore store, StateMaps maps, RecordLog records, BooleanSupplier ranks) {
    this.ranks = ranks;
    this.records = records;
    rows = new CaseRows(store);
    tallies = maps.ofRows("case tally", CaseTally.parser());
  }

  void onCommandWritten() {
    unwritten.clear();
  }

  void load() {
    unwritten.clear();
    nextId = rows.nextId();
  }

  Collection<CaseTally> tallies() {
    return tallies.values();
  }

  /** After a loss, ids jump ahead with the offsets, so that no lost case's id is used again. */
  long newId(Batch batch) {
    long id = Math.max(nextId, records.lastJump());
    reserveIds(batch, id);
    return id;
  }

  /** Keeps the id of a case that has become part of another from naming any other case. */
  static void retireId(Batch batch, Case dissolved) {
    batch.put(STATE, CaseRows.retiredKey(dissolved.getId()), dissolved.toByteArray());
  }

  void reserveIds(Batch batch, long through) {
    nextId = Math.max(nextId, through + 1);
    batch.put(STATE, CaseRows.NEXT_ID, Rows.of(nextId));
  }

  void put(Batch batch, @Nullable Case old, Case next) {
    batch.put(STATE, CaseRows.caseKey(next.getId()), next.toByteArray());
    reindex(batch, old, next);
    if (old == null || old.getStatus() != next.getStatus()) {
      unwritten.computeIfAbsent(next.getKey(), rows::idsOf).put(batch, next);
    }
    if (old == null) {
      count(batch, next, 1);
    } else if (old.getStatus() != next.getStatus() || !ruleNames(old).equals(ruleNames(next))) {
      count(batch, next, 1);
      count(batch, old, -1);
    }
  }

  void delete(Batch batch, Case old) {
    long id = old.getId();
    batch.delete(STATE, CaseRows.caseKey(id));
    unwritten.computeIfAbsent(old.getKey(), rows::idsOf).remove(batch, id);
    CaseTerms.of(old).forEach(term -> batch.delete(STATE, CaseRows.indexKey(term, id)));
    count(batch, old, -1);
    if (old.getEditedMs() != 0) {
      for (CaseEdit edit : rows.edits(id, 0, Integer.MAX_VALUE)) {
        batch.delete(STATE, CaseRows.editKey(id, edit.getAtMs()));
        batch.delete(STATE, CaseRows.callKey(id, edit.getCall()));
      }
    }
    List<CaseAlert> alerts = rows.alerts(id, Long.MAX_VALUE, LEAST_ALERTS_OF_A_RANGE);
    if (alerts.size() < LEAST_ALERTS_OF_A_RANGE) {
      alerts.forEach(alert -> deleteAlert(batch, id, alert));
    } else {
      batch.deleteRange(STATE, CaseRows.firstAlertKey(id), CaseRows.firstAlertKey(id + 1));
    }
  }

  /** Writes an alert's row, over any earlier one of its match. */
  static void putAlert(Batch batch, Case.Builder into, CaseAlert alert) {
    batch.put(STATE, CaseRows.alertKey(into.getId(), alert), alert.toByteArray());
    into.setProbability(Math.max(into.getProbability(), alert.getProbability()))
        .setLastEndMs(Math.max(into.getLastEndMs(), alert.getEndMs()))
        .setLastOffset(Math.max(into.getLastOffset(), alert.getOffset()));
  }

  /** The same for a match that the case has not had. */
  static void addAlert(Batch batch, Case.Builder into, CaseAlert alert) {
    putAlert(batch, into, alert);
    countAlerts(into, alert.getRule(), 1);
  }

  static void removeAlert(Batch batch, Case.Builder from, CaseAlert alert) {
    deleteAlert(batch, from.getId(), alert);
    countAlerts(from, alert.getRule(), -1);
  }

  static void deleteAlert(Batch batch, long id, CaseAlert alert) {
    batch.delete(STATE, CaseRows.alertKey(id, alert));
  }

  static void countAlerts(Case.Builder of, String rule, long change) {
    Map<String, Long> counts = new TreeMap<>(Map.of(rule, change));
    of.getRulesList().forEach(it -> counts.merge(it.getName(), it.getAlerts(), Long::sum));
    counts.remove(rule, 0L);
    of.clearRules();
    counts.forEach(
        (name, alerts) -> of.addRules(CaseRule.newBuilder().setName(name).setAlerts(alerts)));
  }

  static void putEdit(Batch batch, long id, CaseEdit edit) {
    batch.put(STATE, CaseRows.editKey(id, edit.getAtMs()), edit.toByteArray());
    batch.put(STATE, CaseRows.callKey(id, edit.getCall()), Rows.of(edit.getAtMs()));
  }

  private static List<String> ruleNames(Case one) {
    return one.getRulesList().stream().map(CaseRule::getName).toList();
  }

  private void reindex(Batch batch, @Nullable Case old, Case next) {
    long id = next.getId();
    Set<Long> before = old == null ? Set.of() : CaseTerms.of(old);
    Set<Long> after = CaseTerms.of(next);
    boolean moves = old == null || !QueuePlace.of(old).equals(QueuePlace.of(next));
    byte[] rank = ranks.getAsBoolean() ? CaseRows.rankOf(next) : NOTHING;
    for (long term : before) {
      if (!after.contains(term)) {
        batch.delete(STATE, CaseRows.indexKey(term, id));
      }
    }
    for (long term : after) {
      if (moves || !before.contains(term)) {
        batch.put(STATE, CaseRows.indexKey(term, id), rank);
      }
    }
  }

  private void count(Batch batch, Case one, int change) {
    count(batch, "", one.getStatus(), change);
    one.getRulesList().forEach(rule -> count(batch, rule.getName(), one.getStatus(), change));
  }

  private void count(Batch batch, String rule, CaseStatus status, int change) {
    CaseTally.Builder tally =
        Objects.requireNonNullElse(tallies.get(rule), CaseTally.getDefaultInstance()).toBuilder()
            .setRule(rule);
    switch (status) {
      case CASE_FRAUD -> tally.setFraud(tally.getFraud() + change);
      case CASE_FALSE_ALARM -> tally.setFalseAlarm(tally.getFalseAlarm() + change);
      default -> tally.setOpen(tally.getOpen() + change);
    }
    tallies.put(batch, rule, tally.build());
  }
}
