package dev.insitu.api.routes;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.insitu.api.http.Problem;
import dev.insitu.host.config.ConnectorSettings;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** What the HTTP API needs to manage the cluster's connectors. It never gets a secret back. */
public interface ConnectorsApi {
  /**
   * @param fromFile whether it has been taken over from a node's file, and not been put since
   */
  record Listed(String name, ObjectNode shown, long changedMs, boolean fromFile) {}

  CompletableFuture<List<Listed>> all();

  CompletableFuture<Listed> put(ConnectorSettings settings, ChangeRequest request);

  CompletableFuture<?> delete(String name, ChangeRequest request);

  static Problem noSuchConnector(String name) {
    return Problem.notFound("there is no connector named " + name);
  }
}
