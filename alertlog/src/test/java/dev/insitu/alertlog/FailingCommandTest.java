package dev.insitu.alertlog;

import static dev.insitu.alertlog.TestLog.alert;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.insitu.alertlog.records.AlertFilter;
import dev.insitu.alertlog.records.AlertPage;
import dev.insitu.alertlog.store.InMemoryStore;
import dev.insitu.alertlog.store.KeyValueStore;
import dev.insitu.alertlog.store.KeyValueStore.Batch;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.codec.UnknownFormatException;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.ActionOutcome;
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

    /** Reading a row whose key begins so always throws. */
    @Nullable String failsAt;

    @Override
    public byte @Nullable [] get(Table table, byte[] key) {
      if (failsAt != null && new String(key, UTF_8).startsWith(failsAt)) {
        throw new IllegalStateException("a bug");
      }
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

  private static void failToFile(TestLog log, String key) {
    log.state.extend(
        parts -> {
          parts
              .alerts()
              .addListener(
                  (batch, offset, alert) -> {
                    if (alert.key().equals(key)) {
                      throw new IllegalStateException("a bug");
                    }
                  });
          return router -> {};
        });
  }

  private static List<RuntimeException> apply(TestLog log, Command command) {
    return log.state.apply(log.state.appliedIndex() + 1, CommandCodec.encode(List.of(command)));
  }

  @Test
  void anAlertWhoseListenerThrowsIsPublishedOnce() {
    failToFile(log, "+1");

    assertThat(apply(log, alert("each", "+1", 0))).hasSize(1);
    assertThat(apply(log, alert("each", "+1", 0))).isEmpty();
    assertThat(log.readAll(AlertFilter.ALL, 0, 10))
        .extracting(AlertPage.Item::record)
        .containsExactly(alert("each", "+1", 0));
  }

  @Test
  void atLevel15ItIsSkippedAsTheEarlierReleaseDoes() {
    TestLog old = new TestLog(new InMemoryStore(), FeatureLevel.V15);
    failToFile(old, "+1");

    assertThat(apply(old, alert("each", "+1", 0))).hasSize(1);
    assertThat(old.state.records().nextOffset()).isZero();
  }

  @Test
  void anAlertWhoseActionThrowsIsPublishedAndSaysThatItHasNotActed() {
    String rule = TestLog.SCRIPT.rules().get(0).text().replace("each", "acts").replace(";", "");
    apply(log, new Command.PutRule(rule + " THEN ADD KEY TO LIST barred;", 1));
    apply(log, TestLog.activation(log.state, "acts", 2));
    store.failsAt = "list";

    assertThat(apply(log, alert("acts", "+1", 3))).isNotEmpty();
    assertThat(log.state.records().find(0))
        .map(record -> ((Command.Alert) record).action())
        .map(ActionOutcome::getResult)
        .contains(ActionOutcome.Result.LIST_UNAVAILABLE);
  }

  @Test
  void anAlertThatCannotBePublishedLeavesOneGapOverAllThatItStandsFor() {
    long endMs = 100 * TestLog.DAY_MS;
    log.state
        .records()
        .onAppend(
            record -> {
              if (record instanceof Command.Alert) {
                throw new IllegalStateException("a bug");
              }
            });

    assertThat(apply(log, alert("monthly", "+1", endMs))).isNotEmpty();
    assertThat(apply(log, alert("monthly", "+1", endMs))).isEmpty();
    long quietMs = 30 * TestLog.DAY_MS;
    assertThat(log.readAll(AlertFilter.ALL, 0, 10))
        .extracting(AlertPage.Item::record)
        .containsExactly(
            new Command.Gap(
                Command.Gap.ALL_SITES, endMs - quietMs, endMs + quietMs, endMs, "monthly"));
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
