package dev.insitu.casework.cases;

import static dev.insitu.alertlog.store.KeyValueStore.Table.STATE;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.insitu.alertlog.store.KeyValueStore;
import dev.insitu.alertlog.store.Rows;
import dev.insitu.protocol.codec.Protos;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.Case;
import dev.insitu.protocol.proto.CaseAlert;
import dev.insitu.protocol.proto.CaseEdit;
import dev.insitu.protocol.proto.CaseRule;
import dev.insitu.protocol.proto.CaseStatus;
import dev.insitu.protocol.proto.ChangeOutcome;
import dev.insitu.protocol.proto.EditCase;
import dev.insitu.rules.KeyedHash;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The rows of the cases in the store. Any thread may read them. Ids and window ends are inverted in
 * the keys, so that a scan meets the newest first.
 */
public final class CaseRows {
  static final byte[] NEXT_ID = Rows.of("next case");
  private static final byte[] CASES = Rows.of("case/");
  private static final byte[] ALERTS = Rows.of("case alert/");
  private static final byte[] EDITS = Rows.of("case edit/");
  private static final byte[] CALLS = Rows.of("case call/");
  private static final byte[] INDEX = Rows.of("case index/");

  private final KeyValueStore store;

  public CaseRows(KeyValueStore store) {
    this.store = store;
  }

  static byte[] retiredKey(long id) {
    return Rows.of("dissolved case/" + id);
  }

  /** Whether no other case has a backup's case's id, or had it until a restore dissolved it. */
  boolean mayHaveItsId(Case saved) {
    return find(saved.getId()).or(() -> get(Case.parser(), retiredKey(saved.getId()))).stream()
        .allMatch(own -> isSame(own, saved));
  }

  static byte[] caseKey(long id) {
    return Rows.of(CASES, id);
  }

  /** An alert and its revisions have the same. */
  static byte[] alertKey(long id, CaseAlert alert) {
    return Rows.of(ALERTS, id, ~alert.getEndMs(), KeyedHash.shared(alert.getRule()));
  }

  static byte[] firstAlertKey(long id) {
    return Rows.of(ALERTS, id);
  }

  static byte[] editKey(long id, long atMs) {
    return Rows.of(EDITS, id, atMs);
  }

  static byte[] callKey(long id, long call) {
    return Rows.of(CALLS, id, call);
  }

  static byte[] indexKey(long term, long id) {
    return Rows.of(INDEX, term, ~id);
  }

  /** An index row's value. Rows from before feature level 15 are empty. */
  static byte[] rankOf(Case one) {
    return Rows.of(one.getSeverity(), Double.doubleToLongBits(one.getProbability()));
  }

  public static CaseAlert summaryOf(long offset, Command.Alert alert) {
    return CaseAlert.newBuilder()
        .setRule(alert.rule())
        .setVersion(alert.version())
        .setEndMs(alert.endMs())
        .setProbability(alert.probability())
        .setOffset(offset)
        .build();
  }

  public static long alertCount(Case one) {
    return one.getRulesList().stream().mapToLong(CaseRule::getAlerts).sum();
  }

  static boolean isSame(Case one, Case other) {
    return one.getKey().equals(other.getKey()) && one.getOpenedMs() == other.getOpenedMs();
  }

  /** No case has had this id, or a higher one. */
  public long nextId() {
    byte[] row = store.get(STATE, NEXT_ID);
    return row == null ? 1 : Rows.number(row, 1);
  }

  public Optional<Case> find(long id) {
    return get(Case.parser(), caseKey(id));
  }

  /** The same, or the case that a restore has made it a part of. */
  public Optional<Case> resolve(long id) {
    return find(id)
        .or(
            () ->
                get(Case.parser(), retiredKey(id)).stream()
                    .flatMap(dissolved -> casesOf(dissolved.getKey()).stream())
                    .filter(host -> host.getJoinedList().stream().anyMatch(it -> it.getId() == id))
                    .findFirst());
  }

  /** The case that the key's next alert joins. */
  public Optional<Case> openCaseOf(String key) {
    return having(key, idsOf(key).open()).findFirst();
  }

  /** The key's last thousand cases, newest first. */
  public List<Case> casesOf(String key) {
    return having(key, idsOf(key).all().limit(1000)).toList();
  }

  CasesOfKey idsOf(String key) {
    return new CasesOfKey(store, key);
  }

  private Stream<Case> having(String key, Stream<Long> ids) {
    return ids.flatMap(id -> find(id).stream()).filter(found -> found.getKey().equals(key));
  }

  /** The first cases from an id on. */
  public List<Case> from(long id, int limit) {
    return first(Case.parser(), caseKey(id), caseKey(Long.MAX_VALUE), limit);
  }

  /** The highest ids below this one that have a term. */
  List<Long> idsUnder(long term, long before, int limit) {
    List<Long> ids = new ArrayList<>();
    store.scan(
        STATE,
        indexKey(term, before - 1),
        indexKey(term, -1),
        (key, empty) -> ids.add(~Rows.number(key, 1)) && ids.size() < limit);
    return ids;
  }

