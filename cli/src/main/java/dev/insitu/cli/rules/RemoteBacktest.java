package dev.insitu.cli.rules;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.insitu.cli.Output;
import dev.insitu.cli.Progress;
import dev.insitu.cli.client.Nodes;
import dev.insitu.cli.client.Query;
import dev.insitu.rules.Rule;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Follows one backtest to its end. If its coordinator fails, another runs it again on the same
 * span.
 */
final class RemoteBacktest {
  private static final long POLL_MS = 250;
  private static final long CANCEL_MS = 2_000;
  private static final int MOST_STARTS = 5;

  private final Nodes coordinators;
  private final Output output;
  private final Rule rule;
  private final String path = "/v1/backtests/" + UUID.randomUUID();
  private Query query;

  RemoteBacktest(Nodes coordinators, Output output, Rule rule, Query query) {
    this.coordinators = coordinators;
    this.output = output;
    this.rule = rule;
    this.query = query;
  }

  /**
   * Gives its last status, with up to so many of its alerts as {@code records}. Ctrl-C cancels it.
   */
  JsonNode run(int mostAlerts) throws IOException, InterruptedException {
    Thread onExit = new Thread(this::cancel);
    Runtime.getRuntime().addShutdownHook(onExit);
    try {
      for (int starts = 1; ; starts++) {
        try {
          ObjectNode status = await();
          status
              .putArray("records")
              .addAll(alerts(Math.min(mostAlerts, status.at("/result/listed").asInt())));
          return status;
        } catch (Nodes.Refused refused) {
          if (refused.problem.path("status").asInt() != 404 || starts == MOST_STARTS) {
            throw refused;
          }
          output.note("the backtest's coordinator is gone, so it begins again at another");
        }
      }
    } finally {
      Runtime.getRuntime().removeShutdownHook(onExit);
    }
  }

  private ObjectNode await() throws IOException, InterruptedException {
    JsonNode status = coordinators.call("PUT", query.on(path), rule.text());
    query = query.with("since", status.get("since")).with("until", status.get("until"));
    try (Progress progress = new Progress(rule.name(), 100, "%")) {
      while (status.get("status").asText().equals("running")) {
        Thread.sleep(POLL_MS);
        status = coordinators.get(path);
        progress.reach(status.get("percent").asInt());
      }
    }
    return (ObjectNode) status;
  }

  private List<JsonNode> alerts(int count) throws IOException, InterruptedException {
    List<JsonNode> records = new ArrayList<>();
    for (int before = -1; before < records.size() && records.size() < count; ) {
      before = records.size();
      Query page = Query.NONE.with("from", before).with("limit", count - before);
      coordinators.get(page.on(path + "/alerts")).get("records").forEach(records::add);
    }
    records.sort(Comparator.comparingLong(record -> record.get("end").asLong()));
    return records;
  }

  /** If this does not get through in a moment, the backtest ends at its time limit. */
  private void cancel() {
    FutureTask<JsonNode> call = new FutureTask<>(() -> coordinators.call("DELETE", path, ""));
    new Thread(call).start();
    try {
      call.get(CANCEL_MS, TimeUnit.MILLISECONDS);
    } catch (ExecutionException | InterruptedException | TimeoutException failure) {
      output.note("the backtest could not be cancelled, and ends at its time limit");
    }
  }
}
