package dev.insitu.lab.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.insitu.lab.cluster.LocalNode;
import dev.insitu.protocol.message.Command;
import java.io.IOException;

/** Follows one coordinator's alert log by long polls, through its deaths, until interrupted. */
public final class LogReader implements Crew.Job {
  private static final long RETRY_PAUSE_MS = 50;

  public interface Listener {
    void seen(String coordinator, long offset, Command.Published record, long atMs);
  }

  public final LocalNode coordinator;
  private final Client client;
  private final Listener listener;
  private volatile long next;

  public LogReader(Client client, LocalNode coordinator, Listener listener) {
    this.client = client;
    this.coordinator = coordinator;
    this.listener = listener;
  }

  /** The offset that it has read up to. */
  public long next() {
    return next;
  }

  @Override
  public void run() throws IOException, InterruptedException {
    String seen = "";
    while (true) {
      try {
        JsonNode page = client.getAsWitness(coordinator, "/v1/alerts?wait=1000&from=" + next, seen);
        long atMs = Clock.nowMs();
        for (JsonNode record : page.path("records")) {
          listener.seen(
              coordinator.name(), record.path("offset").asLong(), Answers.record(record), atMs);
        }
        next = page.path("next").asLong();
        seen = page.path("seen").asText(seen);
      } catch (Client.Refused refused) {
        throw refused;
      } catch (IOException downForNow) {
        Thread.sleep(RETRY_PAUSE_MS);
      }
    }
  }
}
