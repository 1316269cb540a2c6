package dev.insitu.server.site;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import dev.insitu.api.http.HttpLimits;
import dev.insitu.api.http.HttpServer;
import dev.insitu.api.routes.Api;
import dev.insitu.host.config.NodeConfig;
import dev.insitu.host.config.Tokens;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Posts made-up batches to a site that is thrown away, so that the first real ones find their code
 * loaded and compiled, from the socket to the report.
 */
final class JitWarmup {
  private static final Logger LOG = LoggerFactory.getLogger(JitWarmup.class);
  private static final int BATCHES = 100;
  private static final int VALUES = 1_250;
  private static final int TIMEOUT_MS = 30_000;

  private final String token = UUID.randomUUID().toString();
  private int serial;

  private JitWarmup() {}

  static void ofSite(NodeConfig config, Script script) {
    try {
      new JitWarmup().play(new WarmupSite(config, script));
    } catch (IOException failure) {
      LOG.warn("The first batches may be slow, as a rehearsal failed: {}", failure.getMessage());
    }
  }

  private void play(WarmupSite site) throws IOException {
    HttpServer.Settings settings =
        new HttpServer.Settings(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            Tokens.of(token),
            Optional.empty(),
            HttpLimits.DEFAULT);
    List<Schema> streams = site.streams();
    try (HttpServer server = Api.forSite(settings, site)) {
      for (int batch = 0; batch < BATCHES && !streams.isEmpty(); batch += 2) {
        Schema stream = streams.get(batch / 2 % streams.size());
        post(server.address(), stream, "text/csv", csv(stream));
        post(server.address(), stream, "application/x-ndjson", ndjson(stream));
      }
    }
  }

  private void post(InetSocketAddress address, Schema stream, String type, String body)
      throws IOException {
    String request =
        String.join(
            "\r\n",
            "POST /v1/streams/" + stream.name() + "/events?rejects=skip HTTP/1.1",
            "Host: rehearsal",
            "Connection: close",
            "Authorization: Bearer " + token,
            "Idempotency-Key: " + serial,
            "Content-Type: " + type,
            "Content-Length: " + body.getBytes(UTF_8).length,
            "",
            body);
    try (Socket socket = new Socket(address.getAddress(), address.getPort())) {
      socket.setSoTimeout(TIMEOUT_MS);
      socket.getOutputStream().write(request.getBytes(UTF_8));
      String answer = new String(socket.getInputStream().readAllBytes(), UTF_8);
      if (!answer.startsWith("HTTP/1.1 200")) {
        throw new IOException(answer.substring(answer.lastIndexOf('\n') + 1));
      }
    }
  }

  private String csv(Schema stream) {
    return stream.columns().stream().map(Schema.Column::name).collect(joining(",", "", "\n"))
        + lines(
            stream,
            () ->
                stream.columns().stream()
                    .map(column -> value(stream, column))
                    .collect(joining(",")));
  }

  private String ndjson(Schema stream) {
    return lines(
        stream,
        () ->
            stream.columns().stream()
                .map(column -> "\"" + column.name() + "\":" + value(stream, column))
                .collect(joining(",", "{", "}")));
  }

  private static String lines(Schema stream, Supplier<String> line) {
    int events = 1 + VALUES / Math.max(1, stream.columns().size());
    return Stream.generate(line).limit(events).collect(joining("\n", "", "\n"));
  }

  /** Keys come again, and now and then a score is high enough for its event to be pushed. */
  private String value(Schema stream, Schema.Column column) {
    serial++;
    boolean isId = stream.unique().contains(column.name());
    return switch (column.type()) {
      case TEXT, UNCERTAIN_TEXT ->
          (isId ? "\"r" + serial : "\"+" + (10_000_000_000L + serial % 15_013)) + "\"";
      case INT, UNCERTAIN_INT -> Integer.toString(isId ? serial : serial % 701);
      case BOOLEAN -> Boolean.toString(serial % 2 == 0);
      case DECIMAL -> "0";
      case UNCERTAIN_BOOLEAN -> serial % 31 == 0 ? "0.9" : "0.0012";
    };
  }
}
