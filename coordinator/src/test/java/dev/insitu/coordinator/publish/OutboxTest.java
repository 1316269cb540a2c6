package dev.insitu.coordinator.publish;

import static dev.insitu.alertlog.TestLog.alert;
import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.alertlog.TestLog;
import dev.insitu.alertlog.sent.Keying;
import dev.insitu.coordinator.sent.SentLogTest;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.PendingWindow;
import dev.insitu.protocol.message.SentCommands.Block;
import dev.insitu.rules.Rule;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class OutboxTest {
  private static final Rule RULE = TestLog.SCRIPT.rules().get(0);
  private static final Keying KEYING = new Keying(RULE.stream(), RULE.key());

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
  private final Outbox outbox = proposer.outbox();

  @Test
  void theyAreSentAgainUntilTheLogHasThem() {
    add("+1");
    CompletableFuture<Void> logged = outbox.whenLogged(List.of("+1"));
    for (int flush = 0; flush < 1_000; flush++) {
      proposer.flush();
      last().outcome().completeExceptionally(new IllegalStateException("no leader"));
    }
    assertThat(appends).hasSizeBetween(10, 50);
    assertThat(logged).isNotDone();
    assertThat(outbox.sinceBeat(Shards.of("+1"))).isEqualTo(3);

    for (int flush = 0; flush < 100; flush++) {
      proposer.flush();
    }
    assertThat(last().commands()).containsExactly(sent("+1"));
    proposer.onApplied(last().entry());
    assertThat(logged).isCompleted();
    assertThat(outbox.whenLogged(List.of("+1"))).isCompleted();
    assertThat(outbox.sinceBeat(Shards.of("+1"))).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void aBacklogWaitsOutsideALogThatIsShortOfTime() {
    assertThat(slowestCommitMs(100)).isLessThan(350);
  }

  @Test
  void aDistantLogThatHasTimeStillKeepsUp() {
    assertThat(slowestCommitMs(500)).isLessThan(1_200);
  }

  @Test
  void aFloodOfPendingWindowsWaitsOutsideTheLogAsBlocksDo() {
    proposer.setTime(10_000);
    AlertProposer.Ticket ticket = null;
    for (int key = 0; key < 50_000; key++) {
      PendingWindow window = new PendingWindow("each", "+" + key, 5, 0.5, List.of("s0"), false);
      ticket = proposer.propose(new Command.Pending(List.of(window)));
    }
    proposer.flush();
    assertThat(appends.stream().mapToInt(it -> it.entry().length).sum())
        .isBetween(1, AlertProposer.WINDOW_BYTES / 8);

    Command.Alert alert = alert("each", "+1", 5);
    proposer.propose(alert);
    proposer.poll();
    assertThat(last().commands()).containsExactly(alert);

    for (int applied = 0; applied < appends.size(); applied++) {
      proposer.onApplied(appends.get(applied).entry());
      proposer.poll();
    }
    assertThat(ticket.isDone()).isTrue();
  }

  /** After a takeover, 640 kB a second come for a log that takes 800. It must never be behind. */
  private long slowestCommitMs(long leastMs) {
    List<Long> dueMs = new ArrayList<>();
    long busyMs = 0;
    long slowestMs = 0;
    int applied = 0;
    int keys = 0;
    for (long nowMs = 10_000; nowMs < 20_000; nowMs += 10) {
      proposer.setTime(nowMs);
      for (; applied < dueMs.size() && dueMs.get(applied) <= nowMs; applied++) {
        proposer.onApplied(appends.get(applied).entry());
      }
      for (; keys < 22_000 + 32 * (nowMs - 10_000); keys++) {
        add("+" + (1_000_000 + keys));
      }
      proposer.flush();
      while (dueMs.size() < appends.size()) {
        Block block = (Block) appends.get(dueMs.size()).commands().get(0);
        busyMs = Math.max(busyMs, nowMs) + block.size() / 40;
        dueMs.add(busyMs + leastMs);
        slowestMs = Math.max(slowestMs, busyMs + leastMs - nowMs);
      }
      assertThat(outbox.isBehind()).isFalse();
    }
    return slowestMs;
  }

  @Test
  void anAlertIsNeverCommittedWithoutTheMarksOfItsKey() {
    add("+1");
    proposer.flush();
    Command.Alert alert = alert("each", "+1", 5);
    propose(alert, AlertProposer.UNFENCED);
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
    assertThat(outbox.isBehind()).isTrue();

    Command.Alert alert = alert("each", "+99999", 5);
    propose(alert, AlertProposer.UNFENCED);
    proposer.flush();
    assertThat(last().commands()).containsExactly(sent("+99999"), alert);

    CompletableFuture<Void> logged = outbox.whenLogged(List.of("+99998"));
    proposer.onApplied(appends.get(0).entry());
    proposer.flush();
    proposer.onApplied(last().entry());
    assertThat(logged).isCompleted();
  }

  @Test
  void aBeatsEventsMakeOneEntry() {
    add("+1");
    proposer.poll();
    add("+2");
    proposer.poll();
    assertThat(appends).isEmpty();

    proposer.flush();
    assertThat(appends).hasSize(1);
    assertThat(((Block) last().commands().get(0)).events()).hasSize(2);
  }

  @Test
  void marksStandInForAFloodBesideItsAlertAndItsEventsFollow() {
    Block flood = SentLogTest.block("s0", "+1", LongStream.range(0, 10_000).toArray());
    outbox.add(new Outbox.Part(Shards.of("+1"), "+1", KEYING, new SiteId(0, "s0"), flood, 3));
    Command.Alert alert = alert("each", "+1", 9_999);
    propose(alert, AlertProposer.UNFENCED);
    proposer.poll();
    assertThat(appends.get(0).commands()).endsWith(alert);
    assertThat(appends.get(0).entry().length).isLessThan(8 << 10);
    assertThat(((Block) appends.get(0).commands().get(0)).marks())
        .anyMatch(it -> it.lastMs() == 9_999);

    proposer.flush();
    assertThat(appends.stream().flatMap(it -> ((Block) it.commands().get(0)).events().stream()))
        .containsExactlyElementsOf(flood.events());
  }

  @Test
  void anEventOfAnotherKeyGoesWithTheAlertThatLeavesItsSiteOut() {
    outbox.add(new Outbox.Part(Shards.of("+2"), "+2", KEYING, new SiteId(0, "s0"), sent("+1"), 3));
    Command.Alert passing = alert("each", "+1", 5, "s0");
    propose(passing, 7);
    proposer.poll();
    assertThat(last().commands()).containsExactly(sent("+1"), new Command.Fence(7), passing);
  }

  @Test
  void anAlertFindsJustTheUnloggedPartsThatHaveItsKeyWhileABacklogComesAndGoes() {
    Random random = new Random(1);
    Map<Outbox.Part, String> tellsOf = new LinkedHashMap<>();
    List<Outbox.Taken> inFlight = new ArrayList<>();
    for (int step = 0; step < 3000; step++) {
      String key = "+" + random.nextInt(20);
      String other = "+" + random.nextInt(20);
      Outbox.Part part = new Outbox.Part(0, key, KEYING, new SiteId(0, "s0"), sent(other), 3);
      outbox.add(part);
      tellsOf.put(part, other.equals(key) ? "" : other);
      if (random.nextInt(3) == 0) {
        inFlight.add(outbox.takeAll(List.of(Outbox.Shown.of(List.of("+" + random.nextInt(20))))));
      }
      if (inFlight.size() > 3) {
        outbox.finish(inFlight.remove(random.nextInt(4)), random.nextInt(5) > 0);
      }
      tellsOf.keySet().removeIf(outbox::isLogged);

      String asked = "+" + random.nextInt(20);
      assertThat(outbox.shownBy(alert("each", asked, 5, "s0"), RULE).others())
          .isEqualTo(
              tellsOf.keySet().stream().filter(it -> tellsOf.get(it).equals(asked)).toList());
    }
  }

  private void propose(Command.Alert alert, long readPosition) {
    proposer.propose(
        alert, () -> outbox.shownBy(alert, RULE), new Premises(readPosition, Premises.ALONE));
  }

  private void add(String key) {
    outbox.add(new Outbox.Part(Shards.of(key), key, KEYING, new SiteId(0, "s0"), sent(key), 3));
  }

  private Append last() {
    return appends.get(appends.size() - 1);
  }

  private static Block sent(String key) {
    return SentLogTest.block("s0", key, 5);
  }
}
