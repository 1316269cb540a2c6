package dev.insitu.coordinator;

import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * One lane's dossiers by key. Those with events or changing terms are objects, which a sweep visits
 * in turn to drop what has expired. All others rest in a {@link ClaimTable}.
 */
final class Dossiers {
  /** Every dossier sheds what has expired once in this time. */
  private static final long SWEEP_MS = 300_000;

  /** The index is cut into parts so that growing one is never a noticeable pause. */
  private static final int PARTS = 64;

  private final List<Map<String, Dossier>> parts =
      Stream.<Map<String, Dossier>>generate(() -> new Object2ObjectOpenHashMap<>(0))
          .limit(PARTS)
          .toList();
  private final ArrayDeque<Dossier> sweep = new ArrayDeque<>();
  private final ClaimTable claims;
  private final Holdings holdings;
  private double sweepCredit;

  Dossiers(int sites, Holdings holdings) {
    this.holdings = holdings;
    this.claims = new ClaimTable(sites);
  }

  int size() {
    return claims.size() + parts.stream().mapToInt(Map::size).sum();
  }

  /** The key's dossier, to be read and not changed. */
  Dossier peek(String key) {
    Dossier dossier = partOf(key).get(key);
    return dossier == null ? claims.get(key, false) : dossier;
  }

  /** The key's dossier, to be changed and then given to {@link #settle}. */
  Dossier open(String key) {
    return partOf(key).computeIfAbsent(key, unused -> claims.get(key, true));
  }

  /** Puts a dossier away. One that others still refer to must stay an object. */
  void settle(Dossier dossier, boolean referred) {
    if (dossier.swept) {
      return;
    }
    if (!referred && (dossier.isBlank() || claims.put(dossier))) {
      partOf(dossier.key).remove(dossier.key);
    } else {
      dossier.swept = true;
      sweep.add(dossier);
    }
  }

  void forget(SiteView site) {
    claims.forget(site);
    parts.forEach(part -> part.values().forEach(dossier -> dossier.forget(site, holdings)));
    holdings.forget(site);
  }

  /** Does its share of the sweep for the time that has passed. */
  void sweep(long elapsedMs, long floorMs, Predicate<Dossier> referred) {
    sweepCredit =
        Math.min(
            sweepCredit + (double) sweep.size() * elapsedMs / SWEEP_MS, sweep.size() / 64.0 + 1);
    for (; sweepCredit >= 1 && !sweep.isEmpty(); sweepCredit--) {
      Dossier dossier = sweep.remove();
      dossier.swept = false;
      dossier.forgetBefore(floorMs, holdings);
      settle(dossier, referred.test(dossier));
    }
  }

  private Map<String, Dossier> partOf(String key) {
    return parts.get(Math.floorMod(key.hashCode(), PARTS));
  }
}
