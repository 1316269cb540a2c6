package dev.insitu.api.routes;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.api.http.HttpLimits;
import dev.insitu.api.http.HttpServer;
import java.io.IOException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WideStreamTest {
  @Test
  void aStreamThatIsTooWideForTheAlertLogIsRefused() throws IOException {
    String text =
        IntStream.range(0, 3_897)
            .mapToObj(i -> "c" + i + " INT")
            .collect(joining(", ", "CREATE STREAM wide (", ")"));
    try (HttpServer server =
        Api.forCoordinator(TestClient.settings(HttpLimits.DEFAULT), new FakeCoordinator())) {
      TestClient.Answer answer = new TestClient(server).call("PUT", "/v1/streams/wide", text);

      assertThat(answer.response().statusCode()).isEqualTo(422);
      assertThat(answer.response().body()).contains("at most 3,896");
    }
  }
}
