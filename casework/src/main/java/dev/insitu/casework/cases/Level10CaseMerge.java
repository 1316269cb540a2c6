package dev.insitu.casework.cases;

import dev.insitu.alertlog.store.KeyValueStore.Batch;
import dev.insitu.protocol.proto.Case;
import dev.insitu.protocol.proto.CaseAlert;
import dev.insitu.protocol.proto.CaseStatus;
import dev.insitu.protocol.proto.SavedCase;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How feature levels 10 and 11 merge a backup's case. Their logs must replay as they were first
 * applied. See {@link CaseMerge}.
 */
final class Level10CaseMerge {
  /** A larger case is not merged into another, but stays open beside it. */
  private static final int MOST_MOVED_ALERTS = 1000;

  private final CaseRows rows;
  private final CaseWriter writer;
  private final Batch batch;
  private final SavedCase saved;
  private final List<Case> ofKey;
  private final @Nullable Case old;
  private final Case.Builder merged;

  /** The store does not show these yet. */
  private final Set<ByteBuffer> added = new HashSet<>();

  Level10CaseMerge(CaseRows rows, CaseWriter writer, Batch batch, SavedCase saved) {
    this.rows = rows;
    this.writer = writer;
    this.batch = batch;
    this.saved = saved;
    Case head = saved.getHead();
    ofKey = rows.casesOf(head.getKey());
    Optional<Case> withId = rows.find(head.getId());
    old =
        Stream.concat(withId.stream(), ofKey.stream())
            .filter(one -> CaseRows.isSame(one, head))
            .findFirst()
            .orElse(null);
    merged =
        old != null
            ? old.toBuilder()
            : head.toBuilder()
                .clearRules()
                .clearLastOffset()
                .setId(withId.isEmpty() ? head.getId() : writer.newId(batch));
  }

  void write() {
    Case head = saved.getHead();
    if (head.getEditedMs() > merged.getEditedMs()) {
      merged
          .setStatus(head.getStatus())
          .setAssignee(head.getAssignee())
          .setEditedMs(head.getEditedMs())
          .setVersion(Math.max(merged.getVersion() + 1, head.getVersion()));
    }
    merged.setSeverity(Math.max(merged.getSeverity(), head.getSeverity()));
    saved.getEditsList().forEach(edit -> CaseWriter.putEdit(batch, merged.getId(), edit));
    List<Case> others = ofKey.stream().filter(other -> other.getId() != merged.getId()).toList();
    List<Case> keepers = others.stream().filter(this::keepsItsAlerts).toList();
    saved.getAlertsList().stream()
        .filter(
            alert ->
                keepers.stream().allMatch(other -> rows.alertLike(other.getId(), alert).isEmpty()))
        .forEach(this::add);
    others.stream().filter(other -> !keepsItsAlerts(other)).forEach(this::takeFrom);
    if (old != null || !isBlank(merged)) {
      writer.put(batch, old, merged.build());
    }
  }

  /**
   * An alert counts in one case only. Somebody's work on another case gives way only to a verdict.
   */
  private boolean keepsItsAlerts(Case other) {
    return other.getEditedMs() != 0 && merged.getStatus() == CaseStatus.CASE_OPEN;
  }

  private static boolean isBlank(Case.Builder one) {
    return one.getRulesCount() == 0 && one.getEditedMs() == 0;
  }

  private void add(CaseAlert alert) {
    if (added.add(ByteBuffer.wrap(CaseRows.alertKey(merged.getId(), alert)))
        && (old == null || rows.alertLike(merged.getId(), alert).isEmpty())) {
      CaseWriter.addAlert(batch, merged, alert);
    }
  }

  /**
   * The other case was opened since a loss, perhaps by alerts that were raised again. It gives
   * those up, and all the rest if they would have joined this case.
   */
  private void takeFrom(Case other) {
    if (merged.getStatus() == CaseStatus.CASE_OPEN
        && CaseRows.alertCount(other) <= MOST_MOVED_ALERTS) {
      rows.alerts(other.getId(), Long.MAX_VALUE, MOST_MOVED_ALERTS).forEach(this::add);
      merged.setSeverity(Math.max(merged.getSeverity(), other.getSeverity()));
      writer.delete(batch, other);
      return;
    }
    Case.Builder rest = other.toBuilder();
    saved.getAlertsList().stream()
        .filter(alert -> rows.alertLike(other.getId(), alert).isPresent())
        .forEach(alert -> CaseWriter.removeAlert(batch, rest, alert));
    if (isBlank(rest)) {
      writer.delete(batch, other);
    } else {
      writer.put(batch, other, rest.build());
    }
  }
}
