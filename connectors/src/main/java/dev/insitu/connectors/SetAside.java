package dev.insitu.connectors;

import dev.insitu.protocol.clock.Time;
import java.util.Collection;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;

/**
 * The records that a webhook's receiver keeps refusing, and when they are tried again. None leaves
 * for being refused, however long that lasts.
 *
 * <p>They are tried in rounds. A receiver may allow only few posts, so a round that it cuts short
 * goes on from there the next time, and a waiting record gets its answer between two rounds.
 */
final class SetAside {
  private static final int MOST = 100_000;

  private final NavigableSet<Long> offsets = new TreeSet<>();

  /** Those that the receiver surely lacks. */
  private final NavigableSet<Long> owed = new TreeSet<>();

  /**
   * The others. The receiver may have taken them without a sign, and has then answered 409, which
   * means "I have it" or "not now".
   */
  private final Set<Long> repeats = new TreeSet<>();

  private final Webhook.Progress keptRepeats;
  private long nextOffset;
  private boolean hasStartedOver;
  private long dueMs = Time.MIN_TIME;
  private boolean awaitsNewRecord;

  SetAside(Webhook.Progress keptRepeats) {
    this.keptRepeats = keptRepeats;
  }

  /** Takes those that the log has in place of its own. */
  void load(Collection<Long> noted) throws ExecutionException, InterruptedException {
    List<Long> notedRepeats = keptRepeats.refused().get();
    offsets.clear();
    offsets.addAll(noted);
    repeats.clear();
    notedRepeats.stream().filter(offsets::contains).forEach(repeats::add);
    owed.clear();
    offsets.stream().filter(offset -> !repeats.contains(offset)).forEach(owed::add);
  }

  boolean hasRoom() {
    return offsets.size() < MOST;
  }

  boolean has(long offset) {
    return offsets.contains(offset);
  }

  int size() {
    return offsets.size();
  }

  List<Long> all() {
    return List.copyOf(offsets);
  }

  Optional<Long> firstOwed() {
    return owed.isEmpty() ? Optional.empty() : Optional.of(owed.first());
  }

  void addOwed(long offset) {
    offsets.add(offset);
    owed.add(offset);
  }

  void addRepeat(long offset) throws ExecutionException, InterruptedException {
    repeats.add(offset);
    keptRepeats.notePosted(offset + 1, List.copyOf(repeats)).get();
    offsets.add(offset);
  }

  void remove(long offset) {
    offsets.remove(offset);
    owed.remove(offset);
    repeats.remove(offset);
  }

  boolean isRoundDue(long monotonicMs) {
    return !offsets.isEmpty() && !awaitsNewRecord && monotonicMs >= dueMs;
  }

  /** The next one of the round. After the last, the following round begins with the oldest. */
  Optional<Long> next() {
    Optional<Long> next = Optional.ofNullable(offsets.ceiling(nextOffset));
    nextOffset = next.map(offset -> offset + 1).orElse(0L);
    hasStartedOver &= next.isPresent();
    return next;
  }

  void goOnFrom(long offset) {
    nextOffset = offset;
  }

  /**
   * A round's first success may mean that the receiver is mended, and takes the earlier ones too.
   */
  void startOverOnce() {
    nextOffset = hasStartedOver ? nextOffset : 0;
    hasStartedOver = true;
  }

  /** A round has ended, or was cut short. */
  void restUntil(long monotonicMs) {
    dueMs = monotonicMs;
    awaitsNewRecord = true;
  }

  /** A record that is not set aside has been accepted or refused, or none waits. */
  void onNewRecordServed() {
    awaitsNewRecord = false;
  }

  /** Makes a round from the oldest due at once. */
  void beginRound() {
    nextOffset = 0;
    hasStartedOver = false;
    dueMs = Time.MIN_TIME;
    awaitsNewRecord = false;
  }
}
