package dev.insitu.coordinator.catalog;

import dev.insitu.rules.Rule;

/** A version of a rule, which answers for the windows that end from {@code fromMs} on. */
public record RuleVersion(Rule rule, int version, long fromMs) {
  RuleVersion from(long otherMs) {
    return new RuleVersion(rule, version, otherMs);
  }
}
