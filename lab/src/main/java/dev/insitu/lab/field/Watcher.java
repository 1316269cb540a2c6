package dev.insitu.lab.field;

import com.fasterxml.jackson.databind.JsonNode;
import dev.insitu.lab.client.Client;
import dev.insitu.lab.client.Clock;
import dev.insitu.lab.client.Crew;
import dev.insitu.lab.client.LogReader;
import dev.insitu.lab.cluster.LocalNode;
import dev.insitu.lab.history.Violation;
import java.io.IOException;

/** Notes each record that one coordinator serves and when, and what it says of the rules. */
final class Watcher implements Crew.Job {
  private static final long ASK_EVERY_MS = 500;

  private final Host host;
  private final Programme programme;
  private final LocalNode coordinator;
  private final Client client;
  private final Journal journal;
  private final Observations observations;
  private long next;

  Watcher(Host host, Programme programme, LocalNode coordinator, Client client, Journal journal) {
    this.host = host;
    this.programme = programme;
    this.coordinator = coordinator;
    this.client = client;
    this.journal = journal;
    this.observations = new Observations(host.fleet(), programme);
  }

  @Override
  public void run() throws IOException, InterruptedException {
    journal.logEnded(coordinator.name(), 0);
    try (Parcels sightings = new Parcels(host.sightings(coordinator));
        Parcels statuses = new Parcels(host.statuses(coordinator));
        Crew crew = new Crew()) {
      crew.start(
          new LogReader(
              client,
              coordinator,
              (name, offset, record, atMs) -> {
                sightings.add(0, observations.record(name, offset, record, atMs));
                follow(offset);
              }));
      crew.await(crew.start(() -> askAboutRules(statuses)));
    }
  }

  private void askAboutRules(Parcels statuses) throws InterruptedException {
    Clock.sleepUntil(programme.startMs());
    for (long askedMs; (askedMs = Clock.nowMs()) < programme.startMs() + programme.endMs(); ) {
      try {
        for (JsonNode rule : client.get(coordinator, "/v1/rules").path("rules")) {
          statuses.add(0, observations.status(rule, askedMs, Clock.nowMs()));
        }
      } catch (IOException downForNow) {
        journal.count("unanswered questions about rules", 1);
      }
      Clock.sleepUntil(askedMs + ASK_EVERY_MS);
    }
  }

  private void follow(long offset) {
    if (offset != next) {
      String detail = "%s served offset %d for %d".formatted(coordinator.name(), offset, next);
      journal.violated(new Violation(Violation.Kind.DIVERGED, detail));
    }
    next = offset + 1;
    journal.logEnded(coordinator.name(), next);
  }
}
