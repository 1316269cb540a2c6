package dev.insitu.benchmarks;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.insitu.lab.client.Sender;
import dev.insitu.reference.trace.Cells;
import dev.insitu.lab.traffic.Scenario;
import dev.insitu.lab.traffic.Traffic;
import dev.insitu.lab.traffic.TrafficSpec;
import dev.insitu.rules.Event;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/**
 * Sends calls to one member, or to several in turn, at a fixed rate, and times each acknowledgement from when its batch was
 * due. Unlike {@code insitu bench} it writes its batches beforehand and checks no alerts, so that
 * it can keep up with more than a site can take.
 */
public final class Flood {
  private static final int BATCH_EVENTS = 1_000;
  private static final int IN_FLIGHT = 64;
  private static final long WARM_UP_NANOS = 60_000_000_000L;

  private Flood() {}

  /**
   * Takes the members' addresses with commas between them, the token, the events a second, and how many seconds' worth to
   * send.
   */
  public static void main(String[] arguments) throws InterruptedException {
    String[] members = arguments[0].split(",");
    int rate = Integer.parseInt(arguments[2]);
    List<byte[]> bodies = bodies(rate, Integer.parseInt(arguments[3]));
    HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    Histogram waitsMs = new ConcurrentHistogram(3);
    AtomicInteger refused = new AtomicInteger();
    Semaphore slots = new Semaphore(IN_FLIGHT);
    long startNanos = System.nanoTime();
    long dueNanos = startNanos;
    for (int batch = 0; batch < bodies.size(); batch++) {
      dueNanos += gapNanos(rate, dueNanos - startNanos);
      long batchDueNanos = dueNanos;
      LockSupport.parkNanos(dueNanos - System.nanoTime());
      slots.acquire();
      HttpRequest request =
          HttpRequest.newBuilder(URI.create(members[batch % members.length] + Sender.PATH))
              .header("Authorization", "Bearer " + arguments[1])
              .header("Content-Type", "text/csv")
              .header("Idempotency-Key", "flood-" + batch)
              .POST(HttpRequest.BodyPublishers.ofByteArray(bodies.get(batch)))
              .build();
      CompletableFuture<?> unused =
          client
              .sendAsync(request, HttpResponse.BodyHandlers.discarding())
              .whenComplete(
                  (response, failure) -> {
                    if (failure != null || response.statusCode() >= 300) {
                      refused.incrementAndGet();
                    } else if (batchDueNanos - startNanos >= WARM_UP_NANOS) {
                      waitsMs.recordValue(
                          Math.max(0, System.nanoTime() - batchDueNanos) / 1_000_000);
                    }
                    slots.release();
                  });
    }
    slots.acquire(IN_FLIGHT);
    long saved = (long) (bodies.size() - refused.get()) * BATCH_EVENTS;
    System.out.printf(
        "%,d events saved, %d batches refused; after the warm-up, p50 %d ms, p99 %d ms, max %d ms%n",
        saved,
        refused.get(),
        waitsMs.getValueAtPercentile(50),
        waitsMs.getValueAtPercentile(99),
        waitsMs.getMaxValue());
  }

  /** The rate rises during the warm-up, since the compiler shares the member's one core. */
  private static long gapNanos(int rate, long elapsedNanos) {
    double share = Math.min(1, 0.4 + 0.6 * elapsedNanos / WARM_UP_NANOS);
    return (long) (1e9 * BATCH_EVENTS / (rate * share));
  }

  /** The rows have no time, so the site gives them that of their arrival. */
  private static List<byte[]> bodies(int rate, int seconds) {
    TrafficSpec spec =
        TrafficSpec.of(Scenario.ORDINARY, 1, 1, TrafficSpec.phonesFor(rate), seconds * 1000L);
    List<byte[]> bodies = new ArrayList<>();
    StringBuilder text = new StringBuilder();
    int rows = 0;
    for (Iterator<Event> calls = new Traffic(spec).atSite(0, 0); calls.hasNext(); ) {
      calls.next().values().forEach(value -> Cells.append(text.append(','), value));
      text.append('\n');
      if (++rows % BATCH_EVENTS == 0) {
        String csv = "caller,callee,duration,premium,abroad" + ("\n" + text).replace("\n,", "\n");
        bodies.add(csv.getBytes(UTF_8));
        text.setLength(0);
      }
    }
    return bodies;
  }
}
