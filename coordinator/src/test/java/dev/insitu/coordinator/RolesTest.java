package dev.insitu.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.Message;
import dev.insitu.protocol.Message.Pulse;
import dev.insitu.protocol.Message.Pulse.Role;
import dev.insitu.protocol.Network;
import dev.insitu.protocol.Topology;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RolesTest implements Network {
  private static final long POLL_MS = 10;
  private static final Topology TOPOLOGY =
      new Topology(
          List.of(new Topology.Group("s0", List.of("s0a"))),
          Stream.of("c0", "c1", "c2")
              .map(name -> new Topology.Group("at-" + name, List.of(name)))
              .toList(),
          Topology.DEFAULT_BEAT_MS);

  /** It has heard nothing of its site yet, and so gives way to any team that is warm and alive. */
  private final Roles roles = new Roles("c1", TOPOLOGY, this, List.of(new SiteView(0, "s0", true)));

  private long nowMs;

  @Test
  void aColdSuccessorThatStallsDoesNotGiveWayToTheDeadJudge() {
    roles.receive("c0", pulse(Role.ACTIVE, true), nowMs);
    roles.receive("c2", pulse(Role.SPARE, false), nowMs);
    pass(1_000);
    assertThat(roles.role()).isEqualTo(Role.ACTIVE);

    nowMs += 400;
    roles.restartTimers(400, nowMs);
    pass(POLL_MS);
    assertThat(roles.role()).isEqualTo(Role.ACTIVE);

    roles.receive("c0", pulse(Role.ACTIVE, true), nowMs);
    pass(POLL_MS);
    assertThat(roles.role()).isEqualTo(Role.STANDBY);
  }

  private void pass(long spanMs) {
    for (long untilMs = nowMs + spanMs; nowMs < untilMs; nowMs += POLL_MS) {
      roles.poll(POLL_MS, nowMs, nowMs + POLL_MS);
    }
  }

  private static Pulse pulse(Role role, boolean warm) {
    return new Pulse(role, 1, true, warm, 0, 0, 0, List.of(), List.of());
  }

  @Override
  public void send(String node, Message message) {}

  @Override
  public boolean isCongested(String node) {
    return false;
  }
}
