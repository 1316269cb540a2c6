package dev.insitu.coordinator.verdict;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.alertlog.owed.CountedEvents;
import dev.insitu.coordinator.evaluation.CountedParts;
import dev.insitu.coordinator.evaluation.EvaluationContext;
import dev.insitu.coordinator.evaluation.KeyEvaluation;
import dev.insitu.coordinator.lane.LaneState;
import dev.insitu.coordinator.sent.BlockReferences;
import dev.insitu.coordinator.state.PushedEvent;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.work.ShardEnvironment;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.message.Command;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What the alert log has of the events in an alert's window, for the sites that can't be asked. */
public final class LoggedWindow {
  /** A list's first filling may take so long to end the lanes that took it for empty. */
  private static final long FILLING_MS = 5_000;

  private final Command.Alert alert;
  private final LaneState lane;
  private final LaneRule member;
  private final AlertLogStateMachine log;
  private @Nullable List<CountedEvents.Whole> logged;
  private List<SiteId> removed = List.of();

  /** What the blocks had for each reference that was looked up. It is empty if they lacked any. */
  private final Map<Command.InBlocks, List<PushedEvent>> referred = new HashMap<>(0);

  public LoggedWindow(
      Command.Alert alert, LaneState lane, LaneRule member, AlertLogStateMachine log) {
    this.lane = lane;
    this.member = member;
    this.alert = alert;
    this.log = log;
  }

  /**
   * Logs the events that are {@link CountedParts#neededWith} a record. It refers only to blocks
   * that reach the log no later than the record, since later ones would be lost with this owner.
   */
  static void propose(
      Command.Alert record,
      @Nullable List<PushedEvent> events,
      LaneState lane,
      LaneRule member,
      ShardEnvironment environment) {
    if (events == null) {
      return;
    }
    BlockReferences.Split split =
        environment.alertLog().catalog().level().allows(FeatureLevel.V15)
                && environment.proposer().outbox().goesWithAnAlert(record.key())
            ? BlockReferences.split(
                events, lane.lane(), member, environment.limits(), lane.context().nowMs())
            : new BlockReferences.Split(events, List.of());
    CountedParts.of(record, split.spelled(), split.references())
        .forEach(environment.proposer()::propose);
  }

  /** If so, the log has only the events of its evidence. */
  public boolean isCertain() {
    return isCertain(alert);
  }

  /** Whether the log has all that a revision needs of this site, as of the alert or later. */
  public boolean has(SiteId site) {
    return latestOf(site) != null;
  }

  /** Counts these removed sites from now on, as far as the log has events of theirs. */
  public List<SiteId> recallRemoved(List<SiteId> sites) {
    removed = sites;
    return sites.stream().filter(this::has).toList();
  }

  public List<PushedEvent> eventsOf(SiteId site) {
    CountedEvents.Whole whole = latestOf(site);
    return whole == null
        ? List.of()
        : PushedEvent.merged(
            spelled(whole, site),
            referenceOf(whole, site).map(it -> referredBy(it, whole, site)).orElse(List.of()));
  }

  private List<PushedEvent> spelled(CountedEvents.Whole whole, SiteId site) {
    return whole.events().stream()
        .filter(one -> one.event().site().equals(site.name()))
        .map(
            one -> new PushedEvent(one.event(), site, one.savedBeat(), one.seq(), member.columns()))
        .toList();
  }

  /** Whether the log refers to blocks of the site that this replica has yet to fetch. */
  boolean awaitsBlocksOf(SiteId site) {
    boolean awaits =
        lacksBlocksOf(site)
            && logged().stream().anyMatch(whole -> referenceOf(whole, site).isPresent())
            && !has(site);
    if (awaits) {
      log.sent().leftOut.note(site.name());
    }
    return awaits;
  }

  private boolean lacksBlocksOf(SiteId site) {
    return log.sent().unfetched.reach(site.name(), alert.endMs() - member.withinMs() + 1);
  }

  private static Optional<Command.InBlocks> referenceOf(CountedEvents.Whole whole, SiteId site) {
    return whole.inBlocks().stream().filter(it -> it.site().equals(site.name())).findAny();
  }

  /**
   * It is empty unless all are there. A block does not say when an event was saved, so only the
   * record's own references serve: no revision is as of an earlier instant than they are.
   */
  private List<PushedEvent> referredBy(
      Command.InBlocks reference, CountedEvents.Whole whole, SiteId site) {
    if (whole.window().asOfMs() != alert.asOfMs()) {
      return List.of();
    } else if (!referred.containsKey(reference) && !lacksBlocksOf(site)) {
      List<Long> exhibits = spelled(whole, site).stream().map(PushedEvent::seq).toList();
      List<PushedEvent> found =
          BlockReferences.find(
              reference,
              alert,
              exhibits,
              site,
              lane.lane(),
              member,
              log.sent(),
              lane.context().beatMs());
      if (!lacksBlocksOf(site)) {
        referred.put(reference, found);
      }
    }
    return referred.getOrDefault(reference, List.of());
  }

  /** The context in which the site's logged events count. */
  public EvaluationContext counting(SiteId site, EvaluationContext context) {
    CountedEvents.Whole whole = latestOf(site);
    return whole == null ? context : context.recalling(site, whole.window().asOfMs());
  }

  private List<CountedEvents.Whole> logged() {
    logged =
        logged == null ? log.counted().of(alert).stream().filter(this::holds).toList() : logged;
    return logged;
  }

  private CountedEvents.@Nullable Whole latestOf(SiteId site) {
    return logged().stream()
        .filter(whole -> whole.window().asOfMs() >= alert.asOfMs())
        .filter(whole -> isCertain() || !isCertain(whole.window()))
        .filter(whole -> !whole.window().unheard().contains(site.name()))
        // What was logged after a removal neither has that site's events nor says so.
        .filter(whole -> !removed.contains(site) || hasEventOf(whole, site))
        .filter(
            whole ->
                referenceOf(whole, site).stream()
                    .noneMatch(it -> referredBy(it, whole, site).isEmpty()))
        .reduce((earlier, later) -> later)
        .orElse(null);
  }

  /** A list's first filling changes which of the earlier events count. */
  private boolean holds(CountedEvents.Whole whole) {
    long sinceMs = whole.window().asOfMs() - FILLING_MS;
    return member.rule().lists().stream()
        .noneMatch(list -> log.lists().rows(list).wasFirstFilledAfter(sinceMs));
  }

  private static boolean hasEventOf(CountedEvents.Whole whole, SiteId site) {
    return referenceOf(whole, site).isPresent()
        || whole.events().stream().anyMatch(one -> one.event().site().equals(site.name()));
  }

  private static boolean isCertain(Command.Alert record) {
    return record.probability() >= KeyEvaluation.CERTAIN;
  }
}
