package dev.insitu.alertlog.handlers;

import dev.insitu.alertlog.owed.GapHandler;
import dev.insitu.alertlog.sent.Format8Rows;
import dev.insitu.alertlog.sites.SettledBeats;
import dev.insitu.alertlog.store.CommandRouter;
import dev.insitu.alertlog.store.KeyValueStore.Batch;
import dev.insitu.alertlog.store.StateHandler;
import dev.insitu.protocol.message.Command;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Moves the log's clock on, and lets all state expire that is then too old. */
public final class SettleHandler implements StateHandler {
  private final SettledBeats settled;
  private final Format8Rows format8;
  private final GapHandler gaps;
  private final CatalogHandler rules;
  private final List<StateHandler> expiring;

  public SettleHandler(
      SettledBeats settled,
      Format8Rows format8,
      GapHandler gaps,
      CatalogHandler rules,
      List<StateHandler> expiring) {
    this.settled = settled;
    this.format8 = format8;
    this.gaps = gaps;
    this.rules = rules;
    this.expiring = expiring;
  }

  @Override
  public void register(CommandRouter router) {
    router.on(Command.Settled.class, this::settle);
  }

  @Override
  public void load() {
    settled.load();
  }

  private void settle(Batch batch, Command.Settled later) {
    Command.Settled before = settled.lastSettled();
    if (later.beat() <= before.beat()) {
      return;
    }
    // A site may have left since this was proposed, so it must be absent from two in a row.
    Set<String> lagging = new HashSet<>(before.laggards().keySet());
    lagging.addAll(later.laggards().keySet());
    format8.retainKnownOf(batch, lagging);
    settled.advance(batch, later);
    gaps.dropSettledDebts(batch, before);
    gaps.publishHeldOfExpiring(batch, settled.settledMs());
    rules.change(batch, book -> book.expire(settled.settledMs()));
    expiring.forEach(handler -> handler.expire(batch, settled.horizonMs()));
  }
}
