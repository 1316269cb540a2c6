package dev.insitu.coordinator.pending;

import dev.insitu.coordinator.catalog.CatalogState;
import dev.insitu.coordinator.log.CommandRouter;
import dev.insitu.coordinator.log.KeyValueStore;
import dev.insitu.coordinator.log.KeyValueStore.Batch;
import dev.insitu.coordinator.log.StateHandler;
import dev.insitu.coordinator.marks.KnownEvents;
import dev.insitu.coordinator.marks.SentKeys;
import dev.insitu.coordinator.marks.SentMarks;
import dev.insitu.protocol.message.Command;

/** What the log keeps for the time that a site is unheard: marks, events and pending windows. */
public final class PendingHandler implements StateHandler {
  private final CatalogState catalog;
  private final PendingRows pending;
  private final KnownEvents knownEvents;
  private final SentMarks marks;
  private final SentKeys sentKeys;

  /** Tells {@link #sentKeys} of the command that is being applied. */
  private Runnable onceWritten = () -> {};

  public PendingHandler(KeyValueStore store, CatalogState catalog) {
    this.catalog = catalog;
    pending = new PendingRows(store);
    knownEvents = new KnownEvents(store);
    marks = new SentMarks(store);
    sentKeys = new SentKeys(marks, knownEvents);
  }

  @Override
  public void register(CommandRouter router) {
    router.on(Command.Pending.class, pending::add);
    router.on(Command.Known.class, this::add);
    router.on(Command.Sent.class, this::add);
  }

  private void add(Batch batch, Command.Known known) {
    knownEvents.add(batch, known);
    onceWritten = () -> sentKeys.onWritten(known.event().site(), known.key());
  }

  private void add(Batch batch, Command.Sent sent) {
    marks.add(batch, sent, catalog.ruleSet().catalog().level());
    onceWritten = () -> sent.marks().forEach(mark -> sentKeys.onWritten(mark.site(), mark.key()));
  }

  @Override
  public void onCommandWritten() {
    onceWritten.run();
    onceWritten = () -> {};
  }

  @Override
  public void load() {
    knownEvents.load();
    marks.load();
    sentKeys.clear();
  }

  @Override
  public void expire(Batch batch, long horizonMs) {
    if (marks.expire(batch, horizonMs - longestHeldWindowMs())) {
      sentKeys.clear();
    }
  }

  public PendingRows pending() {
    return pending;
  }

  public KnownEvents knownEvents() {
    return knownEvents;
  }

  public SentKeys sentKeys() {
    return sentKeys;
  }

  public SentMarks marks() {
    return marks;
  }

  /** Among the rules that still answer for some window, the retired ones included. */
  private long longestHeldWindowMs() {
    return catalog.ruleSet().held().all().stream()
        .mapToLong(it -> it.rule().withinMs())
        .max()
        .orElse(0);
  }
}
