package dev.insitu.coordinator.sent;

import dev.insitu.protocol.catalog.Relevance;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.SentCommands.Block;
import dev.insitu.protocol.message.SentCommands.Mark;
import dev.insitu.protocol.message.SentCommands.SentEvent;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;

/**
 * Carries a block through data format 8, which has only marks. Each item is spelled out in the key
 * of a mark that no rule has. 0.1.0 stores such a mark as any other, and never reads it.
 */
final class WrappedMarks {
  private static final Relevance WRAPPED = new Relevance(1, 0);

  /** The marks that are written only for an owner of 0.1.0 are told from its own by this gap. */
  private static final int COPY_GAP_MS = 997;

  private WrappedMarks() {}

  static List<Mark> of(Block block) {
    List<Mark> marks = new ArrayList<>();
    for (SentEvent sent : block.events()) {
      long timeMs = sent.event().time();
      marks.add(
          new Mark(WRAPPED, spell(List.of(sent), List.of()), sent.event().site(), timeMs, timeMs));
    }
    for (Mark mark : block.marks()) {
      marks.add(
          new Mark(
              WRAPPED,
              spell(List.of(), List.of(mark)),
              mark.site(),
              mark.firstMs(),
              mark.lastMs()));
    }
    return marks;
  }

  /** What an owner of 0.1.0 reads in place of a wrapped mark. */
  static Mark copyOf(Mark mark) {
    Relevance own = mark.relevance();
    return new Mark(
        new Relevance(own.digest(), Math.min(own.gapMs(), COPY_GAP_MS)),
        mark.key(),
        mark.site(),
        mark.firstMs(),
        mark.lastMs());
  }

  /**
   * The marks of one row, as this build reads them. Those of a rule whose own window is as short as
   * a copy's gap may be from either build, so they count as 0.1.0's, which holds more.
   */
  static SentLog.Row unwrap(byte[] row, Block stored, Overlaps rules) {
    Mark first = stored.marks().get(0);
    if (first.relevance().equals(WRAPPED)) {
      Block item = (Block) CommandCodec.decode(Base64.getDecoder().decode(first.key())).get(0);
      return new SentLog.Row(
          row, new Block(stored.beat(), false, item.events(), item.marks()), false);
    }
    boolean isCopy =
        first.relevance().gapMs() == COPY_GAP_MS && !rules.isOfHeldRule(first.relevance());
    return new SentLog.Row(row, isCopy ? Block.EMPTY : stored, !isCopy);
  }

  private static String spell(List<SentEvent> events, List<Mark> marks) {
    byte[] entry = CommandCodec.encode(List.of(new Block(0, false, events, marks)));
    return Base64.getEncoder().withoutPadding().encodeToString(entry);
  }
}
