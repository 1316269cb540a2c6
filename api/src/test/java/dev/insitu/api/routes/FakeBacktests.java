package dev.insitu.api.routes;

import dev.insitu.analysis.backtest.BacktestReport;
import dev.insitu.analysis.backtest.BacktestSpec;
import dev.insitu.analysis.backtest.ListedAlerts;
import dev.insitu.analysis.backtest.LiveCost;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/** Every backtest is done at once, with two alerts among half of the keys. */
final class FakeBacktests implements BacktestsApi {
  static final long NOW_MS = 1_799_000_000_000L;

  private final Map<String, Status> started = new HashMap<>();

  @Override
  public long nowMs() {
    return NOW_MS;
  }

  @Override
  public synchronized Status start(String id, BacktestSpec spec, long limitMs) {
    var sweep =
        new BacktestReport.Sweep(
            "COUNT(*) >=", List.of(new BacktestReport.Point(BigDecimal.TEN, 2, true)));
    var counts = new BacktestReport.Counts(2, 1, 0, List.of(), List.of(sweep), List.of());
    var report =
        new BacktestReport(
            0.5,
            spec.sinceMs(),
            OptionalLong.empty(),
            2,
            List.of("s1"),
            90,
            counts,
            new LiveCost(10, 20),
            300);
    return started.computeIfAbsent(
        id,
        unused ->
            new Status(
                spec,
                State.STOPPED,
                100,
                limitMs,
                Optional.of("time"),
                Optional.of(report),
                new ListedAlerts()));
  }

  @Override
  public synchronized Optional<Status> find(String id) {
    return Optional.ofNullable(started.get(id));
  }

  @Override
  public void cancel(String id) {}
}
