package dev.insitu.lab.bench;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.alertlog.records.AlertFilter;
import dev.insitu.alertlog.records.AlertPage;
import dev.insitu.alertlog.records.RecordLog;
import dev.insitu.casework.Casework;
import dev.insitu.casework.cases.CaseHandler;
import dev.insitu.casework.cases.CaseRows;
import dev.insitu.casework.cases.CaseSearch;
import dev.insitu.casework.cases.QueuePlace;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.rules.Event;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import dev.insitu.server.alertlog.RocksDbStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Measures the alert log on its store, without replication. Its arguments are a folder and a number
 * of alerts.
 */
public final class AlertStoreBench {
  private static final Script SCRIPT =
      Script.parse(
          """
          CREATE STREAM calls (caller TEXT, callee TEXT, duration INT, premium UNCERTAIN BOOLEAN);
          CREATE RULE busy ON calls PARTITION BY caller WITHIN 10 MINUTES WHERE premium
          HAVING COUNT(*) >= 3 WITH PROBABILITY >= 0.8;""");
  private static final SplittableRandom RANDOM = new SplittableRandom(1);

  private AlertStoreBench() {}

  public static void main(String[] arguments) throws IOException {
    Path folder = Files.createDirectories(Path.of(arguments[0], "store"));
    long alerts = Long.parseLong(arguments[1]);
    RocksDbStore store = new RocksDbStore(folder, false);
    AlertLogStateMachine state = Casework.openLog(new Topology(List.of(), List.of(), 500), store);
    state.apply(
        0,
        CommandCodec.encode(
            List.of(
                new Command.Found(
                    "c0",
                    1,
                    Plan.ADAPTIVE,
                    SCRIPT.streams(),
                    SCRIPT.rules().stream().map(Rule::text).toList(),
                    0))));
    long nanos = 0;
    long slowest = 0;
    for (long count = 0; count < alerts; ) {
      List<Command> commands = new ArrayList<>();
      while (commands.size() < 500) {
        commands.add(alert(count++ / 5));
      }
      byte[] entry = CommandCodec.encode(commands);
      long start = System.nanoTime();
      state.apply(state.appliedIndex() + 1, entry);
      slowest = Math.max(slowest, System.nanoTime() - start);
      nanos += System.nanoTime() - start;
      if (count % (alerts / 5) == 0) {
        System.out.printf(
            "%,d alerts: %,.0f a second, slowest entry %d ms%n",
            count, alerts / 5 * 1e9 / nanos, slowest / 1_000_000);
        nanos = 0;
        slowest = 0;
      }
    }
    long start = System.nanoTime();
    LongStream.range(0, 200_000).forEach(i -> state.alertedEnds("busy", key()).higher(0));
    System.out.printf("alerted ends: %.1f us%n", (System.nanoTime() - start) / 2e8);
    RecordLog records = state.records();
    slowest = 0;
    for (int i = 0; i < 200; i++) {
      start = System.nanoTime();
      AlertFilter filter = new AlertFilter(null, key(), Time.MIN_TIME, Time.MAX_TIME, true);
      for (AlertPage page = records.read(filter, 0, 1000); page.next() < records.nextOffset(); ) {
        page = records.read(filter, page.next(), 1000);
      }
      slowest = Math.max(slowest, System.nanoTime() - start);
    }
    System.out.printf("slowest search by key: %.1f ms%n", slowest / 1e6);
    timeCaseSearches(state.extension(CaseHandler.class).rows());
    timeCounting("from the records", records);
    start = System.nanoTime();
    long blocks = 0;
    while (records.writeNextColumns()) {
      blocks++;
    }
    System.out.printf("columns: %.1f ms a block%n", (System.nanoTime() - start) / 1e6 / blocks);
    timeCounting("from their columns", records);
    Path snapshot = Files.createDirectories(Path.of(arguments[0], "snapshot"));
    start = System.nanoTime();
    store.saveSnapshot(snapshot);
    try (Stream<Path> files = Files.list(snapshot)) {
      System.out.printf(
          "snapshot: %d ms, %d MB%n",
          (System.nanoTime() - start) / 1_000_000,
          files.mapToLong(file -> file.toFile().length()).sum() >> 20);
    }
    store.close();
  }

  private static void timeCaseSearches(CaseRows rows) {
    long slowest = 0;
    for (int i = 0; i < 200; i++) {
      CaseSearch search =
          new CaseSearch(
              CaseSearch.ANY_STATUS,
              i % 5 == 4 ? Set.of(key()) : Set.of(),
              i % 2 == 0 ? "busy" : null,
              i % 3 == 0 ? "" : null,
              0);
      long start = System.nanoTime();
      search.page(rows, RANDOM.nextLong(rows.nextId()), 100);
      slowest = Math.max(slowest, System.nanoTime() - start);
    }
    System.out.printf("slowest page among %,d cases: %.1f ms%n", rows.nextId() - 1, slowest / 1e6);
    for (int run = 0; run < 3; run++) {
      long start = System.nanoTime();
      new CaseSearch(CaseSearch.ANY_STATUS, Set.of(), null, null, 0)
          .queue(rows, QueuePlace.TOP, 50);
      System.out.printf("the worst 50 of them: %d ms%n", (System.nanoTime() - start) / 1_000_000);
    }
  }

  private static void timeCounting(String how, RecordLog records) {
    for (int run = 0; run < 3; run++) {
      long start = System.nanoTime();
      records.count(AlertFilter.ALL);
      System.out.printf("counting %s: %d ms%n", how, (System.nanoTime() - start) / 1_000_000);
    }
  }

  private static String key() {
    return "+3859" + (100_000_000 + RANDOM.nextInt(30_000_000));
  }

  private static Command.Alert alert(long endMs) {
    String key = key();
    List<Command.Exhibit> evidence = new ArrayList<>();
    for (int back = 2; back >= 0; back--) {
      List<Value> values =
          List.of(
              new Value.Text(key),
              new Value.Text("+882" + RANDOM.nextInt(1_000_000_000)),
              new Value.Int(RANDOM.nextInt(2000)),
              new Value.Chance(RANDOM.nextInt(1000) / 1000.0));
      evidence.add(
          new Command.Exhibit(
              RANDOM.nextInt(),
              new Event(
                  endMs - back * RANDOM.nextInt(200_000), "s" + RANDOM.nextInt(400), values)));
    }
    return new Command.Alert(
        false,
        "busy",
        1,
        "calls",
        key,
        endMs,
        RANDOM.nextDouble(),
        endMs + 300,
        endMs + 500,
        List.of(),
        evidence);
  }
}
