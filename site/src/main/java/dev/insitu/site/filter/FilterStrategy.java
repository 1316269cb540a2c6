package dev.insitu.site.filter;

import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.clock.Time;
import java.util.function.Supplier;

/**
 * Chooses, for one rule at this site, how to keep the filter's invariant at the least measured
 * cost. No choice can lose a match: coordinators go by what the site says, not by how it decides.
 *
 * <p>Each change is made as in renting skis: only once the other way would have saved what the
 * change costs. That bounds the regret, and keeps the choice from flapping.
 */
public final class FilterStrategy {
  public enum Mode {
    /** Light keys stay under the allowance, and every pull reaches this site. */
    SILENT,
    /** Every key is claimed, and only pulls for those reach this site. */
    CLAIMING,
    /** Filtering does not pay on this traffic, so every event is pushed for a short spell. */
    PUSHING
  }

  /**
   * The keys of the last horizon that rely on the allowance.
   *
   * @param novel those of them that had not been seen before: as many will come in the next horizon
   */
  public record Unclaimed(double keys, double novel) {}

  // Typical sizes in bytes. Only their ratios matter.
  private static final double EVENT = 7;
  private static final double CLAIM = 4;
  private static final double REQUEST = 5;
  private static final double REPLY = 5;

  /** The alert log's copies of a pushed event. */
  private static final double LOGGED = 9;

  /** The frames of one urgent exchange, with their TLS and TCP/IP headers. */
  private static final double EXCHANGE = 210;

  /** A standing claim is paid for again in each snapshot, and in the memory of a coordinator. */
  private static final double COPIES = 2;

  /** Costs are averaged over about this long. */
  public static final long HORIZON_MS = 600_000;

  /** Filtering is given up once it has overspent this share of what pushing costs in a horizon. */
  private static final double OVERDRAFT = 0.04;

  /** An overhead of this share of what pushing takes on the site's link is never too much. */
  private static final double TOLERATED = 0.1;

  /** A quiet site may overspend by up to as much again, for one window of one key. */
  private static final double LEEWAY = 48 * EVENT;

  /** However quiet a site is, it keeps this much of what it has saved, to pay for one fraud. */
  private static final double LEAST_SAVINGS = 128 * EVENT;

  /** A new leader's first reports hold the pulls that waited for it, and few events to pay them. */
  private static final long SETTLING_MS = 5_000;

  /** In horizons, the time that a claim has to pay for itself. It is 1 but in a long lane. */
  private final double horizons;

  private long startedMs;
  private Mode mode;
  private long changedMs;
  private long updatedMs;
  private long triedAllowanceMs = Time.MIN_TIME;
  private final PushingSpell spell = new PushingSpell();

  /** Whether the coordinators or the line have more than they can take. */
  private boolean isHeldBack;

  /** What the other of SILENT and CLAIMING would have saved. */
  private double regret;

  /** What filtering has saved against pushing everything, less what its claims may yet cost. */
  private double credit;

  /** What claiming the keys that rely on the allowance would cost, as last estimated. */
  private double claimsSpared;

  /** Whether filtering was paying when the allowance was last given up. */
  private boolean allowancePaid;

  /**
   * What giving up the allowance has cost beyond the estimate. It doubles with each such mistake.
   */
  private double mistaken;

  private double sparedPerHorizon;
  private long estimatedMs = Time.MIN_TIME;
  private long strayMs = Time.MIN_TIME;
  private double recentIfPushed;
  private double recentSaid;
  private double recentLightClaims;

  /** What the claims, requests and replies have cost: all that pushing everything would spare. */
  private double recentOverhead;

  /** What the events would have cost that were not pushed. A pull of old ones makes it negative. */
  private double recentSpared;

  public FilterStrategy(Mode mode, long nowMs) {
    this(mode, 1, nowMs);
  }

