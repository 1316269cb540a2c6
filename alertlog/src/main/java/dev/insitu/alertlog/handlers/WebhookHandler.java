package dev.insitu.alertlog.handlers;

import dev.insitu.alertlog.store.CommandRouter;
import dev.insitu.alertlog.store.KeyValueStore.Batch;
import dev.insitu.alertlog.store.StateHandler;
import dev.insitu.alertlog.store.StateMap;
import dev.insitu.alertlog.store.StateMaps;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.CommandBody;
import dev.insitu.protocol.proto.NotePosted;
import java.util.List;
import java.util.Objects;

/**
 * How far the records have been posted to each webhook. The one without a name has the command and
 * the row of level 8.
 */
public final class WebhookHandler implements StateHandler {
  private final StateMap<Command.Posted> unnamed;
  private final StateMap<NotePosted> named;

  public WebhookHandler(StateMaps maps) {
    unnamed = maps.ofCommands("posted", Command.Posted.class);
    named = maps.ofRows("webhooks", NotePosted.parser());
  }

  /** The command that notes a webhook's progress. */
  public static Command noteOf(String webhook, Command.Posted progress) {
    NotePosted.Builder note =
        NotePosted.newBuilder()
            .setWebhook(webhook)
            .setCount(progress.count())
            .addAllRefused(progress.refused());
    return webhook.isEmpty()
        ? progress
        : new Command.Envelope(CommandBody.newBuilder().setNotePosted(note).build());
  }

  @Override
  public void register(CommandRouter router) {
    router.on(Command.Posted.class, this::noteUnnamed);
    router.on(
        CommandBody.KindCase.NOTE_POSTED, (batch, body) -> noteNamed(batch, body.getNotePosted()));
  }

  /** The offset that a webhook has reached, and those below it that it has yet to accept. */
  public Command.Posted postedTo(String webhook) {
    if (webhook.isEmpty()) {
      return Objects.requireNonNullElse(
          unnamed.get(StateMap.LATEST), new Command.Posted(0, List.of()));
    }
    NotePosted note =
        Objects.requireNonNullElse(named.get(webhook), NotePosted.getDefaultInstance());
    return new Command.Posted(note.getCount(), note.getRefusedList());
  }

  /** Whether the webhook has noted any progress, if only that it stands at the start. */
  public boolean knows(String webhook) {
    return (webhook.isEmpty() ? unnamed.get(StateMap.LATEST) : named.get(webhook)) != null;
  }

  private void noteUnnamed(Batch batch, Command.Posted progress) {
    if (progress.count() >= postedTo("").count()) {
      unnamed.put(batch, StateMap.LATEST, progress);
    }
  }

  private void noteNamed(Batch batch, NotePosted note) {
    if (note.getCount() >= postedTo(note.getWebhook()).count()) {
      named.put(batch, note.getWebhook(), note);
    }
  }
}
