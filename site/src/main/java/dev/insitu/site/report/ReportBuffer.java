package dev.insitu.site.report;

import dev.insitu.protocol.message.Statement;
import dev.insitu.site.log.Note;
import java.util.List;

/** The site's latest reports, from which a subscriber that has fallen behind can catch up. */
public final class ReportBuffer {
  private static final int MOST_NOTES = 1 << 20;

  /** A note counts as one more for every so many characters of its key. */
  private static final int CHARS_PER_NOTE = 32;

  private static final int NOTE_BYTES = 64;

  /** A push takes so much more, for its set of columns. */
  private static final int COLUMNS_BYTES = 40;

  private static final int MOST_REPORTS = 1 << 13;

  /**
   * A committed report.
   *
   * @param oldestMs the time of the oldest event that it is the first to account for
   * @param mayWait whether it only takes lagging rules a step on, and so may wait for later reports
   */
  public record Filed(
      long closedBeat, long oldestMs, boolean answers, boolean mayWait, List<Note> notes) {}

  private final Filed[] ring = new Filed[MOST_REPORTS];

  private long first;
  private long next;
  private int notes;
  private long heldBytes;

  public ReportBuffer(long next) {
    this.first = next;
    this.next = next;
  }

  public long next() {
    return next;
  }

  /** Whether a subscriber that wants this report next can be served. */
  boolean reaches(long number) {
    return number >= first && number <= next;
  }

  Filed get(long number) {
    return ring[slot(number)];
  }

  public long heldBytes() {
    return heldBytes;
  }

  /** The reports before it may take so much of the heap. */
  public void add(Filed report, long mostBytes) {
    while (next - first == MOST_REPORTS
        || ((notes > MOST_NOTES || heldBytes > mostBytes) && first < next)) {
      notes -= weightOf(get(first));
      heldBytes -= bytesOf(get(first));
      ring[slot(first++)] = null;
    }

    ring[slot(next++)] = report;
    notes += weightOf(report);
    heldBytes += bytesOf(report);
  }

  private static long bytesOf(Filed report) {
    long pushes = report.notes().stream().filter(Note.Pushed.class::isInstance).count();
    return (long) NOTE_BYTES * weightOf(report) + COLUMNS_BYTES * pushes;
  }

  private static int weightOf(Filed report) {
    int weight = report.notes().size();
    for (Note note : report.notes()) {
      if (note instanceof Note.Said said && said.statement() instanceof Statement.OfKey ofKey) {
        weight += ofKey.key().length() / CHARS_PER_NOTE;
      }
    }
    return weight;
  }

  private static int slot(long number) {
    return (int) (number % MOST_REPORTS);
  }
}
