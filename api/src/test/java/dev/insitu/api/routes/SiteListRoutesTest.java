package dev.insitu.api.routes;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.insitu.api.http.HttpLimits;
import dev.insitu.api.http.HttpServer;
import dev.insitu.protocol.list.Change;
import dev.insitu.protocol.proto.ListVersion;
import dev.insitu.site.list.SiteLists;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class SiteListRoutesTest {
  /** Its list gets a new version after each read. Version N has the one entry eN. */
  private static final class ChangingSite extends FakeSite {
    private final AtomicInteger reads = new AtomicInteger();

    @Override
    public CompletableFuture<List<ListCopy>> lists(String list, String after, int limit) {
      int number = reads.incrementAndGet();
      SiteLists.Version version =
          new SiteLists.Version(ListVersion.newBuilder().setNumber(number).build(), 0);
      return completedFuture(
          List.of(
              new ListCopy(
                  "barred", List.of(version), List.of(Change.of("e" + number, true)), Map.of())));
    }
  }

  @Test
  void anAnswerHasTheEntriesOfTheVersionThatItNames() throws IOException {
    try (HttpServer server =
        Api.forSite(TestClient.settings(HttpLimits.DEFAULT), new ChangingSite())) {
      JsonNode list = new TestClient(server).get("/v1/lists/barred?limit=10").json();

      assertThat(list.findValuesAsText("entry")).containsExactly("e" + list.get("version"));
    }
  }
}
