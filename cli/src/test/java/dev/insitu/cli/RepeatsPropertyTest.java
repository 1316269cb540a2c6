package dev.insitu.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.insitu.cli.client.Nodes;
import dev.insitu.cli.client.Target;
import dev.insitu.host.Folders;
import dev.insitu.lab.cluster.ClusterSpec;
import dev.insitu.lab.cluster.LocalCluster;
import dev.insitu.protocol.catalog.Plan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A follower and a plain {@code send} bring overlapping, mended, joined and piped exports to a real
 * site, while they and its leader are killed. Each row is saved as often as it stands below any one
 * header, and each bad one is set aside.
 */
@Tag("slow")
class RepeatsPropertyTest {
  private static final String HEADER = "time,n,left_out\n";
  private static final List<String> MEMBERS = List.of("s0a", "s0b", "s0c");
  private static final int ROUNDS = 4;
  private static final int ROWS_IN_A_ROUND = 12_000;

  @TempDir Path folder;

  /** By source and row. */
  private final Map<String, Map<Integer, Integer>> due = new HashMap<>();

  private final Set<String> bad = new HashSet<>();
  private final Map<Integer, Integer> saved = new HashMap<>();
  private final List<Process> senders = new ArrayList<>();
  private final long startMs = System.currentTimeMillis();
  private long nextSeq;

