package dev.insitu.coordinator.marks;

import static dev.insitu.coordinator.log.TestLog.alert;
import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.coordinator.log.AlertProposer;
import dev.insitu.protocol.catalog.Relevance;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Command.Mark;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class UnloggedMarksTest {
  private record Append(byte[] entry, CompletableFuture<Void> outcome) {
    List<Command> commands() {
      return CommandCodec.decode(entry);
    }
  }

  private final List<Append> appends = new ArrayList<>();
  private final AlertProposer proposer =
      new AlertProposer(
          entry -> {
            appends.add(new Append(entry, new CompletableFuture<>()));
            return last().outcome();
          });
  private final UnloggedMarks marks = proposer.marks();

  @Test
  void theyAreSentAgainUntilTheLogHasThem() {
    add("+1");
    CompletableFuture<Void> logged = marks.whenLogged(List.of("+1"));
    for (int flush = 0; flush < 1_000; flush++) {
      proposer.flush();
      last().outcome().completeExceptionally(new IllegalStateException("no leader"));
    }
    assertThat(appends).hasSizeBetween(10, 50);
    assertThat(logged).isNotDone();
    assertThat(marks.sinceBeat()).isEqualTo(3);

    for (int flush = 0; flush < 100; flush++) {
      proposer.flush();
    }
    assertThat(last().commands()).containsExactly(sent("+1"));
    proposer.onApplied(last().entry());
    assertThat(logged).isCompleted();
    assertThat(marks.of("+1")).isEmpty();
    assertThat(marks.sinceBeat()).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void anAlertIsNeverCommittedWithoutTheMarksOfItsKey() {
    add("+1");
    proposer.flush();
    Command.Alert alert = alert("each", "+1", 5);
    proposer.propose(alert);
    proposer.flush();

    assertThat(last().commands()).containsExactly(sent("+1"), alert);
  }

  @Test
  void aFloodOfThemHoldsUpNeitherAnAlertNorAnAnswer() {
    for (int key = 0; key < 100_000; key++) {
      add("+" + key);
    }
    proposer.flush();
    assertThat(appends.stream().mapToInt(append -> append.entry().length).sum())
        .isLessThan(AlertProposer.WINDOW_BYTES / 4);
    assertThat(marks.areMany()).isTrue();

    Command.Alert alert = alert("each", "+99999", 5);
    proposer.propose(alert);
    proposer.flush();
    assertThat(last().commands()).containsExactly(sent("+99999"), alert);

    CompletableFuture<Void> logged = marks.whenLogged(List.of("+99998"));
    proposer.onApplied(appends.get(0).entry());
    proposer.flush();
    proposer.onApplied(last().entry());
    assertThat(logged).isCompleted();
  }

  private void add(String key) {
    marks.add(key, sent(key).marks(), 4, 3);
  }

  private Append last() {
    return appends.get(appends.size() - 1);
  }

  private static Command.Sent sent(String key) {
    return new Command.Sent(4, List.of(new Mark(new Relevance(1, 1), key, "s0", 5, 5)));
  }
}
