package dev.insitu.coordinator.alertlog;

import dev.insitu.coordinator.alertlog.KeyValueStore.Batch;
import dev.insitu.protocol.Command;
import dev.insitu.protocol.wire.CommandCodec;
import java.util.Base64;
import java.util.Collection;
import java.util.List;
import java.util.Set;

/** The events of unreachable sites that keep windows pending. Any thread may read them. */
public final class KnownEvents {
  private final CommandMap<Command.Known> events;

  KnownEvents(CommandMap<Command.Known> events) {
    this.events = events;
  }

  public boolean has(Command.Known known) {
    return events.get(id(known)) != null;
  }

  public Collection<Command.Known> of(int lane, String key) {
    return events.startingWith(prefix(lane, key));
  }

  public Collection<Command.Known> all() {
    return events.values();
  }

  void add(Batch batch, Command.Known known) {
    events.put(batch, id(known), known);
  }

  /** Forgets the events of all other sites, which can report for themselves again. */
  void retainSites(Batch batch, Set<String> sites) {
    events.removeIf(batch, known -> !sites.contains(known.event().site()));
  }

  private static String id(Command.Known known) {
    return prefix(known.lane(), known.key())
        + Base64.getEncoder().encodeToString(CommandCodec.encode(List.of(known)));
  }

  private static String prefix(int lane, String key) {
    return lane + "/" + key.length() + "/" + key;
  }
}
