package dev.insitu.protocol.codec.link;

import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.codec.coding.Coder;
import dev.insitu.protocol.codec.coding.FlagModel;
import dev.insitu.protocol.codec.coding.NumberModel;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Projection;
import dev.insitu.protocol.message.SentCommands.Block;
import dev.insitu.protocol.message.SentCommands.SentEvent;
import dev.insitu.rules.Event;
import java.util.List;

/** Codes a block. */
final class BlockModel {
  static final SentEvent BLANK_EVENT =
      new SentEvent("", new Event(0, "", List.of()), Projection.of(List.of()));
  private static final int EVENTS = 0;
  private static final int LATEST = 1;
  private static final int IS_KEPT_LONG = 0;
  private static final int IS_ABRIDGEABLE = 1;

  private final MarkModel marks;
  private final PulledEventModel recent;
  private final NumberModel numbers;
  private final FlagModel flags;
  private final boolean hasAbridgeables;
  private final SentEventModel model;

  /** About the present. */
  private long latestMs;

  BlockModel(Coder coder, MarkModel marks, PulledEventModel recent) {
    this.recent = recent;
    this.marks = marks;
    this.numbers = new NumberModel(coder, LATEST + 1);
    this.flags = new FlagModel(coder, IS_ABRIDGEABLE + 1);
    this.hasAbridgeables = coder.format() >= FeatureLevel.V15.linkFormat();
    this.model = new SentEventModel(coder);
  }

  Block code(Block given) {
    Command.Sent rest = marks.code(new Command.Sent(given.beat(), given.marks()));
    latestMs = numbers.near(LATEST, latestMs, latestOf(given.events()));
    List<SentEvent> events = numbers.list(EVENTS, given.events(), BLANK_EVENT, this::event);
    latestMs = latestOf(events);
    if (hasAbridgeables && flags.code(IS_ABRIDGEABLE, given.isAbridgeable())) {
      return Block.abridgeable(rest.beat(), events);
    }
    return new Block(rest.beat(), flags.code(IS_KEPT_LONG, given.keptLong()), events, rest.marks());
  }

  private SentEvent event(SentEvent given) {
    SentEvent sent = recent.code(PulledEventModel.Use.IN_BLOCK, given.event(), given::equals);
    if (sent == null) {
      sent = model.code(latestMs, given);
      if (latestMs - sent.event().time() > SentEventModel.OLD_MS) {
        recent.remember(sent);
      }
    }
    return sent;
  }

  private long latestOf(List<SentEvent> events) {
    return events.stream().mapToLong(sent -> sent.event().time()).max().orElse(latestMs);
  }
}
