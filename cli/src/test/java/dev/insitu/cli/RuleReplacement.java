package dev.insitu.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import dev.insitu.cli.client.Nodes;
import dev.insitu.lab.cluster.LocalNode;
import dev.insitu.reference.Match;
import dev.insitu.reference.Reference;
import dev.insitu.rules.Event;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Replaces two rules while calls flow and a site is cut off. One alerts on every hit, with what it
 * can hear. The other waits for all sites, and has a QUIET, which carries across its versions.
 */
final class RuleReplacement {
  private static final String RULE =
      """
      CREATE RULE %s ON calls PARTITION BY caller WITHIN 2 MINUTES
      WHERE premium AND callee = 'load' HAVING %s WITH PROBABILITY >= 0.8 %s""";
  private static final List<String> DEMANDS =
      List.of("COUNT(DISTINCT site) >= 2 AND SUM(duration) > 1000", "COUNT(*) >= 3");
  private static final Map<String, String> ENDINGS =
      Map.of("eager", "", "patient", "QUIET 1 HOUR WAIT FOR ALL SITES");
  private static final int ROUNDS_IN_A_PHASE = 15;
  private static final int BATCH = 100;
  private static final String CUT_SITE = "s2";
  private static final long MOST_CLOCK_ERROR_MS = 250;
  private static final double TOLERANCE = 1e-9;

  private record Id(int version, String key, long endMs) {
    static Id of(JsonNode record) {
      return new Id(
          record.get("version").asInt(), record.get("key").asText(), record.get("end").asLong());
    }
  }

  private final TestCluster cluster;
  private final List<Schema> streams;
  private final List<Nodes> sites = new ArrayList<>();
  private final List<Event> events = new ArrayList<>();
  private final Map<Event, Long> savedAtMs = new IdentityHashMap<>();
  private final Random random = new Random(1);
  private long timeMs;
  private int round;

  RuleReplacement(TestCluster cluster) throws IOException {
    this.cluster = cluster;
    this.streams = RulesFile.parse(TestCluster.RULES).streams();
    List<String> urls = cluster.processes().nodes().stream().map(LocalNode::url).toList();
    for (int site = 0; site < TestCluster.SITES; site++) {
      sites.add(new Nodes(urls.subList(3 * site, 3 * site + 3), cluster.processes().token(), null));
    }
  }

  void run() throws Exception {
    Map<String, Long> createdMs = put(1);
    playPast(createdMs);
    cluster.processes().cut(CUT_SITE);
    do {
      playRound();
    } while (!cluster.attempt("rules", "list").out().contains("pending"));
    playPast(createdMs);
    Map<String, Long> replacedMs = put(2);
    playPast(replacedMs);
    TestCluster.await(this::alertsWithoutTheCutSite);
    assertThat(alertsWithoutTheCutSite()).as("the new version alerts during the cut").isTrue();
    cluster.processes().heal(CUT_SITE);
    playPast(replacedMs);

    for (String name : ENDINGS.keySet()) {
      Set<Id> due = due(name, createdMs.get(name), replacedMs.get(name));
      TestCluster.await(() -> unsettled(name, raised(name), due).isEmpty());
      Map<Id, List<JsonNode>> raised = raised(name);
      assertThat(due).extracting(Id::version).contains(1, 2);
      assertThat(raised.keySet()).as(name).containsExactlyInAnyOrderElementsOf(due);
      raised.forEach((id, records) -> check(name, id, records));
      assertThat(unsettled(name, raised, due)).as("%s lacks revisions", name).isEmpty();
      assertThat(raised.values().stream().anyMatch(records -> records.size() > 1))
          .as("%s has revisions", name)
          .isEqualTo(name.equals("eager"));
      cluster.run("rules", "delete", name);
    }
  }

  private boolean alertsWithoutTheCutSite() throws IOException {
    return cluster.alerts("eager").stream()
        .anyMatch(
            record -> record.get("version").asInt() == 2 && unheard(record).contains(CUT_SITE));
  }

  /** Returns when each rule's new version takes effect. */
  private Map<String, Long> put(int version) throws IOException {
    Map<String, Long> effectiveMs = new HashMap<>();
    for (Map.Entry<String, String> rule : ENDINGS.entrySet()) {
      String text = RULE.formatted(rule.getKey(), DEMANDS.get(version - 1), rule.getValue());
      JsonNode change =
          cluster.run("rules", "put", cluster.file("rule.sql", text), "--json").json();
      assertThat(change.get("version").asInt()).isEqualTo(version);
      effectiveMs.put(rule.getKey(), change.get("live_from").asLong());
    }
    return effectiveMs;
  }

  private void playPast(Map<String, Long> instantsMs) throws Exception {
    while (instantsMs.values().stream().anyMatch(instantMs -> timeMs <= instantMs)) {
      playRound();
    }
    for (int i = 0; i < ROUNDS_IN_A_PHASE; i++) {
      playRound();
    }
  }

