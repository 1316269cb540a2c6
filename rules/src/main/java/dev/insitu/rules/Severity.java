package dev.insitu.rules;

import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * How much a rule's alerts matter, from the least up. It changes no verdict, and lets connectors
 * choose.
 */
public enum Severity {
  LOW,
  MEDIUM,
  HIGH,
  CRITICAL;

  /** In any letter case. */
  public static Optional<Severity> named(String name) {
    return Stream.of(values()).filter(it -> it.name().equalsIgnoreCase(name)).findAny();
  }

  /** From 1 for the least. It is stored. */
  @SuppressWarnings("EnumOrdinal")
  public int rank() {
    return ordinal() + 1;
  }

  /** As records and settings spell it. */
  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
