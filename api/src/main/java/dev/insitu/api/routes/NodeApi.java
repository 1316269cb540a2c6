package dev.insitu.api.routes;

import dev.insitu.api.http.Problem;
import dev.insitu.host.config.Caller;
import dev.insitu.rules.Schema;
import dev.insitu.rules.TableSchema;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/**
 * What the HTTP API needs of any node. No call may block. A call that can't be served throws a
 * {@link Problem}, or returns a future that fails with one.
 */
public interface NodeApi {
  /** Why the node does not serve now, if it doesn't. */
  Optional<String> hindrance();

  /** What {@code /ready} says: the cause of a hindrance, or that the node's group can't commit. */
  default Optional<String> whyNotReady() {
    return hindrance();
  }

  /** Lets this node, which must have that name, vote in its log at the risk of losing entries. */
  default void forceVote(String node) {
    throw Problem.conflict("this node has no vote");
  }

  /** Puts a forced vote into the audit trail, as soon as that can be reached. */
  default void auditForcedVote(Caller by) {}

  /** The cluster's streams as this node last heard of them; none until it has. */
  List<Schema> streams();

  /** The same for its tables. */
  default List<TableSchema> tableSchemas() {
    return List.of();
  }

  /** Whether it is a site's member at which rows may bring ids, and bad rows may be skipped. */
  default boolean takesRowIds() {
    return false;
  }

  /** Cluster time, if this node is a coordinator and knows it. */
  default OptionalLong coordinatorsTimeMs() {
    return OptionalLong.empty();
  }

  /** The same for a client's Asked-At. It is no earlier than any confirmed change of a list. */
  default CompletableFuture<OptionalLong> askingTimeMs() {
    return CompletableFuture.completedFuture(coordinatorsTimeMs());
  }

  /** A clock that never steps, counted from any origin. */
  long monotonicMs();

  PrometheusRegistry metrics();
}
