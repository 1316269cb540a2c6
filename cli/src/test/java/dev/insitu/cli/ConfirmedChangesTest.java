package dev.insitu.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import com.fasterxml.jackson.databind.JsonNode;
import dev.insitu.cli.client.Nodes;
import dev.insitu.protocol.clock.Time;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** No confirmed change is undone, on real processes and through the real commands. */
@Tag("slow")
@Timeout(400)
class ConfirmedChangesTest {
  @TempDir static Path root;
  private static TestCluster cluster;
  private static RecordingProxy proxy;

  @BeforeAll
  static void start() throws IOException {
    String rules = "CREATE STREAM calls (caller TEXT); CREATE LIST edited;" + rule(0);
    cluster = TestCluster.up(root, 1, rules);
    proxy = new RecordingProxy(urlOf("c0"));
    Files.writeString(root.resolve("token"), cluster.processes().token());
  }

  @AfterAll
  static void stop() throws IOException {
    proxy.close();
    cluster.processes().close();
  }

  @Test
  void aListAndARuleCanComeFromAPipe() throws Exception {
    assertThat(fromPipe("+1\n+2\n", "lists", "put", "piped")).isZero();
    assertThat(entries("piped")).isEqualTo("+1 +2");
    assertThat(fromPipe(rule(0).replace("RULE busy", "RULE piped"), "rules", "put", "--no-wait"))
        .isZero();
  }

  @Test
  void anEmptyBodyEmptiesAListOnlyIfTheCallSaysSo() throws Exception {
    assertThat(call("PUT", "/v1/lists/full", "")).isEqualTo(200);
    cluster.run("lists", "add", "full", "+1");

    assertThat(call("PUT", "/v1/lists/full", "\n")).isEqualTo(400);
    assertThat(entries("full")).isEqualTo("+1");
    cluster.run("lists", "put", "--empty", "full", cluster.file("empty.txt", ""));
    assertThat(entries("full")).isEmpty();
  }

  @Test
  void theRepeatOfAStreamsPutIsConfirmedAfterALaterColumn() throws Exception {
    String narrow = "CREATE STREAM visits (guest TEXT)";
    String[] first = coordinators().headersOfNewChange();
    coordinators().call("PUT", "/v1/streams/visits", narrow, first);
    coordinators().change("PUT", "/v1/streams/visits", narrow.replace(")", ", room INT NULL)"));

    assertThat(coordinators().call("PUT", "/v1/streams/visits", narrow, first).toString())
        .contains("room");
  }

  @Test
  void anUploadThatArrivesLateKeepsLaterEditsAndYieldsToALaterUpload() throws Exception {
    cluster.run("lists", "put", "slow", cluster.file("first.txt", "again\nold\nremoved"));
    Thread.sleep(2 * Time.CLOCKS_DIFFER_MS);
    String[] early = coordinators().headersOfNewChange();
    String[] alsoEarly = coordinators().headersOfNewChange();
    Thread.sleep(3 * Time.CLOCKS_DIFFER_MS);
    cluster.run("lists", "add", "slow", "added", "again");
    cluster.run("lists", "remove", "slow", "removed");

    assertThat(call("PUT", "/v1/lists/slow", "removed\nuploaded", early)).isEqualTo(200);
    assertThat(entries("slow")).isEqualTo("added again uploaded");
    TestCluster.await(() -> entriesAtSite("slow").equals("added again uploaded"));
    assertThat(entriesAtSite("slow")).isEqualTo("added again uploaded");

    cluster.run("lists", "put", "slow", cluster.file("last.txt", "last"));
    assertThat(call("PUT", "/v1/lists/slow", "stale", alsoEarly)).isEqualTo(409);
    assertThat(call("PUT", "/v1/lists/slow", "removed\nuploaded", early)).isEqualTo(200);
    assertThat(entries("slow")).isEqualTo("last");
  }

  @Test
  void anUploadKeepsAnEditThatCameJustAfterItWasAskedFor() throws Exception {
    cluster.run("lists", "put", "close", cluster.file("close.txt", "old"));
    cluster.run("lists", "add", "close", "earlier");
    Nodes editor = coordinators();
    try (RecordingProxy slow = new RecordingProxy(urlOf("c0"))) {
      slow.beforeChanges(
          () ->
              assertThatNoException()
                  .isThrownBy(() -> editor.call("PUT", "/v1/lists/close/later", "")));
      Run put =
          Run.insitu(
              "lists",
              "put",
              "close",
              cluster.file("close.txt", "new"),
              "--url=" + slow.url(),
              "--token-file=" + root.resolve("token"));
      assertThat(put.exitCode()).isZero();
    }

    assertThat(entries("close")).isEqualTo("later new");
  }

