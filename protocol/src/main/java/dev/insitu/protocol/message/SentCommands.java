package dev.insitu.protocol.message;

import dev.insitu.protocol.catalog.Relevance;
import dev.insitu.protocol.clock.Time;
import dev.insitu.rules.Event;
import dev.insitu.rules.KeyedHash;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/** The {@link Command}s that record what the sites have sent. */
public interface SentCommands {
  /**
   * What sites have sent to an owner, which noted the last of it in this beat.
   *
   * @param keptLong whether it was sent for windows of over an hour
   * @param marks for events whose values are not here, as those of violations are not
   * @param isAbridgeable whether a replica may get only its {@link Outline}. Such a block has no
   *     marks, and is not kept long.
   */
  record Block(
      long beat, boolean keptLong, List<SentEvent> events, List<Mark> marks, boolean isAbridgeable)
      implements Command {
    public static final Block EMPTY = new Block(0, false, List.of(), List.of());

    /** Events are cheapest to send if their sites are in this order. */
    public static final Comparator<String> SITE_ORDER =
        Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder());

    public Block(long beat, boolean keptLong, List<SentEvent> events, List<Mark> marks) {
      this(beat, keptLong, events, marks, false);
    }

    public static Block abridgeable(long beat, List<SentEvent> events) {
      return new Block(beat, false, events, List.of(), true);
    }

    /** An empty one whose lists can be added to. */
    public static Block growing(long beat, boolean keptLong) {
      return new Block(beat, keptLong, new ArrayList<>(1), new ArrayList<>(0));
    }

    public int size() {
      return events.size() + marks.size();
    }

    /** Those of its events, each once and in order. */
    public List<String> sites() {
      return events.stream()
          .map(sent -> sent.event().site())
          .distinct()
          .sorted(SITE_ORDER)
          .toList();
    }
  }

  /**
   * Stands for an abridgeable {@link Block} in a replica that has no use for its events.
   *
   * @param wholeBytes the size of the entry that has the block
   * @param wholeChecksum of that entry
   * @param lastMs none of the events is later
   */
  record Outline(int wholeBytes, int wholeChecksum, long beat, long lastMs, List<String> sites)
      implements Command {
    public static Outline of(Block block, int wholeBytes, int wholeChecksum) {
      long lastMs = block.events().stream().mapToLong(it -> it.event().time()).max().orElse(0);
      return new Outline(wholeBytes, wholeChecksum, block.beat(), Time.ceil(lastMs), block.sites());
    }
  }

  /**
   * An event of a stream, of which only these columns are known. The others have no values.
   *
   * @param seq the number of the first of the copies, which the others follow without a gap. It is
   *     {@link Statement.Push#NO_SEQ} before feature level 12.
   * @param copies how many such events came together. One event may be logged twice, so the copies
   *     in different places must not be added up.
   */
  record SentEvent(String stream, Event event, Projection columns, long seq, int copies) {
    public SentEvent(String stream, Event event, Projection columns) {
      this(stream, event, columns, Statement.Push.NO_SEQ, 1);
    }

    public SentEvent times(int count) {
      return new SentEvent(stream, event, columns, seq, count);
    }

    public SentEvent withSeq(long number) {
      return new SentEvent(stream, event, columns, number, copies);
    }

    public boolean hasSeq() {
      return seq != Statement.Push.NO_SEQ;
    }

    /** One of the copies, counted from 0. */
    public SentEvent copy(int index) {
      return new SentEvent(stream, event, columns, hasSeq() ? seq + index : seq, 1);
    }
  }

  /**
   * A site has sent relevant events of a key, so close together that every window which meets this
   * span holds one. Both ends are included.
   */
  record Mark(Relevance relevance, String key, String site, long firstMs, long lastMs) {
    private static final Comparator<Mark> ORDER =
        Comparator.comparing(Mark::site)
            .thenComparingLong(mark -> mark.relevance.digest())
            .thenComparingInt(mark -> mark.relevance.gapMs())
            .thenComparingLong(Mark::firstMs);

    /** As few marks as say the same as these, which are all of one key. */
    public static List<Mark> joined(List<Mark> marks) {
      if (marks.size() == 1) {
        return List.of(marks.get(0));
      }
      List<Mark> joined = new ArrayList<>(1);
      for (Mark mark : marks.stream().sorted(ORDER).toList()) {
        int last = joined.size() - 1;
        if (last >= 0 && joined.get(last).reaches(mark)) {
          Mark before = joined.get(last);
          joined.set(last, before.spanning(before.firstMs, Math.max(before.lastMs, mark.lastMs)));
        } else {
          joined.add(mark);
        }
      }
      return joined;
    }

    public boolean meets(long earliestMs, long latestMs) {
      return firstMs <= latestMs && earliestMs <= lastMs;
    }

    /** The part of it in a span that it meets. */
    public Mark within(long earliestMs, long latestMs) {
      return spanning(Math.max(firstMs, earliestMs), Math.min(lastMs, latestMs));
    }

    private boolean reaches(Mark later) {
      return site.equals(later.site)
          && relevance.equals(later.relevance)
          && later.firstMs - lastMs <= relevance.gapMs();
    }

    private Mark spanning(long newFirstMs, long newLastMs) {
      return new Mark(relevance, key, site, newFirstMs, newLastMs);
    }
  }

  /** The owner of the alerts that follow in this entry had read so many blocks of the log. */
  record Fence(long position) implements Command {}

  /** What data format 8 has in place of a {@link Block}. */
  record Sent(long beat, List<Mark> marks) implements Command {}

  /**
   * Only in data format 8: an event of an unreachable site that keeps some of a key's windows
   * pending.
   */
  record Known(int lane, String key, Event event, Projection columns, Proof proof)
      implements Command {
    /**
     * What an owner knew of the site's other events of the key. A reader can then tell whether the
     * log has all that were sent in a span.
     *
     * @param fromMs the site had sent none that happened from this instant until before the event
     * @param count how many different ones it had sent of the event's own instant
     * @param lostBeat the beat in which it became unheard. If it closes a later one, or another of
     *     these proofs has a later one, it may have sent more.
     */
    public record Proof(long fromMs, int count, long lostBeat) {
      public static final Proof NONE = new Proof(0, 0, 0);
    }

    public Known(int lane, String key, Event event, Projection columns) {
      this(lane, key, event, columns, Proof.NONE);
    }

    public Known withoutProof() {
      return new Known(lane, key, event, columns);
    }

    @Override
    public int hashCode() {
      return Objects.hash(lane, KeyedHash.of(key), event, columns, proof);
    }
  }
}
