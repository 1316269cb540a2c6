package dev.insitu.host.config;

import dev.insitu.rules.Severity;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Which alerts a connector carries. An alert must pass both tests.
 *
 * @param rules empty for all
 * @param leastSeverity if there is one, a rule without a severity does not reach it
 */
public record AlertChoice(Set<String> rules, Optional<Severity> leastSeverity) {
  public static final AlertChoice ALL = new AlertChoice(Set.of(), Optional.empty());

  /** Reads {@code rules} and {@code minSeverity} from a connector's settings. */
  static AlertChoice read(Setting connector) {
    return new AlertChoice(
        connector.find("rules").stream()
            .flatMap(list -> list.items().stream())
            .map(AlertChoice::rule)
            .collect(Collectors.toUnmodifiableSet()),
        connector.find("minSeverity").map(AlertChoice::severity));
  }

  private static String rule(Setting setting) {
    if (!setting.text().matches("\\w+")) {
      throw setting.mistake(
          "this is no rule's name", "list each rule by itself, with its whole name");
    }
    return setting.text();
  }

  private static Severity severity(Setting setting) {
    return Severity.named(setting.text())
        .orElseThrow(
            () ->
                setting.mistake(
                    "unknown severity '" + setting.text() + "'",
                    "choose from low, medium, high, critical"));
  }

  public boolean admitsRule(String name) {
    return rules.isEmpty() || rules.contains(name);
  }

  public boolean admitsSeverity(Optional<Severity> severity) {
    return leastSeverity.isEmpty()
        || severity.filter(it -> it.compareTo(leastSeverity.get()) >= 0).isPresent();
  }
}
