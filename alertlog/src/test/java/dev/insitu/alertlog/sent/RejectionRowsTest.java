package dev.insitu.alertlog.sent;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.alertlog.TestLog;
import dev.insitu.alertlog.store.InMemoryStore;
import dev.insitu.alertlog.store.KeyValueStore;
import dev.insitu.protocol.catalog.Relevance;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Projection;
import dev.insitu.protocol.message.SentCommands.SentEvent;
import dev.insitu.protocol.proto.CommandBody;
import dev.insitu.protocol.proto.RejectedEvents;
import dev.insitu.protocol.proto.Rejections;
import dev.insitu.rules.Event;
import java.util.List;
import org.junit.jupiter.api.Test;

class RejectionRowsTest {
  private static final long TIME_MS = 10 * Time.LATEST_MS + 7;
  private static final Relevance RULE = new Relevance(-5, 1_000);

  private final KeyValueStore store = new InMemoryStore();
  private AlertLogStateMachine log = new AlertLogStateMachine(TestLog.TOPOLOGY, store);

  @Test
  void aRunIsRejectedOnlyIfEachOfItsEventsIsAlsoAfterARestart() {
    name(10L, 2L);
    name(11L);
    log = new AlertLogStateMachine(TestLog.TOPOLOGY, store);

    assertThat(rejects(RULE, "s0", 10, 3)).isTrue();
    assertThat(rejects(RULE, "s0", 12, 1)).isTrue();
    assertThat(rejects(RULE, "s0", 10, 4)).isFalse();
    assertThat(rejects(RULE, "s0", 9, 2)).isFalse();
    assertThat(rejects(RULE, "s1", 10, 1)).isFalse();
    assertThat(rejects(new Relevance(6, 1_000), "s0", 10, 1)).isFalse();
  }

  @Test
  void itLastsAsLongAsAWindowThatHasTheEvent() {
    name(10L);

    apply(TestLog.settled(TIME_MS + Time.SURE_WINDOW_MS + Time.KEPT_MS - 1_000));
    assertThat(rejects(RULE, "s0", 10, 1)).isTrue();
    apply(TestLog.settled(TIME_MS + Time.SURE_WINDOW_MS + Time.KEPT_MS + 60_000));
    name(20L);

    assertThat(rejects(RULE, "s0", 10, 1)).isFalse();
  }

  private boolean rejects(Relevance rule, String site, long seq, int copies) {
    Event event = new Event(TIME_MS, site, List.of());
    SentEvent run = new SentEvent("calls", event, Projection.of(List.of()), seq, copies);
    return log.sent().rejections.rejects(rule, false, run);
  }

  private void name(Long... seqSteps) {
    RejectedEvents.Builder events =
        RejectedEvents.newBuilder()
            .addRules(RULE.digest())
            .setGrainMs(Time.floor(TIME_MS))
            .addAllSeqSteps(List.of(seqSteps));
    Rejections.Builder word = Rejections.newBuilder().setSite("s0").addGroups(events);
    apply(new Command.Envelope(CommandBody.newBuilder().setRejections(word).build()));
  }

  private void apply(Command command) {
    assertThat(log.apply(log.appliedIndex() + 1, CommandCodec.encode(List.of(command)))).isEmpty();
  }
}
