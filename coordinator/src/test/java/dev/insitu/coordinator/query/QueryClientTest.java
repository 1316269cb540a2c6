package dev.insitu.coordinator.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.PendingPage;
import dev.insitu.protocol.message.PendingWindow;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class QueryClientTest {
  private final QueryClient client = new QueryClient((to, message) -> {});

  /** The owner answers for its own shards, takes over the others, and then answers for all. */
  @Test
  void aPageHasNoHoleIfTwoAnswersShareShards() {
    CompletableFuture<PendingPage> page = client.pending("", PendingWindow.Cursor.START, 3, 0);

    answer(~QueryClient.shardsOf("b"), window("a", 1), window("c", 1));
    answer(Shards.ALL, window("a", 1), window("a", 2), window("a", 3));

    assertThat(page.join().windows())
        .containsExactly(window("a", 1), window("a", 2), window("a", 3));
  }

  private void answer(long shards, PendingWindow... windows) {
    client.receive(new Message.PendingAnswer(1, shards, new PendingPage(List.of(windows), true)));
  }

  private static PendingWindow window(String key, long endMs) {
    return new PendingWindow("rule", key, endMs, 1, List.of("s0"));
  }
}
