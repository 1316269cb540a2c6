package dev.insitu.server.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.host.config.AddressBook;
import dev.insitu.host.config.Endpoints;
import dev.insitu.protocol.cluster.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class UrgentThreadsTest {
  @TempDir Path process;

  @Test
  void theLogsThreadsGoAheadAndThoseThatTheyHaveStartedDoNot() throws IOException {
    write(process, "java", 3);
    write(process.resolve("task/11"), "alert-log-7-1", 3);
    write(process.resolve("task/12"), "peer-codec-9-1", 3 - UrgentThreads.STEPS);
    write(process.resolve("task/13"), "shard-4-2", 3 - UrgentThreads.STEPS);
    write(process.resolve("task/14"), "C2 CompilerThre", 3);
    write(process.resolve("task/15"), "odd) name", 19);
    Files.createDirectories(process.resolve("task/16"));
    Map<Integer, Integer> set = new HashMap<>();

    assertThat(new UrgentThreads(process, (id, nice) -> set.put(id, nice) == null).scan()).isTrue();
    assertThat(set).isEqualTo(Map.of(11, 3 - UrgentThreads.STEPS, 13, 3));
    assertThat(new UrgentThreads(process, (id, nice) -> false).scan()).isFalse();
  }

  @Test
  void aCoordinatorThatSharesItsMachineWithASiteIsToldFromOneThatDoesNot() {
    Topology topology =
        new Topology(
            List.of(new Topology.Group("s0", List.of("s0a", "s0b"))),
            List.of(new Topology.Group("west", List.of("c0", "c1", "c2"))),
            Topology.DEFAULT_BEAT_MS);
    Map<String, String> hosts = Map.of("s0a", "a", "s0b", "b", "c0", "b", "c1", "c", "c2", "c");
    AddressBook addresses = node -> Endpoints.startingAt(hosts.get(node), 7400);

    assertThat(UrgentThreads.isBesideASite("c0", topology, addresses)).isTrue();
    assertThat(UrgentThreads.isBesideASite("c1", topology, addresses)).isFalse();
  }

  /** It lowers one, which needs no privilege. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void aPriorityIsSetForOneThreadAlone() throws Exception {
    Path own = Path.of("/proc/thread-self");
    String before = niceOf(own);
    FutureTask<String> lowered =
        new FutureTask<>(
            () -> {
              int id = Integer.parseInt(own.toRealPath().getFileName().toString());
              assertThat(UrgentThreads.linux().setNice(id, 19)).isTrue();
              return niceOf(own);
            });
    new Thread(lowered, "lowered").start();

    assertThat(lowered.get()).isEqualTo("19");
    assertThat(niceOf(own)).isEqualTo(before);
  }

  private static String niceOf(Path thread) throws IOException {
    return Files.readString(thread.resolve("stat")).replaceAll(".*\\) ", "").split(" ", -1)[16];
  }

  private static void write(Path folder, String name, int nice) throws IOException {
    Files.writeString(
        Files.createDirectories(folder).resolve("stat"),
        "9 (%s) S 1 9 9 0 -1 4194368 5 0 0 0 7 2 0 0 %d %d 90 0 1234%n"
            .formatted(name, 20 + nice, nice));
  }
}
