package dev.insitu.api.routes;

import dev.insitu.host.config.Caller;
import java.util.Locale;

/**
 * What a caller does, as the audit trail will show it.
 *
 * @param name of the rule, list, stream or case; the token's user; or the key
 * @param action a verb, such as "put"
 */
public record Act(Caller by, Kind kind, String name, String action, String detail) {
  /** What an act concerns. */
  public enum Kind {
    RULE,
    LIST,
    STREAM,
    TOKEN,
    CONNECTOR,
    CASE,
    KEY,
    CLUSTER;

    public String word() {
      return name().toLowerCase(Locale.ROOT);
    }
  }
}
