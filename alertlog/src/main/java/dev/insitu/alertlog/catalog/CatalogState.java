package dev.insitu.alertlog.catalog;

import dev.insitu.alertlog.store.KeyValueStore;
import dev.insitu.protocol.message.Command;
import java.util.Collection;

/** The {@link Rulebook} that commands change, and the copy of it that readers are shown. */
@SuppressWarnings("NullAway.Init") // The state machine loads it before any other use.
public final class CatalogState {
  private final KeyValueStore store;
  private Rulebook rulebook;
  private volatile RuleSet ruleSet;

  public CatalogState(KeyValueStore store) {
    this.store = store;
  }

  /** The votes count only until the log is founded. */
  public void load(Collection<Command.Found> votes) {
    rulebook = new Rulebook(store);
    votes.forEach(rulebook::found);
    ruleSet = rulebook.ruleSet();
  }

  /** Only for the thread that applies the log. */
  public Rulebook rulebook() {
    return rulebook;
  }

  /** As of the last command that the store holds. */
  public RuleSet ruleSet() {
    return ruleSet;
  }

  public boolean isFounded() {
    return ruleSet.catalog().version() > 0;
  }

  /** Whether the command under way has given the catalog a new version. */
  public boolean hasChanged() {
    return rulebook.catalog().version() != ruleSet.catalog().version();
  }

  /** Readers look into the store, so call it only once that holds the change. */
  public void publish() {
    if (hasChanged() || !isFounded()) {
      ruleSet = rulebook.ruleSet();
    }
  }
}
