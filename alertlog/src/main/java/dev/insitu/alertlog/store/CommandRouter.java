package dev.insitu.alertlog.store;

import dev.insitu.alertlog.store.KeyValueStore.Batch;
import dev.insitu.protocol.codec.UnknownFormatException;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.CommandBody;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;

/** Takes each command to the one {@link StateHandler} that applies its kind. */
public final class CommandRouter {
  /** One way to apply a command. */
  public interface Way<C extends Command> {
    /**
     * @param previous the command before it in its entry. A crash or a snapshot may come between
     *     the two, so no handler may remember it instead.
     */
    void apply(Batch batch, Optional<Command> previous, C command);
  }

  private final Map<Object, List<Way<Command>>> ways = new HashMap<>();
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

  /** The first way is the usual one. Each other is tried if the one before it has thrown. */
  public <C extends Command> void onFirstOf(Class<C> kind, List<Way<C>> inOrder) {
    addWays(
        kind,
        inOrder.stream()
            .<Way<Command>>map(
                way -> (batch, previous, command) -> way.apply(batch, previous, kind.cast(command)))
            .toList());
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
    addWays(kind, List.of((batch, previous, command) -> action.accept(batch, command)));
  }

  private void addWays(Object kind, List<Way<Command>> inOrder) {
    if (ways.put(kind, inOrder) != null) {
      throw new IllegalStateException("two handlers apply " + kind);
    }
  }

  /** Applies a command that is part of another, in the usual way. */
  public void apply(Batch batch, Command command) {
    waysOf(command).get(0).apply(batch, Optional.empty(), command);
  }

  public List<Way<Command>> waysOf(Command command) {
    List<Way<Command>> known = ways.get(kindOf(command));
    if (known == null) {
      throw new UnknownFormatException("how to apply " + kindOf(command));
    }
    return known;
  }
}
