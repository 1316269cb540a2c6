package dev.insitu.alertlog.catalog;

import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.proto.ForgottenStamps;
import dev.insitu.protocol.proto.RuleStamp;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Decides, name by name, whether a rule of this log or that of a lost catalog holds. The later
 * change wins, and a deletion is a change.
 *
 * @param isNewest whether the lost catalog was changed after every other that this log has taken
 *     back. It then also gives the rules that come from files and were never changed.
 */
record CatalogMerge(
    Message.Catalog own, Map<String, RuleStamp> ownStamps, Message.Catalog lost, boolean isNewest) {
  /** Twice as many names as a cluster may have rules. */
  static final int MOST_STAMPS = 2 * HeldRules.MAX_IN_FORCE;

  /**
   * The stamps that a catalog carries: the latest, which come last and with the oldest at the end,
   * and any older ones of these names.
   */
  static List<RuleStamp> carried(Map<String, RuleStamp> stamps, Set<String> names) {
    List<RuleStamp> all =
        stamps.values().stream()
            .sorted(Comparator.comparingLong(RuleStamp::getRequestedMs).reversed())
            .toList();
    return Stream.concat(
            all.stream().skip(MOST_STAMPS).filter(stamp -> names.contains(stamp.getName())),
            all.stream().limit(MOST_STAMPS))
        .toList();
  }

  /** The lost catalog's changes that this log lacks. */
  List<RuleStamp> laterStamps() {
    return lost.extras().getStampsList().stream()
        .filter(stamp -> stamp.getRequestedMs() > ownMs(stamp.getName()))
        .toList();
  }

  boolean bringsLaterChange() {
    return !laterStamps().isEmpty();
  }

  /**
   * If this log's form of a rule wins, the instant after which the lost catalog lacks its changes.
   *
   * @param showsLaterChange whether the lost lanes show a change since this log's last one
   */
  OptionalLong lacksChangesAfter(String name, boolean showsLaterChange) {
    long ownMs = ownMs(name);
    if (!lost.level().allows(FeatureLevel.V9)) {
      // It has no stamps. If its log began with an old catalog of this one, it lacks what followed.
      long knownMs = own.beganMs() <= lost.recoveredMs() ? lost.recoveredMs() : lost.changedMs();
      return ownMs > lost.changedMs()
          ? OptionalLong.of(lost.changedMs())
          : ownMs > knownMs && !showsLaterChange ? OptionalLong.of(knownMs) : OptionalLong.empty();
    }
    RuleStamp theirs = lostStamp(name);
    boolean neverChanged = Math.max(ownMs, theirs.getRequestedMs()) == Time.MIN_TIME;
    return ownMs > theirs.getRequestedMs() || (neverChanged && !isNewest)
        ? OptionalLong.of(theirs.getChangedMs())
        : OptionalLong.empty();
  }

  private long ownMs(String name) {
    RuleStamp stamp = ownStamps.get(name);
    if (stamp != null) {
      return stamp.getRequestedMs();
    }
    // The order in which two catalogs come back must not matter, so this mirrors lostStamp.
    ForgottenStamps forgotten = own.extras().getForgotten();
    return forgotten.hasOldest()
            && listedIn(lost, name)
                .filter(
                    it ->
                        it.getChangedMs() <= forgotten.getMissedAfterMs()
                            || it.getChangedMs() >= forgotten.getMissedBeforeMs())
                .isPresent()
        ? forgotten.getOldest().getRequestedMs()
        : Time.MIN_TIME;
  }

  /** What this log must remember of the lost catalog, if that has forgotten later deletions. */
  Optional<ForgottenStamps> forgotten() {
    List<RuleStamp> stamps = lost.extras().getStampsList();
    ForgottenStamps known = own.extras().getForgotten();
    return Optional.of(stamps)
        .filter(any -> stamps.size() >= MOST_STAMPS && lost.level().allows(FeatureLevel.V15))
        .map(any -> stamps.get(stamps.size() - 1))
        .filter(
            it -> !known.hasOldest() || it.getRequestedMs() > known.getOldest().getRequestedMs())
        .map(
            oldest ->
                ForgottenStamps.newBuilder()
                    .setOldest(oldest)
                    .setMissedAfterMs(lost.recoveredMs())
                    .setMissedBeforeMs(lost.beganMs())
                    .build());
  }

  private static Optional<RuleStamp> listedIn(Message.Catalog catalog, String name) {
    return catalog.extras().getStampsList().stream()
        .filter(stamp -> stamp.getName().equals(name))
        .findAny();
  }

  /**
   * A name that a full list lacks may have been changed as late as the list's oldest. But the lost
   * log can't have deleted a rule that it never learnt of.
   */
  RuleStamp lostStamp(String name) {
    List<RuleStamp> stamps = lost.extras().getStampsList();
    return listedIn(lost, name)
        .orElseGet(
            () ->
                stamps.size() >= MOST_STAMPS && !hasMissedChangeOf(name)
                    ? stamps.get(stamps.size() - 1)
                    : RuleStamp.newBuilder()
                        .setRequestedMs(Time.MIN_TIME)
                        .setChangedMs(Time.MIN_TIME)
                        .build());
  }

  /** Whether this log's form of a rule is from the span that the lost log had lost in its turn. */
  private boolean hasMissedChangeOf(String name) {
    RuleStamp stamp = ownStamps.get(name);
    return stamp != null
        && lost.level().allows(FeatureLevel.V15)
        && lost.recoveredMs() < stamp.getChangedMs()
        && stamp.getChangedMs() < lost.beganMs();
  }
}
