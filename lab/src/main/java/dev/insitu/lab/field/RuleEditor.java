package dev.insitu.lab.field;

import com.fasterxml.jackson.databind.JsonNode;
import dev.insitu.lab.client.Client;
import dev.insitu.lab.client.Clock;
import dev.insitu.lab.client.Crew;
import dev.insitu.lab.cluster.JsonFiles;
import dev.insitu.lab.history.History;
import dev.insitu.lab.history.Violation;
import dev.insitu.lab.simulator.PlannedChange;
import dev.insitu.protocol.clock.Time;
import dev.insitu.rules.Rule;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;

/**
 * Makes the programme's changes of rules, as an operator would, and notes from when each holds. No
 * rule of a field test may lag or be refused.
 */
final class RuleEditor implements Crew.Job {
  private static final long ASK_EVERY_MS = 250;

  /** A version that is preparing, and when it was put. */
  private record Put(Rule rule, int version, long atMs) {}

  private final Host host;
  private final Programme programme;
  private final Client.Group coordinators;
  private final Journal journal;
  private final Map<String, Put> preparing = new HashMap<>();
  private final Set<String> lagged = new HashSet<>();
  private final RuleEditLog log = new RuleEditLog(new ArrayList<>(), new ArrayList<>());

  RuleEditor(Host host, Programme programme, Client client, Journal journal) {
    this.host = host;
    this.programme = programme;
    this.coordinators = client.coordinators();
    this.journal = journal;
  }

  @Override
  public void run() throws IOException, InterruptedException {
    Queue<PlannedChange> planned = new ArrayDeque<>(programme.changes(host.fleet().script()));
    Clock.sleepUntil(programme.startMs());
    while (elapsedMs() < programme.endMs()) {
      PlannedChange next = planned.peek();
      // A version that was overtaken at the last moment might be live without ever being seen so.
      if (next != null && next.atMs() <= elapsedMs() && !preparing.containsKey(next.name())) {
        make(planned.remove());
      }
      coordinators.get("/v1/rules").path("rules").forEach(this::observe);
      Thread.sleep(ASK_EVERY_MS);
    }
    List.copyOf(preparing.values()).forEach(put -> ended(put, Time.MAX_TIME, false));
    long longestMs =
        log.preparations().stream()
            .mapToLong(it -> Math.min(it.untilMs(), programme.endMs()) - it.putMs())
            .reduce(0, Math::max);
    journal.count("ms that the longest preparation of a rule took", longestMs);
    journal.count("changes of rules that took effect", log.edits().size());
    JsonFiles.write(host.file(Host.EDITS), log);
  }

  private void make(PlannedChange change) throws IOException, InterruptedException {
    String path = "/v1/rules/" + change.name();
    long atMs = elapsedMs();
    try {
      if (change.rule() == null) {
        long fromMs = coordinators.delete(path).path("effective_at").asLong();
        log.edits().add(new RuleEditLog.Edit(change.name(), null, 0, fromMs));
      } else {
        int version = coordinators.put(path, change.rule().text()).path("version").asInt();
        preparing.put(change.name(), new Put(change.rule(), version, atMs));
      }
    } catch (Client.Refused refused) {
      // So ends the repeat of a deletion whose first answer was lost, and with it its instant.
      journal.note("a change of rules can't be judged: " + refused.getMessage());
    }
  }

  private void observe(JsonNode status) {
    String name = status.path("name").asText();
    if (status.has("lag_ms") && lagged.add(name)) {
      violated(name + " lags");
    }
    Put put = preparing.get(name);
    if (put == null) {
      return;
    }
    if (status.path("refused").path("version").asInt() == put.version()) {
      violated(name + " is refused, as " + status.path("reason").asText());
      ended(put, elapsedMs(), false);
    } else if (status.path("version").asInt() == put.version() && status.hasNonNull("live_from")) {
      long fromMs = status.path("live_from").asLong();
      log.edits().add(new RuleEditLog.Edit(name, put.rule().text(), put.version(), fromMs));
      ended(put, elapsedMs(), true);
    }
  }

  private void ended(Put put, long untilMs, boolean live) {
    preparing.remove(put.rule().name());
    log.preparations()
        .add(new History.Preparation(put.rule().name(), put.version(), put.atMs(), untilMs, live));
  }

  private void violated(String detail) {
    journal.violated(
        new Violation(Violation.Kind.STATUS, "at %d s, %s".formatted(elapsedMs() / 1000, detail)));
  }

  private long elapsedMs() {
    return Clock.nowMs() - programme.startMs();
  }
}