  /** Saves in time order. Phones come and go by the round, so any pace gives the same frauds. */
  private void playRound() throws Exception {
    round++;
    for (int site = 0; site < sites.size(); site++) {
      timeMs = Math.max(timeMs + 1, System.currentTimeMillis());
      StringBuilder csv = new StringBuilder("time,caller,callee,duration,premium,abroad\n");
      for (int i = 0; i < BATCH; i++) {
        String caller = "phone" + (40 * round + random.nextInt(800));
        int duration = random.nextInt(590);
        double premium = random.nextInt(8) == 0 ? 0.95 : 0.02;
        csv.append("%s,%s,load,%s,%s,0\n".formatted(timeMs, caller, duration, premium));
        List<Value> values =
            List.of(
                new Value.Text(caller),
                new Value.Text("load"),
                new Value.Int(duration),
                new Value.Chance(premium),
                new Value.Chance(0));
        events.add(new Event(timeMs, "s" + site, values));
      }
      String[] headers = {
        "Content-Type", "text/csv", "Idempotency-Key", UUID.randomUUID().toString()
      };
      JsonNode receipt =
          sites.get(site).call("POST", "/v1/streams/calls/events", csv.toString(), headers);
      events
          .subList(events.size() - BATCH, events.size())
          .forEach(event -> savedAtMs.put(event, receipt.get("saved_at").asLong()));
    }
    Thread.sleep(50);
  }

  /** Each version's hits in its own span. A quiet hour outlasts the test: one alert a key. */
  private Set<Id> due(String name, long createdMs, long replacedMs) {
    Map<Object, Match> alerts = new HashMap<>();
    Stream.concat(
            hits(name, 1, events)
                .filter(hit -> hit.endMs() >= createdMs && hit.endMs() < replacedMs),
            hits(name, 2, events).filter(hit -> hit.endMs() >= replacedMs))
        .forEach(hit -> alerts.putIfAbsent(ENDINGS.get(name).isEmpty() ? hit : hit.key(), hit));
    return alerts.values().stream()
        .map(hit -> new Id(hit.endMs() < replacedMs ? 1 : 2, hit.key(), hit.endMs()))
        .collect(Collectors.toSet());
  }

  private Stream<Match> hits(String name, int version, List<Event> calls) {
    String text = RULE.formatted(name, DEMANDS.get(version - 1), "");
    return new Reference(Script.parseRule(text, streams)).alerts(calls).stream();
  }

  /**
   * Every record, even one that was revised, must be exact as of its time. That may leave out an
   * event that was sent before the window's last, but only by as much as sites' clocks differ.
   */
  private void check(String name, Id id, List<JsonNode> records) {
    for (int i = 0; i < records.size(); i++) {
      JsonNode record = records.get(i);
      String about = record.toString();
      List<String> unheard = unheard(record);
      assertThat(record.get("type").asText()).as(about).isEqualTo(i == 0 ? "alert" : "revision");
      assertThat(record.get("id")).as(about).isEqualTo(records.get(0).get("id"));
      assertThat(i > 0 && unheard.containsAll(unheard(records.get(i - 1))))
          .as("a revision that has heard no more: %s", about)
          .isFalse();
      assertThat(name.equals("eager") || unheard.isEmpty()).as("no wait for %s", about).isTrue();
      assertThat(sent(id))
          .as("a fresh as_of: %s", about)
          .allMatch(event -> savedAtMs.get(event) <= asOfMs(record) + MOST_CLOCK_ERROR_MS);
      Predicate<Event> counted =
          event -> savedAtMs.get(event) <= asOfMs(record) && !unheard.contains(event.site());
      assertThat(record.get("probability").asDouble())
          .as(about)
          .isCloseTo(probability(name, id, counted), within(TOLERANCE));
    }
  }

  /** Those with no alert, or whose last word leaves out events of a site that was ever unheard. */
  private List<Id> unsettled(String name, Map<Id, List<JsonNode>> raised, Set<Id> due) {
    return due.stream()
        .filter(id -> !raised.containsKey(id) || !isSettled(name, id, raised.get(id)))
        .toList();
  }

  private boolean isSettled(String name, Id id, List<JsonNode> records) {
    JsonNode last = records.get(records.size() - 1);
    List<String> owed = records.stream().flatMap(record -> unheard(record).stream()).toList();
    Predicate<Event> counted =
        event -> savedAtMs.get(event) <= asOfMs(last) || owed.contains(event.site());
    return Math.abs(last.get("probability").asDouble() - probability(name, id, counted))
        <= TOLERANCE;
  }

  /** The reference's, on some of the window's events; not a number if they make no hit. */
  private double probability(String name, Id id, Predicate<Event> counted) {
    return hits(name, id.version(), sent(id).stream().filter(counted).toList())
        .filter(hit -> hit.endMs() == id.endMs())
        .mapToDouble(Match::probability)
        .findFirst()
        .orElse(Double.NaN);
  }

  private List<Event> sent(Id id) {
    Value key = new Value.Text(id.key());
    return events.stream()
        .filter(event -> event.values().get(0).equals(key) && event.time() <= id.endMs())
        .toList();
  }

  private static long asOfMs(JsonNode record) {
    return record.get("as_of").asLong();
  }

  private static List<String> unheard(JsonNode record) {
    return record.get("unheard").valueStream().map(JsonNode::asText).toList();
  }

  /** The records of each match, in the log's order. */
  private Map<Id, List<JsonNode>> raised(String name) throws IOException {
    return cluster.alerts(name).stream().collect(Collectors.groupingBy(Id::of));
  }
}
