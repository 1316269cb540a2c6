package dev.insitu.coordinator.work;

import org.jspecify.annotations.Nullable;

/** For how long a verdict has been waiting, and for what. Only monitoring reads it. */
public record Wait(Cause cause, long ms) {
  public static final Wait NONE = new Wait(Cause.WATERMARK, 0);

  /** What a verdict can wait for. */
  public enum Cause {
    /** Some heard site has yet to close a beat. */
    WATERMARK,
    /** Some heard site has yet to open the rule, or to restate the reports that were missed. */
    NO_WATERMARK,
    /** Some heard site has a backlog for the rule. */
    BACKLOG,
    /** A shard or a key has yet to get its turn on a worker. */
    TURN,
    /** A key is evaluated in the background, or has more events than can be sent at once. */
    COSTLY_KEY,
    /** A pull, a fetch or a lookup is unanswered. */
    ANSWERS,
    /** The sites have caught up, but many keys have yet to be worked off. */
    OVERDUE_KEYS,
    /** An alert is proposed, and not yet in the log. */
    ALERT_LOG
  }

  public Wait longer(Wait other) {
    return other.ms > ms ? other : this;
  }

  /** Null if no deadline runs meanwhile. */
  public static @Nullable Cause causeOf(Blocker blocker) {
    return switch (blocker) {
      case TURN -> Cause.TURN;
      case BEAT -> Cause.WATERMARK;
      case BACKLOG, VERSION -> Cause.BACKLOG;
      case ANSWER, LOOKUP -> Cause.ANSWERS;
      case REPLAY -> Cause.OVERDUE_KEYS;
      case COSTLY_KEY -> Cause.COSTLY_KEY;
      case COMMIT -> Cause.ALERT_LOG;
      case RELISTING, SITE, ACTIVATION -> null;
    };
  }
}
