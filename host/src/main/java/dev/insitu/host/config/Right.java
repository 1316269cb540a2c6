package dev.insitu.host.config;

import java.util.Locale;

/** What a token lets its bearer do. */
public enum Right {
  /** Save events. */
  INGEST,
  /** Read events, alerts, rules, statuses and metrics. */
  READ,
  /** Change rules, and do all else. */
  ADMINISTER;

  /** Its name in files and messages. */
  public String word() {
    return name().toLowerCase(Locale.ROOT);
  }
}
