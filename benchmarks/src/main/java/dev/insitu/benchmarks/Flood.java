package dev.insitu.benchmarks;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.insitu.lab.client.Sender;
import dev.insitu.lab.traffic.Scenario;
import dev.insitu.lab.traffic.Traffic;
import dev.insitu.lab.traffic.TrafficSpec;
import dev.insitu.rules.Event;
import dev.insitu.rules.Value;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.Comparator;
import java.util.Deque;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/**
 * Sends the calls of one site of a carrier to a member, and times each acknowledgement from when
 * its batch was due. Unlike {@code insitu bench} it checks no alerts, so that it can keep up with
 * more than a site can take.
 */
@CommandLine.Command(name = "one-site", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class Flood implements Callable<Integer> {
  private static final String HEADER = "caller,callee,duration,premium,abroad\n";

  private static final int IN_FLIGHT = 64;
  private static final Body END = new Body(0, Long.MAX_VALUE, new byte[0]);

  /** How rows are identified. Either id is 32 random hex digits, in the row's last cell. */
  enum Ids {
    NONE(""),
    /** The stream has the further column record_id, with UNIQUE. */
    UNIQUE("record_id"),
    /** Each row brings an id, as those of files do. */
    BROUGHT("@id");

    final String field;

    Ids(String field) {
      this.field = field;
    }

    String header() {
      return this == NONE ? HEADER : HEADER.strip() + "," + field + "\n";
    }
  }

  private record Body(long number, long dueMs, byte[] bytes) {}

  @Option(names = "--url", required = true, hidden = true)
  private URI url = URI.create("");

  @Option(names = "--token", required = true, hidden = true)
  private String token = "";

  @Option(names = "--pids", split = ",", hidden = true)
  private List<Long> pids = List.of();

  @Option(names = "--rate", description = "Events a second.")
  private int rate = 5_000;

  @Option(names = "--scenario", description = "It sets in at once.")
  private Scenario scenario = Scenario.ORDINARY;

  @Option(names = "--seconds", description = "For how long to send at that rate.")
  private int seconds = 60;

  @Option(names = "--fill", description = "First send so many past minutes, at full speed.")
  private int fillMinutes;

  @Option(names = "--ramp", description = "The seconds in which the rate rises from nothing.")
  private int rampSeconds;

  @Option(names = "--batch", description = "Events in a batch.")
  private int batchEvents = 250;

  @Option(names = "--ndjson", description = "Send NDJSON instead of CSV.")
  private boolean ndjson;

  @Option(names = "--ids", description = "${COMPLETION-CANDIDATES}")
  private Ids ids = Ids.NONE;

  @Option(names = "--every", description = "The seconds that each line covers.")
  private int lineSeconds = 10;

  private final ExecutorService senders = Executors.newCachedThreadPool();
  private final Deque<Socket> idle = new ConcurrentLinkedDeque<>();
  private final long run = System.nanoTime();
  private final Semaphore slots = new Semaphore(IN_FLIGHT);
  private final Recorder waitsMs = new Recorder(3);
  private final AtomicLong refused = new AtomicLong();
  private final long[] spentNanos = new long[3];

  /** When the traffic's time was 0. */
  private long zeroMs;

  private long printedMs;

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new Flood())
            .setOverwrittenOptionsAllowed(true)
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  @Override
  public Integer call() throws InterruptedException {
    long fillMs = 60_000L * fillMinutes;
    BlockingQueue<Body> bodies = new ArrayBlockingQueue<>(10 + 33 * rate / batchEvents);
    // Without a past, the rows have no time, and so can be written before the start is known.
    zeroMs = System.currentTimeMillis() - fillMs;
    Thread writer = new Thread(() -> write(bodies));
    writer.setDaemon(true);
    writer.start();
    while (fillMs == 0 && writer.isAlive() && bodies.remainingCapacity() > 0 || !isReady()) {
      Thread.sleep(100);
    }
    zeroMs = fillMs == 0 ? System.currentTimeMillis() : zeroMs;
    printedMs = nowMs();
    spentSinceLastLine();
    Body body = bodies.take();
    if (fillMs > 0) {
      for (; body.dueMs() < nowMs(); body = bodies.take()) {
        slots.acquire();
        send(body, nowMs(), true);
      }
      print("fill");
    }
    long startMs = nowMs();
    for (int line = lineSeconds; line <= seconds; line += lineSeconds) {
      for (; body.dueMs() < startMs + 1000L * line; body = bodies.take()) {
        LockSupport.parkNanos(1_000_000 * (body.dueMs() - nowMs()));
        slots.acquire();
        send(body, body.dueMs(), false);
      }
      if (line + lineSeconds > seconds) {
        slots.acquire(IN_FLIGHT);
      }
      print(line + " s");
    }
    return 0;
  }

  private long nowMs() {
    return System.currentTimeMillis() - zeroMs;
  }

  private boolean isReady() {
    return exchange("GET /ready HTTP/1.1\r\nHost: node\r\n", new byte[0]) == 200;
  }

  /**
   * Returns the status, or 0. The JDK's client would take more time for a batch than a site does.
   */
  private int exchange(String head, byte[] body) {
    try {
      Socket socket = idle.poll();
      if (socket == null) {
        socket = new Socket(url.getHost(), url.getPort());
        socket.setTcpNoDelay(true);
      }
      OutputStream out = new BufferedOutputStream(socket.getOutputStream(), 512 + body.length);
      out.write(
          (head + "Host: site\r\nContent-Length: " + body.length + "\r\n\r\n").getBytes(UTF_8));
      out.write(body);
      out.flush();
      // Each of these answers is short, and is written at once.
      byte[] answer = new byte[4096];
      int length = socket.getInputStream().read(answer);
      int status = length < 12 ? 0 : Integer.parseInt(new String(answer, 9, 3, UTF_8));
      if (status == 200 && head.startsWith("POST")) {
        idle.add(socket);
      } else {
        socket.close();
      }
      return status;
    } catch (IOException failure) {
      return 0;
    }
  }

  private int post(Body body) {
    String head =
        ("POST " + Sender.PATH + " HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer " + token)
            + ("\r\nContent-Type: " + (ndjson ? "application/x-ndjson" : "text/csv"))
            + ("\r\nIdempotency-Key: " + run + "-" + body.number() + "\r\n");
    return exchange(head, body.bytes());
  }

  private void send(Body body, long dueMs, boolean insists) {
    senders.execute(
        () -> {
          int status = post(body);
          for (; insists && (status == 0 || status == 429 || status == 503); status = post(body)) {
            refused.incrementAndGet();
            LockSupport.parkNanos(200_000_000);
          }
          if (status == 200) {
            waitsMs.recordValue(Math.max(0, nowMs() - dueMs));
          } else {
            refused.incrementAndGet();
          }
          slots.release();
        });
  }

  private void print(String label) {
    Histogram waits = waitsMs.getIntervalHistogram();
    long events = waits.getTotalCount() * batchEvents;
    long spanMs = Math.max(1, nowMs() - printedMs);
    printedMs += spanMs;
    StringBuilder spent = new StringBuilder();
    for (long nanos : spentSinceLastLine()) {
      spent.append(
          String.format(
              Locale.ROOT,
              " %.2f (%.0f%%)",
              nanos / 1e3 / Math.max(1, events),
              nanos / 1e4 / spanMs));
    }
    System.out.printf(
        Locale.ROOT,
        "%6s: %,d events, %,d a second, %d batches refused; p50 %d, p99 %d, max %d ms; us an event%s%n",
        label,
        events,
        1000 * events / spanMs,
        refused.getAndSet(0),
        waits.getValueAtPercentile(50),
        waits.getValueAtPercentile(99),
        waits.getMaxValue(),
        spent);
  }

  /** The processor time of each member, with all its threads. */
  private long[] spentSinceLastLine() {
    long[] spent = new long[pids.size()];
    for (int member = 0; member < spent.length; member++) {
      long total =
          ProcessHandle.of(pids.get(member))
              .flatMap(process -> process.info().totalCpuDuration())
              .orElse(Duration.ZERO)
              .toNanos();
      spent[member] = total - spentNanos[member];
      spentNanos[member] = total;
    }
    return spent;
  }

  /** The calls of the most average site of 400, or of as many as the traffic has phones for. */
  static Iterator<Event> calls(Scenario scenario, int rate) {
    int sites = Math.min(400, 100_000_000 / TrafficSpec.phonesFor(rate));
    int phones = sites * TrafficSpec.phonesFor(rate);
    TrafficSpec day = TrafficSpec.of(scenario, 1, sites, phones, 86_400_000);
    Traffic traffic = new Traffic(day.withOnset(0, day.callers()));
    return traffic.atSite(
        IntStream.range(0, sites)
            .boxed()
            .min(Comparator.comparingDouble(site -> Math.abs(traffic.relativeSize(site) - 1.01)))
            .orElseThrow(),
        0);
  }

  private void write(BlockingQueue<Body> bodies) {
    String header = (fillMinutes > 0 ? "time," : "") + ids.header();
    StringBuilder text = new StringBuilder();
    try {
      int rows = 0;
      long batches = 0;
      double credit = 0;
      for (Iterator<Event> calls = calls(scenario, rate); calls.hasNext(); ) {
        Event call = calls.next();
        if (fillMinutes == 0 && call.time() > 1000L * seconds) {
          break;
        }
        credit += Math.min(1, (call.time() + 1) / (1e3 * rampSeconds));
        if (credit >= 1) {
          credit--;
          append(text.append(rows == 0 && !ndjson ? header : ""), call);
          if (++rows == batchEvents) {
            bodies.put(new Body(batches++, call.time(), text.toString().getBytes(UTF_8)));
            text.setLength(0);
            rows = 0;
          }
        }
      }
      bodies.put(END);
    } catch (InterruptedException stopped) {
      Thread.currentThread().interrupt();
    }
  }

  private void append(StringBuilder text, Event call) {
    text.append(ndjson ? "{" : "");
    if (fillMinutes > 0) {
      text.append(ndjson ? "\"time\":" : "").append(zeroMs + call.time()).append(',');
    }
    appendValues(text, call, ndjson, ids);
  }

  /** Writes the rest of a row. */
  static void appendValues(StringBuilder text, Event call, boolean ndjson, Ids ids) {
    for (int column = 0; column < call.values().size(); column++) {
      text.append(column == 0 ? "" : ",");
      if (ndjson) {
        text.append('"').append(Traffic.CALLS.columns().get(column).name()).append("\":");
      }
      Value value = call.values().get(column);
      if (value instanceof Value.Text number) {
        text.append(ndjson ? "\"" : "").append(number.text()).append(ndjson ? "\"" : "");
      } else if (value instanceof Value.Int whole) {
        text.append(whole.number());
      } else {
        // Scores have four places. Printing them as doubles would take most of the sender's time.
        long places = Math.round(((Value.Chance) value).probability() * 10_000);
        int start = text.length();
        text.append(100_000 + places).setCharAt(start, text.charAt(start + 1));
        text.setCharAt(start + 1, '.');
      }
    }
    if (ids != Ids.NONE) {
      text.append(ndjson ? ",\"" + ids.field + "\":\"" : ",")
          .append(HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong()))
          .append(HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong()))
          .append(ndjson ? "\"" : "");
    }
    text.append(ndjson ? "}\n" : "\n");
  }
}
