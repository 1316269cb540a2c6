package dev.insitu.cli.events;

import dev.insitu.cli.Failures;
import dev.insitu.cli.Output;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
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

  private record Report(String file, long line, long saved, long repeats, long rejected) {
    String toLine() {
      return "%s, to line %d: %,d saved, %,d repeats, %,d set aside"
          .formatted(file, line, saved, repeats, rejected);
    }
  }

  private interface Call<T> {
    T make() throws IOException, InterruptedException;
  }

  /** What became of the rows of one try. */
  private static final class Outcome implements Shipment.Listener {
    final boolean isInDoubt;
    final List<Reject> rejected = new ArrayList<>();
    long saved;
    long repeats;

    Outcome(boolean isInDoubt) {
      this.isInDoubt = isInDoubt;
    }

    @Override
    public void onSaved(String site, long savedRows, long repeatedRows) {
      saved += savedRows;
      repeats += repeatedRows;
    }

    @Override
    public void onRejected(Reject reject) {
      rejected.add(
          isInDoubt
              ? new Reject(reject.line(), reject.reason() + "; " + Reject.IN_DOUBT, reject.row())
              : reject);
    }
  }

  private final Sites sites;
  private final Sites otherConnections;
  private final Ledger ledger;
  private final Output output;
  private final ExecutorService threads = Executors.newFixedThreadPool(2);
  private Future<?> underway = CompletableFuture.completedFuture(true);
  private boolean hasWarnedOfLevel;

  Courier(Sites sites, Ledger ledger, Output output) {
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
              Parcel ready = prepare(parcel);
              finish(ledger.begin(ready, ready.equals(parcel) ? encoded : Ledger.encode(ready)));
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

  /** Settles how its rows will leave, since every try must make the same choice. */
  private Parcel prepare(Parcel parcel) throws IOException, InterruptedException {
    Set<String> keyedSites = new HashSet<>();
    for (String site : parcel.rows().stream().map(Row::site).distinct().toList()) {
      if (!untilAnswered(() -> sites.takesIds(site))) {
        keyedSites.add(site);
      }
    }
    if (!keyedSites.isEmpty() && !hasWarnedOfLevel) {
      hasWarnedOfLevel = true;
      output.note(
          "warning: until 'insitu upgrade', a site saves a row again if it has it from another sender");
    }
    List<Row> rows = LinesWithoutIds.leaveOut(parcel, ledger);
    int repeats = parcel.rows().size() - rows.size();
    return keyedSites.isEmpty() && repeats == 0
        ? parcel
        : new Parcel(
            parcel.id(),
            parcel.readMs(),
            parcel.header(),
            rows,
            parcel.rejects(),
            repeats,
            parcel.bookmark(),
            keyedSites,
            parcel.retriedLines());
  }

  private void finish(Ledger.Outgoing outgoing) throws IOException, InterruptedException {
    Parcel parcel = outgoing.parcel();
    List<Row> rows = parcel.rows();
    boolean dense =
        rows.size() > Shipment.MOST_ROWS
            && Math.abs(rows.get(rows.size() - 1).timeMs() - rows.get(0).timeMs())
                <= MOST_DISORDER_MS;
    int half = dense ? rows.size() / 2 : rows.size();
    Future<Outcome> beside =
        threads.submit(
            () -> untilAnswered(() -> ship(parcel, half, rows.size(), otherConnections)));
    Outcome first = untilAnswered(() -> ship(parcel, 0, half, sites));
    Outcome second = resultOf(beside);
    List<Reject> rejected =
        Stream.of(first.rejected, second.rejected, parcel.rejects())
            .flatMap(List::stream)
            .sorted(Comparator.comparingLong(Reject::line))
            .toList();
    ledger.finish(outgoing, rejected);
    Bookmark end = parcel.bookmark();
    Report report =
        new Report(
            end.name(),
            end.place().lines() + end.tail().lines().count(),
            first.saved + second.saved,
            first.repeats + second.repeats + parcel.repeats(),
            rejected.size());
    if (report.saved() + report.repeats() + report.rejected() > 0) {
      output.result(report, () -> output.line(report.toLine()));
    }
  }

  private <T> T untilAnswered(Call<T> call) throws InterruptedException {
    while (true) {
      try {
        return call.make();
      } catch (IOException unanswered) {
        output.note("warning: " + Failures.describe(unanswered) + "; trying again");
        Thread.sleep(RETRY_PAUSE_MS);
      }
    }
  }

  private Outcome ship(Parcel parcel, int from, int until, Sites to)
      throws IOException, InterruptedException {
    List<Row> rows = parcel.rows().subList(from, until);
    boolean isInDoubt = false;
    for (String site : rows.stream().map(Row::site).distinct().toList()) {
      isInDoubt |= to.mayHaveForgotten(site, parcel.readMs(), System.currentTimeMillis());
    }
    Outcome outcome = new Outcome(isInDoubt);
    String salt = parcel.id() + " " + from;
    Shipment shipment =
        new Shipment(
            first -> {
              Destination site = new Destination(to, first.site(), parcel.header(), outcome);
              if (!parcel.isKeyed(first)) {
                return site::send;
              }
              KeyedBatches.Origin origin =
                  new KeyedBatches.Origin(salt, false, savedLines(rows, first.site(), salt, to));
              return new KeyedBatches(to, site, origin, outcome)::send;
            });
    for (Row row : rows) {
      // A row's id is kept for as long as its time is accepted.
      if (outcome.isInDoubt && (!row.timed() || parcel.isKeyed(row))) {
        outcome.rejected.add(row.rejected(Reject.IN_DOUBT));
      } else {
        shipment.add(row);
      }
    }
    shipment.flush();
    return outcome;
  }

  /** Those of the site's rows that an earlier version has saved, by its own notes. */
  private Set<Long> savedLines(List<Row> rows, String site, String salt, Sites to)
      throws IOException, InterruptedException {
    Set<Long> lines =
        rows.stream()
            .filter(row -> row.site().equals(site))
            .map(Row::line)
            .collect(Collectors.toSet());
    Set<Long> saved = new HashSet<>();
    for (OldBatchLogs.Batch batch : ledger.oldBatches(salt)) {
      if (lines.containsAll(batch.lines())
          && to.savedUnder(site, batch.key()) == batch.lines().size()) {
        saved.addAll(batch.lines());
      }
    }
    return saved;
  }
}
