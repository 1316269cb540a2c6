package dev.insitu.site;

import dev.insitu.protocol.Message;
import dev.insitu.protocol.Statement;
import dev.insitu.protocol.Topology;
import dev.insitu.protocol.wire.LinkEncoder;
import dev.insitu.rules.Evaluator;
import dev.insitu.rules.Event;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Value;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * What a good centralizer would send for the same events: each relevant one once, with only the
 * columns that rules read, a beat at a time through our own link encoding. It errs in the
 * centralizer's favour, as it counts no headers, TLS, heartbeats or alerts.
 */
public final class CentralCost {
  private static final int BEAT_MS = Topology.DEFAULT_BEAT_MS;

  private final List<Rule> rules;
  private final List<Evaluator> evaluators;
  private final Map<String, Link> links = new HashMap<>();
  private long bytes;

  public CentralCost(List<Rule> rules) {
    this.rules = rules;
    this.evaluators = rules.stream().map(Evaluator::of).toList();
  }

  public synchronized void add(List<SavedEvent> events) {
    for (SavedEvent saved : events) {
      links.computeIfAbsent(saved.event().site(), unused -> new Link()).add(saved);
    }
  }

  /** Returns the bytes so far, with those of the beats that are still open. */
  public synchronized long flush() {
    links.values().stream().filter(link -> !link.pushes.isEmpty()).forEach(Link::flush);
    return bytes;
  }

  public synchronized long bytes() {
    return bytes;
  }

  private BitSet columnsNeeded(Event event) {
    BitSet needed = new BitSet();
    for (int i = 0; i < rules.size(); i++) {
      if (evaluators.get(i).isRelevant(event)) {
        needed.or(evaluators.get(i).columns());
        needed.set(rules.get(i).keyColumn());
      }
    }
    return needed;
  }

  private final class Link {
    private final LinkEncoder encoder = new LinkEncoder(BEAT_MS);
    private final List<Statement.Push> pushes = new ArrayList<>();
    private long beat;
    private long reports;

    void add(SavedEvent saved) {
      long savedBeat = -Math.floorDiv(-saved.savedAtMs(), BEAT_MS);
      if (savedBeat > beat) {
        flush();
        beat = savedBeat;
      }
      Event event = saved.event();
      BitSet needed = columnsNeeded(event);
      if (!needed.isEmpty()) {
        needed.clear(rules.get(0).keyColumn());
        List<Value> values =
            IntStream.range(0, event.values().size())
                .mapToObj(column -> needed.get(column) ? event.values().get(column) : Value.ABSENT)
                .toList();
        String key = rules.get(0).keyOf(event);
        pushes.add(new Statement.Push(0, key, event.time(), beat, Statement.Push.NO_SEQ, values));
      }
    }

    private void flush() {
      pushes.sort(Comparator.comparing(Statement.Push::key));
      Message report =
          new Message.Reports(
              Message.Reports.Kind.STREAM,
              reports,
              ++reports,
              beat,
              0,
              1,
              false,
              List.copyOf(pushes));
      bytes += encoder.encode(report).length;
      pushes.clear();
    }
  }
}
