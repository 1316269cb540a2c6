package dev.insitu.coordinator;

import dev.insitu.protocol.Command;
import dev.insitu.protocol.Message;
import dev.insitu.protocol.Time;
import dev.insitu.protocol.Topology;
import dev.insitu.protocol.wire.CommandCodec;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Schema;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The state of the coordinators' replicated log: the alerts and the rules. It refuses a second
 * alert for a match, so any number of coordinators may propose the same one, any number of times.
 */
public final class Ledger {
  /** A rule, which answers for the windows that end from {@code fromMs} on. */
  public record Versioned(Rule rule, int version, long fromMs) {}

  private record RuleKey(String rule, String key) {}

  /** Where a key's alerts end, and the offsets of those and their revisions. */
  private record Alerted(NavigableSet<Long> ends, IntList offsets) {
    static final Alerted NEVER = new Alerted(Collections.emptyNavigableSet(), IntList.of());
  }

  private final Topology topology;
  private final Rulebook rulebook;
  private final List<byte[]> records = new ArrayList<>();

  private final Map<RuleKey, Alerted> alerted = new HashMap<>();

  private final KnownEvents knownEvents = new KnownEvents();
  private final Map<String, Command.Alert> unrevised = new LinkedHashMap<>();
  private final Map<String, Command.Gap> lastGaps = new HashMap<>();
  private final Map<String, Long> owedFromMs = new HashMap<>();
  private Command.Settled settled;
  private long posted;

  Ledger(Topology topology, List<Schema> streams) {
    this.topology = topology;
    this.rulebook = new Rulebook(streams);
    this.settled = new Command.Settled(topology.beatOf(-Time.KEPT_MS), Map.of());
  }

  /** How many records the alert log has. */
  public long size() {
    return records.size();
  }

  /** How many of them the webhook has accepted. */
  public long posted() {
    return posted;
  }

  public List<Command.Published> read(long offset, int limit) {
    int from = (int) Math.min(offset, records.size());
    return records.subList(from, (int) Math.min((long) from + limit, records.size())).stream()
        .map(bytes -> (Command.Published) CommandCodec.decode(bytes).get(0))
        .toList();
  }

  public List<Versioned> rules() {
    return rulebook.rules();
  }

  /** The version that raised an alert, even if it has since been replaced or deleted. */
  public Rule ruleOf(Command.Alert alert) {
    return rulebook.rule(alert.rule(), alert.version());
  }

  Message.Catalog catalog() {
    return rulebook.catalog();
  }

  boolean isFounded() {
    return rulebook.isFounded();
  }

  /** The ends of the key's alerts. */
  NavigableSet<Long> alertedEnds(String rule, String key) {
    return alerted.getOrDefault(new RuleKey(rule, key), Alerted.NEVER).ends();
  }

  /** The key's alerts and revisions from an offset on, newest first. They are read as needed. */
  Stream<Command.Alert> alertsFrom(String rule, String key, long offset) {
    IntList offsets = alerted.getOrDefault(new RuleKey(rule, key), Alerted.NEVER).offsets();
    return IntStream.rangeClosed(1, offsets.size())
        .map(back -> offsets.getInt(offsets.size() - back))
        .takeWhile(own -> own >= offset)
        .mapToObj(own -> (Command.Alert) read(own, 1).get(0));
  }

  KnownEvents knownEvents() {
    return knownEvents;
  }

  /** The latest record of each recent alert that leaves a site unheard. */
  Collection<Command.Alert> unrevised() {
    return unrevised.values();
  }

  /** The beat up to which the site's events are known to have been judged, or put in a gap. */
  long settledBeat(String site) {
    return settled.laggards().getOrDefault(site, settled.beat());
  }

  /** The oldest window that is known to wait for the site. */
  long owedFromMs(String site) {
    return owedFromMs.getOrDefault(site, Time.FOREVER);
  }

  boolean hasGap(String site, long fromMs, long untilMs) {
    Command.Gap last = lastGaps.get(site);
    return last != null && last.fromMs() <= fromMs && last.untilMs() >= untilMs;
  }

  void apply(Command command) {
    if (command instanceof Command.Alert alert) {
      if (alert.revision() ? revises(alert) : isNew(alert)) {
        publish(alert);
      }
    } else if (command instanceof Command.Gap gap) {
      if (!hasGap(gap.site(), gap.fromMs(), gap.untilMs())) {
        lastGaps.put(gap.site(), gap);
        owedFromMs.computeIfPresent(
            gap.site(),
            (site, fromMs) -> fromMs < gap.fromMs() ? fromMs : Math.max(fromMs, gap.untilMs()));
        records.add(CommandCodec.encode(List.of(gap)));
      }
    } else if (command instanceof Command.Owed owed) {
      owedFromMs.merge(owed.site(), owed.fromMs(), Math::min);
    } else if (command instanceof Command.Known known) {
      knownEvents.add(known);
    } else if (command instanceof Command.Found found) {
      rulebook.found(found);
    } else if (command instanceof Command.PutRule put) {
      rulebook.put(put);
    } else if (command instanceof Command.DeleteRule delete) {
      rulebook.delete(delete);
    } else if (command instanceof Command.Refilter change) {
      rulebook.refilter(change);
    } else if (command instanceof Command.Posted progress) {
      posted = Math.max(posted, progress.count());
    } else if (command instanceof Command.Settled later && later.beat() > settled.beat()) {
      // A site may have left since this was proposed, so it must be absent from two in a row.
      Set<String> lagging = new HashSet<>(settled.laggards().keySet());
      lagging.addAll(later.laggards().keySet());
      knownEvents.retainSites(lagging);
      settled = later;
      owedFromMs.keySet().retainAll(later.laggards().keySet());
      long nowMs = topology.timeOf(later.beat());
      rulebook.expire(nowMs);
      unrevised.values().removeIf(alert -> alert.endMs() < nowMs - Time.KEPT_MS);
    }
  }

  private boolean isNew(Command.Alert alert) {
    long quietMs = rulebook.rule(alert.rule(), alert.version()).quietMs();
    Long near = alertedEnds(alert.rule(), alert.key()).higher(alert.endMs() - quietMs);
    return near == null || near >= alert.endMs() + quietMs;
  }

  /** A revision must have heard a site that the last record had not. */
  private boolean revises(Command.Alert revision) {
    Command.Alert last = unrevised.get(revision.id());
    return last != null
        && revision.asOfMs() >= last.asOfMs()
        && !revision.unheard().containsAll(last.unheard());
  }

  private void publish(Command.Alert alert) {
    Alerted own =
        alerted.computeIfAbsent(
            new RuleKey(alert.rule(), alert.key()),
            key -> new Alerted(new TreeSet<>(), new IntArrayList(1)));
    own.ends().add(alert.endMs());
    own.offsets().add(records.size());
    records.add(CommandCodec.encode(List.of(alert)));
    if (alert.unheard().isEmpty()) {
      unrevised.remove(alert.id());
    } else {
      unrevised.put(alert.id(), alert);
    }
  }
}
