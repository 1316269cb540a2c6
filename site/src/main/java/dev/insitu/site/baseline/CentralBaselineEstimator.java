package dev.insitu.site.baseline;

import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.codec.link.LinkEncoder;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.Evaluator;
import dev.insitu.rules.Event;
import dev.insitu.rules.PartitionKey;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Value;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One site's link as a good centralizer would use it: each relevant event once, with only the
 * columns that rules read, a beat at a time through our own link encoding. The first rule's key
 * travels as the key of each push.
 */
public final class CentralBaselineEstimator {
  private final List<Rule> rules;
  private final List<Evaluator> evaluators;
  private final List<BitSet> columns = new ArrayList<>();
  private final LinkEncoder encoder = new LinkEncoder(Topology.DEFAULT_BEAT_MS);
  private final List<Statement.Push> pushes = new ArrayList<>();
  private long reports;

  public CentralBaselineEstimator(List<Rule> rules) {
    this.rules = rules;
    this.evaluators = rules.stream().map(Evaluator::of).toList();
    for (int i = 0; i < rules.size(); i++) {
      BitSet read = evaluators.get(i).columns();
      read.or(rules.get(i).key().columns());
      columns.add(read);
    }
  }

  public void add(Event event, long beat) {
    BitSet needed = columnsNeeded(event);
    if (needed != null) {
      Rule first = rules.get(0);
      if (first.keyColumn() != PartitionKey.COMPUTED) {
        needed.clear(first.keyColumn());
      }
      List<Value> values =
          IntStream.range(0, event.values().size())
              .mapToObj(column -> needed.get(column) ? event.values().get(column) : Value.ABSENT)
              .toList();
      String key = first.keyColumn() >= 0 && first.hasKey(event) ? first.keyOf(event) : "";
      pushes.add(new Statement.Push(0, key, event.time(), beat, Statement.Push.NO_SEQ, values));
    }
  }

  boolean isEmpty() {
    return pushes.isEmpty();
  }

  /** The frame for all that was added since the last one. */
  public byte[] close(long beat) {
    pushes.sort(Comparator.comparing(Statement.Push::key));
    Message report =
        new Message.Reports(
            Shards.ALL, false, reports, ++reports, beat, 0, 1, false, List.copyOf(pushes));
    pushes.clear();
    return encoder.encode(report);
  }

  /** The part of the last frame that is its events. */
  int lastRecordBytes() {
    return encoder.lastRecordBytes();
  }

  /** Null if the event is relevant to no rule. */
  private @Nullable BitSet columnsNeeded(Event event) {
    BitSet needed = null;
    BitSet lacking = new BitSet();
    for (int i = 0; i < rules.size(); i++) {
      // Among many rules, few can add a column, and only those are tested.
      lacking.or(columns.get(i));
      if (needed != null) {
        lacking.andNot(needed);
      }
      if ((needed == null || !lacking.isEmpty()) && evaluators.get(i).isRelevant(event)) {
        needed = needed == null ? new BitSet() : needed;
        needed.or(columns.get(i));
      }
      lacking.clear();
    }
    return needed;
  }
}
