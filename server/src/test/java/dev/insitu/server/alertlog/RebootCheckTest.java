package dev.insitu.server.alertlog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.alertlog.store.InMemoryStore;
import dev.insitu.casework.Casework;
import dev.insitu.coordinator.publish.AlertProposer;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Network;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RebootCheckTest {
  private static final List<String> MEMBERS = List.of("a", "b", "c");

  private final AlertLogStateMachine state =
      Casework.openLog(new Topology(List.of(), List.of(), 500), new InMemoryStore());
  private final List<Long> notes = new ArrayList<>();
  private final RebootCheck check =
      new RebootCheck(
          state,
          new AlertProposer(CompletableFuture::completedFuture),
          new Network() {
            @Override
            public void send(String node, Message message) {
              notes.add(((Message.Envelope) message).body().getLogNote().getIndex());
            }

            @Override
            public boolean isCongested(String node) {
              return false;
            }
          });

  @Test
  void theFirstEntryAfterAStartIsToldAtOnceAndLaterOnesInTurn() {
    apply(new Command.Found("c0", 1, Plan.ADAPTIVE, List.of(), List.of(), 0, FeatureLevel.NEWEST));
    long onTheDisks = state.appliedIndex();
    pollAt(0);
    assertThat(notes).containsOnly(onTheDisks);
    notes.clear();

    apply(new Command.Gap("s0", 0, 1, 100));
    pollAt(100);
    apply(new Command.Gap("s1", 0, 1, 200));
    pollAt(200);
    assertThat(notes).containsExactly(onTheDisks + 1);

    pollAt(100 + RebootCheck.TELL_EVERY_MS);
    assertThat(notes).containsExactly(onTheDisks + 1, onTheDisks + 2);
  }

  private void pollAt(long nowMs) {
    check.poll(MEMBERS, Set.copyOf(MEMBERS), nowMs, nowMs);
  }

  private void apply(Command command) {
    byte[] entry = CommandCodec.encode(List.of(command));
    assertThat(state.apply(state.appliedIndex() + 1, entry)).isEmpty();
  }
}
