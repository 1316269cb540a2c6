package dev.insitu.alertlog.sent;

import dev.insitu.alertlog.catalog.CatalogState;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.catalog.Overlap;
import dev.insitu.protocol.catalog.Relevance;
import dev.insitu.rules.Rule;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Compares the tests of two rules once for all shards, since that can take milliseconds. */
public final class Overlaps {
  /** Enough for all pairs of 250 rules. */
  private static final int MOST_KEPT = 1 << 16;

  private record Digests(long sentFor, long readBy) {}

  private final CatalogState catalog;
  private final Map<Digests, Overlap> known = new ConcurrentHashMap<>();

  /** By the texts of a stream and a rule. */
  private final Map<List<String>, Relevance> relevances = new ConcurrentHashMap<>();

  Overlaps(CatalogState catalog) {
    this.catalog = catalog;
  }

  /** How many of the events that pass the tests with this digest a rule reads. */
  public Overlap of(long digest, LaneRule readBy) {
    if (known.size() > MOST_KEPT) {
      known.clear();
    }
    return known.computeIfAbsent(
        new Digests(digest, readBy.relevance().digest()),
        unused ->
            catalog.ruleSet().held().all().stream()
                .map(held -> held.rule())
                .filter(rule -> relevanceOf(rule).digest() == digest)
                .findFirst()
                .map(sentFor -> Overlap.of(sentFor, readBy.rule()))
                .orElse(Overlap.UNKNOWN));
  }

  /** Whether a rule with a window of at most a minute has just this relevance. */
  boolean isOfHeldRule(Relevance relevance) {
    return catalog.ruleSet().held().all().stream()
        .map(held -> held.rule())
        .anyMatch(
            rule -> rule.withinMs() == relevance.gapMs() && relevanceOf(rule).equals(relevance));
  }

  Relevance relevanceOf(Rule rule) {
    if (relevances.size() * relevances.size() > MOST_KEPT) {
      relevances.clear();
    }
    return relevances.computeIfAbsent(
        List.of(rule.stream().storedText(), rule.text()), unused -> Relevance.of(rule));
  }
}