  static IntStream seeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("repeats.seeds", 1));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  @Timeout(400)
  void whatIsSavedIsWhatTheRuleSays(int seed) throws Exception {
    Path rules = Files.writeString(folder.resolve("rules.sql"), "CREATE STREAM calls (n INT);");
    ClusterSpec shape = new ClusterSpec(1, rules, Plan.ADAPTIVE);
    try (LocalCluster cluster = LocalCluster.up(folder.resolve("c"), shape, progress -> {})) {
      Nodes site = new Target(Map.of("INSITU_DIR", folder.resolve("c").toString())).nodesOf("s0");
      play(new Random(seed), cluster, site);

      Map<Integer, Integer> all = new HashMap<>();
      due.values().forEach(rows -> rows.forEach((n, count) -> all.merge(n, count, Integer::sum)));
      TestCluster.await(() -> readOn(site) >= sumOf(all) && setAside().containsAll(bad));
      assertThat(all.entrySet())
          .filteredOn(it -> !it.getValue().equals(saved.get(it.getKey())))
          .isEmpty();
      assertThat(readOn(site)).isEqualTo(sumOf(all));
      assertThat(setAside()).isEqualTo(bad);
    } finally {
      senders.forEach(Process::destroyForcibly);
    }
  }

  private void play(Random random, LocalCluster cluster, Nodes site) throws Exception {
    Path in = Files.createDirectory(folder.resolve("in"));
    Process follower = follow(in);
    for (int round = 0; round < ROUNDS; round++) {
      String source = round == ROUNDS - 1 ? "other" : "";
      Path file = export(random, round, source);
      boolean isPiped = round % 2 == 1;
      long before = readOn(site);
      Process byHand = send(file, source, isPiped);
      Files.move(
          export(random, round, ""), in.resolve(round + ".csv"), StandardCopyOption.ATOMIC_MOVE);
      while (readOn(site) == before && byHand.isAlive()) {
        Thread.sleep(10);
      }
      String leader = leaderOf(cluster);
      cluster.kill(leader);
      Thread.sleep(random.nextInt(1_500));
      byHand.destroyForcibly().waitFor();
      Thread.sleep(random.nextInt(500));
      follower.destroyForcibly().waitFor();
      follower = follow(in);
      cluster.start(leader);
      cluster.awaitReady(leader);
      Process again = send(file, source, isPiped);
      assertThat(again.waitFor(2, TimeUnit.MINUTES)).isTrue();
      assertThat(again.exitValue()).isIn(0, Failures.FOUND_WANTING);
    }
    Files.move(write(HEADER + rowOf(0).replace(",0,", ",last,") + "\n"), in.resolve("last.csv"));
    bad.add(rowOf(0).replace(",0,", ",last,"));
  }

  /** A row that is spoilt in one export is mostly whole in another. */
  private Path export(Random random, int round, String source) throws IOException {
    StringBuilder text = new StringBuilder();
    for (int parts = 1 + random.nextInt(3); parts > 0; parts--) {
      int first = round * ROWS_IN_A_ROUND / 2 + random.nextInt(ROWS_IN_A_ROUND / 2);
      List<String> rows = new ArrayList<>();
      for (int n = first; n < first + ROWS_IN_A_ROUND; n++) {
        int luck = random.nextInt(2_000);
        if (luck < 2) {
          rows.add(luck == 0 ? rowOf(n).replace(",a", "?,a") : "5," + n + ",a");
          bad.add(rows.get(rows.size() - 1));
        } else {
          int copies = luck < 100 ? 2 + luck % 3 : 1;
          rows.addAll(Collections.nCopies(copies, rowOf(n)));
          due.computeIfAbsent(source, it -> new HashMap<>()).merge(n, copies, Math::max);
        }
      }
      if (random.nextBoolean()) {
        Collections.shuffle(rows, random);
      }
      text.append(HEADER).append(String.join("\n", rows)).append('\n');
    }
    Path file = write(text.toString());
    return random.nextInt(3) == 0 ? Files.write(file, SendFixture.gzip(text.toString())) : file;
  }

  private String rowOf(int n) {
    return (startMs - n / 10) + "," + n + ",a";
  }

  private Path write(String text) throws IOException {
    return Files.write(Files.createTempFile(folder, "export", ""), text.getBytes(UTF_8));
  }

  private Process follow(Path in) throws IOException {
    return start(sender("--watch=" + in, "--rejects=" + folder.resolve("followed")));
  }

  private Process send(Path file, String source, boolean isPiped) throws IOException {
    return start(
        sender(
                "--source=" + source,
                "--rejects=" + folder.resolve("by-hand"),
                isPiped ? "-" : file.toString())
            .redirectInput(file.toFile()));
  }

  private ProcessBuilder sender(String... arguments) {
    return KilledWatcher.sender(folder.resolve("c"), "s0", arguments)
        .redirectError(ProcessBuilder.Redirect.DISCARD);
  }

  private Process start(ProcessBuilder sender) throws IOException {
    senders.add(sender.start());
    return senders.get(senders.size() - 1);
  }

  private static String leaderOf(LocalCluster cluster) throws Exception {
    while (true) {
      for (String member : MEMBERS) {
        Nodes node = new Nodes(List.of(cluster.node(member).url()), cluster.token(), null);
        if (String.join("", node.textFromEach("/metrics")).contains("\ninsitu_site_leading 1")) {
          return member;
        }
      }
    }
  }

  /** Returns how many events the site has. */
  private long readOn(Nodes site) throws Exception {
    while (true) {
      JsonNode page = site.get("/v1/streams/calls/events?limit=5000&from=" + nextSeq);
      if (page.get("events").isEmpty()) {
        return sumOf(saved);
      }
      page.get("events").forEach(event -> saved.merge(event.get("n").asInt(), 1, Integer::sum));
      nextSeq = page.get("next").asLong();
    }
  }

  private static long sumOf(Map<Integer, Integer> counts) {
    return counts.values().stream().mapToLong(count -> count).sum();
  }

  private Set<String> setAside() throws IOException {
    Set<String> rows = new HashSet<>();
    for (String sender : List.of("followed", "by-hand")) {
      for (Path file : Folders.list(folder.resolve(sender))) {
        if (file.toString().endsWith(".ndjson")) {
          for (JsonNode reject : new Run(0, Files.readString(file), "").lines()) {
            assertThat(reject.get("reason").asText()).containsAnyOf("too old", "whole number");
            rows.add(reject.get("row").asText());
          }
        }
      }
    }
    return rows;
  }
}
