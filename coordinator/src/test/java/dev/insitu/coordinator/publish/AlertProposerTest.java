package dev.insitu.coordinator.publish;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.alertlog.records.Evidence;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.rules.Event;
import dev.insitu.rules.Value;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AlertProposerTest {
  private static final Command.Exhibit BULKY =
      new Command.Exhibit(
          0, new Event(0, "s0", List.of(new Value.Text("+1"), new Value.Text("x".repeat(1000)))));

  private final List<byte[]> entries = new ArrayList<>();
  private final List<CompletableFuture<?>> appends = new ArrayList<>();
  private final AlertProposer proposer =
      new AlertProposer(
          entry -> {
            entries.add(entry);
            appends.add(new CompletableFuture<>());
            return appends.get(appends.size() - 1);
          });

  private static Command.Alert alert(String rule, long endMs) {
    return new Command.Alert(
        false, rule, 1, "calls", "+1", endMs, 1, 0, 0, List.of(), Collections.nCopies(8, BULKY));
  }

  private List<Command> sent() {
    return entries.stream().flatMap(entry -> CommandCodec.decode(entry).stream()).toList();
  }

  @Test
  void aFloodIsSentInOrderAndAWindowAtATime() {
    List<Command.Alert> flood =
        IntStream.range(0, 1024).mapToObj(end -> alert("busy", end)).toList();
    flood.forEach(proposer::propose);
    for (int applied = 0; proposer.backlogBytes() > 0; applied++) {
      proposer.flush();
      assertThat(entries.stream().skip(applied).mapToInt(entry -> entry.length).sum())
          .isLessThan(AlertProposer.WINDOW_BYTES + 10_000);
      proposer.onApplied(entries.get(applied).clone());
    }

    assertThat(sent()).isEqualTo(flood);
  }

  @Test
  void alertsThatNameManySitesFillTheWindowWithWhatTheirEntriesTake() {
    List<String> slow = IntStream.range(0, 300).mapToObj(seat -> "exchange-" + seat).toList();
    for (int endMs = 0; endMs < 3000; endMs++) {
      proposer.propose(alert("busy", endMs).withoutEvidence().withUnheard(slow));
    }
    proposer.flush();

    assertThat(entries.stream().mapToInt(entry -> entry.length).sum())
        .isBetween(AlertProposer.WINDOW_BYTES * 3 / 4, AlertProposer.WINDOW_BYTES);
  }

  @Test
  void aFullRuleHoldsBackNoOther() {
    for (long endMs = 0; !proposer.isFull("busy"); endMs++) {
      proposer.propose(alert("busy", endMs));
      proposer.flush();
    }
    entries.clear();
    proposer.propose(alert("quiet", 0));
    proposer.flush();

    assertThat(proposer.isFull("quiet")).isFalse();
    assertThat(sent()).containsExactly(alert("quiet", 0));
  }

  @Test
  void aTicketIsDoneOnlyOnceItsEntryIsAppliedHereOrHasFailed() {
    List<AlertProposer.Ticket> tickets = new ArrayList<>();
    for (int endMs = 0; endMs < 3; endMs++) {
      tickets.add(proposer.propose(alert("quiet", endMs)));
      proposer.flush();
    }
    appends.get(0).complete(null);
    appends.get(1).completeExceptionally(new IOException());
    proposer.onApplied(entries.get(2));
    assertThat(tickets).extracting(AlertProposer.Ticket::isDone).containsExactly(false, true, true);

    proposer.onSnapshotLoaded();
    assertThat(tickets).allMatch(AlertProposer.Ticket::isDone);
  }

  @Test
  void evidenceIsLimitedInBytes() {
    assertThat(Evidence.fitting(Collections.nCopies(8, BULKY).stream())).hasSize(4);
  }
}
