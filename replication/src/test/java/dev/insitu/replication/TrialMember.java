package dev.insitu.replication;

import dev.insitu.host.config.Address;
import dev.insitu.host.config.TlsFiles;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/** One process of a {@link Trials} group. It answers each line of its input with one line. */
final class TrialMember {
  private static final int SMALL_ENTRY_BYTES = 100;

  private TrialMember() {}

  /** Takes the folder, the profile, its own name, then NAME=PORT for each member. */
  public static void main(String[] arguments) throws Exception {
    Path folder = Path.of(arguments[0]);
    String self = arguments[2];
    Map<String, Supplier<Address>> members = new HashMap<>();
    for (int i = 3; i < arguments.length; i++) {
      String[] member = arguments[i].split("=");
      members.put(member[0], () -> Address.loopback(Integer.parseInt(member[1])));
    }
    var tls =
        new TlsFiles(
            folder.resolve(self + ".pem"), folder.resolve(self + ".key"), folder.resolve("ca.pem"));
    var profile = LogSettings.Profile.valueOf(arguments[1]);
    var settings =
        new LogSettings(
            self, folder.resolve(self), members.get(self).get().resolve(), members, tls, profile);
    RaftLog log = RaftLog.open(settings, new Tape(), Executors.newSingleThreadExecutor());

    var input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
    for (String line; (line = input.readLine()) != null; ) {
      System.out.println(answer(log, line.split(" ")));
    }
    System.exit(0);
  }

  private static Object answer(RaftLog log, String[] command) throws InterruptedException {
    return switch (command[0]) {
      case "leader" -> log.isCaughtUp() ? log.leader().orElse("") : "";
      case "term" -> log.term();
      case "write" -> write(log);
      case "load" -> load(log, Integer.parseInt(command[1]), Integer.parseInt(command[2]));
      case "burst" -> burst(log, Integer.parseInt(command[1]));
      default -> throw new IllegalArgumentException(command[0]);
    };
  }

  /** Tries until acknowledged, and tells when that was on the clock that all processes share. */
  private static long write(RaftLog log) throws InterruptedException {
    while (true) {
      try {
        log.append(new byte[SMALL_ENTRY_BYTES]).join();
        return System.nanoTime();
      } catch (CompletionException refused) {
        Thread.sleep(1);
      }
    }
  }

  /** Appends for ten seconds, one entry every so many microseconds, with at most 8 in flight. */
  private static String burst(ReplicatedLog log, int everyMicros) throws InterruptedException {
    Semaphore inFlight = new Semaphore(8);
    Queue<Long> tookNanos = new ConcurrentLinkedQueue<>();
    long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(10);
    for (long due = System.nanoTime(); System.nanoTime() < endNanos; due += everyMicros * 1000L) {
      LockSupport.parkNanos(due - System.nanoTime());
      inFlight.acquire();
      long sentNanos = System.nanoTime();
      byte[] entry = new byte[14_000];
      entry[0] = 'e';
      log.appendAsLeader(entry)
          .thenRun(() -> tookNanos.add(System.nanoTime() - sentNanos))
          .whenComplete((done, failure) -> inFlight.release());
    }
    List<Long> sorted = tookNanos.stream().sorted().toList();
    return "%d entries a second, p99 %.1f ms"
        .formatted(sorted.size() / 10, sorted.get(sorted.size() * 99 / 100) / 1e6);
  }

  private static String load(RaftLog log, int everyMs, int bytes) {
    Executors.newSingleThreadScheduledExecutor()
        .scheduleAtFixedRate(
            () -> log.appendAsLeader(new byte[bytes]), 0, everyMs, TimeUnit.MILLISECONDS);
    return "";
  }
}
