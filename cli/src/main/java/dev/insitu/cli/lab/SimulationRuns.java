package dev.insitu.cli.lab;

import dev.insitu.cli.Progress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import picocli.CommandLine.Option;

/** Runs independent simulations side by side, in the order given, and shows the progress. */
public final class SimulationRuns {
  @Option(names = "--threads", paramLabel = "N", description = "How many simulations run at once.")
  int threads = Runtime.getRuntime().availableProcessors();

  SimulationRuns() {}

  public SimulationRuns(int threads) {
    this.threads = threads;
  }

  public <T> List<T> all(String task, List<Supplier<T>> runs) throws InterruptedException {
    ExecutorService pool = Executors.newFixedThreadPool(Math.max(1, threads));
    try (Progress progress = new Progress(task, runs.size(), " runs")) {
      List<T> results = new ArrayList<>();
      for (Future<T> run : runs.stream().map(one -> pool.submit(one::get)).toList()) {
        results.add(run.get());
        progress.reach(results.size());
      }
      return results;
    } catch (ExecutionException failed) {
      throw failed.getCause() instanceof RuntimeException cause
          ? cause
          : new IllegalStateException(failed);
    } finally {
      pool.shutdownNow();
    }
  }
}
