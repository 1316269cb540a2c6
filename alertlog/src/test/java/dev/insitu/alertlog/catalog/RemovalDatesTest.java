package dev.insitu.alertlog.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.alertlog.TestLog;
import dev.insitu.alertlog.store.InMemoryStore;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.cluster.SiteList;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.CommandBody;
import dev.insitu.protocol.proto.RaiseLevel;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RemovalDatesTest {
  private static final long REMOVED_MS = 1_000_000;
  private static final long LOST_MS = REMOVED_MS + TestLog.DAY_MS;
  private static final Topology.Group S0 = new Topology.Group("s0", List.of("s0a"));
  private static final Topology.Group S1 = new Topology.Group("s1", List.of("s1a"));
  private static final SiteList WITHOUT_S1 = new SiteList(List.of(S0), List.of("s0", "s1"));

  @ParameterizedTest
  @EnumSource(names = {"V12", "V13"})
  void anEmptiedLogLearnsFromASiteWhenAnotherWasRemoved(FeatureLevel removedAt) {
    TestLog lost = new TestLog(new InMemoryStore(), removedAt);
    lost.apply(new Command.ListSites(new SiteList(List.of(S0, S1), WITHOUT_S1.seats()), 10));
    lost.apply(new Command.ListSites(WITHOUT_S1, REMOVED_MS));
    if (removedAt == FeatureLevel.V12) {
      RaiseLevel raise = RaiseLevel.newBuilder().setLevel(FeatureLevel.V13.number()).build();
      lost.apply(new Command.Envelope(CommandBody.newBuilder().setRaiseLevel(raise).build()));
    }
    TestLog emptied = new TestLog(new InMemoryStore());
    emptied.apply(new Command.ListSites(WITHOUT_S1, LOST_MS));

    emptied.apply(new Command.Recover(lost.state.catalog(), 0, LOST_MS));

    assertThat(emptied.state.removedMs("s1")).isEqualTo(REMOVED_MS);
  }
}
