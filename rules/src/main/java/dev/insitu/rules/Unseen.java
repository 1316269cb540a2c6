package dev.insitu.rules;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The relevant events that some sites may hold beside the known ones, at any times.
 *
 * @param site null for sites that the rule covers, and that have none of the known events
 * @param weight the most that those of each site {@linkplain Filter#weight(List) weigh together};
 *     may be infinite
 * @param sites how many they are; 1 for a site that is named
 */
public record Unseen(@Nullable String site, double weight, int sites) {
  public static List<Unseen> of(Map<String, Double> bySite) {
    return bySite.entrySet().stream().map(it -> new Unseen(it.getKey(), it.getValue(), 1)).toList();
  }
}
