package dev.insitu.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import dev.insitu.cli.client.Nodes;
import dev.insitu.lab.cluster.LocalNode;
import dev.insitu.lab.reference.Match;
import dev.insitu.lab.reference.Reference;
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
import java.util.UUID;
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

  private record Id(int version, String key, long endMs) {}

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
    cluster.processes().heal(CUT_SITE);
    playPast(replacedMs);

    for (String name : ENDINGS.keySet()) {
      Map<Id, Double> due = due(name, createdMs.get(name), replacedMs.get(name));
      TestCluster.await(() -> agree(name, raised(name), due));
      Map<Id, JsonNode> raised = raised(name);
      assertThat(due.keySet()).extracting(Id::version).contains(1, 2);
      assertThat(raised.keySet()).as(name).containsExactlyInAnyOrderElementsOf(due.keySet());
      raised.forEach(
          (id, record) ->
              assertThat(record.get("probability").asDouble())
                  .as(record.toString())
                  .isCloseTo(exact(name, id, record, due.get(id)), within(1e-9)));
      cluster.run("rules", "delete", name);
    }
  }

  /** Returns when each rule's new version takes effect. */
  private Map<String, Long> put(int version) throws IOException {
    Map<String, Long> effectiveMs = new HashMap<>();
    for (Map.Entry<String, String> rule : ENDINGS.entrySet()) {
      String text = RULE.formatted(rule.getKey(), DEMANDS.get(version - 1), rule.getValue());
      JsonNode change =
          cluster.run("rules", "put", cluster.file("rule.sql", text), "--json").json();
      assertThat(change.get("version").asInt()).isEqualTo(version);
      effectiveMs.put(rule.getKey(), change.get("effective_at").asLong());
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
  private Map<Id, Double> due(String name, long createdMs, long replacedMs) {
    Map<Object, Match> alerts = new HashMap<>();
    Stream.concat(
            hits(name, 1, events)
                .filter(hit -> hit.endMs() >= createdMs && hit.endMs() < replacedMs),
            hits(name, 2, events).filter(hit -> hit.endMs() >= replacedMs))
        .forEach(hit -> alerts.putIfAbsent(ENDINGS.get(name).isEmpty() ? hit : hit.key(), hit));
    Map<Id, Double> due = new HashMap<>();
    for (Match hit : alerts.values()) {
      due.put(new Id(hit.endMs() < replacedMs ? 1 : 2, hit.key(), hit.endMs()), hit.probability());
    }
    return due;
  }

  private Stream<Match> hits(String name, int version, List<Event> calls) {
    String text = RULE.formatted(name, DEMANDS.get(version - 1), "");
    return new Reference(Script.parseRule(text, streams)).alerts(calls).stream();
  }

  private boolean agree(String name, Map<Id, JsonNode> raised, Map<Id, Double> due) {
    return due.keySet().stream()
        .allMatch(
            id ->
                raised.containsKey(id)
                    && Math.abs(
                            raised.get(id).get("probability").asDouble()
                                - exact(name, id, raised.get(id), due.get(id)))
                        <= 1e-9);
  }

  /**
   * The probability on all of the window's events, but for one case. Sites' clocks differ a little,
   * so an event that was sent first may be saved just after the as_of of a later one's alert, which
   * then must not count it. An unheard site's events are owed a revision whenever they were saved.
   */
  private double exact(String name, Id id, JsonNode record, double full) {
    long asOfMs = record.get("as_of").asLong();
    Value key = new Value.Text(id.key());
    List<Event> sent =
        events.stream()
            .filter(event -> event.values().get(0).equals(key) && event.time() <= id.endMs())
            .toList();
    List<Event> counted =
        sent.stream()
            .filter(event -> savedAtMs.get(event) <= asOfMs || owed(record, event))
            .toList();
    assertThat(sent)
        .as("a fresh as_of")
        .allMatch(event -> savedAtMs.get(event) <= asOfMs + MOST_CLOCK_ERROR_MS);
    return counted.size() == sent.size()
        ? full
        : hits(name, id.version(), counted)
            .filter(hit -> hit.endMs() == id.endMs())
            .mapToDouble(Match::probability)
            .findFirst()
            .orElse(Double.NaN);
  }

  private static boolean owed(JsonNode record, Event event) {
    return record.get("type").asText().equals("revision")
        ? event.site().equals(CUT_SITE)
        : record.get("unheard").valueStream().anyMatch(site -> site.asText().equals(event.site()));
  }

  /** The last word on each match: its revision, if it has one. */
  private Map<Id, JsonNode> raised(String name) throws IOException {
    Map<Id, JsonNode> raised = new HashMap<>();
    for (JsonNode record : cluster.alerts(name)) {
      Id id =
          new Id(
              record.get("version").asInt(),
              record.get("key").asText(),
              record.get("end").asLong());
      JsonNode earlier = raised.put(id, record);
      assertThat(record.get("type").asText()).isEqualTo(earlier == null ? "alert" : "revision");
    }
    return raised;
  }
}