  @Test
  void listingAKeyFromItsCaseKeepsTheEntrysReason() throws Exception {
    cluster.run("lists", "put", "reasoned", cluster.file("reasoned.txt", "old"));
    cluster.run("lists", "add", "reasoned", "+77", "--reason", "stolen");
    JsonNode id = coordinators().change("POST", "/v1/cases", "{\"key\": \"+77\"}").get("id");

    for (int listing = 0; listing < 2; listing++) {
      coordinators().change("PUT", "/v1/cases/" + id + "/lists/reasoned", "");
      assertThat(coordinators().get("/v1/lists/reasoned/+77").get("reason").asText())
          .isEqualTo("stolen; case " + id);
    }
  }

  @Test
  void twoTriesOfOneUploadAtOnceMakeOneVersion() throws Exception {
    String file =
        IntStream.range(0, 300_000)
            .mapToObj(i -> "+" + i * 7919L)
            .collect(Collectors.joining("\n"));
    String[] headers = coordinators().headersOfNewChange();
    FutureTask<Integer> other =
        new FutureTask<>(() -> call("PUT", "/v1/lists/twice", file, headers));
    new Thread(other).start();

    assertThat(List.of(call("PUT", "/v1/lists/twice", file, headers), other.get()))
        .containsOnly(200);
    assertThat(read("lists", "show", "twice", "--json"))
        .contains("\"name\":\"twice\",\"version\":1,", "\"size\":300000");
  }

  @Test
  void anEditJustAfterAnUploadHasBegunStaysOnTopOfIt() throws Exception {
    cluster.run("lists", "put", "begun", cluster.file("begun.txt", "old"));
    Nodes editor = coordinators();
    URI node = URI.create(urlOf("c2"));
    try (Socket upload = new Socket(node.getHost(), node.getPort())) {
      String head =
          "PUT /v1/lists/begun HTTP/1.1\r\nHost: c2\r\nAuthorization: Bearer %s\r\nExpect: 100-continue\r\nContent-Length: 3\r\n\r\n"
              .formatted(cluster.processes().token());
      upload.getOutputStream().write(head.getBytes(UTF_8));
      BufferedReader answer =
          new BufferedReader(new InputStreamReader(upload.getInputStream(), UTF_8));
      assertThat(answer.readLine()).contains("100");

      editor.call("PUT", "/v1/lists/begun/added", "");
      upload.getOutputStream().write("new".getBytes(UTF_8));

      assertThat(answer.lines().filter(line -> line.startsWith("HTTP")).findFirst())
          .hasValue("HTTP/1.1 200 OK");
    }
    assertThat(entries("begun")).isEqualTo("added new");
  }

  /** One user, who alone changes one thing, and so knows what it must be at any time. */
  private record User(IntFunction<List<Object>> command, IntConsumer assertShows) {
    /** Returns the last step that was confirmed. */
    int workUntil(AtomicBoolean done) throws Exception {
      for (int step = 0; ; step++) {
        confirm(command.apply(step).toArray());
        assertShows.accept(step);
        Thread.sleep(300);
        assertShows.accept(step);
        if (done.get() && step >= 3) {
          return step;
        }
      }
    }
  }

  @Test
  void concurrentChangesOutlastPausesAndKillsOfCoordinators() throws Exception {
    List<User> users = users(cluster.run("cases", "open", "k", "--json").json().get("id").asLong());
    AtomicBoolean done = new AtomicBoolean();
    ExecutorService threads = Executors.newCachedThreadPool();
    try {
      List<Future<Integer>> lastSteps =
          users.stream().map(user -> threads.submit(() -> user.workUntil(done))).toList();
      for (String killed : List.of("c1", "c0")) {
        // The commands try c0 first, and give up on it after 8 s.
        Thread.sleep(3_000);
        cluster.processes().pause("c0");
        Thread.sleep(20_000);
        cluster.processes().resume("c0");
        Thread.sleep(5_000);
        cluster.processes().kill(killed);
        cluster.processes().start(killed);
        cluster.processes().awaitReady(killed);
      }
      done.set(true);
      for (int i = 0; i < users.size(); i++) {
        users.get(i).assertShows().accept(lastSteps.get(i).get());
      }
      assertThat(proxy.deliverAllAgainNewestFirst()).isNotEmpty().isSubsetOf(200, 404, 409, 412);
      for (int i = 0; i < users.size(); i++) {
        users.get(i).assertShows().accept(lastSteps.get(i).get());
      }
    } finally {
      threads.shutdownNow();
    }
  }

