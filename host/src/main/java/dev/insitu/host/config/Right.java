package dev.insitu.host.config;

import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** What a token lets its bearer do. A user's role is the widest of them. */
public enum Right {
  /** Save events. */
  INGEST,
  /** Read the metrics. From here up to ADMINISTER, each right is a part of the next. */
  METRICS,
  /** Read events, alerts, rules and statuses. */
  READ,
  /** Work on cases. */
  CASES,
  /** Change rules and lists. */
  RULES,
  /** Do everything. */
  ADMINISTER,
  /** Ask a site whether a list has an entry, and nothing else. Whoever may read can do that too. */
  LOOKUP;

  /** Those for which a deployment gets a token. Every release can read a file that lists them. */
  public static final List<Right> DEPLOYED = List.of(INGEST, READ, ADMINISTER);

  public static Optional<Right> named(String word) {
    return Stream.of(values()).filter(right -> right.word().equals(word)).findAny();
  }

  public static String[] words() {
    return Stream.of(values()).map(Right::word).toArray(String[]::new);
  }

  /** Its name in files and messages. */
  public String word() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** This right, and all that are a part of it. */
  public Set<Right> withImplied() {
    return this == LOOKUP
        ? EnumSet.of(LOOKUP)
        : EnumSet.range(this == INGEST || this == ADMINISTER ? INGEST : METRICS, this);
  }
}
