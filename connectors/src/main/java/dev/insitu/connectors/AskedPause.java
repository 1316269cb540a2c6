package dev.insitu.connectors;

import dev.insitu.api.routes.CoordinatorApi;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;

/**
 * Keeps a receiver's {@code Retry-After} through a failover. The coordinators' log has the cluster
 * time at which the last pause ends, as the count of a progress, since that only rises.
 */
final class AskedPause {
  private final WebhookClient client;
  private final CoordinatorApi coordinator;
  private final Webhook.Progress kept;

  /** How many of the client's pauses the log has. */
  private long noted;

  AskedPause(WebhookClient client, CoordinatorApi coordinator, Webhook.Progress kept) {
    this.client = client;
    this.coordinator = coordinator;
    this.kept = kept;
  }

  /** Takes over what is left of a pause that another node was asked for. */
  void load() throws ExecutionException, InterruptedException {
    long leftMs = kept.posted().get() - clusterMs();
    // No pause is longer, so that one was dated by a wrong clock.
    if (leftMs > 0 && leftMs <= WebhookClient.LONGEST_PAUSE.plusMinutes(1).toMillis()) {
      client.pauseFor(Duration.ofMillis(leftMs));
    }
  }

  /** Whether nothing may be posted now. A new pause is put into the log. */
  boolean holds() throws ExecutionException, InterruptedException {
    long asked = client.pausesAsked();
    Duration left = client.pauseLeft();
    if (asked > noted && !left.isZero()) {
      kept.notePosted(clusterMs() + left.toMillis() + 1).get();
      noted = asked;
    }
    return !client.pauseLeft().isZero();
  }

  /** Returns false if the turn has ended before the pause. */
  boolean await(Connector.Assignment assignment) throws ExecutionException, InterruptedException {
    while (holds()) {
      assignment.waitsFor("its receiver has asked for a pause with Retry-After");
      if (!assignment.lasts()) {
        return false;
      }
      TimeUnit.NANOSECONDS.sleep(
          Math.min(client.pauseLeft().toNanos(), TimeUnit.MILLISECONDS.toNanos(Connector.POLL_MS)));
    }
    return true;
  }

  /** A connector is made only once the clock is set. */
  private long clusterMs() {
    return coordinator.coordinatorsTimeMs().orElseThrow();
  }
}
