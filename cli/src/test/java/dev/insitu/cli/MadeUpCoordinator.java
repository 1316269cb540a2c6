package dev.insitu.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/** Answers each path with given JSON, in which single quotes stand for double ones. */
record MadeUpCoordinator(Path folder, UnaryOperator<String> answers) {
  Run run(Object... arguments) throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          String body = answers.apply(exchange.getRequestURI().getPath());
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().write(body.replace('\'', '"').getBytes(UTF_8));
          exchange.close();
        });
    server.start();
    try {
      List<Object> all = new ArrayList<>(List.of(arguments));
      all.add("--url=http://localhost:" + server.getAddress().getPort());
      all.add("--token-file=" + Files.writeString(folder.resolve("token"), "secret"));
      return Run.insitu(all.toArray());
    } finally {
      server.stop(0);
    }
  }
}
