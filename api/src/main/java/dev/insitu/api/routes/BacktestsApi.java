package dev.insitu.api.routes;

import dev.insitu.analysis.backtest.BacktestReport;
import dev.insitu.analysis.backtest.BacktestSpec;
import dev.insitu.analysis.backtest.ListedAlerts;
import java.util.Optional;

/**
 * What the HTTP API needs for backtests. Each is known only to the coordinator that runs it. Any
 * thread may call.
 */
public interface BacktestsApi {
  enum State {
    RUNNING,
    DONE,
    /** It has reached a limit before it had judged all keys. */
    STOPPED,
    CANCELLED,
    FAILED
  }

  /**
   * A backtest at one instant.
   *
   * @param reason why it has stopped or failed
   */
  record Status(
      BacktestSpec spec,
      State state,
      int percent,
      long elapsedMs,
      Optional<String> reason,
      Optional<BacktestReport> report,
      ListedAlerts alerts) {}

  /** The cluster's time, or a 503. */
  long nowMs();

  /**
   * Starts a backtest, unless there is one of this id. It fails with a 429 if too many are running.
   */
  Status start(String id, BacktestSpec spec, long limitMs);

  Optional<Status> find(String id);

  void cancel(String id);
}
