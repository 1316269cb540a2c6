package dev.insitu.protocol.message;

import dev.insitu.protocol.clock.Time;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Statement.Push} for a reader who has its event from the alert log. It says only what the
 * log does not.
 *
 * @param rank how many events of its site follow it in the log, up to {@link Message.Fed#until}
 * @param lateBeats how many beats after that of its time it was saved, unless the form tells
 * @param cuts the statements on its key that follow it
 */
public record LoggedPush(int rank, Form form, long lateBeats, List<Cut> cuts) {
  /**
   * A limit with an empty span, as a site in a storm says after a heavy event.
   *
   * @param reachMs it begins in the grain that lies so long before the event
   */
  public record Cut(int rule, long reachMs, int level) {
    public Statement.Limit after(Statement.Push push) {
      long fromMs = Time.floor(push.timeMs() - reachMs);
      return new Statement.Limit(push.lane(), push.key(), rule, fromMs, fromMs, level);
    }
  }

  public LoggedPush followedBy(Cut cut) {
    return new LoggedPush(
        rank, form, lateBeats, Stream.concat(cuts.stream(), Stream.of(cut)).toList());
  }

  /**
   * What many pushes have in common.
   *
   * @param isOfLastBeat whether it was saved in the beat that its report closes
   * @param isOdd whether it has all columns and is no exhibit, or the other way round
   * @param columns null if they are all of the logged ones that its lane can send
   */
  public record Form(
      int lane,
      boolean isOfLastBeat,
      boolean isOdd,
      @Nullable Projection columns,
      @Nullable Projection replaces) {}
}
