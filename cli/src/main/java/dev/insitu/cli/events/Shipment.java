package dev.insitu.cli.events;

import dev.insitu.cli.client.Nodes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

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
  private long heldCharacters;
  private int heldRows;

  Shipment(Routes routes) {
    this.routes = routes;
  }

  void add(Row row) throws IOException, InterruptedException {
    Waiting waiting = bySite.get(row.site());
    if (waiting == null) {
      waiting = new Waiting(routes.to(row), new ArrayList<>());
      bySite.put(row.site(), waiting);
    }
    waiting.rows().add(row);
    heldCharacters += row.text().length();
    if (++heldRows == MOST_ROWS || heldCharacters >= MOST_CHARACTERS) {
      flush();
    }
  }

  /** Sends the rows that wait. */
  void flush() throws IOException, InterruptedException {
    for (Waiting waiting : bySite.values()) {
      if (!waiting.rows().isEmpty()) {
        waiting.route().send(waiting.rows());
        waiting.rows().clear();
      }
    }
    heldRows = 0;
    heldCharacters = 0;
  }

  /** How many rows a site takes at once, if it has found the batch too costly. */
  static int partSize(Nodes.Overloaded tooCostly, List<Row> batch) {
    if (tooCostly.maxEvents >= batch.size()) {
      throw new IllegalArgumentException(tooCostly.getMessage(), tooCostly);
    }
    return tooCostly.maxEvents;
  }
}
