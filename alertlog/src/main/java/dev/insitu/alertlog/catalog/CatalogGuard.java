package dev.insitu.alertlog.catalog;

import dev.insitu.alertlog.store.ChangeGuard;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.ChangeOutcome;
import dev.insitu.protocol.proto.ChangeReceipt;
import dev.insitu.protocol.proto.CommandBody;
import dev.insitu.rules.Lateness;
import dev.insitu.rules.Script;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Decides whether a client's change of a rule or a stream takes effect. A rule's history orders its
 * changes at every feature level, and a stream only grows, so its only subject is a lateness.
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
      return catalog.rulebook().canTake(put)
          ? Optional.empty()
          : Optional.of(ChangeOutcome.CHANGE_CATALOG_CONFLICT);
    }
    CommandBody body = ChangeGuard.bodyOf(command);
    if (body.hasDeclareTable()) {
      return catalog.rulebook().canTake(Script.parseTable(body.getDeclareTable().getText()))
          ? Optional.empty()
          : Optional.of(ChangeOutcome.CHANGE_CATALOG_CONFLICT);
    }
    return catalog.rulebook().versions().obstacleTo(body.getChangeRule());
  }

  @Override
  public Subjects subjectsOf(Command command) {
    if (command instanceof Command.PutStream put
        && Stream.concat(Stream.of(put.stream()), catalog.ruleSet().catalog().streams().stream())
            .anyMatch(
                it ->
                    it.name().equals(put.stream().name())
                        && !it.lateness().equals(Lateness.USUAL))) {
      List<String> own = List.of("lateness of " + put.stream().name());
      return new Subjects(own, own);
    }
    return Subjects.NONE;
  }

  @Override
  public void noteResult(Command command, ChangeReceipt.Builder receipt) {
    if (command instanceof Command.Envelope envelope && !envelope.body().hasDeclareTable()) {
      catalog.rulebook().versions().noteResult(envelope.body().getChangeRule(), receipt);
    }
  }
}
