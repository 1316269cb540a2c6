package dev.insitu.server.alertlog;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.alertlog.handlers.WebhookHandler;
import dev.insitu.connectors.Webhook;
import dev.insitu.protocol.message.Command;
import dev.insitu.server.runtime.NodeRuntime;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Keeps one webhook's progress in the coordinators' log. */
record WebhookProgress(
    String name,
    NodeRuntime runtime,
    AlertLogStateMachine state,
    Function<Command, CompletableFuture<?>> append)
    implements Webhook.Progress {
  @Override
  public CompletableFuture<Boolean> hasBegun() {
    return runtime.askUpToDate(() -> state.knowsWebhook(name));
  }

  @Override
  public CompletableFuture<Long> posted() {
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
    return append.apply(WebhookHandler.noteOf(name, new Command.Posted(count, refused)));
  }
}
