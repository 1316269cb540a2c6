package dev.insitu.server.site;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.insitu.api.http.HttpLimits;
import dev.insitu.api.http.HttpServer;
import dev.insitu.api.routes.Api;
import dev.insitu.api.routes.SiteApi;
import dev.insitu.host.config.Tokens;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URLEncoder;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks a member about one of its lists, over a private port that answers nothing else. So a switch
 * that turns to this member with all its calls finds that code compiled.
 */
final class LookupWarmup {
  private static final Logger LOG = LoggerFactory.getLogger(LookupWarmup.class);

  /** The optimizing compiler takes a method up after 15,000 calls, and later while it is busy. */
  private static final int CONNECTIONS = 400;

  private static final int QUESTIONS_EACH = 100;
  private static final long PAUSE_NANOS = 20_000_000;
  private static final int TIMEOUT_MS = 30_000;

  private final String token = UUID.randomUUID().toString();
  private final byte[] answer = new byte[4096];
  private final String list;
  private final List<String> entries;

  LookupWarmup(String list, List<String> entries) {
    this.list = list;
    this.entries = entries.isEmpty() ? List.of("+1") : entries;
  }

  void runInBackground(SiteApi site) {
    Runnable rehearsal =
        () -> {
          try {
            run(site, CONNECTIONS);
            LOG.info("This member has rehearsed its lookups");
          } catch (IOException failure) {
            LOG.warn(
                "The first lookups may be slow, as a rehearsal failed: {}", failure.toString());
          }
        };
    new DefaultThreadFactory("warm-up", true).newThread(rehearsal).start();
  }

  void run(SiteApi site, int connections) throws IOException {
    HttpServer.Settings settings =
        new HttpServer.Settings(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            Tokens.of(token),
            Optional.empty(),
            HttpLimits.DEFAULT);
    try (HttpServer server = Api.forLookups(settings, site)) {
      for (int connection = 0; connection < connections; connection++) {
        try (Socket socket =
            new Socket(server.address().getAddress(), server.address().getPort())) {
          socket.setSoTimeout(TIMEOUT_MS);
          for (int question = 0; question < QUESTIONS_EACH; question++) {
            ask(socket, pathOf(question));
          }
        }
        LockSupport.parkNanos(PAUSE_NANOS);
      }
    }
  }

  /**
   * For entries, for texts that they begin, and for others. Clients may or may not escape a plus.
   */
  private String pathOf(int question) {
    String entry =
        URLEncoder.encode(entries.get(question % entries.size()), UTF_8).replace("+", "%20");
    return (question % 5 == 0 ? entry : entry.replace("%2B", "+"))
        + List.of("", "1", "12?prefix=true", "", "x").get(question / 5 % 5);
  }

  /** Whatever the answer is, it ends with its JSON. */
  private void ask(Socket socket, String path) throws IOException {
    String request =
        "GET /v1/lists/"
            + list
            + "/"
            + path
            + " HTTP/1.1\r\nHost: rehearsal\r\nAuthorization: Bearer "
            + token
            + "\r\n\r\n";
    socket.getOutputStream().write(request.getBytes(UTF_8));
    for (String text = ""; !text.stripTrailing().endsWith("}"); ) {
      int count = socket.getInputStream().read(answer);
      if (count < 0) {
        throw new EOFException();
      }
      text += new String(answer, 0, count, UTF_8);
    }
  }
}
