package dev.insitu.host.config;

import java.time.Duration;

/**
 * How much of the alert log is kept. The coordinator that leads the log applies its own settings
 * for all, so every coordinator should have the same.
 */
public record RetentionSettings(Duration age, long bytes) {
  public static final RetentionSettings DEFAULT =
      new RetentionSettings(Duration.ofDays(90), 10_240L << 20);

  static RetentionSettings read(Setting setting, boolean coordinator) {
    if (!coordinator) {
      throw setting.mistake("a site has no alerts to keep", "move this to the coordinators' files");
    }
    setting.allow("days", "megabytes");
    return new RetentionSettings(
        setting
            .find("days")
            .map(days -> Duration.ofDays(days.integer(1, 36_500)))
            .orElse(DEFAULT.age),
        setting
            .find("megabytes")
            .map(megabytes -> (long) megabytes.integer(1, 100_000_000) << 20)
            .orElse(DEFAULT.bytes));
  }
}
