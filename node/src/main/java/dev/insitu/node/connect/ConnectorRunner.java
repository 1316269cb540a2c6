package dev.insitu.node.connect;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs each connector on a thread of its own while this node is on duty, and retries for ever. */
public final class ConnectorRunner implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ConnectorRunner.class);

  private final BooleanSupplier onDuty;
  private final Counter records;
  private final Counter failures;
  private final List<Thread> threads;
  private volatile boolean closed;

  public ConnectorRunner(
      List<Connector> connectors, BooleanSupplier onDuty, PrometheusRegistry metrics) {
    this.onDuty = onDuty;
    records = counter("insitu_connector_records_total", "Records carried in or out", metrics);
    failures = counter("insitu_connector_failures_total", "Tries that failed", metrics);
    threads = connectors.stream().map(each -> new Thread(new Worker(each), each.name())).toList();
    for (Thread thread : threads) {
      thread.setDaemon(true);
      thread.start();
    }
  }

  private static Counter counter(String name, String help, PrometheusRegistry metrics) {
    return Counter.builder()
        .name(name)
        .help(help)
        .labelNames("connector")
        .withoutExemplars()
        .register(metrics);
  }

  @Override
  public void close() {
    closed = true;
    threads.forEach(Thread::interrupt);
  }

  private final class Worker implements Runnable, Connector.Assignment {
    private final Connector connector;
    private long pauseMs = Connector.POLL_MS;

    /** Why the last try failed, so that the log says it only once. */
    private String trouble = "";

    Worker(Connector connector) {
      this.connector = connector;
      records.initLabelValues(connector.name());
      failures.initLabelValues(connector.name());
    }

    @Override
    public void run() {
      try {
        while (!closed) {
          if (lasts()) {
            work();
          } else {
            pauseMs = Connector.POLL_MS;
          }
          Thread.sleep(pauseMs);
        }
      } catch (InterruptedException stopped) {
        Thread.currentThread().interrupt();
      }
    }

    private void work() throws InterruptedException {
      try {
        connector.work(this);
      } catch (IOException | ExecutionException | RuntimeException failure) {
        failures.labelValues(connector.name()).inc();
        pauseMs = Math.min(2 * pauseMs, Connector.TIMEOUT_MS);
        String reason = reason(failure);
        if (!closed && !reason.equals(trouble)) {
          LOG.warn("{} will keep trying: {}", connector.name(), reason);
        }
        trouble = reason;
      }
    }

    @Override
    public boolean lasts() {
      return !closed && onDuty.getAsBoolean();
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
