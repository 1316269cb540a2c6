package dev.insitu.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.insitu.cli.client.Nodes;
import dev.insitu.cli.client.Target;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;

/** Kills {@code send --watch} at random, and each member of its site, while files are written. */
final class KilledWatcher {
  private static final List<String> MEMBERS = List.of("s1a", "s1b", "s1c");
  private static final int ROWS_IN_A_FILE = 30_000;
  private static final int KILLS_IN_A_FILE = 3;

  private final TestCluster cluster;
  private final Nodes site;
  private final Path in;
  private final Path rejects;
  private final Random random = new Random(1);
  private final List<String> good = new ArrayList<>();
  private final List<String> bad = new ArrayList<>();
  private final List<String> saved = new ArrayList<>();
  private long nextSeq;

  KilledWatcher(TestCluster cluster) throws IOException {
    this.cluster = cluster;
    this.site = new Target(Map.of("INSITU_DIR", cluster.folder().toString())).nodesOf("s1");
    this.in = Files.createDirectory(cluster.folder().resolve("watched"));
    this.rejects = Files.createDirectory(cluster.folder().resolve("rejects"));
  }

  void run() throws Exception {
    readOn();
    Process watcher = start();
    try {
      for (String member : MEMBERS) {
        String text = rows(member);
        byte[] bytes = member.equals("s1b") ? SendTest.gzip(text) : text.getBytes(UTF_8);
        for (int part = 1, from = 0; part <= KILLS_IN_A_FILE; part++) {
          int until = bytes.length * part / KILLS_IN_A_FILE;
          Files.write(in.resolve("calls"), Arrays.copyOfRange(bytes, from, until), CREATE, APPEND);
          from = until;
          awaitMoreSaved();
          if (part == 1) {
            cluster.processes().kill(member);
          }
          Thread.sleep(random.nextInt(60));
          watcher.destroyForcibly().waitFor();
          readOn();
          watcher = start();
        }
        Files.move(in.resolve("calls"), in.resolve("calls." + member));
        cluster.processes().start(member);
        cluster.processes().awaitReady(member);
      }
      TestCluster.await(() -> rejected().size() >= bad.size() && readOn() >= good.size());
    } finally {
      watcher.destroyForcibly().waitFor();
    }
    assertThat(readOn()).isEqualTo(good.size());
    assertThat(saved.stream().sorted().toList().equals(good.stream().sorted().toList())).isTrue();
    assertThat(rejected()).containsExactlyInAnyOrderElementsOf(bad);
  }

  private String rows(String file) {
    StringBuilder text = new StringBuilder("time,caller,callee,duration,premium,abroad\n");
    for (int n = 0; n < ROWS_IN_A_FILE; n++) {
      int flaw = random.nextInt(4_000);
      String caller = "watched-" + file + n;
      String row =
          "%d,%s,b,%s,0,0"
              .formatted(flaw == 0 ? 5 : System.currentTimeMillis(), caller, flaw == 1 ? "x" : "1");
      if (flaw < 2) {
        bad.add(row);
      } else {
        good.add(caller);
      }
      text.append(row).append('\n');
    }
    return text.toString();
  }

  private Process start() throws IOException {
    return sender(cluster.folder(), "s1", "--watch=" + in, "--rejects=" + rejects).start();
  }

  /** A {@code send} to the stream calls, in a process of its own with a small heap. */
  static ProcessBuilder sender(Path cluster, String site, String... arguments) {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx64m",
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path"),
                Insitu.class.getName(),
                "send",
                "--dir=" + cluster,
                "--site=" + site,
                "--stream=calls"));
    command.addAll(List.of(arguments));
    return new ProcessBuilder(command)
        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
        .redirectError(ProcessBuilder.Redirect.INHERIT);
  }

  /** Returns just after the site has saved a batch, so that the next is likely under way. */
  private void awaitMoreSaved() throws Exception {
    while (page(1).get("events").isEmpty()) {
      Thread.sleep(10);
    }
  }

  private JsonNode page(int limit) throws Exception {
    return site.get("/v1/streams/calls/events?limit=" + limit + "&from=" + nextSeq);
  }

  /** Returns how many of the files' rows the site has. */
  private int readOn() throws Exception {
    for (JsonNode page = page(5_000); !page.get("events").isEmpty(); page = page(5_000)) {
      page.findValuesAsText("caller").stream()
          .filter(it -> it.startsWith("watched-"))
          .forEach(saved::add);
      nextSeq = page.get("next").asLong();
    }
    return saved.size();
  }

  private List<String> rejected() throws IOException {
    List<String> rows = new ArrayList<>();
    try (Stream<Path> files = Files.list(rejects)) {
      for (Path file : files.filter(it -> it.toString().endsWith(".ndjson")).toList()) {
        new Run(0, Files.readString(file), "")
            .lines()
            .forEach(it -> rows.add(it.get("row").asText()));
      }
    }
    return rows;
  }
}
