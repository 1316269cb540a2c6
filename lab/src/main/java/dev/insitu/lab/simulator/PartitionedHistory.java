package dev.insitu.lab.simulator;

import dev.insitu.lab.history.Checker;
import dev.insitu.lab.history.Fault;
import dev.insitu.lab.history.History;
import dev.insitu.lab.history.Violation;
import dev.insitu.lab.traffic.Traffic;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.codec.ByteReader;
import dev.insitu.protocol.codec.ByteWriter;
import dev.insitu.protocol.message.Command;
import dev.insitu.rules.Event;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Value;
import dev.insitu.site.store.SavedEvent;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The history of the rules on one key column, for more events than fit in the heap as objects. It
 * keeps them encoded and partitioned by key, and gives the checker one partition at a time.
 */
final class PartitionedHistory {
  /** So many events make a partition that is checked without straining the collector. */
  private static final long EVENTS_PER_PARTITION = 50_000;

  /**
   * What the check found.
   *
   * @param delays of the alerts that no fault excuses
   * @param allDelays of all alerts
   */
  record Findings(
      List<Violation> violations, List<Checker.Delay> delays, List<Checker.Delay> allDelays) {
    static Findings merge(List<Findings> parts) {
      return new Findings(
          parts.stream().flatMap(part -> part.violations.stream()).toList(),
          parts.stream().flatMap(part -> part.delays.stream()).toList(),
          parts.stream().flatMap(part -> part.allDelays.stream()).toList());
    }
  }

  private record Sighting(String coordinator, long offset, Command.Alert alert, long atMs) {}

  private final List<Rule> rules;
  private final List<String> sites;

  /** By site and then by partition. */
  private final ByteWriter[][] events;

  private final List<List<Sighting>> sightings;

  /** The rules must have the same key, and include every version of their names. */
  PartitionedHistory(List<Rule> rules, List<String> sites, long expectedEvents) {
    int partitions = (int) (1 + expectedEvents / EVENTS_PER_PARTITION);
    this.rules = rules;
    this.sites = sites;
    this.sightings = Stream.<List<Sighting>>generate(ArrayList::new).limit(partitions).toList();
    this.events = new ByteWriter[sites.size()][];
    for (int site = 0; site < events.length; site++) {
      events[site] = Stream.generate(ByteWriter::new).limit(partitions).toArray(ByteWriter[]::new);
    }
  }

  /** Different sites may call this at the same time. */
  void saved(int site, SiteSender.Acknowledged batch) {
    long seq = batch.receipt().firstSeq();
    for (Event event : batch.events()) {
      ByteWriter out = events[site][partitionOf(rules.get(0).keyOf(event))];
      out.writeVarLong(seq++);
      out.writeSignedLong(event.time());
      out.writeSignedLong(batch.receipt().savedAtMs() - event.time());
      out.writeSignedLong(batch.atMs() - event.time());
      event.values().forEach(out::writeValue);
    }
  }

  void seen(String coordinator, long offset, Command.Alert alert, long atMs) {
    if (rules.stream().anyMatch(rule -> rule.name().equals(alert.rule()))) {
      sightings.get(partitionOf(alert.key())).add(new Sighting(coordinator, offset, alert, atMs));
    }
  }

  Findings check(CommittedRules versions, List<Fault> faults, long endMs) {
    return Findings.merge(
        IntStream.range(0, sightings.size())
            .parallel()
            .mapToObj(partition -> check(partition, versions, faults, endMs))
            .toList());
  }

  private Findings check(int partition, CommittedRules versions, List<Fault> faults, long endMs) {
    History history = new History(List.of());
    versions.recordVersions(history, this::isOwn);
    faults.forEach(history::fault);
    // The checker times only the alerts that no fault excuses, so a second history has no faults.
    History unexcused = new History(List.of());
    versions.recordVersions(unexcused, this::isOwn);
    Set<String> alerted = new HashSet<>();
    for (Sighting it : sightings.get(partition)) {
      history.seen(it.coordinator(), it.offset(), it.alert(), it.atMs());
      unexcused.seen(it.coordinator(), it.offset(), it.alert(), it.atMs());
      alerted.add(it.alert().key());
    }
    for (int site = 0; site < sites.size(); site++) {
      for (ByteReader in = new ByteReader(events[site][partition].toByteArray()); in.hasMore(); ) {
        long seq = in.readVarLong();
        long timeMs = in.readSignedLong();
        long savedMs = timeMs + in.readSignedLong();
        long ackedMs = timeMs + in.readSignedLong();
        Value[] values = new Value[Traffic.CALLS.columns().size()];
        for (int column = 0; column < values.length; column++) {
          values[column] = in.readValue();
        }
        Event event = new Event(timeMs, sites.get(site), List.of(values));
        List<SavedEvent> saved = List.of(new SavedEvent(seq, savedMs, event));
        history.saved(Traffic.CALLS.name(), saved, ackedMs);
        if (alerted.contains(rules.get(0).keyOf(event))) {
          unexcused.saved(Traffic.CALLS.name(), saved, ackedMs);
        }
      }
    }
    List<Checker.Delay> delays = new ArrayList<>();
    List<Checker.Delay> allDelays = new ArrayList<>();
    Checker.checkKeys(unexcused, endMs, allDelays::add);
    return new Findings(Checker.checkKeys(history, endMs, delays::add), delays, allDelays);
  }

  private boolean isOwn(Rule rule) {
    return rule.key().equals(rules.get(0).key());
  }

  private int partitionOf(String key) {
    return Math.floorMod(Shards.hash(key), sightings.size());
  }
}
