package dev.insitu.coordinator.lane;

import dev.insitu.coordinator.evaluation.EvaluationContext;
import dev.insitu.coordinator.work.ShardBatch;
import dev.insitu.coordinator.work.ShardOutput;
import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Span;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Slots;
import dev.insitu.protocol.message.Statement;
import java.util.BitSet;
import java.util.function.Consumer;

/**
 * The first claims that a loading shard has stored without looking their keys up. Such a key is
 * weighed again whenever a site restates it, so it is opened as soon as anything puts it in doubt.
 * One that nothing has put in doubt by the end of the load is decided.
 *
 * <p>Only a key that is near a hit can be made one by a first claim or two, and sites restate those
 * keys first. Until they have, deferred keys are still looked up, as far as there is room.
 *
 * <p>So it is with any key that is weighed while a site is absent, until that site's snapshot is
 * in.
 */
public final class DeferredClaims {
  /** With claims at more sites than this, a key may be near a hit by its claims alone. */
  private static final int MOST_SITES = 2;

  private static final int SLOTS = Slots.firstOf(1);

  private final Consumer<ShardOutput> output;

  /** By slot, so another key of the same slot may be weighed without need. */
  private BitSet slots = new BitSet();

  private long fromMs = Time.MAX_TIME;
  private long sinceBeat = OpenKey.NO_BEAT;
  private boolean hasNearKeys;
  private boolean followsReturn;

  DeferredClaims(Consumer<ShardOutput> output) {
    this.output = output;
  }

  /** Whether a claim may be deferred, on a key of so many sites that is clear on what is known. */
  static boolean isLight(Statement.Claim claim, int sites, EvaluationContext context) {
    if (claim.level() == WeightLevel.NONE
        || claim.level() > Lane.STANDARD_CLAIM
        || sites > MOST_SITES
        || !outlastsLoad(claim.fromMs(), context.horizonMs())) {
      return false;
    }
    for (LaneRule rule : context.lane().members()) {
      // Where being at a site is what counts, a few first claims may be a hit.
      if (rule.partOfHit(Lane.STANDARD_CLAIM) > WeightLevel.weight(Lane.STANDARD_CLAIM)) {
        return false;
      }
    }
    return true;
  }

  /** A replay from the statements' beat would bring the claim again. */
  void add(Statement.Claim claim, ShardBatch.Statements from) {
    int slot = Slots.of(claim.key());
    slots.set(slot % SLOTS);
    fromMs = Math.min(fromMs, claim.fromMs());
    sinceBeat = Math.min(sinceBeat, from.sinceBeat());
    if (!hasNearKeys) {
      output.accept(new ShardOutput.Deferred(slot, from.kind() != ShardBatch.Kind.REPLAYED));
    }
  }

  /** Notes that a key has been weighed without all that the sites have said of it. */
  public void addKey(String key, Span ends) {
    addSlot(Slots.of(key), ends);
  }

  /** Has the slot's keys weighed for these ends whenever a site restates one. */
  public void addSlot(int slot, Span ends) {
    slots.set(slot % SLOTS);
    fromMs = Math.min(fromMs, ends.firstMs());
  }

  /**
   * An absent site is back. Returns whether its snapshot will stand in for a replay from the beat.
   */
  public boolean standInForReplay(long beat, long horizonMs) {
    if (!outlastsLoad(fromMs, horizonMs)) {
      return false;
    }
    sinceBeat = Math.min(sinceBeat, beat);
    return true;
  }

  public void onSiteReturned() {
    followsReturn = true;
  }

  /** Nothing would log the gap of windows that expire meanwhile. */
  private static boolean outlastsLoad(long endMs, long horizonMs) {
    return endMs >= horizonMs + Time.LATEST_MS / 2;
  }

  /** Whether the alerts of its keys may still be on time. */
  boolean isLive() {
    return !followsReturn;
  }

  boolean mayContain(String key) {
    return fromMs < Time.MAX_TIME && slots.get(Slots.of(key) % SLOTS);
  }

  /** The window ends that any of the claims bears on. */
  Span ends() {
    return Span.from(fromMs);
  }

  /** A replay from this beat would bring them all again. */
  public long sinceBeat() {
    return sinceBeat;
  }

  public void setHasNearKeys(boolean has) {
    hasNearKeys = has;
  }

  /** Every heard site's snapshot is in. */
  void onLoaded() {
    sinceBeat = OpenKey.NO_BEAT;
    followsReturn = false;
  }

  /** So is every other site's. */
  public void clear() {
    if (fromMs < Time.MAX_TIME) {
      slots = new BitSet();
      fromMs = Time.MAX_TIME;
    }
  }
}
