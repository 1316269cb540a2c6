package dev.insitu.api.routes;

import dev.insitu.coordinator.liveness.StandbyStatus;
import dev.insitu.protocol.cluster.Shards;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Two teams, which change places at a handover. */
final class FakeStandby implements StandbyApi {
  volatile StandbyStatus status = warm("west", "north");

  private static StandbyStatus warm(String active, String team) {
    return new StandbyStatus(StandbyStatus.State.WARM, active, team, Shards.COUNT, 500, List.of());
  }

  @Override
  public StandbyStatus status() {
    return status;
  }

  @Override
  public List<String> teams() {
    return List.of("west", "north");
  }

  @Override
  public CompletableFuture<?> handOver(String from) {
    status = warm(status.team(), status.active());
    return CompletableFuture.completedFuture(true);
  }
}
