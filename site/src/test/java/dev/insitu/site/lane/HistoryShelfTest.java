package dev.insitu.site.lane;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.bounds.Terms;
import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Request;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.Event;
import dev.insitu.site.SiteTest;
import dev.insitu.site.SiteTest.Harness;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A leader whose histories lie on the pages must remember all that it has said. */
class HistoryShelfTest {
  private static final int KEYS = 3_000;

  private final Random random = new Random(1);
  private final Harness leader = new Harness();

  HistoryShelfTest() {
    leader.site.limitIndexes(256 << 10);
    leader.pass(1_000);
    for (int beat = 0; beat < 60; beat++) {
      Event[] calls =
          Stream.generate(
                  () -> SiteTest.call(leader.nowMs, anyKey(), random.nextInt(8) == 0 ? 0.9 : 0.2))
              .limit(200)
              .toArray(Event[]::new);
      leader.append(leader.entry(null, calls));
      Request pull =
          new Request.Pull(0, anyKey(), 0, 0, Time.ceil(leader.nowMs + 1), WeightLevel.NONE, 0);
      leader.tell(new Message.Requests(true, List.of(pull)));
      leader.pass(500);
    }
    assertThat(leader.site.shelvedBytes()).isGreaterThan(256 << 10);
  }

  @Test
  void aScanFindsWhatAMemberWithRoomFinds() {
    assertThat(restated(leader)).hasSizeGreaterThan(KEYS).isEqualTo(restated(new Harness(leader)));
  }

  @Test
  void claimsOutliveTheirEventsAndATrimmedLog() {
    Map<String, Integer> promised = claims(leader.said);
    while (leader.nowMs < 2 * Time.LATEST_MS) {
      leader.pass(2_000);
    }

    assertThat(leader.site.heldEvents()).isZero();
    assertThat(leader.site.trimIndex()).isPositive();
    assertThat(leader.site.shelvedBytes()).isPositive();
    assertThat(claims(restated(leader))).hasSizeGreaterThan(KEYS / 2).isEqualTo(promised);
    assertThat(claims(restated(new Harness(leader)))).isEqualTo(promised);
  }

  @Test
  void theHistoriesReturnToTheHeapOnceThereIsRoom() {
    Map<String, Integer> promised = claims(leader.said);
    leader.site.limitIndexes(Long.MAX_VALUE);
    for (int beat = 0; beat < HistoryShelf.BUCKETS / 2; beat++) {
      leader.pass(500);
    }

    assertThat(leader.site.shelvedBytes()).isZero();
    assertThat(claims(restated(leader))).isEqualTo(promised);
  }

  private String anyKey() {
    return "+" + random.nextInt(KEYS);
  }

  /** By key, the level of the first rule's claim from now on, if there is one. */
  private static Map<String, Integer> claims(List<Statement> statements) {
    Map<String, Terms> terms = new HashMap<>();
    for (Statement statement : statements) {
      if (statement instanceof Statement.OfKey said) {
        terms.put(said.key(), terms.getOrDefault(said.key(), Terms.SILENT).after(said));
      }
    }
    Map<String, Integer> levels = new HashMap<>();
    terms.forEach((key, own) -> levels.put(key, own.of(0).claimed().last()));
    levels.values().removeIf(level -> level == WeightLevel.NONE);
    return levels;
  }

  private static List<Statement> restated(Harness member) {
    member.sent.clear();
    member.tell(
        new Message.Scan(
            2, Message.Scan.Scope.SNAPSHOT, Shards.ALL, 0, 0, 0, Message.Scan.URGENT, List.of()));
    for (int poll = 0; poll < 100; poll++) {
      member.pass(1);
    }
    List<Statement> statements = new ArrayList<>();
    for (Message message : member.sent) {
      if (message instanceof Message.Restatements page) {
        statements.addAll(page.statements());
      }
    }
    return statements;
  }
}
