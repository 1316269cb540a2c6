package dev.insitu.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A folder of files, a model of a site, and {@code send} between them. */
@Timeout(200)
abstract class SendFixture {
  static final String HEADER = "time,note,n\n";
  static final int NEVER_SECONDS = 3600;

  @TempDir Path folder;
  Path in;
  Path rejects;
  ModelSite site;

  /** The standard output of the last follower that has ended. */
  volatile String said = "";

  private Thread watcher = new Thread();
  private volatile String lastWords = "";
  private int probes;

  @BeforeEach
  void start() throws IOException {
    site = new ModelSite(folder);
    in = Files.createDirectory(folder.resolve("in"));
    rejects = folder.resolve("rejects");
  }

  @AfterEach
  void stop() throws InterruptedException {
    stopWatching();
    site.close();
  }

  void watch(int settleSeconds, Object... options) throws InterruptedException {
    stopWatching();
    List<Object> arguments = new ArrayList<>(List.of(options));
    arguments.addAll(List.of("--watch", in, "--rejects", rejects, "--settle", settleSeconds));
    watcher =
        new Thread(
            () -> {
              Run run = site.send(arguments.toArray());
              said = run.out();
              lastWords = run.err();
            });
    watcher.start();
  }

  void stopWatching() throws InterruptedException {
    watcher.interrupt();
    watcher.join();
  }

  /** Once a newer file is read, the older ones have had their turn. */
  void awaitRound() throws Exception {
    int probe = --probes;
    append("probe" + probe, HEADER + ",," + probe + "\n");
    TestCluster.await(() -> site.numbers().contains(probe) || !watcher.isAlive());
    assertThat(site.numbers()).as(lastWords).contains(probe);
  }

  void assertSaved(int count) throws Exception {
    TestCluster.await(() -> site.numbers().contains(count - 1));
    awaitRound();
    assertThat(site.numbers().stream().filter(n -> n >= 0).sorted().toList())
        .isEqualTo(upTo(count));
  }

  static List<Integer> upTo(int count) {
    return IntStream.range(0, count).boxed().toList();
  }

  String rows(int from, int until) {
    return IntStream.range(from, until)
        .mapToObj(n -> site.nowMs + ",," + n + "\n")
        .collect(Collectors.joining());
  }

  Path append(String name, String text) throws IOException {
    return append(name, text.getBytes(UTF_8));
  }

  Path append(String name, byte[] bytes) throws IOException {
    return Files.write(in.resolve(name), bytes, CREATE, APPEND);
  }

  List<JsonNode> rejected(String name) throws IOException {
    return new Run(0, Files.readString(rejects.resolve(name + ".rejects.ndjson")), "").lines();
  }

  static byte[] gzip(String text) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (GZIPOutputStream out = new GZIPOutputStream(bytes)) {
      out.write(text.getBytes(UTF_8));
    }
    return bytes.toByteArray();
  }
}
