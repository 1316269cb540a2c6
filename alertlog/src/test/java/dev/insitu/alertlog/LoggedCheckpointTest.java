package dev.insitu.alertlog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.alertlog.store.InMemoryStore;
import dev.insitu.alertlog.store.KeyValueStore;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.SiteList;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message.Scan;
import dev.insitu.protocol.message.SiteCommands.Checkpoint;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LoggedCheckpointTest {
  private static final Checkpoint.OpenKey OPEN = new Checkpoint.OpenKey(0, "k", 4096, 3);
  private static final int SHARD = Shards.of(OPEN.key());
  private static final int OTHER = SHARD ^ 1;
  private static final Checkpoint OF_ALL =
      new Checkpoint(Shards.ALL, 10, Map.of("s1", 5L), List.of(OPEN));

  private final KeyValueStore store = new InMemoryStore();
  private final TestLog log = new TestLog(store);

  @Test
  void withoutOneEverythingIsReplayed() {
    assertThat(log.state.checkpointOf(SHARD).beat()).isEqualTo(Scan.EVERYTHING);
  }

  @Test
  void eachShardGetsItsOwnKeysAlsoFromASnapshot() {
    log.apply(OF_ALL);

    for (AlertLogStateMachine state :
        List.of(log.state, new AlertLogStateMachine(TestLog.TOPOLOGY, store))) {
      assertThat(state.checkpointOf(SHARD))
          .isEqualTo(new Checkpoint(Shards.only(SHARD), 10, OF_ALL.laggards(), List.of(OPEN)));
      assertThat(state.checkpointOf(OTHER))
          .isEqualTo(new Checkpoint(Shards.only(OTHER), 10, OF_ALL.laggards(), List.of()));
    }
  }

  @Test
  void oneFromAnOwnerThatHasYetToLearnOfANewSiteIsIgnored() {
    log.apply(new Checkpoint(Shards.ALL, 10, Map.of(), List.of(), 1));
    log.apply(new Command.ListSites(new SiteList(List.of(), List.of("s0", "s1")), 0));

    log.apply(new Checkpoint(Shards.only(SHARD), 30, Map.of(), List.of(), 1));
    log.apply(new Checkpoint(Shards.only(OTHER), 30, Map.of(), List.of(), 2));

    assertThat(log.state.checkpointOf(SHARD).beat()).isEqualTo(10);
    assertThat(log.state.checkpointOf(OTHER).beat()).isEqualTo(30);
  }

  @Test
  void aLaterEntryReplacesItForItsOwnShardsAndIsNeverMergedWithIt() {
    Checkpoint later = new Checkpoint(Shards.only(SHARD), 2, Map.of(), List.of());
    log.apply(OF_ALL);
    log.apply(later);

    assertThat(log.state.checkpointOf(SHARD)).isEqualTo(later);
    assertThat(log.state.checkpointOf(OTHER).beat()).isEqualTo(10);
  }
}
