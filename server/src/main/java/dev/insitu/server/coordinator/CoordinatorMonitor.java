package dev.insitu.server.coordinator;

import dev.insitu.alertlog.catalog.RuleSet;
import dev.insitu.coordinator.Coordinator;
import dev.insitu.coordinator.dispatch.Progress;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.SiteList;
import dev.insitu.rules.Shadow;
import dev.insitu.server.alertlog.AlertLogService;
import dev.insitu.server.connect.ConnectorService;
import dev.insitu.server.runtime.NodeMetrics;
import dev.insitu.server.runtime.NodeRuntime;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells operators how a coordinator is doing: by its readiness, warnings, log and metrics. */
final class CoordinatorMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(CoordinatorNode.class);
  private static final String FILES_DISAGREE =
      "the coordinators' rules files differ, and the cluster starts only once most of them have the same";
  static final String NO_ACTIVE_LOCATION = "no location of coordinators is known to be active";

  private final NodeRuntime runtime;
  private final AlertLogService logService;
  private final Coordinator coordinator;
  private final WorkerPool workers;
  private final LagMonitor lags;
  private final DetectionMetrics detection;
  private final ActionMonitor actions;
  private OptionalLong lossFoundMs = OptionalLong.empty();
  private SiteList sites;

  private boolean active;
  private long shards;
  private List<String> unreachable = List.of();

  /** Whether it has ever been ready, and so knows the cluster's rules and time. */
  private boolean begun;

  private volatile boolean ready;
  private volatile boolean filesDisagree;

  CoordinatorMonitor(
      NodeRuntime runtime,
      AlertLogService logService,
      Coordinator coordinator,
      WorkerPool workers,
      PhaseMonitor phases) {
    this.runtime = runtime;
    this.logService = logService;
    this.coordinator = coordinator;
    this.workers = workers;
    this.sites = coordinator.siteList();

    NodeMetrics metrics = runtime.metrics();
    metrics.coreGauge(
        "insitu_coordinator_active",
        "1 if it is a live member of the active location",
        () -> active ? 1 : 0);
    lags = new LagMonitor(runtime.topology().beatMs(), metrics.registry());
    coordinator.onLostShards(LOG::warn);
    coordinator.onAlert(
        latencyMs -> {
          lags.onAlert(latencyMs);
          phases.onAlert(latencyMs);
        });
    detection = new DetectionMetrics(metrics, runtime::monotonicMs);
    actions = new ActionMonitor(logService.state(), metrics.registry());
    metrics.onCopy(this::sampleLags);
    ShardMetrics.describe(metrics, coordinator);
    // The cores only estimate their memory, and are held to what is measured.
    coordinator.memory().shrinkingWhile(runtime.heap()::isFull);
    workers.measureRoomBy(runtime.heap()::hasRoomFor);
    metrics.coreGauge(
        "insitu_alert_log_loss_timestamp_seconds",
        "When the log was last found to have been restored or emptied, or 0",
        () -> lossFoundMs.orElse(0) / 1000);
    metrics.coreGauge("insitu_unreachable_sites", "Sites not heard", () -> unreachable.size());
  }

  boolean hasBegun() {
    return begun;
  }

  void poll(boolean caughtUp) {
    noteSites(coordinator.siteList());
    if (caughtUp) {
      noteRules(logService.state().ruleSet());
    }
    boolean works = caughtUp || coordinator.liveness().isFit();
    noteChanges(works && coordinator.isActive(), coordinator.unreachable());
    ready = caughtUp && runtime.clock().isSet() && coordinator.isReady();
    if (ready && !begun) {
      // What the log has replayed until now is no news.
      logService.state().records().onAppend(detection::count);
    }
    begun |= ready;
  }

  private void sampleLags() {
    long nowMs = runtime.nowMs();
    List<String> rules =
        logService.state().rules().stream()
            .map(it -> it.rule().name())
            .filter(name -> !Shadow.isShadow(name))
            .toList();
    Progress progress = coordinator.progress(nowMs);
    lags.sample(progress, coordinator.stats(), rules, nowMs);
    boolean fit =
        hindrance().isEmpty()
            && runtime.log().unavailability().isEmpty()
            && coordinator.liveness().view().unheard().size() < sites.names().size();
    detection.sample(fit, coordinator.ownedShards(), progress, rules, nowMs);
  }

  private void noteSites(SiteList sitesNow) {
    if (sites != sitesNow) {
      sites = sitesNow;
      runtime.relist(sites);
      LOG.info("The sites are now {}", sites.names());
    }
  }

  private void noteRules(RuleSet rules) {
    runtime.rulesFileCheck().compareWith(rules.catalog());

    OptionalLong latestLossMs = logService.state().lossFoundMs();
    if (!lossFoundMs.equals(latestLossMs)) {
      lossFoundMs = latestLossMs;
      lossFoundMs.ifPresent(
          foundMs ->
              LOG.error(
                  "At {} the alert log was found to be restored from a copy, emptied, or on disks that may be copies. Offsets have jumped ahead, and a gap record tells readers what may be lost",
                  Instant.ofEpochMilli(foundMs)));
    }
    boolean split = !logService.state().isFounded() && rules.votes().isSplit();
    if (split && !filesDisagree) {
      LOG.warn(FILES_DISAGREE);
    }
    filesDisagree = split;
  }

  private void noteChanges(boolean activeNow, List<String> unreachableNow) {
    if (active != activeNow) {
      active = activeNow;
      LOG.info(
          active
              ? "This coordinator's location is active"
              : "This coordinator is no longer active");
    }
    if (shards != coordinator.ownedShards()) {
      shards = coordinator.ownedShards();
      LOG.info("This coordinator now owns {} of {} shards", Long.bitCount(shards), Shards.COUNT);
    }
    if (!unreachable.equals(unreachableNow)) {
      unreachable = unreachableNow;
      LOG.info("The sites that can't be heard are now {}", unreachable);
    }
  }

  Optional<String> hindrance() {
    return runtime
        .hindrance()
        .or(workers::hindrance)
        .or(
            () ->
                coordinator
                    .liveness()
                    .brokenLink()
                    .map(why -> why + ", so it leaves its work to others"))
        .or(
            () ->
                ready
                    ? Optional.empty()
                    : Optional.of(filesDisagree ? FILES_DISAGREE : NO_ACTIVE_LOCATION));
  }

  Optional<String> warning(ConnectorService connectors) {
    return coordinator.liveness().isDrained()
        ? Optional.of("it is drained, and can be stopped and removed")
        : Stream.of(
                workers.warning(),
                lags.warning(),
                actions.warning(runtime.nowMs()).filter(any -> active),
                whyFileIsBehind(),
                whyFileIsAhead(),
                whyAConnectorIsIdle(connectors))
            .flatMap(Optional::stream)
            .reduce((first, second) -> first + "; " + second);
  }

  private Optional<String> whyAConnectorIsIdle(ConnectorService connectors) {
    Set<String> known = logService.state().ruleSet().named().keySet();
    return connectors.warning(name -> !ready || known.contains(name));
  }

  private Optional<String> whyFileIsBehind() {
    SiteList file = runtime.sitesInFile();
    return file.equals(sites) || file.merge(sites).equals(file)
        ? Optional.empty()
        : Optional.of(
            "its deployment file is behind, as it lists the sites %s and the cluster has %s: copy the latest one to it"
                .formatted(file.names(), sites.names()));
  }

  private Optional<String> whyFileIsAhead() {
    SiteList file = runtime.sitesInFile();
    return file.equals(sites) || sites.merge(file).equals(sites)
        ? Optional.empty()
        : Optional.of(
            "it serves the sites %s, and has yet to take up the %s of its deployment file: restart one coordinator"
                .formatted(sites.names(), file.names()));
  }
}
