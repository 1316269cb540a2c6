package dev.insitu.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.insitu.host.Folders;
import dev.insitu.lab.cluster.ClusterSpec;
import dev.insitu.lab.cluster.LocalCluster;
import dev.insitu.protocol.catalog.Plan;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Senders race each other with the same records, at a real site whose members keep failing. */
@Tag("slow")
class UniqueStreamTest {
  private static final String STREAM = "CREATE STREAM calls (id TEXT, n INT)";
  private static final List<String> MEMBERS = List.of("s0a", "s0b", "s0c");
  private static final int BATCH_ROWS = 20;

  @TempDir Path folder;
  private final AtomicInteger newest = new AtomicInteger();
  private volatile boolean isOver;

  @Test
  @Timeout(400)
  void eachRecordIsSavedOnceAndCountedInOneReceipt() throws Exception {
    Path rules = Files.writeString(folder.resolve("rules.sql"), STREAM);
    ClusterSpec shape = new ClusterSpec(1, rules, Plan.ADAPTIVE);
    ExecutorService threads = Executors.newCachedThreadPool();
    try (LocalCluster nodes = LocalCluster.up(folder.resolve("c"), shape, progress -> {})) {
      TestCluster cluster = new TestCluster(folder.resolve("c"), nodes);
      cluster.run("streams", "put", cluster.file("unique.sql", STREAM + " UNIQUE (id)"));
      assertThat(cluster.attempt("streams", "put", rules).err()).contains("UNIQUE (id) would be");
      List<Caller> callers = new ArrayList<>();
      for (int first = 0; first < MEMBERS.size(); first++) {
        callers.add(callerFrom(first, nodes));
      }
      Caller.await(() -> callers.get(0).get("/v1/streams/calls").contains("UNIQUE"));

      List<Future<Long>> counts =
          callers.stream().map(it -> threads.submit(() -> send(it))).toList();
      for (String member : MEMBERS) {
        int before = newest.get();
        Caller.await(() -> newest.get() > before + 50 * BATCH_ROWS);
        nodes.kill(member);
        if (member.equals("s0b")) {
          Folders.delete(folder.resolve("c/nodes/s0b/data"));
        }
        nodes.start(member);
        nodes.awaitReady(member);
      }
      isOver = true;
      long counted = 0;
      for (Future<Long> count : counts) {
        counted += count.get();
      }

      assertThat(callers.get(1).events())
          .map(event -> event.get("n").asInt())
          .hasSize((int) counted)
          .doesNotHaveDuplicates()
          .hasSize(newest.get());
      for (Caller caller : callers) {
        assertThat(save(caller, rows(0)).get("repeats").asInt()).isEqualTo(BATCH_ROWS);
        assertThatThrownBy(() -> save(caller, "id,n\nr0,1\n")).hasMessageContaining("409");
      }
    } finally {
      isOver = true;
      threads.shutdownNow();
    }
  }

  private static Caller callerFrom(int first, LocalCluster nodes) throws Exception {
    List<String> urls = new ArrayList<>();
    for (String member : MEMBERS) {
      urls.add(nodes.node(member).url());
    }
    Collections.rotate(urls, -first);
    return new Caller(nodes.token(), urls);
  }

  /** Each batch begins within the newest that any sender has had saved. */
  private long send(Caller caller) throws Exception {
    long count = 0;
    while (!isOver) {
      int from = Math.max(0, newest.get() - BATCH_ROWS / 4);
      JsonNode receipt = save(caller, rows(from));
      assertThat(receipt.get("count").asInt() + receipt.get("repeats").asInt())
          .isEqualTo(BATCH_ROWS);
      count += receipt.get("count").asInt();
      newest.accumulateAndGet(from + BATCH_ROWS, Math::max);
    }
    return count;
  }

  private static JsonNode save(Caller caller, String csv) throws Exception {
    return Caller.JSON.readTree(caller.save("text/csv", csv, UUID.randomUUID().toString()));
  }

  private static String rows(int from) {
    return IntStream.range(from, from + BATCH_ROWS)
        .mapToObj(n -> "r" + n + "," + n + "\n")
        .collect(Collectors.joining("", "id,n\n", ""));
  }
}
