package dev.insitu.alertlog.owed;

import dev.insitu.alertlog.catalog.CatalogState;
import dev.insitu.alertlog.records.RecordLog;
import dev.insitu.alertlog.sites.SettledBeats;
import dev.insitu.alertlog.store.CommandRouter;
import dev.insitu.alertlog.store.KeyValueStore.Batch;
import dev.insitu.alertlog.store.StateHandler;
import dev.insitu.alertlog.store.StateMap;
import dev.insitu.alertlog.store.StateMaps;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.CommandBody;
import dev.insitu.protocol.proto.RebootChecked;
import dev.insitu.protocol.proto.Rebooted;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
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

  /** The last reboot of most voters, until it has been taken for a loss. */
  private final StateMap<Rebooted> reboot;

  private final StateMap<RebootChecked> cleared;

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
    reboot = maps.ofRows("reboot", Rebooted.parser());
    cleared = maps.ofRows("reboot cleared", RebootChecked.parser());
  }

  @Override
  public void register(CommandRouter router) {
    router.on(Command.Restored.class, this::noteRestore);
    router.on(
        CommandBody.KindCase.REBOOTED, (batch, body) -> noteReboot(batch, body.getRebooted()));
    router.on(
        CommandBody.KindCase.REBOOT_CHECKED,
        (batch, body) -> noteCheck(batch, body.getRebootChecked()));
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

  /** The index at which the log ended at a reboot, while the witnesses have yet to be heard. */
  public OptionalLong uncheckedReboot() {
    return unchecked().stream().mapToLong(Rebooted::getLastIndex).findAny();
  }

  /** When that reboot was found. */
  public OptionalLong uncheckedRebootMs() {
    return unchecked().stream().mapToLong(Rebooted::getAtMs).findAny();
  }

  private Optional<Rebooted> unchecked() {
    return Optional.ofNullable(reboot.get(StateMap.LATEST))
        .filter(last -> cleared.get(StateMap.LATEST) == null);
  }

  /** One voter may know of a loss where another has seen only a reboot. */
  private void noteRestore(Batch batch, Command.Restored restore) {
    Rebooted last = reboot.get(StateMap.LATEST);
    if (isNews(batch, restore) || last != null && last.getLastIndex() <= restore.lastIndex()) {
      publishLoss(batch, restore.atMs());
    }
  }

  /** The witnesses are told nothing during a check, so they can't speak for a second reboot. */
  private void noteReboot(Batch batch, Rebooted found) {
    Command.Restored restore =
        new Command.Restored(found.getLastIndex(), found.getGeneration(), found.getAtMs());
    if (!isNews(batch, restore)) {
      return;
    }
    if (uncheckedReboot().isPresent()) {
      publishLoss(batch, found.getAtMs());
    } else {
      reboot.put(batch, StateMap.LATEST, found);
      cleared.remove(batch, StateMap.LATEST);
    }
  }

  /** Each gateway has witnesses of its own, so one may find a loss after another has found none. */
  private void noteCheck(Batch batch, RebootChecked check) {
    Rebooted last = reboot.get(StateMap.LATEST);
    if (last == null || last.getLastIndex() != check.getLastIndex()) {
      return;
    }
    if (check.getMayHaveLost()) {
      publishLoss(batch, check.getAtMs());
    } else {
      cleared.put(batch, StateMap.LATEST, check);
    }
  }

  /** Several voters tell of one event. The first stands for all that was found before it. */
  private boolean isNews(Batch batch, Command.Restored restore) {
    Command.Restored last = lastRestored();
    if (restore.lastIndex() <= last.lastIndex() && restore.generation() <= last.generation()) {
      return false;
    }
    restored.put(
        batch,
        StateMap.LATEST,
        new Command.Restored(
            Math.max(restore.lastIndex(), appliedIndex.getAsLong()),
            Math.max(restore.generation(), last.generation()),
            restore.atMs()));
    return true;
  }

  /** A log that was not yet founded has lost nothing, or else the sites will show that it has. */
  private void publishLoss(Batch batch, long atMs) {
    reboot.remove(batch, StateMap.LATEST);
    if (catalog.isFounded()) {
      gaps.publishLoss(batch, settled.unsettledFromMs(), atMs);
    }
  }

  private void noteWitness(Batch batch, Command.Witnessed witnessed) {
    if (records.hasLost(witnessed.offset(), witnessed.checksum())) {
      // The gap must lie beyond this record even if the clock is behind, or it would not mend the
      // loss.
      long leastMs =
          Math.max(witnessed.offset(), records.written()) / GapHandler.OFFSETS_PER_MS + 1;
      reboot.remove(batch, StateMap.LATEST);
      gaps.publishLoss(batch, settled.unsettledFromMs(), Math.max(witnessed.atMs(), leastMs));
    }
  }
}
