package dev.insitu.site;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.Event;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A beat in which every key is new must not keep the site's thread from its saves. */
class ColdStartTest {
  private static final int KEYS = 15_000;

  private final SiteTest.Harness leader = new SiteTest.Harness();

  ColdStartTest() {
    leader.pass(1_000);
    leader.append(
        leader.entry(
            null,
            IntStream.range(0, KEYS)
                .mapToObj(key -> SiteTest.call(leader.nowMs, "+" + key, 0.2))
                .toArray(Event[]::new)));
    leader.sent.clear();
    leader.nowMs += 500;
  }

  @Test
  void noTaskFiltersAllKeysAndOnlyTheLastReportClosesTheBeat() {
    long mostSteps = 0;
    for (int task = 0; task < 100; task++) {
      long before = leader.site.admission().reportingSteps();
      runTask();
      mostSteps = Math.max(mostSteps, leader.site.admission().reportingSteps() - before);
    }

    assertThat(mostSteps).isBetween(1L, leader.site.admission().reportingSteps() / 3);
    assertThat(keysUntilTheBeatCloses(leader.sent)).hasSize(KEYS);
  }

  @Test
  void anotherLeaderGoesOnFromAnyPart() {
    while (leader.said.size() < KEYS / 3) {
      runTask();
    }
    leader.site.onLeadership(false);
    leader.log.subList(leader.applied, leader.log.size()).clear();
    leader.site.onLeadership(true);
    leader.tell(SiteTest.SUBSCRIBE);

    assertThat(keysUntilTheBeatCloses(leader.sent)).hasSize(KEYS);
  }

  private void runTask() {
    if (leader.applied < leader.log.size()) {
      leader.site.apply(leader.applied, leader.log.get(leader.applied++));
    } else {
      leader.site.poll(leader.nowMs);
    }
  }

  private Set<String> keysUntilTheBeatCloses(List<Message> sent) {
    Set<String> keys = new HashSet<>();
    for (Message message : sent) {
      if (message instanceof Message.Reports reports) {
        for (Statement statement : reports.statements()) {
          if (statement instanceof Statement.OfKey said) {
            keys.add(said.key());
          }
        }
        if (reports.closedBeat() == leader.site.closedBeat().orElseThrow()) {
          return keys;
        }
      }
    }
    return Set.of();
  }
}