  /** The places of all cases that have a term. */
  void placesUnder(long term, Consumer<QueuePlace> visitor) {
    store.scan(
        STATE,
        indexKey(term, Long.MAX_VALUE),
        indexKey(term, -1),
        (key, rank) -> {
          long id = ~Rows.number(key, 1);
          if (rank.length == 0) {
            find(id).map(QueuePlace::of).ifPresent(visitor);
          } else {
            double probability = Double.longBitsToDouble(Rows.number(rank, 1));
            visitor.accept(new QueuePlace((int) Rows.number(rank, 2), probability, id));
          }
          return true;
        });
  }

  Optional<CaseAlert> alertLike(long id, CaseAlert alert) {
    return get(CaseAlert.parser(), alertKey(id, alert));
  }

  /**
   * A case's last alerts that end before an instant, newest first. It goes past the limit for those
   * that end with the last one.
   */
  public List<CaseAlert> alerts(long id, long beforeMs, int limit) {
    List<CaseAlert> alerts = new ArrayList<>();
    scanAlerts(
        id,
        beforeMs,
        alert ->
            (alerts.size() < limit || alerts.get(limit - 1).getEndMs() == alert.getEndMs())
                && alerts.add(alert));
    return alerts;
  }

  /** Newest first, for as long as the visitor says true. */
  void scanAlerts(long id, long beforeMs, Predicate<CaseAlert> visitor) {
    scan(CaseAlert.parser(), Rows.of(ALERTS, id, ~(beforeMs - 1)), firstAlertKey(id + 1), visitor);
  }

  /** By id, all the alerts of some first cases from this one on. It reads at most so many. */
  public Map<Long, List<CaseAlert>> alertsOfCasesFrom(long id, int limit) {
    NavigableMap<Long, List<CaseAlert>> byCase = new TreeMap<>();
    int[] left = {limit};
    store.scan(
        STATE,
        firstAlertKey(id),
        firstAlertKey(Long.MAX_VALUE),
        (key, row) -> {
          byCase
              .computeIfAbsent(Rows.number(key, 3), unseen -> new ArrayList<>())
              .add(Protos.parse(CaseAlert.parser(), row));
          return --left[0] > 0;
        });
    return left[0] > 0 ? byCase : byCase.headMap(byCase.lastKey());
  }

  /** A case's first edits after an instant. */
  public List<CaseEdit> edits(long id, long afterMs, int limit) {
    return first(CaseEdit.parser(), editKey(id, afterMs + 1), Rows.of(EDITS, id + 1), limit);
  }

  /** The edit that a call has made. */
  public Optional<CaseEdit> editOf(long id, long call) {
    return Optional.ofNullable(store.get(STATE, callKey(id, call)))
        .flatMap(atMs -> get(CaseEdit.parser(), editKey(id, Rows.number(atMs, 1))));
  }

  public Optional<ChangeOutcome> refusalOf(EditCase command) {
    Case old = find(command.getId()).orElse(null);
    if (old == null) {
      return Optional.of(ChangeOutcome.CHANGE_NO_SUCH_CASE);
    }
    CaseEdit edit = command.getEdit();
    boolean endsVerdict =
        edit.hasStatus()
            && old.getStatus() != CaseStatus.CASE_OPEN
            && edit.getStatus() != old.getStatus();
    boolean endsAssignment =
        edit.hasAssignee()
            && !old.getAssignee().isEmpty()
            && !old.getAssignee().equals(edit.getAssignee())
            && !old.getAssignee().equals(edit.getAuthor());
    boolean reopens = endsVerdict && edit.getStatus() == CaseStatus.CASE_OPEN;
    boolean judgesUnseen =
        edit.hasStatus()
            && edit.getStatus() != CaseStatus.CASE_OPEN
            && command.hasExpectedAlerts()
            && (command.getExpectedAlerts() != alertCount(old)
                || command.getExpectedRevisions() != old.getRevisions()
                || (command.hasExpectedEditedMs()
                    && command.getExpectedEditedMs() != old.getEditedMs()));
    if (judgesUnseen
        || (command.hasExpectedVersion() && command.getExpectedVersion() != old.getVersion())) {
      return Optional.of(ChangeOutcome.CHANGE_OTHER_CASE_VERSION);
    } else if ((endsAssignment || (endsVerdict && !reopens)) && !command.getOverrules()) {
      return Optional.of(ChangeOutcome.CHANGE_WOULD_OVERRULE);
    }
    return reopens
        ? openCaseOf(old.getKey()).map(other -> ChangeOutcome.CHANGE_OTHER_OPEN_CASE)
        : Optional.empty();
  }

  private <M extends MessageLite> Optional<M> get(Parser<M> parser, byte[] key) {
    return Optional.ofNullable(store.get(STATE, key)).map(row -> Protos.parse(parser, row));
  }

  private <M extends MessageLite> List<M> first(
      Parser<M> parser, byte[] from, byte[] until, int limit) {
    List<M> rows = new ArrayList<>();
    scan(parser, from, until, row -> rows.add(row) && rows.size() < limit);
    return rows;
  }

  private <M extends MessageLite> void scan(
      Parser<M> parser, byte[] from, byte[] until, Predicate<M> visitor) {
    store.scan(STATE, from, until, (key, row) -> visitor.test(Protos.parse(parser, row)));
  }
}
