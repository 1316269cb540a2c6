package dev.insitu.server.site;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class FreshnessTest {
  private final List<CompletableFuture<Void>> barriers = new ArrayList<>();
  private long nowMs = 5_000;
  private final Freshness freshness = new Freshness(this::barrier, () -> nowMs);

  private CompletableFuture<?> barrier() {
    barriers.add(new CompletableFuture<>());
    return barriers.get(barriers.size() - 1);
  }

  @Test
  void steadyQuestionsNeverWaitAndShareTheirBarriers() {
    CompletableFuture<Boolean> first = freshness.check();
    barriers.get(0).complete(null);
    assertThat(first).isCompletedWithValue(true);
    for (int i = 0; i < 2_000; i++, nowMs++) {
      assertThat(freshness.check()).isCompletedWithValue(true);
      barriers.forEach(barrier -> barrier.complete(null));
    }
    assertThat(barriers).hasSize(8);
  }

  @Test
  void aMemberThatFallsBehindSaysSoAtOnceAndComesBack() {
    var unused = freshness.check();
    barriers.get(0).complete(null);
    for (nowMs += 100; nowMs < 9_000; nowMs += 100) {
      assertThat(freshness.check().getNow(false)).isEqualTo(nowMs <= 6_000);
    }
    assertThat(freshness.check()).isCompletedWithValue(false);
    barriers.get(1).complete(null);
    assertThat(freshness.check()).as("an old barrier tells nothing").isCompletedWithValue(false);
    barriers.get(barriers.size() - 1).complete(null);
    assertThat(freshness.check()).isCompletedWithValue(true);
  }

  @Test
  void aBarrierThatWasPassedBeforeAPauseTellsNothing() {
    CompletableFuture<Boolean> asked = freshness.check();
    nowMs += 1_001;
    barriers.get(0).complete(null);
    assertThat(asked).isCompletedWithValue(false);
  }
}
