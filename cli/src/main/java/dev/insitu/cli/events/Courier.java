package dev.insitu.cli.events;

import dev.insitu.cli.Failures;
import dev.insitu.cli.Output;
import dev.insitu.protocol.clock.Time;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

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

  /** What became of the rows that a parcel has not saved. */
  private record Outcome(List<Reject> rejected, int passedOver) {}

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

  void deliver(Parcel parcel) throws IOException, InterruptedException {
    byte[] encoded = Ledger.encode(parcel);
    await();
    underway =
        threads.submit(
            () -> {
              finish(ledger.begin(parcel, encoded));
              return true;
            });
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
    Outcome outcome = shipUntilAnswered(parcel);
    List<Reject> rejected = new ArrayList<>(outcome.rejected());
    int saved = parcel.rows().size() - rejected.size() - outcome.passedOver();
    if (outcome.passedOver() > 0) {
      output.note(
          "%s: %,d rows were saved already, by another 'insitu send'"
              .formatted(parcel.bookmark().name(), outcome.passedOver()));
    }
    rejected.addAll(parcel.rejects());
    rejected.sort(Comparator.comparingLong(Reject::line));
    ledger.finish(outgoing, rejected);
    if (!parcel.rows().isEmpty() || !rejected.isEmpty()) {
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

  /** Each try looks at what was sent by hand, which may have happened since the last. */
  private Outcome shipUntilAnswered(Parcel parcel) throws IOException, InterruptedException {
    List<Row> rows = parcel.rows();
    boolean dense =
        rows.size() > Shipment.MOST_ROWS
            && Math.abs(rows.get(rows.size() - 1).timeMs() - rows.get(0).timeMs())
                <= MOST_DISORDER_MS;
    int half = dense ? rows.size() / 2 : rows.size();
    List<Reject> first = inDoubt(rows.subList(0, half));
    List<Reject> second = inDoubt(rows.subList(half, rows.size()));
    Map<String, SentRows.Matches> before = ledger.matchesBefore(parcel);
    while (!rows.isEmpty() && System.currentTimeMillis() - parcel.readMs() < Time.LATEST_MS) {
      FolderLock turn = shared.turnAt(parcel);
      try (turn) {
        SentByHand byHand = shared.sentByHand(parcel, before);
        Future<Optional<List<Reject>>> beside =
            threads.submit(() -> ship(parcel, half, rows.size(), otherConnections, byHand));
        Optional<List<Reject>> ofFirst = ship(parcel, 0, half, sites, byHand);
        Optional<List<Reject>> ofSecond = resultOf(beside);
        first = ofFirst.orElse(first);
        second = ofSecond.orElse(second);
        if (ofFirst.isPresent() && ofSecond.isPresent()) {
          ledger.onMatched(parcel, byHand.matches());
          return new Outcome(joined(first, second, byHand.rejected()), byHand.passedOver());
        }
      } catch (IOException failure) {
        warnOf(failure);
      }
      Thread.sleep(RETRY_PAUSE_MS);
    }
    return new Outcome(joined(first, second, List.of()), 0);
  }

  private static List<Reject> inDoubt(List<Row> rows) {
    return rows.stream().map(row -> row.rejected(IN_DOUBT)).toList();
  }

  private static List<Reject> joined(List<Reject> first, List<Reject> second, List<Reject> third) {
    return Stream.of(first, second, third).flatMap(List::stream).toList();
  }

  /** Returns the rejected rows, or nothing if it must be tried again. */
  private Optional<List<Reject>> ship(
      Parcel parcel, int from, int until, Sites to, SentByHand byHand) throws InterruptedException {
    List<Reject> rejected = new ArrayList<>();
    Shipment shipment =
        new Shipment(
            parcel.bookmark().name(),
            to,
            parcel.header(),
            parcel.id() + " " + from,
            listener(parcel.bookmark(), byHand, rejected),
            output::note);
    try {
      shipment.remembering(ledger.sentBatches(), parcel.id() + " " + from, new FileTop(to));
      for (Row row : parcel.rows().subList(from, until)) {
        shipment.add(row);
      }
      shipment.flush();
      return Optional.of(rejected);
    } catch (IOException unanswered) {
      warnOf(unanswered);
      return Optional.empty();
    }
  }

  private void warnOf(IOException failure) {
    output.note("warning: " + Failures.describe(failure) + "; trying again");
  }

  private Shipment.Listener listener(Bookmark file, SentByHand byHand, List<Reject> rejected) {
    return new Shipment.Listener() {
      @Override
      public BitSet savedByOthers(String site, List<Row> rows)
          throws IOException, InterruptedException {
        return byHand.findSaved(site, rows);
      }

      @Override
      public void onSending(String key, List<Destination.Held> batch) throws IOException {
        shared.onSending(file, key, batch);
      }

      @Override
      public void onSaved(String site, long rows) throws IOException {
        shared.onSaved(file, site);
      }

      @Override
      public void onRejected(Reject reject) {
        rejected.add(reject);
      }
    };
  }
}