  FilterStrategy(Mode mode, Lane lane, long nowMs) {
    this(
        mode,
        lane.selection() == null ? 1 : Math.max(1, (double) lane.withinMs() / HORIZON_MS),
        nowMs);
  }

  private FilterStrategy(Mode mode, double horizons, long nowMs) {
    this.horizons = horizons;
    this.mode = mode;
    this.startedMs = nowMs;
    this.changedMs = nowMs;
    this.updatedMs = nowMs;
  }

  /** About how many bytes have been said in the last horizon. */
  double recentSaid() {
    return recentSaid;
  }

  public Mode mode() {
    return mode;
  }

  /**
   * Begins a report, which must not push everything unless that is harmless.
   *
   * @param events how many new ones it will cover
   * @param heldBack whether the site has lately been told to send less
   */
  public void prepare(long events, boolean heldBack, long nowMs) {
    isHeldBack = heldBack;
    if (mode == Mode.PUSHING && (heldBack || !spell.covers(events, nowMs))) {
      change(Mode.CLAIMING, nowMs);
    }
  }

  /**
   * Accounts for one report: the new events that it covered, the requests that it served, and what
   * it said.
   */
  public void record(
      long events, int requests, int pushes, double claims, int replies, long nowMs) {
    // Costs are extrapolated from the time that there has been traffic.
    startedMs = recentIfPushed == 0 ? nowMs - 1 : startedMs;
    double said = pushes * EVENT + claims * CLAIM + replies * REPLY;
    double owed = claims * (REQUEST + REPLY);
    long elapsedMs = Math.max(0, nowMs - updatedMs);
    double fade = Math.max(0, 1 - elapsedMs / (double) HORIZON_MS);
    updatedMs = nowMs;
    recentIfPushed = recentIfPushed * fade + events * EVENT;
    recentSaid = recentSaid * fade + said;
    recentOverhead = recentOverhead * fade + claims * CLAIM + replies * REPLY + requests * REQUEST;
    recentSpared = recentSpared * fade + (events - pushes) * (EVENT + LOGGED);
    recentLightClaims *= fade;

    credit =
        Math.min(
            credit + events * EVENT - said - owed - requests * REQUEST,
            Math.max(recentIfPushed, LEAST_SAVINGS));

    if (mode == Mode.PUSHING) {
      spell.spend(events, nowMs);
      prepare(0, isHeldBack, nowMs);
      return;
    }
    spell.record(events, pushes, said + requests * REQUEST - events * EVENT, elapsedMs);
    if (mode == Mode.CLAIMING && keysSeldomRecur(nowMs)) {
      tryAllowance(nowMs);
    } else if (nowMs - startedMs >= SETTLING_MS && -credit > overdraft(nowMs)) {
      giveUp(nowMs);
    }
  }

  private double overdraft(long nowMs) {
    return Math.min(
        OVERDRAFT * horizonIfPushed(nowMs) + LEEWAY,
        2 * OVERDRAFT * horizonIfPushed(nowMs) + LEEWAY / 8);
  }

  /**
   * Whether a young lane still claims a light key for every third event, when phones that call
   * often would all have been claimed. It then need not wait for the tallies.
   */
  private boolean keysSeldomRecur(long nowMs) {
    return triedAllowanceMs == Time.MIN_TIME
        && changedMs <= startedMs
        && nowMs - startedMs > HORIZON_MS / 5
        && recentLightClaims > 8 * CLAIM
        && recentLightClaims / CLAIM > recentIfPushed / EVENT / 3;
  }

  /** Takes up the allowance, and forgives what claiming has overspent. */
  public void tryAllowance(long nowMs) {
    triedAllowanceMs = nowMs;
    credit = 0;
    change(Mode.SILENT, nowMs);
  }

