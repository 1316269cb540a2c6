package dev.insitu.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.insitu.api.http.Problem;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class CoreThreadTest {
  @Test
  void aProblemGoesToTheClientAndABugEndsTheNode() {
    CompletableFuture<String> afterTheBug;
    try (CoreThread core = new CoreThread()) {
      assertThatThrownBy(core.ask(() -> fail(Problem.notFound("no such rule")))::join)
          .hasCauseInstanceOf(Problem.class);
      assertThat(core.ask(() -> "fine").join()).isEqualTo("fine");

      core.execute(() -> fail(new ArithmeticException("planted")));
      afterTheBug = core.ask(() -> "a wrong answer");
      assertThatThrownBy(core.end()::join).hasRootCauseMessage("planted");
    }
    assertThat(afterTheBug).isNotDone();
  }

  private static String fail(RuntimeException failure) {
    throw failure;
  }
}
