package dev.insitu.lab.bench;

import com.fasterxml.jackson.databind.JsonNode;
import dev.insitu.lab.client.Client;
import dev.insitu.lab.client.Clock;
import dev.insitu.lab.history.History;
import dev.insitu.protocol.clock.Time;
import dev.insitu.rules.Rule;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.HdrHistogram.Histogram;

/** Puts new rules into a running cluster, and notes how long each prepares and lags. */
final class RulePutter {
  private static final long POLL_MS = 250;

  /** Twice what a preparation may take. */
  private static final long GIVE_UP_MS = 120_000;

  private record Put(Rule rule, long atMs) {}

  private final Client client;
  private final History history;
  private final Map<String, Put> preparing = new HashMap<>();
  private final Map<String, Long> laggedMs = new HashMap<>();
  private final Histogram preparationsMs = new Histogram(4);
  private int refused;
  private boolean anyLags;
  private long polledMs = Clock.nowMs();

  RulePutter(Client client, History history) {
    this.client = client;
    this.history = history;
  }

  /** Puts the rules at a steady pace, and returns once none is preparing or lagging. */
  void putAll(List<Rule> rules, long everyMs) throws IOException, InterruptedException {
    long dueMs = Clock.nowMs();
    for (Rule rule : rules) {
      watchUntil(dueMs);
      preparing.put(rule.name(), new Put(rule, Clock.nowMs()));
      client.coordinators().put("/v1/rules/" + rule.name(), rule.text());
      dueMs += everyMs;
    }
    for (long limitMs = Clock.nowMs() + GIVE_UP_MS;
        (anyLags || !preparing.isEmpty()) && polledMs < limitMs; ) {
      watchUntil(Clock.nowMs() + POLL_MS);
    }
    preparing.values().forEach(put -> ended(put, 1, Time.MAX_TIME, false));
  }

  void watchUntil(long untilMs) throws IOException, InterruptedException {
    while (polledMs + POLL_MS <= untilMs && Clock.nowMs() <= untilMs + POLL_MS) {
      Clock.sleepUntil(polledMs + POLL_MS);
      poll();
    }
    Clock.sleepUntil(untilMs);
  }

  private void poll() throws IOException, InterruptedException {
    JsonNode rules = client.coordinators().get("/v1/rules").path("rules");
    long nowMs = Clock.nowMs();
    anyLags = false;
    for (JsonNode status : rules) {
      String name = status.path("name").asText();
      int version = status.path("version").asInt();
      Put put = preparing.get(name);
      if (status.has("lag_ms")) {
        anyLags = true;
        laggedMs.merge(name, nowMs - polledMs, Long::sum);
      }
      if (put != null && status.has("refused")) {
        preparing.remove(name);
        refused++;
        ended(put, version, nowMs, false);
      } else if (put != null && status.hasNonNull("live_from") && !status.has("preparing")) {
        long fromMs = status.path("live_from").asLong();
        preparing.remove(name);
        history.ruleActivated(put.rule(), version, fromMs);
        preparationsMs.recordValue(Math.max(0, fromMs - put.atMs()));
        ended(put, version, fromMs, true);
      }
    }
    polledMs = nowMs;
  }

  private void ended(Put put, int version, long untilMs, boolean live) {
    history.prepared(
        new History.Preparation(put.rule().name(), version, put.atMs(), untilMs, live));
  }

  BenchReport.NewRules report() {
    return new BenchReport.NewRules(
        BenchReport.Latency.of(preparationsMs),
        refused,
        laggedMs.size(),
        laggedMs.values().stream().mapToLong(Long::longValue).max().orElse(0));
  }
}
