package dev.insitu.server.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.insitu.api.http.Problem;
import dev.insitu.api.routes.StandbyApi;
import dev.insitu.coordinator.liveness.Assignment;
import dev.insitu.coordinator.liveness.LivenessTracker;
import dev.insitu.coordinator.liveness.StandbyStatus;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.Timeouts;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.server.runtime.NodeMetrics;
import dev.insitu.server.runtime.NodeRuntime;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Shows operators the standby, and hands over to it when they ask or stop this coordinator. */
final class StandbyService implements StandbyApi {
  private static final Logger LOG = LoggerFactory.getLogger(CoordinatorNode.class);

  /** Service managers commonly wait 30 s before they kill. */
  private static final long PASSING_ON_MS = 20_000;

  private final NodeRuntime runtime;
  private final LivenessTracker liveness;
  private StandbyStatus logged = StandbyStatus.OFF;

  StandbyService(NodeRuntime runtime, LivenessTracker liveness) {
    this.runtime = runtime;
    this.liveness = liveness;
    NodeMetrics metrics = runtime.metrics();
    metrics.gauge(
        "insitu_coordinator_standby",
        "1 if it is a live member of the standby team",
        () -> liveness.view().isStandby() ? 1 : 0);
    metrics.gauge(
        "insitu_standby_wanted",
        "1 if the cluster has a second team, and a feature level that allows a standby",
        () -> status().state() == StandbyStatus.State.OFF ? 0 : 1);
    metrics.gauge(
        "insitu_standby_warm",
        "1 if a standby team could take over without loading a key",
        () -> status().wouldTakeOver() ? 1 : 0);
    metrics.gauge(
        "insitu_standby_lacks_voter",
        "1 if the standby is ready, but the alert log would stop with the active team",
        () -> status().isWarm() && status().lacksAVoter() ? 1 : 0);
    metrics.gauge(
        "insitu_standby_shards", "The shards that the standby team holds", () -> status().shards());
    metrics.gauge(
        "insitu_standby_behind_seconds",
        "How far the standby team is behind the active one, rounded down to half a second",
        () -> status().behindMs() / 1000.0);
  }

  /** For the core thread. */
  void logChange() {
    StandbyStatus now = status();
    if (!now.word().equals(logged.word())
        || !now.team().equals(logged.team())
        || now.shards() < logged.shards()) {
      logged = now;
      LOG.info("Now {}", now.detail());
    }
  }

  @Override
  public StandbyStatus status() {
    return liveness.standby();
  }

  @Override
  public List<String> teams() {
    return runtime.topology().teams().stream().map(Topology.Group::name).toList();
  }

  @Override
  public CompletableFuture<?> handOver(String from) {
    Assignment serving = liveness.view().assignment();
    if (serving.activeLocation() == teams().indexOf(from)) {
      liveness.askHandover(serving.epoch(), runtime.nowMs());
    }
    return await(
            () -> !List.of("", from).contains(status().active()),
            Timeouts.HANDOVER_MS + Timeouts.SESSION_TIMEOUT_MS)
        .thenAccept(
            done -> {
              if (!done) {
                throw Problem.unavailable("the standby did not take over; " + status().detail());
              }
            });
  }

  /**
   * Completes once this coordinator can stop at the least cost: a warm standby has taken over from
   * its team, another voter leads the alert log, and its teammates have its shards. What can't be
   * had in time is given up.
   */
  CompletableFuture<?> leave() {
    boolean wasOwner = isOwner();
    liveness.leave();
    return await(() -> !isOwner() || !status().isWarm(), Timeouts.HANDOVER_MS)
        .thenCompose(ended -> leaveLog())
        .thenCompose(ended -> await(() -> !liveness.isPassingOn(), PASSING_ON_MS))
        .thenRun(
            () -> {
              if (isOwner()) {
                LOG.warn("This coordinator stops, and no warm standby has taken over from it");
              } else if (wasOwner) {
                LOG.info("This coordinator stops, and has handed its work over");
              }
            });
  }

  private boolean isOwner() {
    return liveness.view().assignment().owned() != Shards.NONE;
  }

  private CompletableFuture<Boolean> leaveLog() {
    String node = runtime.config().name();
    Optional<String> successor = liveness.nextLogLeader();
    if (successor.isEmpty() || !runtime.log().leader().equals(Optional.of(node))) {
      return CompletableFuture.completedFuture(true);
    }
    runtime.log().handOver(successor.get());
    return await(() -> runtime.log().leader().equals(successor), Timeouts.LOG_SILENCE_MS);
  }

  /** Completes with whether the condition came to hold in time. */
  private CompletableFuture<Boolean> await(BooleanSupplier condition, long patienceMs) {
    return awaitUntil(condition, runtime.monotonicMs() + patienceMs);
  }

  private CompletableFuture<Boolean> awaitUntil(BooleanSupplier condition, long untilMs) {
    boolean holds = condition.getAsBoolean();
    return holds || runtime.monotonicMs() >= untilMs
        ? CompletableFuture.completedFuture(holds)
        : new CompletableFuture<Boolean>()
            .completeOnTimeout(false, NodeRuntime.POLL_MS, MILLISECONDS)
            .thenCompose(later -> awaitUntil(condition, untilMs));
  }
}