  /**
   * If claims on light keys are what costs, as in a flood of new keys, the allowance gets one try
   * first.
   */
  private void giveUp(long nowMs) {
    if (mode == Mode.CLAIMING
        && recentLightClaims > recentSaid / 2
        && (allowancePaid || nowMs - triedAllowanceMs > HORIZON_MS)) {
      mistaken = allowancePaid ? 2 * mistaken - credit : mistaken;
      tryAllowance(nowMs);
    } else {
      // The debt stands, so that the next spell follows soon if filtering still does not pay.
      credit = -overdraft(nowMs);
      // Events that had to be sent are no reason to send the others too.
      if (recentOverhead >= LEEWAY + bearableOverhead() && !isHeldBack && spell.mayBegin()) {
        change(Mode.PUSHING, nowMs);
      }
    }
  }

  /** What the log's copies would cost counts too, but the line must not suffer for their sake. */
  private double bearableOverhead() {
    double tolerated = TOLERATED * recentIfPushed;
    double sparedOnLine = Math.max(0, recentSpared) * EVENT / (EVENT + LOGGED);
    return Math.min(Math.max(recentSpared, tolerated), sparedOnLine + tolerated);
  }

  /**
   * Accounts for pulls that reached the site only because of its allowance.
   *
   * @param alone whether only those made the report urgent
   * @param unclaimed how many keys would need a claim if the allowance went
   */
  public void recordStrays(int pulls, boolean alone, Supplier<Unclaimed> unclaimed, long nowMs) {
    if (Math.abs(nowMs - estimatedMs) > SETTLING_MS) {
      estimatedMs = nowMs;
      // A young lane has seen only the first of its keys.
      double bytesEach = CLAIM * COPIES * Math.max(1, HORIZON_MS / (nowMs - startedMs + 1_000.0));
      Unclaimed estimate = unclaimed.get();
      claimsSpared = (estimate.keys() + (horizons - 1) * estimate.novel()) * bytesEach;
      sparedPerHorizon = estimate.novel() * bytesEach;
    }
    regret = Math.max(0, regret - sparedPerHorizon * (nowMs - strayMs) / HORIZON_MS);
    regret += pulls * (REQUEST + REPLY) + (alone ? EXCHANGE : 0);
    strayMs = nowMs;
    if (regret > claimsSpared + mistaken + EXCHANGE) {
      change(Mode.CLAIMING, nowMs);
      allowancePaid = credit > 0;
    }
  }

  /** Accounts for a claim that the allowance would have spared. */
  public void recordLightClaim() {
    regret += mode == Mode.CLAIMING ? CLAIM * COPIES : 0;
    recentLightClaims += CLAIM;
  }

  /** Accounts for the pulls that the site was spared, and weighs a return to the allowance. */
  void recordTally(int pulls, long beats, long nowMs) {
    // At first every key is new. Only if claims keep coming is there something to be saved.
    double broadcasts = pulls * (REQUEST + REPLY) + Math.min(pulls, beats) * EXCHANGE;
    if (mode == Mode.CLAIMING) {
      regret = nowMs - changedMs < HORIZON_MS ? 0 : Math.max(0, regret - 2 * broadcasts);
      // One calm tally is no trend, and all sites hear the same one. This takes three or more.
      if (regret > 4 * EXCHANGE + recentLightClaims) {
        change(Mode.SILENT, nowMs);
      }
    }
  }

  /** What pushing everything costs in its horizons, extrapolated while the lane is younger. */
  private double horizonIfPushed(long nowMs) {
    double ageMs = Math.max(nowMs - startedMs, 1_000);
    return horizons * recentIfPushed / -StrictMath.expm1(-ageMs / HORIZON_MS);
  }

  public void change(Mode next, long nowMs) {
    if (mode == Mode.PUSHING) {
      // What was pushed says nothing about what filtering spends its bytes on.
      recentSaid = 0;
      recentLightClaims = 0;
    }
    if (next == Mode.PUSHING) {
      spell.begin(nowMs);
    }
    allowancePaid = false;
    mode = next;
    changedMs = nowMs;
    regret = 0;
  }
}
