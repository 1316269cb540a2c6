package dev.insitu.server.alertlog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.alertlog.records.AlertFilter;
import dev.insitu.alertlog.records.AlertPage;
import dev.insitu.alertlog.store.InMemoryStore;
import dev.insitu.api.http.Problem;
import dev.insitu.casework.Casework;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class AlertReaderTest {
  private static final AlertFilter LATE = new AlertFilter(null, null, 1_000_000, 2_000_000, true);

  private final AlertLogStateMachine state =
      Casework.openLog(new Topology(List.of(), List.of(), 500), new InMemoryStore());
  private final CompletableFuture<Void> barrier = new CompletableFuture<>();
  private final AlertReader reader = new AlertReader(state.records(), () -> barrier);

  @AfterEach
  void stop() {
    reader.close();
  }

  private void apply(Command command) {
    state.apply(state.appliedIndex() + 1, CommandCodec.encode(List.of(command)));
    reader.wake();
  }

  private void publish(long timeMs) {
    apply(new Command.Gap("s0", timeMs, timeMs, timeMs));
  }

  @Test
  void aFilteredLongPollWaitsThroughOtherRecordsAndPassesOverThem() throws Exception {
    CompletableFuture<AlertPage> poll = reader.read(LATE, 0, 10, 600_000);
    LongStream.range(0, 5000).forEach(this::publish);
    assertThat(reader.read(LATE, 0, 10, 1).get()).isEqualTo(new AlertPage(List.of(), 5000));
    assertThat(poll).isNotDone();

    publish(1_500_000);
    assertThat(poll.get().items()).extracting(AlertPage.Item::offset).containsExactly(5000L);
    assertThat(poll.get().next()).isEqualTo(5001);
  }

  @Test
  void pollsThatNobodyWaitsForDoNotPileUp() throws Exception {
    List<CompletableFuture<AlertPage>> polls =
        LongStream.range(0, 10_000).mapToObj(i -> reader.read(LATE, 0, 10, 600_000)).toList();

    assertThat(polls.stream().filter(poll -> !poll.isDone()).count()).isLessThan(2500);
    publish(1_500_000);
    assertThat(polls.get(9_999).get().items()).hasSize(1);
  }

  @Test
  void aRemovedOffsetIsGoneAndTheProblemNamesTheFirstThatIsLeft() throws Exception {
    LongStream.range(0, 5).forEach(this::publish);
    apply(new Command.Trim(3));

    assertThatThrownBy(reader.read(AlertFilter.ALL, 2, 10, 0)::get)
        .cause()
        .hasMessageContaining("offset 3")
        .isInstanceOfSatisfying(Problem.class, gone -> assertThat(gone.status()).isEqualTo(410));
    assertThat(reader.read(AlertFilter.ALL, 3, 10, 0).get().items()).hasSize(2);
  }

  @Test
  void anOffsetPastTheEndIsRefusedOnlyOnceTheCoordinatorIsUpToDate() throws Exception {
    publish(0);
    assertThat(reader.read(AlertFilter.ALL, 1, 10, 0).get()).isEqualTo(new AlertPage(List.of(), 1));
    CompletableFuture<AlertPage> behind = reader.read(AlertFilter.ALL, 2, 10, 0);
    CompletableFuture<AlertPage> beyond = reader.read(AlertFilter.ALL, 4, 10, 600_000);
    publish(1);
    publish(2);
    barrier.complete(null);

    assertThat(behind.get().items()).extracting(AlertPage.Item::offset).containsExactly(2L);
    assertThatThrownBy(beyond::get)
        .cause()
        .hasMessageContaining("next offset is 3")
        .isInstanceOfSatisfying(Problem.class, past -> assertThat(past.status()).isEqualTo(416));
  }

  @Test
  void aCoordinatorThatMayBeBehindAnswersWithTheSameOffset() throws Exception {
    barrier.completeExceptionally(Problem.unavailable("no majority"));
    assertThat(reader.read(AlertFilter.ALL, 7, 10, 1).get()).isEqualTo(new AlertPage(List.of(), 7));
  }
}
