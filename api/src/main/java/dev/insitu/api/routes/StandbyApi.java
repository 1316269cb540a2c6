package dev.insitu.api.routes;

import dev.insitu.coordinator.liveness.StandbyStatus;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** What the HTTP API needs of the standby. Any thread may ask. */
public interface StandbyApi {
  StandbyStatus status();

  List<String> teams();

  /** Completes once another team than this one is active, and fails with a 503 if none soon is. */
  CompletableFuture<?> handOver(String from);
}
