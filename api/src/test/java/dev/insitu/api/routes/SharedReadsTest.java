package dev.insitu.api.routes;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SharedReadsTest {
  private final SharedReads<Integer, String> shared = new SharedReads<>(text -> !text.isEmpty());
  private final List<CompletableFuture<String>> reads = new ArrayList<>();

  @Test
  void readersAtTheSamePlaceWaitForOneRead() {
    List<CompletableFuture<String>> answers = List.of(ask(1), ask(1), ask(2));
    assertThat(reads).hasSize(2);

    reads.get(0).complete("first");
    assertThat(answers.get(0)).isCompletedWithValue("first");
    assertThat(answers.get(1)).isCompletedWithValue("first");
    assertThat(answers.get(2)).isNotDone();
  }

  @Test
  void neitherAnEmptyAnswerNorAFailureIsKept() {
    assertThat(ask(1)).isNotDone();
    reads.get(0).complete("");
    assertThat(ask(1)).isNotDone();
    reads.get(1).completeExceptionally(new IllegalStateException());
    assertThat(ask(1)).isNotDone();
  }

  @Test
  void aReaderThatGivesUpCancelsNoOther() {
    CompletableFuture<String> patient = ask(1);
    ask(1).cancel(true);
    reads.get(0).complete("first");

    assertThat(patient).isCompletedWithValue("first");
  }

  private CompletableFuture<String> ask(int offset) {
    return shared.get(
        offset,
        () -> {
          reads.add(new CompletableFuture<>());
          return reads.get(reads.size() - 1);
        });
  }
}
