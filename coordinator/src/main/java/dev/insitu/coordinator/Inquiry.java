package dev.insitu.coordinator;

import dev.insitu.protocol.Level;
import dev.insitu.protocol.Request;
import dev.insitu.protocol.Time;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One round of pulls for one key. It asks again for as long as a reachable site has not answered.
 */
final class Inquiry {
  private static final long URGENT_PATIENCE_MS = 450;
  private static final long LAZY_PATIENCE_MS = 2 * Uplinks.GATHER_MS;

  /** If more than this weight is unseen, a part of it is likely to settle the matter. */
  private static final double PLENTY = 4;

  /** The weight that a partial pull aims for, were every event as heavy as can be. */
  private static final double PARTIAL = 2.5;

  private static final int LEAST_QUOTA = 16;
  private static final int PARTIAL_ROUNDS = 2;

  /**
   * A pull of the events in a span, down to a level. It is urgent if an alert may depend on it now.
   */
  record Want(Span events, int level, boolean urgent) {
    boolean covers(Want other) {
      return events.contains(other.events) && level <= other.level && (urgent || !other.urgent);
    }

    Want and(@Nullable Want other) {
      return other == null
          ? this
          : new Want(
              events.hull(other.events), Math.min(level, other.level), urgent || other.urgent);
    }
  }

  final Want want;

  /** How many rounds came before this one without settling the matter. */
  final int round;

  private final Map<SiteView, Request.Pull> unanswered = new LinkedHashMap<>();
  private long askedMs;

  Inquiry(Board board, Dossier dossier, Want want, int round) {
    this.want = want;
    this.round = round;
    Span events = want.events();
    Map<SiteView, Double> weights = new LinkedHashMap<>();
    board
        .ceilings(dossier, events.firstMs(), events.lastMs())
        .forEach(
            (site, ceiling) -> {
              int level = ceiling.highest(events.firstMs(), events.lastMs());
              if (site.reachable && level > want.level()) {
                weights.put(site, Math.min(Level.weight(level), 16 * PLENTY));
              }
            });
    double total = weights.values().stream().mapToDouble(Double::doubleValue).sum();
    double enough = PARTIAL * (1 + 3 * round) / board.lane().heaviest();
    boolean partial =
        want.level() == Level.NONE
            && total > PLENTY
            && round < PARTIAL_ROUNDS
            && enough > 16 * LEAST_QUOTA;
    weights.forEach(
        (site, weight) ->
            unanswered.put(
                site,
                new Request.Pull(
                    board.lane().id(),
                    dossier.key,
                    Time.floor(events.firstMs()),
                    Time.ceil(events.lastMs() + 1),
                    want.level(),
                    partial
                        ? (int) Math.min(Integer.MAX_VALUE, LEAST_QUOTA + enough * weight / total)
                        : 0)));
  }

  void ask(Uplinks uplinks, long nowMs) {
    askedMs = nowMs;
    unanswered.forEach((site, pull) -> uplinks.request(site, pull, want.urgent(), nowMs));
  }

  void answeredBy(SiteView site) {
    unanswered.remove(site);
  }

  /** Whether a site has yet to answer, and may still be expected to. */
  boolean isUnderWay(long nowMs) {
    unanswered.keySet().removeIf(site -> !site.reachable);
    return !unanswered.isEmpty() && !mayBeLost(nowMs);
  }

  /** Whether every site that was asked has answered. */
  boolean isAnswered() {
    return unanswered.isEmpty();
  }

  private boolean mayBeLost(long nowMs) {
    return Math.abs(nowMs - askedMs) > (want.urgent() ? URGENT_PATIENCE_MS : LAZY_PATIENCE_MS)
        || unanswered.keySet().stream().anyMatch(site -> site.reconnectedMs > askedMs);
  }

  /** The round that follows an earlier one, if any: the same again if that one went unanswered. */
  static int roundAfter(@Nullable Inquiry earlier) {
    return earlier == null ? 0 : earlier.round + (earlier.isAnswered() ? 1 : 0);
  }
}
