package dev.insitu.lab.promises.isolation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.Machine;
import dev.insitu.lab.simulator.SiteMachine;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An old rule gets a new filter, and s0 does not go through its cache for that. */
class StalledRuleTest {
  private Stage stage = new Stage(Stage.RULES, 2);

  @Test
  void aSiteWithNoMemoryLeftHoldsUpOnlyTheMatchesThatNeedIt() {
    setMemoryFull(true);
    changeFilter();
    stage.call("s1", 2, 0.9);
    stage.pass(2_000);
    assertThat(stage.alerts()).extracting(Command.Alert::unheard).containsExactly(List.of("s0"));

    setMemoryFull(false);
    stage.pass(10_000);
    stage.save("s1", List.of("+2", "+2"), 0.9, nowMs());
    stage.pass(2_000);
    assertThat(stage.alerts())
        .extracting(Command.Alert::unheard)
        .containsExactly(List.of("s0"), List.of());
  }

  @Test
  void aLeaderWithNoMemoryLeftHoldsUpNoMatchIfTheOthersHaveRoom() {
    stage.world.sites.get("s0").stream()
        .filter(member -> member == member.log.leader())
        .findAny()
        .orElseThrow()
        .site()
        .admission()
        .setMemoryFull(true);
    changeFilter();
    stage.call("s0", 1, 0.9);
    stage.call("s1", 1, 0.9);
    stage.pass(30_000);
    int inTime = stage.alerts().size();
    setMemoryFull(false);
    stage.pass(10_000);
    if (stage.alerts().size() != 1) {
      throw new IllegalStateException("not even room brought the alert");
    }

    assertThat(inTime).isOne();
  }

  @Test
  void theLeadDoesNotGoRoundIfEachMemberIsFullWhileItLeads() {
    List<SiteMachine> members = stage.world.sites.get("s0");
    setMemoryFull(true);
    changeFilter();
    List<Machine> leaders = new ArrayList<>();
    for (int step = 0; step < 600; step++) {
      Machine leader = members.get(0).log.leader();
      if (leader != null && (leaders.isEmpty() || leader != leaders.get(leaders.size() - 1))) {
        leaders.add(leader);
      }
      members.forEach(it -> it.site().admission().setMemoryFull(it == leader));
      stage.pass(100);
    }

    assertThat(leaders).doesNotHaveDuplicates().hasSizeGreaterThan(1);
  }

  /** Only the owner of one crowded key is short of memory, and the other owner pauses nothing. */
  @Test
  void aSiteThatATeammatePausesIsNotNamed() {
    stage = new Stage(Stage.RULES, 2, world -> world.budgetBytes = 60_000);
    stage.save("s2", IntStream.range(0, 1_000).mapToObj(i -> "crowd").toList(), 0.9, nowMs());
    setMemoryFull(true);
    changeFilter();
    List<String> phones = IntStream.range(0, 8).mapToObj(i -> "+" + i).toList();
    stage.save("s1", phones, 0.9, nowMs());
    stage.save("s2", phones, 0.9, nowMs());
    stage.pass(5_000);

    assertThat(stage.world.sites.get("s0").get(0).site().rules().lagging()).contains("busy");
    assertThat(stage.alerts()).allMatch(alert -> alert.unheard().isEmpty());
  }

  @Test
  void aPauseForABacklogThatHasEndedDoesNotMakeTheRuleLagAgain() {
    stage = new Stage(Stage.RULES, 1);
    stage.pass(2_000);

    assertThat(lagsAfter(new Request.Pause(0, 0, true))).isFalse();
    assertThat(lagsAfter(new Request.Pause(0, 0, false))).isTrue();
  }

  private boolean lagsAfter(Request pause) {
    List<SiteMachine> members = stage.world.sites.get("s0");
    members.forEach(it -> stage.active().send(it.name, new Message.Requests(true, List.of(pause))));
    stage.pass(500);
    return !members.get(0).site().rules().lagging().isEmpty();
  }

  private void changeFilter() {
    stage.save("s0", IntStream.range(0, 50).mapToObj(i -> "phone" + i).toList(), 0.1, nowMs());
    stage.pass(3_000);
    Command change = new Command.Refilter(0, 0, 0, nowMs() + 1_000);
    stage.world.alertLog.append(stage.active(), CommandCodec.encode(List.of(change)));
    stage.pass(10_000);
  }

  private void setMemoryFull(boolean full) {
    stage.world.sites.get("s0").forEach(member -> member.site().admission().setMemoryFull(full));
  }

  private long nowMs() {
    return stage.active().nowMs();
  }
}
