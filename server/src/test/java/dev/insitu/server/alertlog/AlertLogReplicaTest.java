package dev.insitu.server.alertlog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.casework.Casework;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AlertLogReplicaTest implements AlertLogReplica.Listener {
  private static final Topology TOPOLOGY = new Topology(List.of(), List.of(), 500);

  @Test
  void aSnapshotNamesTheEntryThatWasBeingAppliedAndGivesAllOfIt(@TempDir Path folder)
      throws IOException {
    Path snapshot = Files.createDirectory(folder.resolve("snapshot"));
    try (RocksDbStore source = new RocksDbStore(folder.resolve("a"), false);
        RocksDbStore target = new RocksDbStore(folder.resolve("b"), false)) {
      AlertLogReplica saving =
          new AlertLogReplica(
              source, Casework.openLog(TOPOLOGY, source), this, () -> 0, () -> FeatureLevel.NEWEST);
      saving.apply(4, posted(1));
      saving.tail().append(7, posted(2));
      assertThat(saving.saveSnapshot(snapshot).join()).isEqualTo(7);

      AlertLogStateMachine state = Casework.openLog(TOPOLOGY, target);
      new AlertLogReplica(target, state, this, () -> 0, () -> FeatureLevel.NEWEST)
          .loadSnapshot(7, snapshot);
      assertThat(state.appliedIndex()).isEqualTo(7);
      assertThat(state.postedTo("").count()).isEqualTo(2);
    }
  }

  private static byte[] posted(long count) {
    return CommandCodec.encode(List.of(new Command.Posted(count, List.of())));
  }

  @Override
  public void onApplied(byte[] entry) {}

  @Override
  public void onSnapshotLoaded() {}

  @Override
  public void onSnapshotDue() {}
}
