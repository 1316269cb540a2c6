package dev.insitu.coordinator;

import dev.insitu.protocol.Command;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The part of the {@link Ledger} that holds the events which keep windows pending. */
final class KnownEvents {
  private record LaneKey(int lane, String key) {}

  private final Map<LaneKey, Set<Command.Known>> byKey = new LinkedHashMap<>();

  void add(Command.Known known) {
    byKey
        .computeIfAbsent(new LaneKey(known.lane(), known.key()), unused -> new LinkedHashSet<>())
        .add(known);
  }

  boolean has(Command.Known known) {
    return of(known.lane(), known.key()).contains(known);
  }

  Set<Command.Known> of(int lane, String key) {
    return byKey.getOrDefault(new LaneKey(lane, key), Set.of());
  }

  List<Command.Known> all() {
    return byKey.values().stream().flatMap(Set::stream).toList();
  }

  /** Forgets the events of all other sites, which can speak for themselves again. */
  void retainSites(Set<String> sites) {
    byKey.values().forEach(all -> all.removeIf(known -> !sites.contains(known.event().site())));
    byKey.values().removeIf(Set::isEmpty);
  }
}
