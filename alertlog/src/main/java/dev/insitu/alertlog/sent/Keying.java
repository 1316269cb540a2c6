package dev.insitu.alertlog.sent;

import dev.insitu.protocol.catalog.Relevance;
import dev.insitu.protocol.clock.Span;
import dev.insitu.protocol.message.Projection;
import dev.insitu.protocol.message.SentCommands.Block;
import dev.insitu.protocol.message.SentCommands.Mark;
import dev.insitu.protocol.message.SentCommands.SentEvent;
import dev.insitu.rules.Event;
import dev.insitu.rules.Join;
import dev.insitu.rules.PartitionKey;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Schema;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One way to give keys to a stream's events, whichever lane they were sent for. */
public final class Keying {
  /** It tells stand-ins from other marks. An older build takes them for marks that never lapse. */
  private static final int STAND_IN_GAP_MS = Relevance.FINE_GAP_MS - 1;

  /** Of a mark for events that a coordinator had no room for, so that their keys are unknown. */
  private static final Relevance OF_ANY_KEY = new Relevance(0, 0);

  /** Equal for all rules with the same stream and key. */
  public final Relevance relevance;

  private final Schema rows;
  private final PartitionKey key;
  private final Projection columns;

  public Keying(Schema rows, PartitionKey key) {
    this.relevance = Relevance.ofKey(rows, key);
    this.rows = rows;
    this.key = key;
    this.columns = new Projection(key.columns());
  }

  /**
   * An event that was sent under this key, and so is known with the key's columns too. A row of a
   * join is logged as the event of its stream.
   */
  public SentEvent sent(Event row, Projection sentColumns) {
    Projection known = sentColumns.and(columns);
    Join join = rows.join();
    Schema source = join == null ? null : join.sourceOf(row).orElse(null);
    if (join == null || source == null) {
      return new SentEvent(rows.name(), row, known);
    }
    Event event = join.eventOf(source, row);
    return new SentEvent(
        source.name(), event, known.ofSource(rows, source).upTo(event.values().size()));
  }

  /** The event as this keying's rules read it, if it is of one of their streams. */
  public SentEvent asRow(SentEvent sent) {
    Join join = rows.join();
    if (join == null || !rows.reads(sent.stream())) {
      return sent;
    }
    return new SentEvent(
        rows.name(),
        rows.rowOf(sent.stream(), sent.event()),
        sent.columns().inRowOf(rows, sent.stream()),
        sent.seq(),
        sent.copies());
  }

  /** Null if it has no such key, or has come without the columns that would tell. */
  public @Nullable String keyOf(SentEvent sent) {
    SentEvent row = asRow(sent);
    return row.stream().equals(rows.name())
            && row.columns().covers(columns)
            && key.isPresent(row.event())
        ? key.of(row.event())
        : null;
  }

  /** Unlike an equal {@link #relevance}, this also rules out another version of the stream. */
  public boolean isSameAs(Keying other) {
    return relevance.equals(other.relevance) && rows.equals(other.rows) && key.equals(other.key);
  }

  /** Whether its keys are made of bare columns, and so cost next to nothing to work out. */
  boolean isPlain() {
    return key.parts().stream().allMatch(part -> part.value() instanceof Predicate.ColumnRef);
  }

  public @Nullable String keyOf(Mark mark) {
    return relevance.hasKeyOf(mark.relevance()) && !isOfAnyKey(mark) ? mark.key() : null;
  }

  public void forEachKey(Block block, Consumer<String> action) {
    for (SentEvent sent : block.events()) {
      accept(keyOf(sent), action);
    }
    for (Mark mark : block.marks()) {
      accept(keyOf(mark), action);
    }
  }

  /** Whether the block tells of an event of the key in a span, relevant or not. */
  public boolean isIn(Block block, String wanted, long firstMs, long lastMs) {
    return block.events().stream()
            .filter(sent -> firstMs <= sent.event().time() && sent.event().time() <= lastMs)
            .anyMatch(sent -> wanted.equals(keyOf(sent)))
        || block.marks().stream()
            .filter(mark -> mark.meets(firstMs, lastMs))
            .anyMatch(mark -> isOfAnyKey(mark) || wanted.equals(keyOf(mark)));
  }

  /** It holds all of the site's windows that meet the span. */
  public static Mark markOfAnyKey(String site, Span span) {
    return new Mark(OF_ANY_KEY, "", site, span.firstMs(), span.lastMs());
  }

  public static boolean isOfAnyKey(Mark mark) {
    return mark.relevance().equals(OF_ANY_KEY);
  }

  public static boolean isStandIn(Mark mark) {
    return mark.relevance().gapMs() == STAND_IN_GAP_MS
        && Relevance.namesNoTests(mark.relevance().digest());
  }

  /** Marks that hold the windows of a key's events under any tests, until the log has those. */
  public List<Mark> standInsFor(String own, List<SentEvent> events) {
    Relevance untested = new Relevance(relevance.digest(), STAND_IN_GAP_MS);
    return Mark.joined(
        events.stream()
            .map(SentEvent::event)
            .map(event -> new Mark(untested, own, event.site(), event.time(), event.time()))
            .toList());
  }

  private static void accept(@Nullable String found, Consumer<String> action) {
    if (found != null) {
      action.accept(found);
    }
  }
}
