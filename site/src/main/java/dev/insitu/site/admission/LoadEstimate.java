package dev.insitu.site.admission;

import java.util.Map;
import java.util.Optional;

/** A batch's load, with each rule's part in the work of the filter. */
public record LoadEstimate(Load load, Map<String, Long> unitsByRule) {
  public static final LoadEstimate NOTHING = new LoadEstimate(new Load(0, 0), Map.of());

  public Optional<String> costliestRule() {
    return unitsByRule.entrySet().stream().max(Map.Entry.comparingByValue()).map(Map.Entry::getKey);
  }
}
