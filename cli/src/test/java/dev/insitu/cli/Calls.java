package dev.insitu.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.insitu.reference.Match;
import dev.insitu.reference.Reference;
import dev.insitu.rules.Event;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;

/**
 * Numbered calls, and a rule whose alerts depend only on which of them were saved: it has no quiet
 * time, and waits for all sites.
 */
final class Calls {
  static final String RULES =
      """
      CREATE STREAM calls (caller TEXT, serial INT, premium UNCERTAIN BOOLEAN);
      CREATE RULE often ON calls PARTITION BY caller WITHIN 5 SECONDS
      WHERE premium HAVING COUNT(*) >= 4 WITH PROBABILITY >= 0.5 WAIT FOR ALL SITES;
      """;

  private final Random random = new Random(1);
  private int made;

  /** A few calls in a hundred are a fraudster's, who is replaced now and then. */
  String next() {
    boolean fraud = random.nextInt(100) < 2;
    int caller = fraud ? made / 300 : 1_000_000 + random.nextInt(100_000);
    return "{\"caller\":\"+38591%07d\",\"serial\":%d,\"premium\":%s}"
        .formatted(caller, made++, fraud ? 0.9 : 0.01);
  }

  int made() {
    return made;
  }

  /** The reference's matches on the events that each site says it has saved. */
  static List<Match> matches(Map<String, List<JsonNode>> saved) {
    List<Event> events = new ArrayList<>();
    saved.forEach((site, rows) -> rows.forEach(row -> events.add(event(site, row))));
    events.sort(Comparator.comparingLong(Event::time));
    return new Reference(Script.parse(RULES).rules().get(0)).alerts(events);
  }

  /** An alert may have been raised before its window's last event arrived, so it may be lower. */
  static void assertAlertedOnce(List<Match> matches, List<JsonNode> alerts) {
    Map<String, Double> due =
        matches.stream()
            .collect(Collectors.toMap(match -> match.toAlert().id(), Match::probability));
    assertThat(due).isNotEmpty();
    assertThat(alerts.stream().map(alert -> alert.get("id").asText()))
        .containsExactlyInAnyOrderElementsOf(due.keySet());
    for (JsonNode alert : alerts) {
      assertThat(alert.get("probability").asDouble())
          .isBetween(0.5, due.get(alert.get("id").asText()) + 1e-9);
    }
  }

  private static Event event(String site, JsonNode row) {
    return new Event(
        row.get("time").asLong(),
        site,
        List.of(
            new Value.Text(row.get("caller").asText()),
            new Value.Int(row.get("serial").asLong()),
            new Value.Chance(row.get("premium").asDouble())));
  }
}
