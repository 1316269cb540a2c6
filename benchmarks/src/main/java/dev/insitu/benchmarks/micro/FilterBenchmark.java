package dev.insitu.benchmarks.micro;

import dev.insitu.lab.simulator.Replay;
import dev.insitu.lab.traffic.Scenario;
import dev.insitu.lab.traffic.Traffic;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.rules.Evaluator;
import dev.insitu.rules.Event;
import dev.insitu.rules.Filter;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;

/** What deciding whether an event may stay at its site costs, for each event. */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@Fork(1)
@Warmup(iterations = 3, time = 1)
@Measurement(iterations = 5, time = 1)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
public class FilterBenchmark {
  private static final int EVENTS = 200_000;

  private final List<Event> calls = Samples.calls(Scenario.ORDINARY, 20_000, EVENTS);

  @State(Scope.Thread)
  public static class OneRule {
    @Param({"premium_roaming", "hot_number", "probe_then_pump"})
    public String rule;

    Evaluator evaluator;
    Filter filter;

    @Setup
    public void derive() throws IOException {
      evaluator = Evaluator.of(Samples.rule(rule));
      filter = Filter.of(Samples.rule(rule)).get(0);
    }
  }

  @State(Scope.Thread)
  public static class OnePlan {
    @Param public Plan plan;
  }

  @Benchmark
  @OperationsPerInvocation(EVENTS)
  public double weigh(OneRule one) {
    double total = 0;
    for (Event call : calls) {
      total += one.evaluator.isRelevant(call) ? one.filter.weight(call) : 0;
    }
    return total;
  }

  /** The cores of sites and coordinators with all three rules, from cold, on the simulator. */
  @Benchmark
  @OperationsPerInvocation(EVENTS)
  public Replay.Outcome filterAndJudge(OnePlan one) throws IOException {
    List<String> sites = IntStream.range(0, Samples.SITES).mapToObj(site -> "s" + site).toList();
    return new Replay(
            Samples.script(), Traffic.CALLS, sites, Replay.Settings.of(one.plan), it -> {})
        .play(calls.iterator());
  }
}
