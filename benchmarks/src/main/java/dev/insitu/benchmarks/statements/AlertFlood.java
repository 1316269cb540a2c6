package dev.insitu.benchmarks.statements;

import dev.insitu.alertlog.store.KeyValueStore;
import dev.insitu.protocol.bounds.Steps;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.codec.coding.RangeEncoder;
import dev.insitu.protocol.codec.link.EntryModel;
import dev.insitu.protocol.codec.link.LinkEncoder;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Call centres that a dozen rules match, at 1,000 sites of which every tenth is 2 s slow. That is
 * 5,000 alerts a second on 10 to 100 events each. Each names the slow sites, and nearly each is
 * revised when their events come. Keys that match nothing bring the events to 30,000 a second.
 */
final class AlertFlood {
  private static final int SITES = 1_000;
  private static final int SLOW_EVERY = 10;
  private static final int SLOW_BEATS = 4;
  private static final int BEAT_MS = Topology.DEFAULT_BEAT_MS;
  private static final int CERTAIN_RULES = 8;
  private static final int UNCERTAIN_RULES = 4;
  private static final int CENTRES_PER_BEAT = 208;
  private static final int OTHERS_PER_BEAT = 3_500;
  private static final int WARM_UP_BEATS = 12;
  private static final int MEASURED_BEATS = 8;

  private record Reading(
      long nanos,
      long logNanos,
      long proposerNanos,
      long bytes,
      long records,
      long linkNanos,
      long linkBytes) {}

  private final Owner owner;
  private final SplittableRandom random;

  /** By seat, what the sites have saved in each of the last beats, the oldest first. */
  private final Queue<List<List<Statement>>> saved = new ArrayDeque<>();

  // One link on which the entries go to another coordinator.
  private final RangeEncoder coder = new RangeEncoder(LinkEncoder.VERSION);
  private final EntryModel link = new EntryModel(coder);
  private final Queue<byte[]> unsent = new ArrayDeque<>();
  private long linkNanos;
  private long linkBytes;

  private long nowMs = 1_800_000_000_000L;
  private long keys;
  private long events;

  AlertFlood(KeyValueStore store, long seed) {
    owner = new Owner(script(), store, SITES, 30_000_000, Steps.NONE);
    owner.slow(AlertFlood::isSlow, SLOW_BEATS);
    owner.onEntry(unsent::add);
    random = new SplittableRandom(seed);
  }

  private static boolean isSlow(int seat) {
    return seat % SLOW_EVERY == 0;
  }

  private static Script script() {
    StringBuilder text =
        new StringBuilder(
            "CREATE STREAM calls (caller TEXT, callee TEXT, duration INT, premium UNCERTAIN BOOLEAN);");
    for (int rule = 0; rule < CERTAIN_RULES + UNCERTAIN_RULES; rule++) {
      text.append(
          "CREATE RULE rule_%d ON calls PARTITION BY caller WITHIN %d MINUTES %s QUIET 1 HOUR;"
              .formatted(
                  rule,
                  3 + rule,
                  rule < CERTAIN_RULES
                      ? "HAVING COUNT(DISTINCT site) >= 6 WITH PROBABILITY >= 1.0"
                      : "WHERE premium HAVING COUNT(*) >= 2 WITH PROBABILITY >= 0.3"));
    }
    return Script.parse(text.toString());
  }

  void measure() {
    play(WARM_UP_BEATS);
    Reading start = read();
    play(MEASURED_BEATS);
    Reading end = read();
    double seconds = MEASURED_BEATS * BEAT_MS / 1000.0;
    long logNanos = end.logNanos() - start.logNanos();
    long proposerNanos = end.proposerNanos() - start.proposerNanos();
    System.out.printf(
        "%.0f records and %.1f MB a second, %.2f MB on a link. Cores: %.2f coding for that link,"
            + " %.2f applying the log, %.2f making entries, %.2f in the shards%n",
        (end.records() - start.records()) / seconds,
        (end.bytes() - start.bytes()) / seconds / 1e6,
        (end.linkBytes() - start.linkBytes()) / seconds / 1e6,
        (end.linkNanos() - start.linkNanos()) / seconds / 1e9,
        logNanos / seconds / 1e9,
        proposerNanos / seconds / 1e9,
        (end.nanos() - start.nanos() - logNanos - proposerNanos) / seconds / 1e9);
  }

  private Reading read() {
    return new Reading(
        cpuNanos() - linkNanos,
        owner.logNanos(),
        owner.proposerNanos(),
        owner.logBytes(),
        owner.records(),
        linkNanos,
        linkBytes);
  }

  private static long cpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private void sendEntries() {
    long startNanos = cpuNanos();
    for (byte[] entry; (entry = unsent.poll()) != null; ) {
      coder.begin();
      link.code(entry);
      linkBytes += coder.finish().length;
    }
    linkNanos += cpuNanos() - startNanos;
  }

  private void play(int beats) {
    for (int beat = 0; beat < beats; beat++) {
      List<List<Statement>> own =
          Stream.<List<Statement>>generate(ArrayList::new).limit(SITES).toList();
      for (int key = 0; key < CENTRES_PER_BEAT + OTHERS_PER_BEAT; key++) {
        call(key < CENTRES_PER_BEAT ? random.nextInt(10, 101) : 1, own);
      }
      saved.add(own);
      List<List<Statement>> late = saved.size() > SLOW_BEATS ? saved.remove() : List.of();
      for (int seat = 0; seat < SITES; seat++) {
        owner.take(
            seat,
            false,
            !isSlow(seat) ? own.get(seat) : late.isEmpty() ? List.of() : late.get(seat));
      }
      nowMs += BEAT_MS;
      owner.work(nowMs + BEAT_MS, nowMs % (2 * BEAT_MS) == 0);
      sendEntries();
    }
  }

  /** They are of one instant, so that the first window to match has them all. */
  private void call(int calls, List<List<Statement>> bySeat) {
    String key = "+" + (386_000_000_000L + keys++ * 7_919L % 1_000_000_007);
    for (int call = 0; call < calls; call++) {
      List<Value> values =
          List.of(
              Value.ABSENT,
              new Value.Text("+386" + random.nextInt(100_000_000, 1_000_000_000)),
              new Value.Int(random.nextInt(600)),
              new Value.Chance(random.nextInt(50, 250) / 1000.0));
      bySeat
          .get(random.nextInt(SITES))
          .add(new Statement.Push(0, key, nowMs + 1, nowMs / BEAT_MS + 1, events++, values));
    }
  }
}
