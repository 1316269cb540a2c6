package dev.insitu.lab.simulator;

import dev.insitu.alertlog.records.RecordLog;
import dev.insitu.coordinator.evaluation.KeySnapshot;
import dev.insitu.coordinator.state.PushedEvent;
import dev.insitu.rules.PagedList;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Checks that no evaluation has an event twice, and that each entry of the alert log gives all
 * coordinators the same records, also when they replay it.
 */
final class CoordinatorAudit {
  private record Identity(String site, long seq) {}

  /** The entry is kept, since a restored log has another at the same index. */
  private static final class Outcome {
    final byte[] entry;
    final long digest;

    Outcome(byte[] entry, long digest) {
      this.entry = entry;
      this.digest = digest;
    }
  }

  private final List<Outcome> outcomes = new ArrayList<>();
  private final Set<String> liars;
  private final Consumer<String> breaches;

  CoordinatorAudit(Set<String> liars, Consumer<String> breaches) {
    this.liars = liars;
    this.breaches = breaches;
  }

  /** A paged key is left out, as reading it would change what its evaluation finds cached. */
  void onEvaluated(KeySnapshot key) {
    if (key.events() instanceof PagedList) {
      return;
    }
    Set<Identity> counted = new HashSet<>();
    for (PushedEvent event : key.events()) {
      Identity identity = new Identity(event.site().name(), event.seq());
      if (event.hasSeq()
          && event.savedBeat() != PushedEvent.NEVER
          && !liars.contains(identity.site())
          && !counted.add(identity)) {
        breaches.accept(
            "at %d, %s/%s counts event %d of %s twice"
                .formatted(
                    key.context().nowMs(),
                    key.rule().rule().name(),
                    key.key(),
                    identity.seq(),
                    identity.site()));
        return;
      }
    }
  }

  /** Has a coordinator apply an entry, and compares the new records with those of the first to. */
  void apply(CoordinatorMachine machine, int index, byte[] entry, Runnable applying) {
    RecordLog alerts = machine.coordinator().alertLog().records();
    RecordLog shadows = alerts.of(true);
    long firstAlert = alerts.nextOffset();
    long firstShadow = shadows.nextOffset();
    applying.run();
    long digest = 31 * digestFrom(alerts, firstAlert) + digestFrom(shadows, firstShadow);
    if (index == outcomes.size() || outcomes.get(index).entry != entry) {
      outcomes.subList(index, outcomes.size()).clear();
      outcomes.add(new Outcome(entry, digest));
    } else if (outcomes.get(index).digest != digest) {
      breaches.accept(
          "entry %d gives %s other records than it gave before".formatted(index, machine.name));
    }
  }

  private static long digestFrom(RecordLog log, long offset) {
    return offset == log.nextOffset()
        ? offset
        : log.nextOffset() + log.saved(offset, Integer.MAX_VALUE, Integer.MAX_VALUE).hashCode();
  }
}
