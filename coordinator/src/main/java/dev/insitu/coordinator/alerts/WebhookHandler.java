package dev.insitu.coordinator.alerts;

import dev.insitu.coordinator.log.CommandRouter;
import dev.insitu.coordinator.log.KeyValueStore.Batch;
import dev.insitu.coordinator.log.StateHandler;
import dev.insitu.coordinator.log.StateMap;
import dev.insitu.coordinator.log.StateMaps;
import dev.insitu.protocol.message.Command;
import java.util.List;

/** How far the records have been posted to the webhook. */
public final class WebhookHandler implements StateHandler {
  private final StateMap<Command.Posted> posted;

  public WebhookHandler(StateMaps maps) {
    posted = maps.ofCommands("posted", Command.Posted.class);
  }

  @Override
  public void register(CommandRouter router) {
    router.on(Command.Posted.class, this::notePosted);
  }

  /** How many records the webhook has accepted. */
  public long posted() {
    Command.Posted last = posted.get(StateMap.LATEST);
    return last == null ? 0 : last.count();
  }

  /** The offsets below {@link #posted} that the webhook has yet to accept. */
  public List<Long> refusedByWebhook() {
    Command.Posted last = posted.get(StateMap.LATEST);
    return last == null ? List.of() : last.refused();
  }

  private void notePosted(Batch batch, Command.Posted progress) {
    if (progress.count() >= posted()) {
      posted.put(batch, StateMap.LATEST, progress);
    }
  }
}
