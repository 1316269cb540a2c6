package dev.insitu.cli.events;

import dev.insitu.cli.Failures;
import dev.insitu.cli.Output;
import dev.insitu.protocol.clock.Time;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * Brings one parcel at a time to its sites, however long those are away, and enters it in the
 * ledger. It has a thread of its own, so that the next parcel is read meanwhile.
 */
final class Courier implements AutoCloseable {
  static final long RETRY_PAUSE_MS = 200;

  /**
   * A site decodes one batch while it saves another. So the halves of a large parcel leave side by
   * side, if that can put them out of order by no more than this.
   */
  private static final long MOST_DISORDER_MS = 1_000;

  /** By then a site has forgotten the keys, so that it can't be asked. */
  private static final String IN_DOUBT =
      "its site did not confirm it within an hour, so it may or may not be saved";

  private record Report(String file, long line, long saved, long rejected) {}

  private final Sites sites;
  private final Sites otherConnections;
  private final Ledger ledger;
  private final SharedLogs shared;
  private final Output output;
  private final ExecutorService threads = Executors.newFixedThreadPool(2);
  private Future<?> underway = CompletableFuture.completedFuture(true);

  Courier(Sites sites, Ledger ledger, SharedLogs shared, Output output) {
    this.shared = shared;
    this.sites = sites.forAnotherThread();
    this.otherConnections = sites.forAnotherThread();
    this.ledger = ledger;
    this.output = output;
  }

  /** Finishes what an earlier run had begun. */
  void resume() throws IOException, InterruptedException {
    Optional<Ledger.Outgoing> unfinished = ledger.unfinished();
    if (unfinished.isPresent()) {
      finish(unfinished.get());
    }
  }

  void deliver(Parcel read) throws IOException, InterruptedException {
    Parcel parcel = withoutSaved(read);
    byte[] encoded = Ledger.encode(parcel);
    await();
    underway =
        threads.submit(
            () -> {
              finish(ledger.begin(parcel, encoded));
              return true;
            });
  }

  private Parcel withoutSaved(Parcel parcel) throws InterruptedException {
    while (true) {
      try {
        return shared.withoutSaved(parcel);
      } catch (IOException unanswered) {
        pauseAfter(unanswered);
      }
    }
  }

  private void pauseAfter(IOException unanswered) throws InterruptedException {
    output.note("warning: " + Failures.describe(unanswered) + "; trying again");
    Thread.sleep(RETRY_PAUSE_MS);
  }

  /** After this, the caller may use the ledger until the next delivery. */
  void await() throws InterruptedException {
    resultOf(underway);
  }

  private static <T> T resultOf(Future<T> task) throws InterruptedException {
    try {
      return task.get();
    } catch (ExecutionException failed) {
      throw new CompletionException(failed.getCause());
    }
  }

  @Override
  public void close() {
    threads.shutdownNow();
    try {
      threads.awaitTermination(1, TimeUnit.MINUTES);
    } catch (InterruptedException again) {
      Thread.currentThread().interrupt();
    }
  }

  private void finish(Ledger.Outgoing outgoing) throws IOException, InterruptedException {
    Parcel parcel = outgoing.parcel();
    List<Reject> rejected = ship(parcel);
    int saved = parcel.rows().size() - rejected.size();
    rejected.addAll(parcel.rejects());
    rejected.sort(Comparator.comparingLong(Reject::line));
    ledger.finish(outgoing, rejected);
    if (saved > 0 || !rejected.isEmpty()) {
      Bookmark end = parcel.bookmark();
      long line = end.place().lines() + end.tail().lines().count();
      output.result(
          new Report(end.name(), line, saved, rejected.size()),
          () ->
              output.line(
                  "%s, to line %d: %,d saved, %,d set aside"
                      .formatted(end.name(), line, saved, rejected.size())));
    }
  }

  private List<Reject> ship(Parcel parcel) throws InterruptedException {
    List<Row> rows = parcel.rows();
    boolean dense =
        rows.size() > Shipment.MOST_ROWS
            && Math.abs(rows.get(rows.size() - 1).timeMs() - rows.get(0).timeMs())
                <= MOST_DISORDER_MS;
    int half = dense ? rows.size() / 2 : rows.size();
    Future<List<Reject>> second =
        threads.submit(() -> shipUntilAnswered(parcel, half, rows.size(), otherConnections));
    List<Reject> rejected = new ArrayList<>(shipUntilAnswered(parcel, 0, half, sites));
    rejected.addAll(resultOf(second));
    return rejected;
  }

  private List<Reject> shipUntilAnswered(Parcel parcel, int from, int until, Sites to)
      throws InterruptedException {
    List<Row> rows = parcel.rows().subList(from, until);
    while (System.currentTimeMillis() - parcel.readMs() < Time.LATEST_MS) {
      List<Reject> rejected = new ArrayList<>();
      Shipment shipment =
          new Shipment(
              parcel.bookmark().name(),
              to,
              parcel.header(),
              parcel.id() + " " + from,
              listener(parcel.bookmark(), rejected),
              output::note);
      try {
        shipment.remembering(ledger.sentBatches(), parcel.id() + " " + from, new FileTop(to));
        for (Row row : rows) {
          shipment.add(row);
        }
        shipment.flush();
        return rejected;
      } catch (IOException unanswered) {
        pauseAfter(unanswered);
      }
    }
    return rows.stream().map(row -> row.rejected(IN_DOUBT)).toList();
  }

  private Shipment.Listener listener(Bookmark file, List<Reject> rejected) {
    return new Shipment.Listener() {
      @Override
      public void onSending(String key, List<Destination.Held> batch) {
        shared.onSending(file, key, batch);
      }

      @Override
      public void onSaved(String site, long rows) {
        shared.onSaved(file, site);
      }

      @Override
      public void onRejected(Reject reject) {
        rejected.add(reject);
      }
    };
  }
}
