package dev.insitu.lab.history;

import java.util.Locale;
import java.util.OptionalLong;

/**
 * One broken promise.
 *
 * @param dueMs for a late alert, when it was due
 */
public record Violation(Kind kind, String detail, OptionalLong dueMs) {
  public Violation(Kind kind, String detail) {
    this(kind, detail, OptionalLong.empty());
  }

  public enum Kind {
    /** An acknowledged event is lost or changed, or the numbering is broken. */
    SAVED,
    MISSED,
    LATE,
    FALSE_ALERT,
    /** An alert leaves out a site that had no fault, or that had sent an event of its window. */
    UNHEARD,
    /** A match is alerted twice, or within its key's QUIET. */
    REPEATED,
    /** Coordinators serve different logs. */
    DIVERGED,
    REVISION,
    GAP,
    STATUS,
    /** The audit of a simulated node has failed. */
    INVARIANT,
    /** A simulated node threw an exception. */
    CRASH
  }

  @Override
  public String toString() {
    return kind.name().toLowerCase(Locale.ROOT).replace('_', ' ') + ": " + detail;
  }
}
