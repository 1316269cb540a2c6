package dev.insitu.lab.promises.deadline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.Machine;
import dev.insitu.protocol.message.Message;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A site's leader is slow, but all its links work. */
class BusyLeaderTest {
  private final Stage stage = new Stage(Stage.RULES);
  private final Machine leader = leader();

  @ParameterizedTest
  @ValueSource(longs = {600, 900, 1_500})
  void aLeaderWhoseSiteHasALongQueueOnItsLineKeepsItsPlace(long queueMs) {
    for (Machine member : stage.world.sites.get("s0")) {
      stage.world.coordinators.forEach(coordinator -> delay(member, coordinator, queueMs));
    }

    assertLeaderStays();
  }

  private void delay(Machine from, Machine to, long delayMs) {
    Set<Message> due = Collections.newSetFromMap(new IdentityHashMap<>());
    stage.world.fabric.loseBetween(
        from.name,
        to.name,
        message -> {
          if (due.remove(message)) {
            return false;
          }
          from.after(
              delayMs,
              () -> {
                due.add(message);
                from.send(to.name, message);
              });
          return true;
        });
  }

  /** Meanwhile there are matches for which the site is asked. */
  private void assertLeaderStays() {
    for (int step = 0; step < 100; step++) {
      stage.save("s1", List.of("+" + step, "+" + step), 0.9, leader.nowMs());
      stage.pass(100);
      assertThat(leader().name).isEqualTo(leader.name);
    }
  }

  private Machine leader() {
    return stage.world.sites.get("s0").get(0).log.leader();
  }
}
