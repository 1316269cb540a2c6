package dev.insitu.alertlog.catalog;

import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.message.Command;
import dev.insitu.rules.Lateness;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Schema;
import dev.insitu.rules.SchemaEvolution;
import dev.insitu.rules.Shadow;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** What becomes of a running stream's {@link Lateness}. */
public final class LatenessChange {
  /** Sites that are in touch have heard of a change long before this has passed. */
  public static final long NOTICE_MS = 60_000;

  private LatenessChange() {}

  /**
   * A site may be cut off before it hears of a raise, and then lets events expire as before. It has
   * those since the change if it returns within the lateness that it knows, so only they get the
   * longer one.
   */
  static Lateness of(Schema stream, Command.PutStream put, FeatureLevel level) {
    Lateness old = stream.lateness();
    long wantedMs = put.stream().lateMs();
    if (wantedMs == old.declaredMs()) {
      return old;
    }
    Lateness later = old.changed(wantedMs, put.atMs(), put.atMs() + NOTICE_MS);
    return level.allows(FeatureLevel.V16) ? later.lingering() : later;
  }

  public static Optional<String> refusal(Schema stream, Command.PutStream put) {
    return of(stream, put, FeatureLevel.LOWEST).eras().size() <= Lateness.MOST_ERAS
        ? Optional.empty()
        : Optional.of(
            "the lateness of %s has been changed too often in the last four days"
                .formatted(stream.name()));
  }

  /** Why the put is refused, if it lowers the lateness below the SETTLE of one of these rules. */
  public static Optional<String> refusal(
      Collection<NamedRule> rules, List<Schema> streams, Schema wanted) {
    List<Schema> later =
        streams.stream().map(it -> it.name().equals(wanted.name()) ? wanted : it).toList();
    return rules.stream()
        .flatMap(named -> named.running().stream())
        .map(RuleVersion::rule)
        .filter(rule -> lateMs(rule, later) < Math.min(rule.settleMs(), lateMs(rule, streams)))
        .max(Comparator.comparingLong(Rule::settleMs).thenComparing(Rule::name))
        .map(
            rule ->
                "the %s %s has SETTLE %s, so %s must keep LATE UP TO at least that, or the rule must change first"
                    .formatted(
                        Shadow.isShadow(rule.name()) ? "shadow of" : "rule",
                        Shadow.plainName(rule.name()),
                        Lateness.text(rule.settleMs()),
                        wanted.name()));
  }

  /** A version's own copy of its streams is as they were when it was put. */
  private static long lateMs(Rule rule, List<Schema> streams) {
    return streams.stream()
        .filter(it -> rule.stream().reads(it.name()))
        .mapToLong(Schema::lateMs)
        .reduce(Lateness.USUAL_MS, Math::max);
  }

  /** One stream from two catalogs, of which a log had lost one. The later change holds. */
  static Schema merged(Schema own, Schema lost) {
    long laterMs = lost.lateness().changedMs() - own.lateness().changedMs();
    boolean takesLost = laterMs > 0 || (laterMs == 0 && lost.lateMs() > own.lateMs());
    return SchemaEvolution.widen(own, lost).withLateness((takesLost ? lost : own).lateness());
  }
}
