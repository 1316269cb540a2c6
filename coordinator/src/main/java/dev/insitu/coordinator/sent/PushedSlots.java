package dev.insitu.coordinator.sent;

import dev.insitu.coordinator.catalog.CatalogState;
import dev.insitu.coordinator.catalog.RuleSet;
import dev.insitu.protocol.catalog.Relevance;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Slots;
import dev.insitu.protocol.message.SentCommands.Block;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The slots of the keys that sites have lately sent events of. Every coordinator notes them as it
 * applies the log, so a successor knows which first claims may complete a match. They only order
 * its lookups, and are not stored. Safe for concurrent use.
 */
public final class PushedSlots {
  private static final double RECENT_BEATS = 10;

  private final CatalogState catalog;
  private double recentEvents;
  private long lastBeat;
  private long catalogVersion = -1;
  private List<Keying> keyings = List.of();
  private BitSet newer = new BitSet();
  private BitSet older = new BitSet();
  private long agedMs = Time.MIN_TIME;

  PushedSlots(CatalogState catalog) {
    this.catalog = catalog;
  }

  public synchronized boolean contains(int slot) {
    return newer.get(slot) || older.get(slot);
  }

  /** About how many events the sites have lately sent in each beat. */
  public synchronized double eventsPerBeat(long nowBeat) {
    return recentEvents * Math.exp(-Math.max(0, nowBeat - lastBeat) / RECENT_BEATS) / RECENT_BEATS;
  }

  synchronized void add(Block block) {
    recentEvents = eventsPerBeat(block.beat()) * RECENT_BEATS + block.size();
    lastBeat = Math.max(lastBeat, block.beat());
    RuleSet rules = catalog.ruleSet();
    if (rules.catalog().version() != catalogVersion) {
      catalogVersion = rules.catalog().version();
      Set<Relevance> seen = new HashSet<>();
      keyings =
          rules.current().stream()
              .map(version -> new Keying(version.rule().stream(), version.rule().key()))
              .filter(keying -> keying.isPlain() && seen.add(keying.relevance))
              .toList();
    }
    keyings.forEach(keying -> keying.forEachKey(block, key -> newer.set(Slots.of(key))));
  }

  /** A slot is kept for one window at least, and for about two at most. */
  synchronized void age(long nowMs, long windowMs) {
    if (nowMs - agedMs >= windowMs) {
      agedMs = nowMs;
      older = newer;
      newer = new BitSet();
    }
  }
}
