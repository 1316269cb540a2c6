package dev.insitu.coordinator.sent;

import dev.insitu.protocol.catalog.Relevance;
import dev.insitu.protocol.message.Command.Block;
import dev.insitu.protocol.message.Command.Mark;
import dev.insitu.protocol.message.Command.SentEvent;
import dev.insitu.protocol.message.Projection;
import dev.insitu.rules.Event;
import dev.insitu.rules.PartitionKey;
import dev.insitu.rules.Schema;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One way to give keys to a stream's events, whichever lane they were sent for. */
final class Keying {
  /** Equal for all rules with the same stream and key. */
  final Relevance relevance;

  private final String stream;
  private final PartitionKey key;
  private final Projection columns;

  Keying(Schema stream, PartitionKey key) {
    this.relevance = Relevance.ofKey(stream, key);
    this.stream = stream.name();
    this.key = key;
    this.columns = new Projection(key.columns());
  }

  /** An event that was sent under this key, and so is known with the key's columns too. */
  SentEvent sent(Event event, Projection sentColumns) {
    return new SentEvent(stream, event, sentColumns.and(columns));
  }

  /** Null if it has no such key, or has come without the columns that would tell. */
  @Nullable String keyOf(SentEvent sent) {
    return sent.stream().equals(stream)
            && sent.columns().covers(columns)
            && key.isPresent(sent.event())
        ? key.of(sent.event())
        : null;
  }

  @Nullable String keyOf(Mark mark) {
    return relevance.hasKeyOf(mark.relevance()) ? mark.key() : null;
  }

  void forEachKey(Block block, Consumer<String> action) {
    for (SentEvent sent : block.events()) {
      accept(keyOf(sent), action);
    }
    for (Mark mark : block.marks()) {
      accept(keyOf(mark), action);
    }
  }

  /** Whether the block tells of an event of the key in a span, relevant or not. */
  boolean isIn(Block block, String wanted, long firstMs, long lastMs) {
    return block.events().stream()
            .filter(sent -> firstMs <= sent.event().time() && sent.event().time() <= lastMs)
            .anyMatch(sent -> wanted.equals(keyOf(sent)))
        || block.marks().stream()
            .anyMatch(mark -> mark.meets(firstMs, lastMs) && wanted.equals(keyOf(mark)));
  }

  /** Marks that hold the windows of a key's events under any tests. */
  List<Mark> marksOf(String own, List<SentEvent> events) {
    return Mark.joined(
        events.stream()
            .map(SentEvent::event)
            .map(event -> new Mark(relevance.fine(), own, event.site(), event.time(), event.time()))
            .toList());
  }

  private static void accept(@Nullable String found, Consumer<String> action) {
    if (found != null) {
      action.accept(found);
    }
  }
}
