package dev.insitu.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import dev.insitu.host.config.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;

/** The other end of a webhook, which fails every tenth call. */
final class Receiver implements AutoCloseable {
  static final String TOKEN = "the-receivers-token";

  final List<JsonNode> accepted = new CopyOnWriteArrayList<>();
  private final HttpServer server;
  private int calls;

  Receiver() throws IOException {
    this(HttpServer.create(Address.loopback(0).resolve(), 0));
  }

  /** It signs its own certificate, and leaves that in the folder as certificate.pem. */
  static Receiver overTls(Path folder) throws Exception {
    Path keys = Files.createDirectories(folder).resolve("keys.p12");
    for (String step :
        List.of(
            "-genkeypair -keyalg EC -dname CN=receiver -ext san=ip:127.0.0.1",
            "-exportcert -rfc -file certificate.pem")) {
      List<String> command =
          new ArrayList<>(List.of(System.getProperty("java.home") + "/bin/keytool"));
      command.addAll(List.of((step + " -keystore keys.p12 -storepass secret").split(" ")));
      assertThat(new ProcessBuilder(command).directory(folder.toFile()).start().waitFor()).isZero();
    }
    char[] password = "secret".toCharArray();
    KeyManagerFactory own = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    own.init(KeyStore.getInstance(keys.toFile(), password), password);
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(own.getKeyManagers(), null, null);
    HttpsServer server = HttpsServer.create(Address.loopback(0).resolve(), 0);
    server.setHttpsConfigurator(new HttpsConfigurator(tls));
    return new Receiver(server);
  }

  private Receiver(HttpServer server) {
    this.server = server;
    server.createContext("/hook", this::take);
    server.start();
  }

  String url() {
    return (server instanceof HttpsServer ? "https://" : "http://")
        + Address.loopback(server.getAddress().getPort())
        + "/hook";
  }

  private void take(HttpExchange call) throws IOException {
    try (call) {
      JsonNode event = Caller.JSON.readTree(call.getRequestBody());
      boolean proper =
          ("Bearer " + TOKEN).equals(call.getRequestHeaders().getFirst("Authorization"))
              && call.getRequestHeaders()
                  .getFirst("Content-Type")
                  .startsWith("application/cloudevents+json");
      boolean accepts = proper && ++calls % 10 != 0;
      if (accepts) {
        accepted.add(event);
      }
      call.sendResponseHeaders(accepts ? 204 : 500, -1);
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
