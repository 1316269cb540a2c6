package dev.insitu.server.site;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.insitu.ingest.BatchFormat;
import dev.insitu.ingest.Intake;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.BatchCodec;
import dev.insitu.site.log.EncodedEvents;
import dev.insitu.site.log.Receipt;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class BatchHandoverTest {
  private static final Schema NOTES =
      Script.parseStream(
          "CREATE STREAM notes (n INT NULL, note TEXT DEFAULT '%s')".formatted("x".repeat(1000)));

  private final BatchHandover handover = new BatchHandover();
  private final List<Batch> waiting = new ArrayList<>();
  private final CompletableFuture<Receipt> core = new CompletableFuture<>();

  @Test
  void aBatchWaitsAsItsEncodingAlone() {
    Batch batch = batch("{\"n\":1}\n{\"note\":\"Y\"}\n{\"n\":3,\"note\":\"+385\"}");

    assertThat(pass(batch)).isNotDone();

    assertThat(waiting).containsExactly(batch);
    assertThat(waiting.get(0).events()).isInstanceOf(EncodedEvents.class);
  }

  @Test
  void smallBodiesThatStandForMuchWaitOnlyWhileThereIsRoom() {
    Batch batch = batch("{}\n".repeat(2000));
    int fitting = BatchHandover.MAX_HELD_BYTES / BatchCodec.encode(batch).length;
    for (int i = 0; i < fitting; i++) {
      assertThat(pass(batch)).isNotDone();
    }

    assertThatThrownBy(() -> pass(batch).getNow(new Receipt.TryAgain()))
        .hasMessageContaining(SaveQueue.TOO_FAST);
    assertThat(waiting).hasSize(fitting);

    core.completeExceptionally(new IllegalStateException("the log has no leader"));
    assertThat(pass(batch)).isDone();
    assertThat(waiting).hasSize(fitting + 1);
  }

  private CompletableFuture<Receipt> pass(Batch batch) {
    return handover.pass(
        "s0",
        batch,
        (compact, encoded) -> {
          waiting.add(compact);
          return core;
        });
  }

  private static Batch batch(String body) {
    Intake intake = new Intake("s0", NOTES, 10_000_000, 0);
    return new Batch(NOTES, null, 0, BatchFormat.NDJSON.decode(body.getBytes(UTF_8), intake));
  }
}
