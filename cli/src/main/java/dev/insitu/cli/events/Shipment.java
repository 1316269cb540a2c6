package dev.insitu.cli.events;

import dev.insitu.cli.client.Nodes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;

/** Rows on their way to sites. All sites' batches leave together, to stay near time order. */
final class Shipment {
  static final int MOST_ROWS = 5_000;
  private static final int MOST_CHARACTERS = 1 << 20;

  /** Learns what became of the rows. */
  interface Listener {
    void onSaved(String site, long saved, long repeats);

    void onRejected(Reject reject) throws IOException;

    /** Whether {@link #stopIfDue} may throw. */
    default boolean mayStop() {
      return false;
    }

    /** Throws if no more should be sent, now that a site has refused this row. */
    default void stopIfDue(Row row, Refusal refusal) {}
  }

  /** Brings rows to one site. */
  interface Route {
    void send(List<Row> rows) throws IOException, InterruptedException;
  }

  /** Is asked once for each site, at its first row. */
  interface Routes {
    Route to(Row first) throws IOException, InterruptedException;
  }

  private record Waiting(Route route, List<Row> rows) {}

  private final Routes routes;
  private final Map<String, Waiting> bySite = new LinkedHashMap<>();
  private final Executor sender;
  private Future<?> underway = CompletableFuture.completedFuture(true);
  private long heldCharacters;
  private int heldRows;

  Shipment(Routes routes) {
    this(routes, Runnable::run);
  }

  /**
   * @param sender sends one lot at a time, and may leave the caller free to gather the next
   */
  Shipment(Routes routes, Executor sender) {
    this.routes = routes;
    this.sender = sender;
  }

  void add(Row row) throws IOException, InterruptedException {
    Waiting waiting = bySite.get(row.site());
    if (waiting == null) {
      await();
      waiting = new Waiting(routes.to(row), new ArrayList<>());
      bySite.put(row.site(), waiting);
    }
    waiting.rows().add(row);
    heldCharacters += row.characters();
    if (++heldRows == MOST_ROWS || heldCharacters >= MOST_CHARACTERS) {
      dispatch();
    }
  }

  /** Sends the rows that wait, and returns once all are settled. */
  void flush() throws IOException, InterruptedException {
    dispatch();
    await();
  }

  private void dispatch() throws IOException, InterruptedException {
    await();
    List<Waiting> lot = bySite.values().stream().filter(it -> !it.rows().isEmpty()).toList();
    bySite.replaceAll((site, waiting) -> new Waiting(waiting.route(), new ArrayList<>()));
    heldRows = 0;
    heldCharacters = 0;
    FutureTask<Boolean> task =
        new FutureTask<>(
            () -> {
              for (Waiting waiting : lot) {
                waiting.route().send(waiting.rows());
              }
              return true;
            });
    underway = task;
    sender.execute(task);
  }

  /** Waits for the rows that have left, and throws what has stopped them. */
  void await() throws IOException, InterruptedException {
    try {
      underway.get();
    } catch (ExecutionException failed) {
      if (failed.getCause() instanceof IOException unanswered) {
        throw unanswered;
      } else if (failed.getCause() instanceof InterruptedException stopped) {
        throw stopped;
      }
      throw failed.getCause() instanceof RuntimeException refused
          ? refused
          : new CompletionException(failed.getCause());
    }
  }

  /** How many rows a site takes at once, if it has found the batch too costly. */
  static int partSize(Nodes.Overloaded tooCostly, List<Row> batch) {
    if (tooCostly.maxEvents >= batch.size()) {
      throw new IllegalArgumentException(tooCostly.getMessage(), tooCostly);
    }
    return tooCostly.maxEvents;
  }
}
