package dev.insitu.coordinator;

import dev.insitu.coordinator.alertlog.AlertLogStateMachine;
import dev.insitu.coordinator.alertlog.AlertProposer;
import dev.insitu.coordinator.alertlog.InMemoryStore;
import dev.insitu.protocol.Lane;
import dev.insitu.protocol.LaneSpec;
import dev.insitu.protocol.Plan;
import dev.insitu.protocol.Time;
import dev.insitu.protocol.Topology;
import dev.insitu.rules.Script;
import java.util.List;
import java.util.concurrent.CompletableFuture;

final class Boards {
  private Boards() {}

  /** An empty board for an adaptive lane that holds the script's first rule for all time. */
  static Board forFirstRule(Script script, List<SiteView> sites) {
    LaneSpec.Member member = new LaneSpec.Member(script.rules().get(0).text(), 1, 0, Time.FOREVER);
    LaneSpec spec = new LaneSpec(0, Plan.ADAPTIVE, Time.DAWN, Time.FOREVER, List.of(member));
    AlertLogStateMachine alertLog =
        new AlertLogStateMachine(
            new Topology(List.of(), List.of(), Topology.DEFAULT_BEAT_MS), new InMemoryStore());
    Hearsay hearsay =
        new Hearsay(alertLog, new AlertProposer(entry -> new CompletableFuture<>()), sites);
    return new Board(new Lane(spec, script.streams()), sites, hearsay);
  }
}