  private static List<User> users(long caseId) throws IOException {
    List<Path> files = new ArrayList<>();
    for (int i = 0; i < 7; i++) {
      files.add(cluster.file("list" + i, "e" + i));
    }
    return List.of(
        new User(
            step -> List.of("lists", step % 2 == 0 ? "add" : "remove", "edited", "e" + step / 2),
            step -> assertThat(entries("edited")).isEqualTo(step % 2 == 0 ? "e" + step / 2 : "")),
        new User(
            step -> List.of("lists", "put", "whole", files.get(step % files.size())),
            step -> assertThat(entries("whole")).isEqualTo("e" + step % files.size())),
        new User(
            step ->
                step % 2 == 0
                    ? List.of("token", "add", "ana", "--role", "read")
                    : List.of("token", "revoke", "ana"),
            step ->
                assertThat(
                        read("token", "list", "--json")
                            .lines()
                            .filter(it -> it.contains("\"ana\"") && !it.contains("revoked_at")))
                    .hasSize(1 - step % 2)),
        new User(
            step -> List.of("cases", "assign", "--force", caseId, "user" + step),
            step -> assertThat(read("cases", "--json")).contains("\"user" + step + "\"")),
        new User(
            step -> List.of("rules", "put", "--no-wait", ruleFile(step % 7)),
            step -> assertThat(read("rules", "get", "busy")).contains("> " + (100 + step % 7))));
  }

  private static String rule(int step) {
    return "CREATE RULE busy ON calls PARTITION BY caller WITHIN 1 MINUTE HAVING COUNT(*) > "
        + (100 + step)
        + ";";
  }

  private static Path ruleFile(int step) {
    try {
      return cluster.file("rule.sql", rule(step));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** A command that has failed may have taken effect, in which case a removal finds nothing. */
  private static void confirm(Object... command) {
    untilServed(proxy.url() + "," + urlOf("c1") + "," + urlOf("c2"), command);
  }

  private static String read(Object... command) {
    return untilServed(urlOf("c2"), command);
  }

  private static String untilServed(String urls, Object... command) {
    for (int tries = 0; ; tries++) {
      Run run =
          Run.insitu(
              Stream.concat(
                      Stream.of(command),
                      Stream.of("--url", urls, "--token-file", root.resolve("token")))
                  .toArray());
      if (!run.err().contains("no node serves") || tries == 10) {
        assertThat(run.exitCode() == 0 || (tries > 0 && run.err().contains("no such entry")))
            .as(run.err())
            .isTrue();
        return run.out();
      }
    }
  }

  private static String urlOf(String node) {
    try {
      return cluster.processes().node(node).url();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static String entries(String list) {
    return read("lists", "show", "--entries", list).lines().collect(Collectors.joining(" "));
  }

  private static String entriesAtSite(String list) {
    return cluster
        .attempt("lists", "show", "--entries", list, "--site", "s0")
        .out()
        .lines()
        .collect(Collectors.joining(" "));
  }

  private static int fromPipe(String input, String... command) throws Exception {
    List<String> line =
        new ArrayList<>(
            List.of(
                ProcessHandle.current().info().command().orElseThrow(),
                "-cp",
                System.getProperty("java.class.path"),
                Insitu.class.getName()));
    line.addAll(List.of(command));
    line.addAll(List.of("/dev/stdin", "--dir", cluster.folder().toString()));
    Process process = new ProcessBuilder(line).redirectErrorStream(true).start();
    try (OutputStream pipe = process.getOutputStream()) {
      pipe.write(input.getBytes(UTF_8));
    }
    process.getInputStream().transferTo(System.err);
    return process.waitFor();
  }

  private static Nodes coordinators() throws IOException {
    return new Nodes(List.of(urlOf("c2")), cluster.processes().token(), null);
  }

  private static int call(String method, String path, String body, String... headers)
      throws Exception {
    try {
      coordinators().call(method, path, body, headers);
      return 200;
    } catch (Nodes.Refused refused) {
      return refused.problem.get("status").asInt();
    }
  }
}
