package dev.insitu.server.alertlog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.alertlog.records.AlertFilter;
import dev.insitu.alertlog.records.AlertPage;
import dev.insitu.alertlog.store.InMemoryStore;
import dev.insitu.api.routes.Seen;
import dev.insitu.casework.Casework;
import dev.insitu.coordinator.publish.AlertProposer;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Network;
import dev.insitu.testing.KnownBug;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A gateway and two witnesses, each of which is restarted before every message. */
class LogWitnessesTest {
  private static final Topology TOPOLOGY = new Topology(List.of(), List.of(), 500);
  private static final List<String> MEMBERS = List.of("a", "b");

  @TempDir private Path folder;
  private final List<byte[]> entries = new ArrayList<>();
  private final Queue<Map.Entry<String, Message>> sent = new ArrayDeque<>();
  private final Set<String> cutOff = new HashSet<>();
  private AlertLogStateMachine state;
  private AlertProposer proposer;
  private LogWitnesses witnesses;
  private long nowMs = 1_000_000;
  private int published;

  @BeforeEach
  void start() {
    restartWith(0);
    pass();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 10})
  void aLateWitnessShowsARollbackOnceHoweverFarTheLogHasGrownSince(int grown) {
    publish(2);
    int copy = entries.size();
    publish(3);
    cutOff.addAll(MEMBERS);
    restartWith(copy);
    publish(grown);
    assertThat(lossesFrom(5)).isZero();

    for (String member : MEMBERS) {
      cutOff.remove(member);
      pass();
      assertThat(lossesFrom(5)).isOne();
    }
    restartWith(entries.size());
    publish(1);
    assertThat(lossesFrom(0)).isOne();
  }

  @Test
  void aWitnessThatMissedTheLatestMarkGetsItOnItsReturn() {
    int copy = entries.size();
    cutOff.addAll(MEMBERS);
    publish(1);
    cutOff.clear();
    pass();
    restartWith(copy);
    pass();
    assertThat(lossesFrom(1)).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 10})
  void aRollbackThatOnlyAReaderOutlivesIsNoticed(int grown) {
    publish(2);
    int copy = entries.size();
    cutOff.addAll(MEMBERS);
    publish(1);
    Seen seen = new ReaderWitnesses(state).before(3).orElseThrow();
    assertThat(new ReaderWitnesses(state).missingRecord(seen, nowMs)).isEmpty();
    cutOff.clear();
    restartWith(copy);
    publish(grown);
    assertThat(lossesFrom(3)).isZero();

    proposer.propose(new ReaderWitnesses(state).missingRecord(seen, nowMs).orElseThrow());
    pass();
    assertThat(lossesFrom(3)).isOne();
    assertThat(new ReaderWitnesses(state).missingRecord(seen, nowMs)).isEmpty();
  }

  /** A known issue where the machines' memory is gone too: see journal/rollback-in-place.md. */
  @Test
  @ExpectedToFail(withExceptions = KnownBug.class)
  void aRollbackThatNoWitnessOutlivesIsNoticed() {
    publish(2);
    int copy = entries.size();
    cutOff.addAll(MEMBERS);
    publish(1);
    cutOff.clear();
    restartWith(copy);
    pass();
    KnownBug.breaks(() -> assertThat(lossesFrom(3)).isOne());
  }

  @Test
  void aReaderCanNotMakeUpALossAndIsToldOfAnotherLog() {
    publish(3);
    Seen seen = new ReaderWitnesses(state).before(3).orElseThrow();
    Seen beyond = new Seen(9, seen.content(), seen.seal());
    assertThat(new ReaderWitnesses(state).missingRecord(beyond, nowMs)).isEmpty();

    restartWith(0);
    publish(3);
    assertThatThrownBy(() -> new ReaderWitnesses(state).missingRecord(seen, nowMs))
        .hasMessageContaining("another alert log");
  }

  @Test
  void aClockThatIsBehindStillPutsTheGapAheadOfAllReaders() {
    int copy = entries.size();
    publish(3);
    restartWith(copy);
    nowMs = -20_000;
    pass();
    assertThat(lossesFrom(3)).isOne();
  }

  @Test
  void neitherARestartNorRetentionNorAGatewayThatIsBehindIsALoss() {
    publish(3);
    restartWith(entries.size());
    pass();
    long checksum = state.records().checksumOf(2).orElseThrow();
    proposer.propose(new Command.Witnessed(2, checksum, nowMs));
    proposer.propose(new Command.Trim(3));
    publish(1);
    assertThat(lossesFrom(0)).isZero();
  }

  @Test
  void aWitnessCanNotMakeUpALossOrEvenAnEntry() {
    publish(3);
    int length = entries.size();
    Message.LogMark genuine = fileOf("a").receive(Message.KeepMark.QUESTION);
    for (Message.LogMark forged :
        List.of(
            new Message.LogMark(Long.MAX_VALUE, genuine.checksum(), genuine.seal()),
            new Message.LogMark(genuine.offset(), 7, genuine.seal()),
            new Message.LogMark(3, 0, 0))) {
      witnesses.receive("a", forged);
      pass();
    }
    assertThat(entries).hasSize(length);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 10})
  void aCoordinatorKeepsTheMarkOfALostRecordUntilAGapLiesBeyondIt(int grown) {
    cutOff.addAll(MEMBERS);
    publish(2);
    int copy = entries.size();
    publish(1);
    assertThat(replayWithOwnMark()).isEmpty();
    assertThat(replayWithOwnMark()).isEmpty();
    restartWith(copy);
    publish(grown);

    assertThat(replayWithOwnMark()).isPresent();
    proposer.propose(replayWithOwnMark().orElseThrow());
    pass();
    assertThat(lossesFrom(3)).isOne();
    assertThat(replayWithOwnMark()).isEmpty();
  }

  @Test
  void aCoordinatorsMarkOfAnotherLogShowsNoLoss() {
    publish(3);
    replayWithOwnMark();
    restartWith(0);
    pass();

    assertThat(replayWithOwnMark()).isEmpty();
  }

  /** Starts another coordinator on the same folder each time, and returns what it would propose. */
  private Optional<Command> replayWithOwnMark() {
    AlertLogStateMachine replayed = Casework.openLog(TOPOLOGY, new InMemoryStore());
    ServedOffset own = new ServedOffset(replayed, fileOf("coordinator"), Runnable::run);
    for (int index = 0; index < entries.size(); index++) {
      replayed.apply(index, entries.get(index));
      own.onChange();
    }
    return own.missingRecord(nowMs);
  }

  private void restartWith(int length) {
    entries.subList(length, entries.size()).clear();
    state = Casework.openLog(TOPOLOGY, new InMemoryStore());
    for (int index = 0; index < length; index++) {
      state.apply(index, entries.get(index));
    }
    proposer = new AlertProposer(this::append);
    witnesses =
        new LogWitnesses(
            state,
            proposer,
            new Network() {
              @Override
              public void send(String node, Message message) {
                sent.add(Map.entry(node, message));
              }

              @Override
              public boolean isCongested(String node) {
                return false;
              }
            });
  }

  private CompletableFuture<?> append(byte[] entry) {
    entries.add(entry);
    assertThat(state.apply(entries.size() - 1, entry)).isEmpty();
    proposer.onApplied(entry);
    return CompletableFuture.completedFuture(entry);
  }

  private void publish(int records) {
    for (int i = 0; i < records; i++) {
      append(CommandCodec.encode(List.of(new Command.Gap("s" + published++, 0, 1, nowMs))));
    }
    pass();
  }

  private void pass() {
    for (int step = 0; step < 16; step++) {
      nowMs += LogWitnesses.STEP_MS / 2;
      witnesses.poll(() -> MEMBERS, nowMs, nowMs);
      proposer.flush();
      while (!sent.isEmpty()) {
        deliver(sent.element().getKey(), (Message.KeepMark) sent.remove().getValue());
      }
    }
  }

  private void deliver(String member, Message.KeepMark keep) {
    if (!cutOff.contains(member)) {
      WitnessFile file = fileOf(member);
      witnesses.receive(member, file.receive(keep));
      file.save();
    }
  }

  private WitnessFile fileOf(String member) {
    return new WitnessFile(folder.resolve(member));
  }

  private long lossesFrom(long offset) {
    long losses = 0;
    while (offset < state.records().nextOffset()) {
      AlertPage page = state.records().read(AlertFilter.ALL, offset, 100);
      losses +=
          page.items().stream()
              .filter(item -> ((Command.Gap) item.record()).site().equals(Command.Gap.ALL_SITES))
              .count();
      offset = page.next();
    }
    return losses;
  }
}
