package dev.insitu.cli.events;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Whether an open file still has all that was read of it. A new {@link Stamp} may stand for a
 * change anywhere, so a file counts as read at a stamp only if each byte was read or compared since
 * then.
 */
final class ReadPart {
  private static final long BYTES_A_STEP = 8 << 20;

  /** A step is followed by a pause of so many times its length, which is left to new rows. */
  private static final int PAUSE_FACTOR = 30;

  private static final long LONGEST_PAUSE_NANOS = 1_000_000_000;

  /** One for each pass over the file, since it may have changed between two. */
  private final List<ReadChecksum> passes;

  private String intactAt;
  private @Nullable String comparedAt;
  private boolean hasChanged;
  private long nextStepNanos = System.nanoTime();

  /**
   * @param stamp taken before the first pass
   */
  ReadPart(List<ReadChecksum> passes, String stamp) {
    this.passes = passes;
    this.intactAt = stamp;
  }

  boolean isIntactAt(String stamp) {
    return !hasChanged && intactAt.equals(stamp);
  }

  /** Takes one step towards {@link #isIntactAt}. Returns whether a change has been found. */
  boolean showsChange(String stamp) throws IOException {
    long startNanos = System.nanoTime();
    if (startNanos - nextStepNanos >= 0) {
      if (comparedAt == null && !intactAt.equals(stamp)) {
        begin(stamp);
      }
      compare(BYTES_A_STEP);
      long tookNanos = System.nanoTime() - startNanos;
      nextStepNanos = startNanos + Math.min(LONGEST_PAUSE_NANOS, PAUSE_FACTOR * tookNanos);
    }
    return hasChanged;
  }

  /** Compares all at once. A file's date is too coarse to show its writer's very last change. */
  boolean showsChangeWithoutStamp() throws IOException {
    begin(intactAt);
    return compare(Long.MAX_VALUE);
  }

  private void begin(String stamp) {
    comparedAt = stamp;
    passes.forEach(ReadChecksum::beginComparison);
  }

  private boolean compare(long mostBytes) throws IOException {
    if (comparedAt != null) {
      boolean hasEnded = true;
      for (ReadChecksum pass : passes) {
        hasEnded &= pass.compare(mostBytes);
      }
      if (hasEnded) {
        hasChanged |= passes.stream().anyMatch(ReadChecksum::differs);
        intactAt = comparedAt;
        comparedAt = null;
      }
    }
    return hasChanged;
  }
}
