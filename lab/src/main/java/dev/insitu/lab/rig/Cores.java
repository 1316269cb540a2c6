package dev.insitu.lab.rig;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Divides the cores that this process may use. The active location has the last few to itself, and
 * all else shares the rest. It needs Linux and {@code taskset}.
 */
final class Cores {
  private final List<Integer> all;
  private final List<Integer> shared;
  private final List<Integer> reserved;

  Cores(int forCoordinators) throws IOException {
    all = allowed();
    if (forCoordinators >= all.size()) {
      throw new IllegalArgumentException(
          "the coordinators can't have %d of %d cores, as the sites need some"
              .formatted(forCoordinators, all.size()));
    }
    shared = all.subList(0, all.size() - forCoordinators);
    reserved = all.subList(shared.size(), all.size());
  }

  /** The kernel writes them like 0-3,8. */
  private static List<Integer> allowed() throws IOException {
    String label = "Cpus_allowed_list:";
    return Files.readAllLines(Path.of("/proc/self/status")).stream()
        .filter(line -> line.startsWith(label))
        .flatMap(line -> Stream.of(line.substring(label.length()).strip().split(",")))
        .map(range -> Stream.of(range.split("-")).mapToInt(Integer::parseInt).summaryStatistics())
        .flatMap(range -> IntStream.rangeClosed(range.getMin(), range.getMax()).boxed())
        .toList();
  }

  enum Share {
    ALL,
    SHARED,
    RESERVED,
    HALF_OF_RESERVED
  }

  int sharedCount() {
    return shared.size();
  }

  /** The start of a command that runs on the shared cores. */
  List<String> onShared() {
    return List.of("taskset", "-c", listOf(Share.SHARED));
  }

  /** Leaves out the JIT compilers, whose work does not shrink with the number of phones. */
  void confine(long pid, Share share) throws IOException, InterruptedException {
    taskset("-apc", listOf(share), Long.toString(pid));
    File[] threads = new File("/proc/" + pid + "/task").listFiles();
    for (File thread : threads == null ? new File[0] : threads) {
      if (nameOf(thread.toPath()).contains("Compiler")) {
        taskset("-pc", listOf(Share.SHARED), thread.getName());
      }
    }
  }

  private static String nameOf(Path thread) {
    try {
      return Files.readString(thread.resolve("comm"));
    } catch (IOException ended) {
      return "";
    }
  }

  /** It fails for a thread that has just ended, which does no harm. */
  private static void taskset(String flags, String cores, String id)
      throws IOException, InterruptedException {
    new ProcessBuilder("taskset", flags, cores, id)
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
        .start()
        .waitFor();
  }

  private String listOf(Share share) {
    List<Integer> cores =
        switch (share) {
          case ALL -> all;
          case SHARED -> shared;
          case RESERVED -> reserved;
          case HALF_OF_RESERVED -> reserved.subList(0, reserved.size() / 2);
        };
    return cores.stream().map(Object::toString).collect(Collectors.joining(","));
  }
}
