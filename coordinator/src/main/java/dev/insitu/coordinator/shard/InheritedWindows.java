package dev.insitu.coordinator.shard;

import dev.insitu.coordinator.lane.LaneState;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.work.RescanRequest;
import dev.insitu.coordinator.work.ShardEnvironment;
import dev.insitu.coordinator.work.ShardOutput;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Command;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/**
 * The windows with SETTLE that a shard's last owner may have left undecided. A window falls due
 * without a word from any site, so no replay of their mentions finds it. A rescan of the loaded
 * keys does.
 */
public final class InheritedWindows {
  private final Collection<LaneState> lanes;
  private final ShardEnvironment environment;
  private final long startBeat;

  /** They fall due from this beat on. */
  private final long owedBeat;

  private boolean isSearching;

  /** The last sites whose absence has held the search up. */
  private Collection<SiteId> awaited = List.of();

  public InheritedWindows(
      Collection<LaneState> lanes, ShardEnvironment environment, Command.Checkpoint start) {
    this.lanes = lanes;
    this.environment = environment;
    this.startBeat = start.beat();
    this.owedBeat = start.laggards().values().stream().reduce(start.beat(), Math::min);
  }

  /**
   * The passes that go with a replay. The checkpoints go on naming the sites that lag until those
   * are replayed, so only then must a pass hold them back as far.
   */
  public List<RescanRequest> rescans(boolean isTakeover) {
    isSearching |= isTakeover;
    List<RescanRequest> passes = new ArrayList<>();
    for (LaneState lane : lanes) {
      settling(lane)
          .forEach(
              rule ->
                  passes.add(
                      new RescanRequest(
                          new RescanRequest.Scope(lane.id(), rule.id()),
                          firstEndMs(lane, rule),
                          isTakeover ? startBeat : owedBeat)));
    }
    return passes;
  }

  /**
   * Owes a gap record for those that may expire before they are found. Call it before each
   * checkpoint.
   */
  public void oweGapIfExpired(Collection<SiteId> absent, boolean isRescanning) {
    awaited = absent.isEmpty() ? awaited : absent;
    // Nothing fell due before the log was founded, and its loss has a gap of its own.
    long beganMs = environment.alertLog().catalog().beganMs();
    for (LaneState lane : isSearching ? lanes : List.<LaneState>of()) {
      long fromMs =
          settling(lane)
              .filter(rule -> firstEndMs(lane, rule) < rule.untilMs())
              .mapToLong(rule -> Math.max(firstEndMs(lane, rule), beganMs - rule.rule().settleMs()))
              .reduce(Time.MAX_TIME, Math::min);
      if (fromMs < lane.context().horizonMs()) {
        long owedMs = lane.lane().eventAsUsualMs(fromMs);
        lane.context().covered().stream()
            .filter(site -> awaited.isEmpty() || awaited.contains(site))
            .forEach(site -> environment.output().accept(new ShardOutput.Owed(site, owedMs)));
      }
    }
    isSearching &= isRescanning || !absent.isEmpty();
  }

  private static Stream<LaneRule> settling(LaneState lane) {
    return lane.lane().members().stream().filter(member -> member.rule().settles());
  }

  private long firstEndMs(LaneState lane, LaneRule rule) {
    int beatMs = lane.context().beatMs();
    // A beat judges the windows that have fallen due since the one before.
    long dueMs = (Math.max(owedBeat, Time.MIN_TIME / beatMs) - 1) * beatMs + 1;
    return Math.max(rule.fromMs(), dueMs - rule.rule().settleMs());
  }
}
