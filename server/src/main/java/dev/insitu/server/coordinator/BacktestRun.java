package dev.insitu.server.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.insitu.analysis.backtest.Backtest;
import dev.insitu.analysis.backtest.BacktestReport;
import dev.insitu.analysis.backtest.BacktestSpec;
import dev.insitu.analysis.backtest.ListedAlerts;
import dev.insitu.analysis.backtest.TableMemory;
import dev.insitu.api.routes.BacktestsApi;
import dev.insitu.api.routes.BacktestsApi.State;
import dev.insitu.protocol.proto.BacktestResult;
import dev.insitu.protocol.proto.BacktestTask;
import java.security.SecureRandom;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.DoubleConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one {@link Backtest} until it ends, its time is up or it is cancelled. Safe for concurrent
 * use.
 */
final class BacktestRun implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(BacktestRun.class);
  private static final long MEMORY_BYTES =
      Math.min(256 << 20, Runtime.getRuntime().maxMemory() / 32);

  /** See {@link TaskCourier#send}. */
  interface Sender {
    CompletableFuture<Map<String, BacktestResult>> send(
        BacktestTask task, List<String> sites, DoubleConsumer progress);
  }

  private record End(State state, Optional<String> reason, long elapsedMs) {}

  private final BacktestSpec spec;
  private final List<String> sites;
  private final long limitMs;
  private final Sender sender;
  private final TableMemory tables;
  private final LongSupplier clockMs;
  private final long startedMs;
  private final ListedAlerts alerts = new ListedAlerts();

  /** Completes with the state that it is to end in, if it must end early. */
  private final CompletableFuture<State> stop = new CompletableFuture<>();

  private volatile Optional<Backtest> backtest = Optional.empty();
  private volatile Optional<BacktestReport> report = Optional.empty();
  private volatile Optional<End> end = Optional.empty();
  private final AtomicInteger shownPercent = new AtomicInteger();

  BacktestRun(
      BacktestSpec spec,
      List<String> sites,
      long limitMs,
      Sender sender,
      TableMemory tables,
      LongSupplier clockMs) {
    this.spec = spec;
    this.sites = sites;
    this.limitMs = limitMs;
    this.sender = sender;
    this.tables = tables;
    this.clockMs = clockMs;
    startedMs = clockMs.getAsLong();
  }

  @Override
  public void run() {
    var unused = stop.completeOnTimeout(State.STOPPED, limitMs, MILLISECONDS);
    try {
      long secret = new SecureRandom().nextLong();
      backtest =
          Optional.of(
              new Backtest(
                  spec,
                  sites,
                  this::ask,
                  secret,
                  MEMORY_BYTES,
                  tables,
                  stop::isDone,
                  alerts,
                  latest -> report = Optional.of(latest)));
      backtest.orElseThrow().run();
      finish(report.orElseThrow());
    } catch (RuntimeException failure) {
      LOG.warn("A backtest of {} has failed", spec.rule().name(), failure);
    } finally {
      if (end.isEmpty()) {
        finish(State.FAILED, "it met an error, which the coordinator has logged");
      }
      backtest = Optional.empty();
      stop.complete(State.DONE);
    }
  }

  private Map<String, BacktestResult> ask(
      BacktestTask task, List<String> asked, DoubleConsumer progress) {
    CompletableFuture<Map<String, BacktestResult>> results = sender.send(task, asked, progress);
    CompletableFuture.anyOf(results, stop).join();
    results.cancel(false);
    return results.join();
  }

  private void finish(BacktestReport last) {
    if (last.unheard().size() == last.sites()) {
      finish(State.FAILED, "no site has answered");
    } else if (last.keyShare() == 1) {
      finish(State.DONE, null);
    } else if (!stop.isDone()) {
      finish(
          State.STOPPED,
          String.format(Locale.ROOT, "it counts at most %,d alerts", Backtest.MOST_ALERTS));
    } else {
      finish(
          stop.join(),
          stop.join() == State.STOPPED ? "its " + limitMs / 1000 + " s were up" : null);
    }
  }

  private void finish(State state, @Nullable String reason) {
    end = Optional.of(new End(state, Optional.ofNullable(reason), ageMs()));
  }

  void cancel() {
    stop.complete(State.CANCELLED);
  }

  boolean isRunning() {
    return end.isEmpty() && !stop.isDone();
  }

  long ageMs() {
    return clockMs.getAsLong() - startedMs;
  }

  BacktestsApi.Status status() {
    End ended = end.orElse(null);
    if (ended != null) {
      return new BacktestsApi.Status(
          spec, ended.state(), 100, ended.elapsedMs(), ended.reason(), report, alerts);
    }
    double done =
        Math.max(backtest.map(Backtest::progress).orElse(0.0), (double) ageMs() / limitMs);
    int percent = shownPercent.accumulateAndGet((int) Math.min(99, 100 * done), Math::max);
    State state = stop.getNow(State.RUNNING) == State.CANCELLED ? State.CANCELLED : State.RUNNING;
    return new BacktestsApi.Status(spec, state, percent, ageMs(), Optional.empty(), report, alerts);
  }
}
