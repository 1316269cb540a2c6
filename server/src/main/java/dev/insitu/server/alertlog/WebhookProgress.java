package dev.insitu.server.alertlog;

import dev.insitu.api.http.FeatureGate;
import dev.insitu.connectors.Webhook;
import dev.insitu.coordinator.alerts.WebhookHandler;
import dev.insitu.coordinator.log.AlertLogStateMachine;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.message.Command;
import dev.insitu.server.runtime.NodeRuntime;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Keeps one webhook's progress in the coordinators' log. One with a name can't begin below feature
 * level 9.
 */
record WebhookProgress(
    String name,
    NodeRuntime runtime,
    AlertLogStateMachine state,
    Function<Command, CompletableFuture<?>> append)
    implements Webhook.Progress {
  @Override
  public CompletableFuture<Long> posted() {
    requireLevel();
    return runtime.askUpToDate(() -> state.postedTo(name).count());
  }

  @Override
  public CompletableFuture<List<Long>> refused() {
    return runtime.askUpToDate(() -> state.postedTo(name).refused());
  }

  @Override
  public CompletableFuture<?> notePosted(long count) {
    return notePosted(count, List.of());
  }

  @Override
  public CompletableFuture<?> notePosted(long count, List<Long> refused) {
    requireLevel();
    return append.apply(WebhookHandler.noteOf(name, new Command.Posted(count, refused)));
  }

  private void requireLevel() {
    if (!name.isEmpty()) {
      FeatureGate.require(state.catalog(), FeatureLevel.V9, "webhooks with names");
    }
  }
}
