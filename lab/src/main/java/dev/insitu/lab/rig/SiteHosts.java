package dev.insitu.lab.rig;

import dev.insitu.lab.client.Crew;
import dev.insitu.lab.cluster.Daemon;
import dev.insitu.lab.cluster.JavaOptions;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Starts the {@link SiteHost} processes, and listens to them. */
final class SiteHosts implements AutoCloseable {
  private static final int CORES_PER_HOST = 4;
  private static final long EXIT_LIMIT_MS = 10_000;

  private final Map<Process, Path> logs = new LinkedHashMap<>();
  private volatile boolean closed;

  void start(Path folder, RigSpec spec, Cores cores, Crew crew, Consumer<SiteNews> listener)
      throws IOException {
    int hosts = Math.max(1, cores.sharedCount() / CORES_PER_HOST);
    int threads = Math.max(1, cores.sharedCount() / hosts);
    for (int host = 0; host < hosts; host++) {
      String name = "sites" + host;
      List<String> command = new ArrayList<>(cores.onShared());
      command.add(Daemon.JAVA);
      command.addAll(JavaOptions.OPTIMIZED);
      // Each site's links make two threads for each processor that they see.
      command.addAll(List.of("-XX:ActiveProcessorCount=1", "-XX:ParallelGCThreads=" + threads));
      command.addAll(List.of("-XX:MaxGCPauseMillis=80", "-XX:+UseTransparentHugePages"));
      command.add("-Xmx%dm".formatted(heapMb(spec.calls()) / hosts));
      command.add("-Xms%dm".formatted(heapMb(spec.calls()) / hosts / 2));
      spec.machines().siteOptions().forEach(it -> command.add(it.replace("{node}", name)));
      command.addAll(List.of("-cp", Daemon.CLASS_PATH, SiteHost.class.getName()));
      Stream.of(folder, host, hosts, threads).map(Object::toString).forEach(command::add);
      Path log = folder.resolve(name + ".log");
      Process process = new ProcessBuilder(command).redirectOutput(log.toFile()).start();
      logs.put(process, log);
      crew.start(() -> listen(process, log, listener));
    }
  }

  /** Each site has its newest pages, and each phone its claim and its part of the indexes. */
  private static long heapMb(RigSpec.Calls calls) {
    return 512 + 4L * calls.sites() + calls.phones() / (calls.carrier() == null ? 600 : 4_000);
  }

  private void listen(Process process, Path log, Consumer<SiteNews> listener) throws IOException {
    StringBuilder complaints = new StringBuilder();
    try (BufferedReader lines = process.errorReader(StandardCharsets.UTF_8)) {
      for (String line; (line = lines.readLine()) != null; ) {
        if (line.startsWith("{")) {
          listener.accept(SiteHost.JSON.readValue(line, SiteNews.class));
        } else {
          complaints.append(line).append('\n');
        }
      }
    }
    if (!closed) {
      throw new IOException(
          "some sites have stopped; " + complaints + new Daemon(log, process.pid()).lastWords());
    }
  }

  void play(Timetable timetable) throws IOException {
    for (Process process : logs.keySet()) {
      process.getOutputStream().write(SiteHost.JSON.writeValueAsBytes(timetable));
      process.getOutputStream().flush();
    }
  }

  List<Long> pids() {
    return logs.keySet().stream().map(Process::pid).toList();
  }

  /** Gives a profiler the time to write its file. */
  @Override
  public void close() {
    closed = true;
    logs.keySet().forEach(process -> process.toHandle().destroy());
    for (Process process : logs.keySet()) {
      process
          .onExit()
          .completeOnTimeout(process, EXIT_LIMIT_MS, TimeUnit.MILLISECONDS)
          .join()
          .destroyForcibly();
    }
  }
}
