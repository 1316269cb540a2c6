package dev.insitu.replication;

import dev.insitu.replication.LogSettings.Profile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;

/**
 * Takes the figures in journal/replication-library.md from real processes with mutual TLS. It is
 * not a test. Arguments: EMPTY_FOLDER LOCAL|WIDE MEMBERS ROUND_TRIP_MS
 * KILL|STOP|bytes|steady|speed.
 */
final class Trials {
  private static final int TRIALS = 20;
  private static final int TCP_IP_HEADER_BYTES = 52;

  private final Path folder;
  private final Profile profile;
  private final Group group;
  private final Map<String, Process> processes = new HashMap<>();
  private boolean loaded;

  private Trials(Path folder, Profile profile, int size, int roundTripMs) throws IOException {
    this.folder = Files.createDirectories(folder);
    this.profile = profile;
    this.group = new Group(folder, size, profile, roundTripMs);
  }

  public static void main(String[] arguments) throws Exception {
    Trials trials =
        new Trials(
            Path.of(arguments[0]),
            Profile.valueOf(arguments[1]),
            Integer.parseInt(arguments[2]),
            Integer.parseInt(arguments[3]));
    try {
      trials.run(arguments[4]);
    } finally {
      trials.processes.values().forEach(Process::destroyForcibly);
    }
  }

  private void run(String experiment) throws Exception {
    for (String name : group.names) {
      start(name);
    }
    settledLeader();
    switch (experiment) {
      case "bytes" -> countBytes();
      case "speed" -> measureSpeed();
      case "steady" -> countElections();
      default -> failOver(experiment);
    }
  }

  /** From the signal until every survivor has had an entry of its own acknowledged. */
  private void failOver(String signal) throws Exception {
    load();
    long firstTerm = term();
    Random random = new Random(1);
    List<Long> gapsMs = new ArrayList<>();
    for (int trial = 0; trial < TRIALS; trial++) {
      String leader = settledLeader();
      Thread.sleep(1000 + random.nextInt(1000));
      signal(signal, leader);
      long signalledNanos = System.nanoTime();
      long lastNanos = 0;
      for (String survivor : group.except(leader)) {
        tell(survivor, "write");
      }
      for (String survivor : group.except(leader)) {
        lastNanos = Math.max(lastNanos, Long.parseLong(hear(survivor)));
      }
      gapsMs.add(TimeUnit.NANOSECONDS.toMillis(lastNanos - signalledNanos));
      if (signal.equals("KILL")) {
        start(leader);
      } else {
        signal("CONT", leader);
      }
    }
    settledLeader();
    Collections.sort(gapsMs);
    System.out.printf("%s ms, %d terms%n", gapsMs, term() - firstTerm);
  }

  /** Entries of 14 kB hold about 1,000 events each. The first pass warms the compiler up. */
  private void measureSpeed() throws Exception {
    for (String pass : List.of("burst 0", "burst 0", "burst 2500", "burst 10000")) {
      String leader = settledLeader();
      long cpuBeforeMs = cpuMs();
      String result = ask(leader, pass);
      System.out.printf(
          "%s: %s, %d%% of a core in all, leader %s%n",
          pass, result, (cpuMs() - cpuBeforeMs) / 100, resident(leader));
    }
  }

  private long cpuMs() {
    return processes.values().stream()
        .mapToLong(process -> process.info().totalCpuDuration().orElseThrow().toMillis())
        .sum();
  }

  private String resident(String name) throws IOException {
    return Files.readAllLines(Path.of("/proc/" + processes.get(name).pid() + "/status")).stream()
        .filter(line -> line.startsWith("VmRSS"))
        .findAny()
        .orElseThrow()
        .replaceAll("\\s+", " ");
  }

  private void countElections() throws Exception {
    load();
    long firstTerm = term();
    Thread.sleep(60_000);
    System.out.printf("%d elections in a minute%n", term() - firstTerm);
  }

  private void countBytes() throws Exception {
    String leader = settledLeader();
    Thread.sleep(2000);
    measure("idle", null);
    measure("one entry of 100 bytes a second from the leader", leader);
    measure("the same from a follower", group.except(leader).get(0));
  }

  private void measure(String what, String writer) throws Exception {
    group.relays.values().forEach(relay -> relay.bytes.set(0));
    group.relays.values().forEach(relay -> relay.sends.set(0));
    long wireBefore = loopbackPackets();
    long startNanos = System.nanoTime();
    for (int second = 1; second <= TRIALS; second++) {
      if (writer != null) {
        ask(writer, "write");
      }
      TimeUnit.NANOSECONDS.sleep(startNanos + TimeUnit.SECONDS.toNanos(second) - System.nanoTime());
    }
    double share = TRIALS * (group.names.size() - 1.0);
    double bytes = group.relays.values().stream().mapToLong(r -> r.bytes.get()).sum() / share;
    double sends = group.relays.values().stream().mapToLong(r -> r.sends.get()).sum() / share;
    // Each packet crosses loopback twice, before the relay and after it.
    double packets = (loopbackPackets() - wireBefore) / 2.0 / share;
    System.out.printf(
        "%s, a second and follower: %.0f TLS bytes in %.1f sends, %.0f bytes in %.1f packets%n",
        what, bytes, sends, bytes + packets * TCP_IP_HEADER_BYTES, packets);
  }

  /** Counts all of loopback, so it needs a quiet machine or a network namespace. */
  private static long loopbackPackets() throws IOException {
    return Files.readAllLines(Path.of("/proc/self/net/dev")).stream()
        .filter(line -> line.trim().startsWith("lo:"))
        .mapToLong(line -> Long.parseLong(line.trim().split("\\s+")[2]))
        .sum();
  }

  private void load() throws IOException {
    loaded = true;
    for (String name : group.names) {
      load(name);
    }
  }

  private void load(String name) throws IOException {
    ask(name, profile == Profile.LOCAL ? "load 10 2000" : "load 300 100");
  }

  private String settledLeader() throws Exception {
    List<String> views = new ArrayList<>();
    Group.await(
        "all to agree on a leader",
        () -> {
          views.clear();
          for (String name : group.names) {
            views.add(ask(name, "leader"));
          }
          return !views.contains("") && views.stream().distinct().count() == 1;
        });
    return views.get(0);
  }

  private long term() throws IOException {
    return Long.parseLong(ask("m0", "term"));
  }

  private void start(String name) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(ProcessHandle.current().info().command().orElseThrow());
    command.addAll(
        List.of("-Xmx256m", "-XX:+UseSerialGC", "-cp", System.getProperty("java.class.path")));
    command.addAll(List.of(TrialMember.class.getName(), folder.toString(), profile.name(), name));
    group.settings(name).members().forEach((peer, at) -> command.add(peer + "=" + at.get().port()));
    processes.put(
        name, new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start());
    if (loaded) {
      load(name);
    }
  }

  private void signal(String signal, String name) throws Exception {
    String kill = "kill -" + signal + " " + processes.get(name).pid();
    new ProcessBuilder("sh", "-c", kill).start().waitFor();
  }

  private String ask(String name, String command) throws IOException {
    tell(name, command);
    return hear(name);
  }

  private void tell(String name, String command) throws IOException {
    processes.get(name).outputWriter().append(command).append('\n').flush();
  }

  private String hear(String name) throws IOException {
    return processes.get(name).inputReader().readLine();
  }
}
