package dev.insitu.site.admission;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** A batch's load, with each rule's part in the work of the filter. */
public record LoadEstimate(Load load, List<Part> parts) {
  public static final LoadEstimate NOTHING = new LoadEstimate(new Load(0, 0), List.of());

  /** A rule has one for each of its versions that the site holds. */
  public record Part(String rule, long units) {}

  public Optional<String> costliestRule() {
    Map<String, Long> unitsByRule = new TreeMap<>();
    parts.forEach(part -> unitsByRule.merge(part.rule(), part.units(), Long::sum));
    return unitsByRule.entrySet().stream().max(Map.Entry.comparingByValue()).map(Map.Entry::getKey);
  }
}
