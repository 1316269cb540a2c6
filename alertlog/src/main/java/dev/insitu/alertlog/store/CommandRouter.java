package dev.insitu.alertlog.store;

import dev.insitu.alertlog.store.KeyValueStore.Batch;
import dev.insitu.protocol.codec.UnknownFormatException;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.CommandBody;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;

/** Takes each command to the one {@link StateHandler} that applies its kind. */
public final class CommandRouter {
  private final Map<Object, BiConsumer<Batch, Command>> actions = new HashMap<>();
  private final Map<Object, ChangeGuard> guards = new HashMap<>();

  /** A value that all commands of one kind share. */
  public static Object kindOf(Command command) {
    return command instanceof Command.Envelope envelope
        ? envelope.body().getKindCase()
        : command.getClass();
  }

  public <C extends Command> void on(Class<C> kind, BiConsumer<Batch, C> action) {
    add(kind, (batch, command) -> action.accept(batch, kind.cast(command)));
  }

  public void on(CommandBody.KindCase kind, BiConsumer<Batch, CommandBody> action) {
    add(kind, (batch, command) -> action.accept(batch, ((Command.Envelope) command).body()));
  }

  /** Names the guard that decides whether a client's commands of these kinds take effect. */
  public void guard(ChangeGuard guard, CommandBody.KindCase... kinds) {
    for (CommandBody.KindCase kind : kinds) {
      guards.put(kind, guard);
    }
  }

  public void guard(ChangeGuard guard, Class<? extends Command> kind) {
    guards.put(kind, guard);
  }

  public Optional<ChangeGuard> guardOf(Command command) {
    return Optional.ofNullable(guards.get(kindOf(command)));
  }

  private void add(Object kind, BiConsumer<Batch, Command> action) {
    if (actions.put(kind, action) != null) {
      throw new IllegalStateException("two handlers apply " + kind);
    }
  }

  public void apply(Batch batch, Command command) {
    BiConsumer<Batch, Command> action = actions.get(kindOf(command));
    if (action == null) {
      throw new UnknownFormatException("how to apply " + kindOf(command));
    }
    action.accept(batch, command);
  }
}
