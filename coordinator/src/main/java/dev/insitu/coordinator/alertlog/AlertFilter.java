package dev.insitu.coordinator.alertlog;

import dev.insitu.protocol.Command;
import dev.insitu.protocol.Time;
import org.jspecify.annotations.Nullable;

/**
 * Selects records of the alert log. Both bounds are inclusive, and apply to an alert's window end.
 * A gap has no rule or key, so it matches only a filter without them that overlaps its span.
 */
public record AlertFilter(@Nullable String rule, @Nullable String key, long sinceMs, long untilMs) {
  public static final AlertFilter ALL = new AlertFilter(null, null, Time.DAWN, Time.FOREVER);

  public boolean matches(Command.Published record) {
    if (record instanceof Command.Alert alert) {
      return (rule == null || rule.equals(alert.rule()))
          && (key == null || key.equals(alert.key()))
          && overlaps(alert.endMs(), alert.endMs());
    }
    Command.Gap gap = (Command.Gap) record;
    return rule == null && key == null && overlaps(gap.fromMs(), gap.untilMs());
  }

  boolean overlaps(long firstMs, long lastMs) {
    return firstMs <= untilMs && lastMs >= sinceMs;
  }
}
