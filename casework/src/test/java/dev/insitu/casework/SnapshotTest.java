package dev.insitu.casework;

import static dev.insitu.alertlog.TestLog.alert;
import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.alertlog.TestLog;
import dev.insitu.alertlog.records.AlertFilter;
import dev.insitu.alertlog.store.InMemoryStore;
import dev.insitu.alertlog.store.KeyValueStore;
import dev.insitu.alertlog.store.Rows;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Projection;
import dev.insitu.protocol.message.SentCommands.Block;
import dev.insitu.protocol.message.SentCommands.SentEvent;
import dev.insitu.protocol.proto.CommandBody;
import dev.insitu.rules.Event;
import dev.insitu.rules.Value;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BiPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SnapshotTest {
  private static final long STEP_MS = 600_000;
  private static final int STEPS = 40;

  private final Random random = new Random(1);
  private final Random premises = new Random(2);
  private final List<KeyValueStore.Batch> batches = new ArrayList<>();
  private final KeyValueStore whole = new InMemoryStore();

  @Test
  void theStoreAfterAnyWriteIsASnapshotFromWhichReplayGivesTheSameState() {
    TestLog log = new TestLog(Casework::openLog, new RecordingStore());
    for (int step = 0; step < STEPS; step++) {
      long nowMs = step * STEP_MS;
      log.apply(
          Stream.generate(() -> command(nowMs))
              .limit(6)
              .flatMap(this::withPremise)
              .toArray(Command[]::new));
    }

    assertThat(heldWindows(log.state)).isNotEmpty();
    for (int written = 0; written <= batches.size(); written++) {
      KeyValueStore copy = new InMemoryStore();
      batches.subList(0, written).forEach(copy::write);
      AlertLogStateMachine restored = Casework.openLog(TestLog.TOPOLOGY, copy);
      for (int index = 0; index < log.entries.size(); index++) {
        restored.apply(index, log.entries.get(index));
      }
      assertThat(rows(copy)).isEqualTo(rows(whole));
      assertThat(heap(restored)).isEqualTo(heap(log.state));
    }
  }

  /** Half of the alerts get one, and some of those hold. */
  private Stream<Command> withPremise(Command command) {
    if (!(command instanceof Command.Alert alert) || premises.nextBoolean()) {
      return Stream.of(command);
    }
    CommandBody.Builder premise =
        alert.revision()
            ? CommandBody.newBuilder().setRevises(premises.nextInt(20))
            : CommandBody.newBuilder().setFollowsMs(alert.endMs() - STEP_MS);
    return Stream.of(new Command.Envelope(premise.build()), command);
  }

  private Command command(long nowMs) {
    String key = "+" + random.nextInt(3);
    long endMs = nowMs - random.nextInt(3) * STEP_MS;
    String rule = TestLog.SCRIPT.rules().get(0).text().replace("each", "added");
    return switch (random.nextInt(14)) {
      case 0 ->
          new Command.Settled(
              TestLog.TOPOLOGY.beatOf(nowMs), random.nextBoolean() ? Map.of("s1", 0L) : Map.of());
      case 1 -> new Command.Gap("s1", endMs, nowMs, nowMs);
      case 2 -> new Command.Owed("s1", endMs);
      case 3 ->
          new Command.Known(
              0,
              key,
              new Event(endMs, "s1", List.of(new Value.Text(key))),
              Projection.of(List.of()));
      case 4 ->
          random.nextBoolean() ? new Command.Posted(nowMs) : new Command.Trim(nowMs / STEP_MS);
      case 5 ->
          random.nextBoolean()
              ? new Command.PutRule(rule, nowMs)
              : new Command.DeleteRule("added", nowMs);
      case 6 ->
          new Command.Alert(
              true, "each", 1, "calls", key, endMs, 1, nowMs, nowMs, List.of(), List.of());
      case 8 ->
          new Block(
              0,
              false,
              List.of(
                  new SentEvent(
                      "calls",
                      new Event(endMs, "s1", List.of(new Value.Text(key))),
                      Projection.of(List.of(new Value.Text(key))))),
              List.of());
      case 9 -> new Command.Fence(random.nextInt(100));
      case 7 -> alert("monthly", key, endMs);
      default -> alert("each", key, endMs, "s1");
    };
  }

  private static List<?> heap(AlertLogStateMachine state) {
    return List.of(
        state.catalog(),
        state.rules(),
        state.sent().position(),
        heldWindows(state),
        List.of(state.postedTo("").count(), state.settledBeat("s1"), state.owedFromMs("s1")),
        state.records().read(AlertFilter.ALL, 0, 1000));
  }

  /** The windows in which the log reads an event that s1 has sent. */
  private static List<Command.Alert> heldWindows(AlertLogStateMachine state) {
    return LongStream.range(-2, STEPS)
        .boxed()
        .flatMap(
            step ->
                Stream.of("+0", "+1", "+2").map(key -> alert("each", key, step * STEP_MS, "s1")))
        .filter(alert -> state.sent().contradicts(alert, TestLog.SCRIPT.rules().get(0), 0))
        .toList();
  }

  private static List<String> rows(KeyValueStore store) {
    List<String> rows = new ArrayList<>();
    for (KeyValueStore.Table table : KeyValueStore.Table.values()) {
      store.scan(
          table,
          new byte[0],
          Rows.END,
          (key, value) ->
              rows.add(
                  table + HexFormat.of().formatHex(key) + "=" + HexFormat.of().formatHex(value)));
    }
    return rows;
  }

  private final class RecordingStore implements KeyValueStore {
    @Override
    public byte[] get(Table table, byte[] key) {
      return whole.get(table, key);
    }

    @Override
    public void scan(Table table, byte[] from, byte[] until, BiPredicate<byte[], byte[]> visitor) {
      whole.scan(table, from, until, visitor);
    }

    @Override
    public void write(Batch batch) {
      batches.add(batch);
      whole.write(batch);
    }
  }
}
