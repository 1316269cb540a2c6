package dev.insitu.benchmarks.micro;

import static dev.insitu.benchmarks.Budgets.ample;

import dev.insitu.lab.traffic.Traffic;
import dev.insitu.rules.Evaluator;
import dev.insitu.rules.Event;
import dev.insitu.rules.Value;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;

/** Judging one window that is near its rule's threshold. */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@Fork(1)
@Warmup(iterations = 3, time = 1)
@Measurement(iterations = 5, time = 1)
@OutputTimeUnit(TimeUnit.MICROSECONDS)
public class EvaluatorBenchmark {
  private static final int CALLS_OF_A_STORM_PHONE = 44;

  /** At a mean score of 0.775, so many callers are just enough for 5,000. */
  private static final int CALLERS = 6_500;

  @Param({"premium_roaming", "hot_number", "probe_then_pump"})
  public String rule;

  private Evaluator evaluator;
  private List<Event> window;

  @Setup
  public void fillWindow() throws IOException {
    evaluator = Evaluator.of(Samples.rule(rule));
    SplittableRandom dice = new SplittableRandom(1);
    boolean crowd = rule.equals("hot_number");
    window =
        IntStream.range(0, crowd ? CALLERS : CALLS_OF_A_STORM_PHONE)
            .mapToObj(i -> crowd ? call(i, i, 60, dice.nextDouble(0.6, 0.95), 0) : ownCall(i, dice))
            .filter(evaluator::isRelevant)
            .toList();
  }

  /** A probe, and four long calls that are likely premium, among harmless ones. */
  private static Event ownCall(int i, SplittableRandom dice) {
    if (i == 0) {
      return call(i, 0, 2, 0.01, 0.85);
    }
    return i % 9 == 0
        ? call(i, 0, 700, 0.94, 0.001)
        : call(i, 0, dice.nextInt(6, 200), dice.nextDouble(0.0001, 0.002), 0.001);
  }

  private static Event call(int i, int caller, int seconds, double premium, double abroad) {
    return new Event(
        i,
        "s" + i % 4,
        List.of(
            new Value.Text("+" + caller),
            new Value.Text(Traffic.HOT_NUMBER),
            new Value.Int(seconds),
            new Value.Chance(premium),
            new Value.Chance(abroad)));
  }

  @Benchmark
  public double probability() {
    return evaluator.probability(window, ample());
  }

  @Benchmark
  public boolean isHit() {
    return evaluator.isHit(window, ample());
  }
}
