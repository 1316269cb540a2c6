package dev.insitu.alertlog;

import static dev.insitu.alertlog.TestLog.alert;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.insitu.alertlog.store.InMemoryStore;
import dev.insitu.alertlog.store.KeyValueStore;
import dev.insitu.alertlog.store.KeyValueStore.Batch;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.codec.UnknownFormatException;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.CommandBody;
import dev.insitu.protocol.proto.RaiseLevel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** No committed command may stop the replicas, since every replay would stop them again. */
class FailingCommandTest {
  /** Throws at the next scan, which a {@code Settled} makes after it has changed the heap. */
  private static final class TrappedStore implements KeyValueStore {
    private final KeyValueStore rows = new InMemoryStore();
    @Nullable RuntimeException trap;

    @Override
    public byte @Nullable [] get(Table table, byte[] key) {
      return rows.get(table, key);
    }

    @Override
    public void scan(Table table, byte[] from, byte[] until, BiPredicate<byte[], byte[]> visitor) {
      RuntimeException sprung = trap;
      trap = null;
      if (sprung != null) {
        throw sprung;
      }
      rows.scan(table, from, until, visitor);
    }

    @Override
    public void write(Batch batch) {
      rows.write(batch);
    }
  }

  private final TrappedStore store = new TrappedStore();
  private final TestLog log = new TestLog(store);

  @Test
  void anAlertOfAnUnknownRuleOrVersionIsRefused() {
    assertThat(log.apply(alert("unknown", "+1", 0))).isFalse();
    assertThat(
            log.apply(
                new Command.Alert(
                    false, "each", 2, "calls", "+1", 0, 1, 0, 0, List.of(), List.of())))
        .isFalse();
    assertThat(log.apply(alert("each", "+1", 0))).isTrue();
  }

  @Test
  void aCommandThatMeetsABugHasNoEffectAndTheRestOfItsEntryHas() {
    log.apply(alert("each", "+0", 0));
    long beat = log.state.settledBeat("s0");
    store.trap = new IllegalStateException("a bug");
    byte[] entry =
        CommandCodec.encode(
            List.of(alert("each", "+1", 0), TestLog.settled(60_000), alert("each", "+2", 0)));

    assertThat(log.state.apply(2, entry)).singleElement().isInstanceOf(IllegalStateException.class);
    for (AlertLogStateMachine state :
        List.of(log.state, new AlertLogStateMachine(TestLog.TOPOLOGY, store))) {
      assertThat(state.settledBeat("s0")).isEqualTo(beat);
      assertThat(state.records().nextOffset()).isEqualTo(3);
      assertThat(state.appliedIndex()).isEqualTo(2);
    }
  }

  @Test
  void aMalformedEntryIsSkipped() {
    assertThat(log.state.apply(1, new byte[] {1, 1, 20})).hasSize(1);
    assertThat(new AlertLogStateMachine(TestLog.TOPOLOGY, store).appliedIndex()).isOne();
  }

  @Test
  void whatOtherReplicasMayWellApplyIsNeverSkipped() {
    byte[] ofLaterLevel = {99, 0};
    byte[] ofUnknownKind = {1, 1, 99};
    byte[] withFurtherField = {1, 1, 20, 5, 7};
    byte[] inUnknownEnvelope = {2, 1, 80, 3, (byte) 0xFA, 0x7F, 0};
    RaiseLevel tooHigh = RaiseLevel.newBuilder().setLevel(FeatureLevel.NEWEST.number() + 1).build();
    byte[] raisingTooHigh =
        CommandCodec.encode(
            List.of(new Command.Envelope(CommandBody.newBuilder().setRaiseLevel(tooHigh).build())));
    for (byte[] entry :
        List.of(ofLaterLevel, ofUnknownKind, withFurtherField, inUnknownEnvelope, raisingTooHigh)) {
      assertThatThrownBy(() -> log.state.apply(1, entry))
          .isInstanceOf(UnknownFormatException.class);
      assertThat(new AlertLogStateMachine(TestLog.TOPOLOGY, store).appliedIndex()).isZero();
    }
    store.trap = new UncheckedIOException(new IOException("a bad disk"));
    assertThatThrownBy(() -> log.apply(TestLog.settled(60_000)))
        .isInstanceOf(UncheckedIOException.class);
  }
}
