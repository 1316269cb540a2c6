package dev.insitu.coordinator.gaps;

import dev.insitu.coordinator.alerts.RecordLog;
import dev.insitu.coordinator.catalog.CatalogState;
import dev.insitu.coordinator.log.CommandRouter;
import dev.insitu.coordinator.log.KeyValueStore.Batch;
import dev.insitu.coordinator.log.StateHandler;
import dev.insitu.coordinator.log.StateMap;
import dev.insitu.coordinator.log.StateMaps;
import dev.insitu.protocol.message.Command;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongSupplier;

/** Records each loss of the log's own entries that its voters or its witnesses have found. */
public final class LossHandler implements StateHandler {
  private final RecordLog records;
  private final CatalogState catalog;
  private final SettledBeats settled;
  private final GapHandler gaps;
  private final LongSupplier appliedIndex;
  private final StateMap<Command.Restored> restored;
  private final StateMap<Command.Secret> secret;

  public LossHandler(
      StateMaps maps,
      RecordLog records,
      CatalogState catalog,
      SettledBeats settled,
      GapHandler gaps,
      LongSupplier appliedIndex) {
    this.records = records;
    this.catalog = catalog;
    this.settled = settled;
    this.gaps = gaps;
    this.appliedIndex = appliedIndex;
    restored = maps.ofCommands("restored", Command.Restored.class);
    secret = maps.ofCommands("secret", Command.Secret.class);
  }

  @Override
  public void register(CommandRouter router) {
    router.on(Command.Restored.class, this::noteRestore);
    router.on(Command.Witnessed.class, this::noteWitness);
    router.on(
        Command.Secret.class,
        (batch, first) -> secret.put(batch, StateMap.LATEST, secret().orElse(first)));
  }

  public Optional<Command.Secret> secret() {
    return Optional.ofNullable(secret.get(StateMap.LATEST));
  }

  /** The latest generation of the replicated log whose loss has been recorded. */
  public long recordedGeneration() {
    return lastRestored().generation();
  }

  private Command.Restored lastRestored() {
    return Objects.requireNonNullElseGet(
        restored.get(StateMap.LATEST), () -> new Command.Restored(-1, 0));
  }

  /** A log that was not yet founded has lost nothing, or else the sites will show that it has. */
  private void noteRestore(Batch batch, Command.Restored restore) {
    Command.Restored last = lastRestored();
    if (restore.lastIndex() <= last.lastIndex() && restore.generation() <= last.generation()) {
      return;
    }
    // This gap stands for every loss that was found before it was written.
    restored.put(
        batch,
        StateMap.LATEST,
        new Command.Restored(
            Math.max(restore.lastIndex(), appliedIndex.getAsLong()),
            Math.max(restore.generation(), last.generation()),
            restore.atMs()));
    if (catalog.isFounded()) {
      gaps.publishLoss(batch, settled.unsettledFromMs(), restore.atMs());
    }
  }

  private void noteWitness(Batch batch, Command.Witnessed witnessed) {
    if (records.hasLost(witnessed.offset(), witnessed.checksum())) {
      // The gap must lie beyond this record even if the clock is behind, or it would not mend the
      // loss.
      long leastMs =
          Math.max(witnessed.offset(), records.written()) / GapHandler.OFFSETS_PER_MS + 1;
      gaps.publishLoss(batch, settled.unsettledFromMs(), Math.max(witnessed.atMs(), leastMs));
    }
  }
}
