package dev.insitu.connectors;

import dev.insitu.api.health.LagText;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.proto.ConnectorNames;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs each connector on a thread of its own while this node is on duty, and retries for ever. */
public final class ConnectorRunner implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ConnectorRunner.class);

  /** For how long a loss shows in a node's status. */
  private static final long LOSS_SHOWN_MS = 10 * 60_000;

  /** A node's status has room for so many names. */
  private static final int MOST_COMPARED = 100;

  private final BooleanSupplier onDuty;
  private final LongSupplier clusterMs;

  /** By what each was made from. It is replaced, and never changed. */
  private volatile Map<Object, Worker> workers = Map.of();

  /** Those that have been told to stop, and may still be in a call. */
  private final Set<Worker> ending = ConcurrentHashMap.newKeySet();

  private final Counter records;
  private final Counter failures;
  private final Counter deadLetters;
  private volatile boolean closed;

  public ConnectorRunner(
      List<Connector> connectors,
      BooleanSupplier onDuty,
      LongSupplier clusterMs,
      PrometheusRegistry metrics) {
    this.onDuty = onDuty;
    this.clusterMs = clusterMs;
    records = counter("insitu_connector_records_total", "Records carried in or out", metrics);
    failures = counter("insitu_connector_failures_total", "Tries that failed", metrics);
    deadLetters =
        counter("insitu_connector_dead_letters_total", "Records that could not be saved", metrics);
    GaugeWithCallback.builder()
        .name("insitu_connector_lag_seconds")
        .help(
            "For how long a record may have been waiting for a connector; 0 if another node runs it")
        .labelNames("connector")
        .callback(
            series ->
                workers.values().forEach(it -> series.call(it.lagMs() / 1e3, it.connector.name())))
        .register(metrics);
    follow(connectors, Function.identity());
  }

  /**
   * Runs one connector for each of these from now on. One that equals an earlier one goes on
   * undisturbed, and one that replaces another waits for that to finish its call.
   */
  public synchronized <S> void follow(Collection<S> wanted, Function<S, Connector> maker) {
    if (closed) {
      return;
    }
    workers.forEach(
        (source, worker) -> {
          if (!wanted.contains(source)) {
            worker.stop();
          }
        });
    Map<Object, Worker> next = new LinkedHashMap<>();
    for (S source : wanted) {
      Worker running = workers.get(source);
      next.put(source, running != null ? running : new Worker(maker.apply(source)).start());
    }
    workers = next;
  }

  private static Counter counter(String name, String help, PrometheusRegistry metrics) {
    return Counter.builder()
        .name(name)
        .help(help)
        .labelNames("connector")
        .withoutExemplars()
        .register(metrics);
  }

  /**
   * Names the connectors that lag or have lost records. An exception may quote a secret, so only
   * the log has those.
   */
  public Optional<String> warning() {
    return workers.values().stream()
        .flatMap(Worker::warnings)
        .reduce((first, second) -> first + "; " + second);
  }

  /** For a comparison with the other nodes of the group. */
  public ConnectorNames names() {
    return ConnectorNames.newBuilder()
        .addAllHashes(
            workers.values().stream()
                .map(it -> it.connector.name().hashCode())
                .sorted()
                .limit(MOST_COMPARED)
                .toList())
        .build();
  }

  @Override
  public synchronized void close() {
    closed = true;
    Stream.concat(workers.values().stream(), ending.stream()).forEach(it -> it.thread.interrupt());
  }

  /** Something that the operator should hear of, and when it last happened. */
  private record Loss(String what, long atMs) {}

  private final class Worker implements Runnable, Connector.Assignment {
    private final Connector connector;
    private final Thread thread;
    private final List<Worker> predecessors;
    private final CountDownLatch stopped = new CountDownLatch(1);
    private long pauseMs = Connector.POLL_MS;

    /** Why the last try failed, so that the log says it only once. */
    private volatile String trouble = "";

    /** No record waits that is older. It is {@link Time#MAX_TIME} while another node is on duty. */
    private volatile long reachedMs = Time.MAX_TIME;

    private volatile String obstacle = "";
    private volatile Loss refusal = new Loss("", Time.MIN_TIME);
    private volatile Loss otherLoss = new Loss("", Time.MIN_TIME);

    /** The dead letters since the status last showed none. */
    private volatile long refusedInARow;

    Worker(Connector connector) {
      this.connector = connector;
      records.initLabelValues(connector.name());
      failures.initLabelValues(connector.name());
      deadLetters.initLabelValues(connector.name());
      predecessors = new ArrayList<>(ending);
      predecessors.removeIf(other -> !other.connector.name().equals(connector.name()));
      workers.values().stream()
          .filter(earlier -> earlier.connector.name().equals(connector.name()))
          .forEach(this::showLossesOf);
      thread = new Thread(this, connector.name());
    }

    /** New settings bring no record back. */
    private void showLossesOf(Worker earlier) {
      refusal = earlier.refusal;
      otherLoss = earlier.otherLoss;
      refusedInARow = earlier.refusedInARow;
    }

    Worker start() {
      thread.setDaemon(true);
      thread.start();
      return this;
    }

    void stop() {
      ending.add(this);
      stopped.countDown();
    }

    @Override
    public void run() {
      try {
        for (Worker earlier : predecessors) {
          earlier.thread.join(Connector.TIMEOUT_MS);
        }
        predecessors.clear();
        while (!closed && stopped.getCount() > 0) {
          if (lasts()) {
            reachedMs = Math.min(reachedMs, clusterMs.getAsLong());
            work();
          } else {
            reachedMs = Time.MAX_TIME;
            pauseMs = Connector.POLL_MS;
          }
          var unused = stopped.await(pauseMs, TimeUnit.MILLISECONDS);
        }
      } catch (InterruptedException closing) {
        Thread.currentThread().interrupt();
      } finally {
        ending.remove(this);
        connector.close();
      }
    }

    private void work() throws InterruptedException {
      try {
        connector.work(this);
      } catch (IOException | ExecutionException | RuntimeException | LinkageError failure) {
        failures.labelValues(connector.name()).inc();
        pauseMs = Math.min(2 * pauseMs, Connector.TIMEOUT_MS);
        String reason = reason(failure);
        if (!closed && !reason.equals(trouble)) {
          LOG.warn("{} will keep trying: {}", connector.name(), reason);
        }
        trouble = reason;
      }
    }

    long lagMs() {
      return lasts() ? Math.max(0, clusterMs.getAsLong() - reachedMs) : 0;
    }

    Stream<String> warnings() {
      return Stream.concat(
              lagWarning().stream(),
              Stream.of(refusal, otherLoss).filter(this::isRecent).map(Loss::what))
          .map(what -> "the connector " + connector.name() + " " + what);
    }

    private Optional<String> lagWarning() {
      long lagMs = lagMs();
      String cause =
          !trouble.isEmpty()
              ? "it keeps failing (this node's log says why)"
              : obstacle.isEmpty() ? "it is slow or gets no answer" : obstacle;
      return lagMs <= Connector.TIMEOUT_MS
          ? Optional.empty()
          : Optional.of("lags by %s, as %s".formatted(LagText.over(lagMs), cause));
    }

    private boolean isRecent(Loss loss) {
      return loss.atMs() > clusterMs.getAsLong() - LOSS_SHOWN_MS;
    }

    @Override
    public void waitsFor(String obstacle) {
      this.obstacle = obstacle;
    }

    /** The count is rounded, since the node logs each change of its status. */
    @Override
    public void refused(int count, String topic) {
      deadLetters.labelValues(connector.name()).inc(count);
      refusedInARow = count + (isRecent(refusal) ? refusedInARow : 0);
      long rounded = (long) Math.pow(10, Math.floor(Math.log10((double) refusedInARow)));
      String what =
          ("has lately refused %,d or more records, which no rule sees; they are dead letters in"
                  + " the topic %s, each with its reason in the header insitu-reason")
              .formatted(rounded, topic);
      refusal = new Loss(what, clusterMs.getAsLong());
    }

    @Override
    public void warn(String loss) {
      LOG.error("{} {}", connector.name(), loss);
      otherLoss = new Loss(loss, clusterMs.getAsLong());
    }

    @Override
    public void reached(long timeMs) {
      reachedMs = timeMs;
    }

    @Override
    public void caughtUp() {
      reachedMs = clusterMs.getAsLong();
    }

    @Override
    public boolean lasts() {
      return !closed && stopped.getCount() > 0 && onDuty.getAsBoolean();
    }

    @Override
    public void passedOver() {
      pauseMs = Connector.POLL_MS;
    }

    @Override
    public void carried(int count) {
      records.labelValues(connector.name()).inc(count);
      pauseMs = Connector.POLL_MS;
      if (!trouble.isEmpty()) {
        LOG.info("{} works again", connector.name());
        trouble = "";
      }
    }
  }

  /** The deepest message, since Kafka wraps a cause in several that say nothing. */
  private static String reason(Throwable failure) {
    String message = null;
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      message = cause.getMessage() == null ? message : cause.getMessage();
    }
    return Objects.requireNonNullElse(message, failure.getClass().getSimpleName());
  }
}
