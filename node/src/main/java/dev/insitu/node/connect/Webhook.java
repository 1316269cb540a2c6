package dev.insitu.node.connect;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import dev.insitu.coordinator.alertlog.AlertPage;
import dev.insitu.node.api.CoordinatorApi;
import dev.insitu.node.api.RecordJson;
import dev.insitu.node.config.WebhookSettings;
import dev.insitu.protocol.Command;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/**
 * Posts the records of the alert log as CloudEvents, in order and each until it is accepted. After
 * a failover the last few may come again, with the same ids.
 */
public final class Webhook implements Connector {
  private static final int PAGE = 100;

  /** How many records have been accepted, as the coordinators' log has it. */
  public interface Progress {
    CompletableFuture<Long> posted();

    CompletableFuture<?> notePosted(long count);
  }

  private final WebhookSettings settings;
  private final CoordinatorApi coordinator;
  private final Progress progress;
  private final RecordJson json;
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  /** Outlives an assignment, so that a retry repeats only the record that failed. */
  private long offset;

  private long notedMs;

  public Webhook(WebhookSettings settings, CoordinatorApi coordinator, Progress progress) {
    this.settings = settings;
    this.coordinator = coordinator;
    this.progress = progress;
    this.json = new RecordJson(coordinator::streams);
  }

  @Override
  public String name() {
    return "webhook";
  }

  @Override
  public void work(Assignment assignment)
      throws IOException, ExecutionException, InterruptedException {
    long noted = progress.posted().get();
    offset = Math.max(offset, noted);
    while (assignment.lasts()) {
      if (offset > noted && coordinator.monotonicMs() - notedMs >= CHECKPOINT_MS) {
        progress.notePosted(offset).get();
        noted = offset;
        notedMs = coordinator.monotonicMs();
      }
      AlertPage page = AlertTail.read(coordinator, this, assignment, offset, PAGE);
      for (AlertPage.Item item : page.items()) {
        if (!assignment.lasts()) {
          return;
        }
        offset = item.offset();
        assignment.reached(item.record().raisedAtMs());
        post(cloudEvent(item.record()));
        offset++;
        assignment.carried(1);
      }
      offset = page.next();
    }
  }

  /** Receivers drop an id that they have seen, so a revision can't have just its alert's. */
  private ObjectNode cloudEvent(Command.Published record) {
    ObjectNode event =
        JsonNodeFactory.instance.objectNode().put("specversion", "1.0").put("source", "/insitu");
    if (record instanceof Command.Alert alert) {
      event
          .put("type", alert.revision() ? "dev.insitu.revision" : "dev.insitu.alert")
          .put("id", alert.revision() ? alert.id() + "/revision/" + offset : alert.id())
          .put("subject", alert.id())
          .put("time", Instant.ofEpochMilli(alert.raisedAtMs()).toString());
    } else if (record instanceof Command.Gap gap) {
      event
          .put("type", "dev.insitu.gap")
          .put("id", "gap/" + offset)
          .put("subject", gap.site())
          .put("time", Instant.ofEpochMilli(gap.raisedAtMs()).toString());
    }
    return event
        .put("datacontenttype", "application/json")
        .putRawValue("data", new RawValue(json.render(offset, record)));
  }

  private void post(ObjectNode event) throws IOException, InterruptedException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(settings.url())
            .timeout(Duration.ofMillis(TIMEOUT_MS))
            .header("Content-Type", "application/cloudevents+json; charset=UTF-8")
            .POST(HttpRequest.BodyPublishers.ofString(event.toString()));
    settings.token().ifPresent(token -> request.header("Authorization", "Bearer " + token));
    // The time limit covers only the answer's head, so its body is never waited for.
    var answer = http.send(request.build(), HttpResponse.BodyHandlers.ofInputStream());
    answer.body().close();
    if (answer.statusCode() / 100 != 2) {
      throw new IOException(settings + " answered " + answer.statusCode());
    }
  }
}
