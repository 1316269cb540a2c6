package dev.insitu.lab.field;

import dev.insitu.lab.client.Metrics;
import dev.insitu.lab.cluster.LocalNode;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongBiFunction;

/**
 * Reads what a machine, and the threads of its nodes, have spent their time on.
 *
 * @param rise how much a named total has grown since it was last given
 */
record TimeMeter(ToLongBiFunction<String, Long> rise) {
  /** The columns of {@code /proc/stat}, as the report groups them. */
  private static final List<String> STATES =
      List.of("computing", "computing", "kernel", "idle", "disk", "network", "network", "stolen");

  void readMachine(String host, Times times) throws IOException {
    String[] words = Files.readAllLines(Path.of("/proc/stat")).get(0).split("\\s+");
    for (int i = 0; i < STATES.size(); i++) {
      long ticks = rise.applyAsLong("state " + i, Long.parseLong(words[i + 1]));
      Times.count(times.machines(), host, STATES.get(i), ticks);
    }
  }

  void readNode(LocalNode node, long pid, Metrics metrics, Times times) {
    for (Map.Entry<String, Map<Long, Long>> phase : metrics.phaseBuckets().entrySet()) {
      phase
          .getValue()
          .forEach(
              (boundMs, total) -> {
                long more = rise.applyAsLong(pid + phase.getKey() + boundMs, total);
                Times.count(times.phases(), phase.getKey(), boundMs, more);
              });
    }
    metrics
        .lastReportsByMember()
        .forEach(
            (member, total) -> {
              long more = rise.applyAsLong(pid + " last " + member, total);
              if (more > 0) {
                times.lastReports().merge(member, more, Long::sum);
              }
            });
    String site = node.site();
    if (site != null) {
      metrics
          .refusedBatchesByReason()
          .forEach(
              (reason, total) ->
                  Times.count(
                      times.refusals(),
                      site,
                      reason,
                      rise.applyAsLong(pid + " refused " + reason, total)));
    }
    readThreads(pid, roleOf(node, metrics), times);
  }

  private static String roleOf(LocalNode node, Metrics metrics) {
    if (node.site() != null) {
      return "members";
    }
    return metrics.isActiveCoordinator() ? "active" : metrics.isStandby() ? "standby" : "others";
  }

  private void readThreads(long pid, String role, Times times) {
    try (DirectoryStream<Path> all = Files.newDirectoryStream(Path.of("/proc/" + pid, "task"))) {
      for (Path thread : all) {
        String kind = Files.readAllLines(thread.resolve("comm")).get(0).replaceAll("[-#\\d]+$", "");
        String[] nanos = Files.readAllLines(thread.resolve("schedstat")).get(0).split(" ");
        long ranUs = rise.applyAsLong(thread + " ran", Long.parseLong(nanos[0]) / 1000);
        long queuedUs = rise.applyAsLong(thread + " queued", Long.parseLong(nanos[1]) / 1000);
        Times.count(times.threads(), role, kind, ranUs);
        Times.count(times.queues(), role, kind, queuedUs);
      }
    } catch (IOException justEnded) {
      // The threads that are left are caught up with at the next reading.
    }
  }
}
