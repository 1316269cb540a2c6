package dev.insitu.alertlog.catalog;

import dev.insitu.alertlog.store.ChangeGuard;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.ChangeOutcome;
import dev.insitu.protocol.proto.ChangeReceipt;
import java.util.Optional;

/**
 * Decides whether a client's change of a rule or a stream takes effect. It names no subjects: a
 * rule's history orders its changes at every feature level, and a stream only grows.
 */
public final class CatalogGuard implements ChangeGuard {
  private final CatalogState catalog;

  public CatalogGuard(CatalogState catalog) {
    this.catalog = catalog;
  }

  @Override
  public Optional<ChangeOutcome> obstacleTo(Command command) {
    if (!catalog.ruleSet().catalog().level().allows(FeatureLevel.V12)) {
      // Such a change was asked just before the level fell with a loss. Its commands check the same
      // conditions when they are applied.
      return Optional.empty();
    } else if (command instanceof Command.PutStream put) {
      return catalog.rulebook().canTake(put.stream())
          ? Optional.empty()
          : Optional.of(ChangeOutcome.CHANGE_CATALOG_CONFLICT);
    }
    return catalog.rulebook().versions().obstacleTo(ChangeGuard.bodyOf(command).getChangeRule());
  }

  @Override
  public void noteResult(Command command, ChangeReceipt.Builder receipt) {
    if (command instanceof Command.Envelope envelope) {
      catalog.rulebook().versions().noteResult(envelope.body().getChangeRule(), receipt);
    }
  }
}
