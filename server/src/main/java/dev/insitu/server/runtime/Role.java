package dev.insitu.server.runtime;

import dev.insitu.api.http.HttpServer;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Message;
import dev.insitu.replication.ReplicatedLog;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * What makes a {@link NodeRuntime} a site's member or a coordinator. It runs on the core thread.
 */
public interface Role {
  /** Called once, on the thread that starts the node. */
  ReplicatedLog openLog() throws IOException;

  /** Called once, on the thread that starts the node. */
  HttpServer serve(HttpServer.Settings settings) throws IOException;

  /** Begins to give {@link NodeRuntime#connectors} what it runs while it leads its log. */
  void startConnectors();

  /** Whether those may have outdated settings, and so must rest. Any thread may ask. */
  default boolean holdsConnectors() {
    return false;
  }

  /**
   * Sees each message first, on the links' thread, and returns whether it has taken it. Signs of
   * life go this way, so that they never wait behind other work.
   */
  boolean intercept(String from, Message message);

  void receive(String from, Message message);

  void poll();

  /** How long the next poll can wait, unless {@link NodeRuntime#pollWithin} is called. */
  default long pauseMs() {
    return NodeRuntime.POLL_MS;
  }

  /** Follows a change of the coordinators. */
  void reconfigure(Topology topology);

  /** The streams and rules, as far as this node knows. Any thread may ask. */
  Message.Catalog catalog();

  /** Why the node does not serve now, if it doesn't. Any thread may ask. */
  Optional<String> hindrance();

  /** What an operator should attend to although the node serves. */
  default Optional<String> warning() {
    return Optional.empty();
  }

  /** What an operator may want to know although it needs no attention, or an empty text. */
  default String note() {
    return "";
  }

  /** Hands its work to others before a planned stop, in bounded time. Any thread may call it. */
  default CompletableFuture<?> leave() {
    return CompletableFuture.completedFuture(true);
  }

  /** Called once the core thread has ended. */
  default void close() {}
}
