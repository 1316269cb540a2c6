package dev.insitu.coordinator.marks;

import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.catalog.Relevance;
import dev.insitu.protocol.message.Projection;
import dev.insitu.rules.Event;
import dev.insitu.rules.PartitionKey;
import dev.insitu.rules.Schema;
import dev.insitu.rules.WorkBudget;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One kind of mark that an event of some lane may get: for the rules of one {@link Relevance} on
 * its stream, whatever their key or lane, or for a text column by which no rule is partitioned yet.
 */
final class MarkTarget {
  /** Each costs a mark for every event that is sent in full. */
  private static final int MOST_UNUSED_COLUMNS = 4;

  /** A longer text is taken for prose, by which no rule will be partitioned. */
  private static final int LONGEST_UNUSED_KEY = 64;

  final Relevance relevance;

  /** Empty for a column that no rule uses. */
  private final List<LaneRule> rules;

  private final PartitionKey key;
  private final Projection keyColumns;
  private final boolean hasSameKey;

  /** A site then sends each rule all its events, so one that came only for others is irrelevant. */
  private final boolean isCentral;

  private MarkTarget(Relevance relevance, List<LaneRule> rules, PartitionKey key, Lane source) {
    this.relevance = relevance;
    this.rules = rules;
    this.key = key;
    this.keyColumns = new Projection(key.columns());
    this.isCentral = source.plan() == Plan.CENTRAL;
    this.hasSameKey = key.equals(keyOf(source));
  }

  /** For the events that are sent to one of these lanes. */
  static List<MarkTarget> allOf(Lane source, List<Lane> lanes) {
    Schema stream = source.stream();
    List<Lane> ofStream =
        lanes.stream().filter(lane -> lane.stream().name().equals(stream.name())).toList();
    Map<Relevance, List<LaneRule>> byRelevance =
        ofStream.stream()
            .filter(lane -> lane == source || lane.plan() != Plan.CENTRAL)
            .flatMap(lane -> lane.members().stream())
            .collect(
                Collectors.groupingBy(
                    LaneRule::relevance, LinkedHashMap::new, Collectors.toList()));
    List<MarkTarget> targets = new ArrayList<>();
    byRelevance.forEach(
        (relevance, rules) ->
            targets.add(new MarkTarget(relevance, rules, rules.get(0).rule().key(), source)));
    Set<PartitionKey> used = ofStream.stream().map(MarkTarget::keyOf).collect(Collectors.toSet());
    IntStream.range(0, stream.columns().size())
        .filter(column -> stream.columns().get(column).type() == Schema.Type.TEXT)
        .mapToObj(column -> PartitionKey.of(stream, column))
        .filter(key -> !used.contains(key))
        .limit(MOST_UNUSED_COLUMNS)
        .forEach(
            key ->
                targets.add(new MarkTarget(Relevance.ofKey(stream, key), List.of(), key, source)));
    return targets;
  }

  /** The columns that are known of an event which has arrived in a lane with these. */
  static Projection withKey(Projection sent, Lane lane) {
    return sent.and(new Projection(keyOf(lane).columns()));
  }

  private static PartitionKey keyOf(Lane lane) {
    return lane.members().get(0).rule().key();
  }

  /**
   * The key whose windows an event holds. Null if it has come without that key's columns, or if it
   * is known to be irrelevant.
   *
   * @param known see {@link #withKey}
   */
  @Nullable String heldKey(String sentKey, Event event, Projection known, WorkBudget work) {
    if (!hasSameKey && !(known.covers(keyColumns) && key.isPresent(event))) {
      return null;
    } else if (rules.isEmpty()) {
      String text = key.of(event);
      return text.length() <= LONGEST_UNUSED_KEY ? text : null;
    }
    for (LaneRule rule : rules) {
      if (rule.rule().covers(event.site()) && (!isCentral || known.covers(rule.columns()))) {
        return !rule.mayPassTests(event, known, work) ? null : hasSameKey ? sentKey : key.of(event);
      }
    }
    return null;
  }
}
