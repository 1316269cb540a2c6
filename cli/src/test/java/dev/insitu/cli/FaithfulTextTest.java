package dev.insitu.cli;

import static dev.insitu.cli.Run.insitu;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commands change no text or number on its way in or out, and say what they have saved. */
class FaithfulTextTest {
  private static final String STREAM = "CREATE STREAM calls (holder TEXT);";
  private static final String RULE =
      "CREATE RULE twice ON calls PARTITION BY holder WITHIN 10 MINUTES HAVING COUNT(*) >= 2;";
  private static final String HEADER = "time,site,holder\n";
  private static final String AMOUNT = "1234567890123456.70";

  private final HttpServer node =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  private final AtomicLong saved = new AtomicLong();

  @TempDir Path folder;

  FaithfulTextTest() throws IOException {
    node.createContext("/", this::answer);
    node.start();
  }

  @AfterEach
  void stop() {
    node.stop(0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"reference", "simulate"})
  void aTraceThatIsNotUtf8IsRefused(String command) throws IOException {
    Path trace = file("t.csv", HEADER + "0,s0,Ana\n0,s0,Müller\n1,s0,Möller\n", ISO_8859_1);

    Run run = insitu(command, "--rules", rules(), trace);
    assertThat(run.exitCode()).isEqualTo(Failures.BAD_INPUT);
    assertThat(run.err()).contains("t.csv, line 3", "UTF-8");
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16LE", "UTF-16BE", "UTF-32LE"})
  void aByteOrderMarkNamesTheEncoding(String encoding) throws IOException {
    String text = "\ufeff" + HEADER + "0,s0,Mü🙂\ufffd\n1,s0,Mü🙂\ufffd\n";
    Path trace = file("t.csv", text, Charset.forName(encoding));

    assertThat(insitu("reference", "--rules", rules(), trace).json().get("key").asText())
        .isEqualTo("Mü🙂\ufffd");
  }

  @Test
  void resultsAreUtf8InAnyLocale() throws Exception {
    Path trace = file("t.csv", HEADER + "0,s0,Müller\n1,s0,Müller\n", UTF_8);
    ProcessBuilder command =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-cp",
            System.getProperty("java.class.path"),
            Insitu.class.getName(),
            "reference",
            "--rules=" + rules(),
            trace.toString());
    command.redirectError(ProcessBuilder.Redirect.DISCARD).environment().put("LC_ALL", "C");

    assertThat(new String(command.start().getInputStream().readAllBytes(), UTF_8))
        .contains("Müller");
  }

  @ParameterizedTest
  @ValueSource(strings = {"0,s0,Müller", "0,s0,a,one cell too many", "noon,s0,a", "0,,a"})
  void sendStopsAtABadRowAndSaysHowManyWereSaved(String row) throws IOException {
    Path calls = file("t.csv", HEADER + "0,s0,a\n".repeat(9000) + row + "\n", ISO_8859_1);

    Run run = atNode("send", calls);
    assertThat(run.exitCode()).isEqualTo(Failures.BAD_INPUT);
    assertThat(saved).hasValue(5000);
    assertThat(run.err()).contains("line 9", "%,d events were saved".formatted(5000));
  }

  @Test
  void alertsKeepEveryDigit() throws IOException {
    assertThat(atNode("alerts", "--json").out()).contains(AMOUNT);
  }

  private Run atNode(Object... arguments) throws IOException {
    List<Object> all = new ArrayList<>(List.of(arguments));
    all.add("--url=http://localhost:" + node.getAddress().getPort());
    all.add("--token-file=" + file("token", "secret", UTF_8));
    return insitu(all.toArray());
  }

  private void answer(HttpExchange exchange) throws IOException {
    String address = exchange.getRequestURI().toString();
    String answer = "{\"streams\":[{\"text\":\"" + STREAM + "\"}]}";
    if (exchange.getRequestMethod().equals("POST")) {
      long count = new String(exchange.getRequestBody().readAllBytes(), UTF_8).lines().count() - 1;
      saved.addAndGet(count);
      answer = "{\"site\":\"s0\",\"count\":" + count + "}";
    } else if (address.startsWith("/v1/alerts")) {
      String record = address.contains("from=") ? "" : "{\"amount\":" + AMOUNT + "}";
      answer = "{\"records\":[" + record + "],\"next\":1}";
    }
    exchange.sendResponseHeaders(200, 0);
    exchange.getResponseBody().write(answer.getBytes(UTF_8));
    exchange.close();
  }

  private Path rules() throws IOException {
    return file("rules.sql", STREAM + RULE, UTF_8);
  }

  private Path file(String name, String text, Charset encoding) throws IOException {
    return Files.writeString(folder.resolve(name), text, encoding);
  }
}
