package dev.insitu.server.coordinator;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.insitu.api.http.Problem;
import dev.insitu.protocol.message.KeyStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A coordinator is asked for a key while its copy of the log lacks a change of the rule. */
class StaleSpellingTest {
  private final List<String> asked = new ArrayList<>();

  @Test
  void anAnswerForTheOldSpellingIsNotGiven() {
    assertThatThrownBy(() -> ask(completedFuture("alice"), completedFuture("Alice")))
        .hasMessageContaining("has just changed");
  }

  @Test
  void aRuleThatOnlyThisCoordinatorLacksIsFound() {
    ask(failedFuture(Problem.notFound("there is no rule")), completedFuture("Alice"));

    assertThat(asked).containsExactly("Alice");
  }

  @Test
  void aRuleThatHasBeenDeletedIsNot() {
    assertThatThrownBy(
            () -> ask(completedFuture("Alice"), failedFuture(Problem.notFound("there is no rule"))))
        .hasMessageContaining("there is no rule");
  }

  private void ask(CompletableFuture<String> own, CompletableFuture<String> latest) {
    CoordinatorService.underOneSpelling(
            own,
            () -> latest,
            key -> {
              asked.add(key);
              return CompletableFuture.<KeyStatus>completedFuture(null);
            })
        .join();
  }
}
