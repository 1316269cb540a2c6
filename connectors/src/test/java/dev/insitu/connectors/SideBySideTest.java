package dev.insitu.connectors;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.insitu.api.routes.FakeCoordinator;
import dev.insitu.host.config.AlertChoice;
import dev.insitu.host.config.HttpEndpoint;
import dev.insitu.host.config.WebhookSettings;
import dev.insitu.protocol.message.Command;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A webhook with alerts of many keys, against a receiver that takes many calls at once. */
@Timeout(60)
class SideBySideTest {
  private final FakeCoordinator coordinator = new FakeCoordinator();
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final HttpServer receiver =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 100);
  private final List<Integer> accepted = new CopyOnWriteArrayList<>();
  private final Set<String> keysUnderWay = ConcurrentHashMap.newKeySet();
  private final List<String> overlaps = new CopyOnWriteArrayList<>();
  private final Map<String, Command.Posted> notes = new ConcurrentHashMap<>();
  private final AtomicInteger mostAtOnce = new AtomicInteger();
  private final AtomicInteger mostUnnoted = new AtomicInteger();
  private volatile IntUnaryOperator statusOfOffset = offset -> 200;

  SideBySideTest() throws IOException {
    receiver.setExecutor(threads);
    receiver.createContext("/", this::receive);
    receiver.start();
  }

  @AfterEach
  void stop() {
    receiver.stop(0);
    threads.shutdownNow();
  }

  @Test
  void aKeyThatWaitsHoldsUpItsOwnLaterAlertsAndNoOthers() throws Exception {
    CompletableFuture<Integer> first = new CompletableFuture<>();
    statusOfOffset = offset -> offset == 0 ? first.join() : 200;
    publish("slow", "a", "slow", "b");
    try (ConnectorRunner unused = run(16)) {
      awaitAccepted(2);
      publish("c");
      awaitAccepted(3);
      assertThat(accepted).containsExactlyInAnyOrder(1, 3, 4);
      first.complete(200);
      awaitAccepted(5);
    }
    assertThat(accepted).endsWith(0, 2);
  }

  @Test
  void whatWasAcceptedIsNotedWhileTheNextRecordAwaitsItsAnswer() throws Exception {
    CompletableFuture<Integer> first = new CompletableFuture<>();
    CompletableFuture<Integer> last = new CompletableFuture<>();
    statusOfOffset = offset -> offset == 0 ? first.join() : offset == 3 ? last.join() : 200;
    publish("a", "b", "c", "slow");
    try (ConnectorRunner unused = run(16)) {
      awaitAccepted(2);
      first.complete(200);
      while (noted("") < 3) {
        Thread.sleep(5);
      }
      assertThat(overlaps).as("posts that were repeated after a timeout").isEmpty();
    } finally {
      last.complete(200);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 16})
  void eachKeyKeepsItsOrderAndNothingPassesAGapThroughFailuresAndFailovers(int atOnce)
      throws Exception {
    SplittableRandom random = new SplittableRandom(atOnce);
    List<String> keys =
        random.ints(400, 0, 60).mapToObj(it -> it == 0 ? "" : "k" + it * it / 120).toList();
    Set<Integer> failed = ConcurrentHashMap.newKeySet();
    statusOfOffset =
        offset -> {
          LockSupport.parkNanos(offset % 5 * 1_000_000L);
          return offset % 61 == 7 && failed.add(offset) ? 500 : 200;
        };
    publish(keys.toArray(String[]::new));
    for (int count = 100; count <= keys.size(); count += 150) {
      try (ConnectorRunner unused = run(atOnce)) {
        awaitAccepted(count);
      }
      // The order is that of first acceptances, so two nodes may post one key at once.
      assertThat(count > 100 ? List.of() : overlaps).isEmpty();
    }

    List<Integer> order = accepted.stream().distinct().toList();
    assertThat(order).hasSize(keys.size());
    for (int early = 0; early < order.size(); early++) {
      for (int late = early + 1; late < order.size(); late++) {
        String one = keys.get(order.get(early));
        String other = keys.get(order.get(late));
        if (order.get(early) > order.get(late)) {
          assertThat(atOnce > 1 && !one.equals(other) && !one.isEmpty() && !other.isEmpty())
              .isTrue();
        }
      }
    }
    assertThat(mostUnnoted.get()).isLessThanOrEqualTo(64);
    assertThat(mostAtOnce.get()).isGreaterThanOrEqualTo(Math.min(atOnce, 3));
  }

  /** The empty key stands for a gap. */
  private void publish(String... keys) {
    List<Command.Published> records = new ArrayList<>();
    for (String key : keys) {
      long endMs = coordinator.nextOffset() + records.size();
      records.add(
          key.isEmpty()
              ? new Command.Gap("s0", 1, 2, 3)
              : new Command.Alert(
                  false, "two", 1, "calls", key, endMs, 1, 2, 3, List.of(), List.of()));
    }
    coordinator.publish(records);
  }

  private ConnectorRunner run(int atOnce) {
    URI url = URI.create("http://localhost:" + receiver.getAddress().getPort());
    WebhookSettings settings =
        new WebhookSettings(
            new HttpEndpoint(url, Optional.empty(), Optional.empty()),
            "",
            AlertChoice.ALL,
            true,
            atOnce);
    return new ConnectorRunner(
        List.of(new Webhook(settings, 0, coordinator, this::progressOf)),
        () -> true,
        () -> 0,
        new PrometheusRegistry());
  }

  private Webhook.Progress progressOf(String name) {
    return new Webhook.Progress() {
      @Override
      public CompletableFuture<Long> posted() {
        return CompletableFuture.completedFuture(noted(name));
      }

      @Override
      public CompletableFuture<?> notePosted(long count) {
        return CompletableFuture.runAsync(
            () ->
                notes.merge(
                    name,
                    new Command.Posted(count, List.of()),
                    (old, later) -> old.count() > count ? old : later),
            CompletableFuture.delayedExecutor(40, TimeUnit.MILLISECONDS));
      }
    };
  }

  private long noted(String name) {
    return notes.containsKey(name) ? notes.get(name).count() : 0;
  }

  private void awaitAccepted(int count) throws InterruptedException {
    while (accepted.stream().distinct().count() < count) {
      Thread.sleep(5);
    }
  }

  private void receive(HttpExchange exchange) throws IOException {
    JsonNode record = new ObjectMapper().readTree(exchange.getRequestBody()).get("data");
    int offset = record.get("offset").asInt();
    String key = record.path("key").asText();
    if (!keysUnderWay.add(key)) {
      overlaps.add(key);
    }
    mostAtOnce.accumulateAndGet(keysUnderWay.size(), Math::max);
    mostUnnoted.accumulateAndGet(offset + 1 - (int) noted(""), Math::max);
    int status = statusOfOffset.applyAsInt(offset);
    if (status == 200) {
      accepted.add(offset);
    }
    keysUnderWay.remove(key);
    exchange.sendResponseHeaders(status, -1);
    exchange.close();
  }
}
