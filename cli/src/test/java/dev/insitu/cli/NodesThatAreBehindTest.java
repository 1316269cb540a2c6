package dev.insitu.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Commands against a node that gives a script of answers. */
@Timeout(60)
class NodesThatAreBehindTest {
  private record Answer(int status, String body) {}

  @TempDir private Path folder;
  private final List<String> bodies = new CopyOnWriteArrayList<>();

  @Test
  void alertsFollowsALogThatWasEmptiedButNotOneThatHasUsedItsOffsetsAgain() throws IOException {
    Run run =
        run(
            List.of(
                new Answer(200, "{\"records\":[],\"next\":7}"),
                new Answer(416, "{\"detail\":\"empty\",\"next\":0}"),
                new Answer(200, "{\"records\":[{\"offset\":900}],\"next\":901}"),
                new Answer(416, "{\"detail\":\"rolled back\",\"next\":5}")),
            "alerts",
            "--follow",
            "--json");

    assertThat(run.out()).contains("900");
    assertThat(run.err()).contains("rolled back");
    assertThat(run.exitCode()).isEqualTo(Failures.BAD_INPUT);
  }

  @Test
  void sendNamesNoAddedColumnThatTheFileLacks() throws IOException {
    Path file = Files.writeString(folder.resolve("calls.csv"), "kept,n\nx,1\n");
    String stream = "CREATE STREAM calls (n INT, added TEXT NULL, kept TEXT NULL)";
    run(
        List.of(
            new Answer(200, "{\"streams\":[{\"text\":\"" + stream + "\"}]}"),
            new Answer(200, "{\"row_ids\":true}"),
            new Answer(200, "{\"site\":\"s0\",\"count\":1}")),
        "send",
        file);

    assertThat(bodies.get(2)).matches("@id,time,n,kept\n\\p{XDigit}{32},,1,x\n");
  }

  @Test
  void rulesPutFollowsItsVersionWhenALostOneTakesItsNumberBack() throws IOException {
    String rule = "CREATE RULE r ON calls PARTITION BY n WITHIN 1 MINUTE HAVING COUNT(*) > 1;";
    Answer streams = new Answer(200, "{\"streams\":[{\"text\":\"CREATE STREAM calls (n INT)\"}]}");
    String listing =
        "{\"rules\":[{\"name\":\"r\",\"version\":%d,\"live_from\":0,\"text\":\"%s\"}]}";
    Run run =
        run(
            List.of(
                streams,
                streams,
                new Answer(200, listing.formatted(1, rule.replace("> 1", "> 3"))),
                new Answer(200, "{\"name\":\"r\",\"version\":2}"),
                new Answer(200, listing.formatted(2, rule.replace("> 1", "> 2"))),
                new Answer(200, listing.formatted(3, rule))),
            "rules",
            "put",
            Files.writeString(folder.resolve("rule.sql"), rule));

    assertThat(run.out()).startsWith("version 3 of r applies");
  }

  private Run run(List<Answer> answers, Object... command) throws IOException {
    HttpServer node =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext(
        "/",
        exchange -> {
          Answer answer = answers.get(bodies.size());
          bodies.add(new String(exchange.getRequestBody().readAllBytes(), UTF_8));
          exchange.sendResponseHeaders(answer.status(), 0);
          exchange.getResponseBody().write(answer.body().getBytes(UTF_8));
          exchange.close();
        });
    node.start();
    try {
      Path token = Files.writeString(folder.resolve("token"), "secret");
      String url = "http://localhost:" + node.getAddress().getPort();
      return Run.insitu(
          Stream.concat(Stream.of(command), Stream.of("--url", url, "--token-file", token))
              .toArray());
    } finally {
      node.stop(0);
    }
  }
}
