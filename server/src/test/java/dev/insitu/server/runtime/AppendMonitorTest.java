package dev.insitu.server.runtime;

import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class AppendMonitorTest {
  private final List<String> lines = new ArrayList<>();
  private long nowMs;
  private final AppendMonitor monitor = new AppendMonitor(() -> nowMs, lines::add);

  @Test
  void everyFailureIsCountedAndSomeAreLogged() {
    for (; nowMs <= AppendMonitor.QUIET_MS; nowMs += 100) {
      monitor.watch(failedFuture(new IOException("no leader")).copy());
    }

    assertThat(monitor.failures()).isEqualTo(101);
    assertThat(lines).hasSize(2).allMatch(line -> line.endsWith("): no leader"));
    assertThat(monitor.warning()).isEmpty();
  }

  @Test
  void anEntryThatCanNeverBeWrittenShowsInTheStatusWhileItIsTried() {
    monitor.watch(failedFuture(new IllegalArgumentException("too large")));
    assertThat(monitor.warning().orElseThrow()).contains("too large");

    nowMs += AppendMonitor.QUIET_MS;
    assertThat(monitor.warning()).isEmpty();
  }
}
