package dev.insitu.lab.promises.deadline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.Machine;
import dev.insitu.lab.simulator.SiteMachine;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import dev.insitu.testing.KnownBug;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** s0 answers probes at once, but all its other work is late. See journal/frontiers.md. */
class SlowSiteTest {
  private Stage stage = new Stage(Stage.RULES);
  private final Set<Message> held = Collections.newSetFromMap(new IdentityHashMap<>());

  /** Its reports are at most, or at least, 1.4, 2.5 and 4.5 s late. */
  @ParameterizedTest
  @ValueSource(longs = {1_400, 2_500, 4_500, 2 * 1_400, 2 * 2_500, 2 * 4_500})
  void itDelaysNoMatchElsewhere(long lateMs) {
    fallBehind("s0", lateMs, 8_000);
    assertThat(timeOtherMatches()).allMatch(tookMs -> tookMs <= 2_000);
  }

  @ParameterizedTest
  @ValueSource(longs = {1_400, 2_500, 4_500})
  void norDoesOneWhoseReportsAreHeldUp(long lateMs) {
    slowDown(lateMs, 8_000);
    assertThat(timeOtherMatches()).allMatch(tookMs -> tookMs <= 2_000);
  }

  @Test
  @ExpectedToFail(
      value = "Its gateway has no other site to compare it with.",
      withExceptions = KnownBug.class)
  void norIfItIsItsGatewaysOnlySite() {
    stage = new Stage(Stage.RULES, 4);
    slowDown(2_500, 8_000);

    List<Long> tookMs = timeOtherMatches();
    KnownBug.breaks(() -> assertThat(tookMs).allMatch(it -> it <= 2_000));
  }

  /** The queue grows by so many milliseconds a second, and holds the answers to probes too. */
  @ParameterizedTest
  @CsvSource({"700, 100000", "1400, 100000", "3500, 250"})
  void norDoesAQueueOnItsLineAndItsOwnMatchesGetVerdicts(long mostMs, long growthMs) {
    stage.pass(2_010);
    long startMs = stage.world.timeline.nowMs();
    for (Machine member : stage.world.sites.get("s0")) {
      for (Machine to : stage.world.coordinators) {
        stage.world.fabric.loseBetween(
            member.name,
            to.name,
            message -> {
              long grownMs = (stage.world.timeline.nowMs() - startMs) * growthMs / 1_000;
              return hold(member, to, message, Math.min(mostMs, 1 + grownMs));
            });
      }
    }
    stage.pass(3_000);

    assertThat(timeOtherMatches()).allMatch(tookMs -> tookMs <= 2_000);
  }

  private List<Long> timeOtherMatches() {
    stage.call("s0", 2, 0.9);
    for (int match = 0; match < 40; match++) {
      stage.save("s1", List.of("other " + match), 0.9, stage.active().nowMs());
      stage.save("s2", List.of("other " + match), 0.9, stage.active().nowMs());
      stage.pass(310);
    }
    stage.pass(5_000);

    List<Command.Alert> alerts = stage.alerts().stream().filter(it -> !it.revision()).toList();
    if (alerts.size() != 41 || !stage.active().coordinator().unreachable().isEmpty()) {
      throw new IllegalStateException("an alert is lost, or the site stays named");
    }
    assertThat(alerts).allMatch(it -> Math.abs(it.probability() - 0.81) < 1e-9);
    return alerts.stream()
        .filter(it -> it.key().startsWith("other"))
        .map(it -> stage.servedMs(it) - it.endMs())
        .toList();
  }

  @Test
  void aWindowThatFallsDueWhileAnotherSiteIsCutOffIsListedWithoutIt() {
    stage = new Stage(Stage.RULES.replace("0.6;", "0.6 SETTLE 10 SECONDS;"));
    stage.pass(2_000);
    stage.call("s1", 2, 0.9);
    stage.pass(1_000);
    fallBehind("s0", 3_000, 30_000);
    stage.pass(5_000);
    stage.cut("s2");
    stage.pass(3_800);

    assertThat(stage.pending(stage.active(), 10))
        .singleElement()
        .satisfies(window -> assertThat(window.waitingFor()).containsExactly("s2"));
  }

  @Test
  void itIsNotNamedWhileOnlyItsOwnMatchWaits() {
    slowDown(3_000, 3_000);
    stage.call("s0", 2, 0.9);

    for (int step = 0; step < 100; step++) {
      stage.pass(50);
      assertThat(stage.active().coordinator().unreachable()).isEmpty();
    }
    assertThat(stage.alerts()).hasSize(1);
  }

  @Test
  void itIsNotMadeToSendItsReportsAgainAndAgain() {
    slowDown(1_500, 30_000);
    AtomicLong subscriptions = new AtomicLong();
    stage.world.fabric.tap(
        (atMs, from, to, message) -> {
          if (to.startsWith("s0") && contentOf(message) instanceof Message.Subscribe) {
            subscriptions.incrementAndGet();
          }
        });

    for (int match = 0; match < 40; match++) {
      stage.save("s0", List.of("+" + match), 0.9, stage.active().nowMs());
      stage.save("s1", List.of("+" + match), 0.9, stage.active().nowMs());
      stage.pass(700);
    }
    stage.pass(5_000);

    assertThat(stage.alerts()).hasSize(40);
    assertThat(subscriptions).hasValueLessThan(70L);
  }

  @ParameterizedTest
  @ValueSource(longs = {3_000, 8_000})
  void norToSendWhatIsStillOnItsWay(long lateMs) {
    slowDown(lateMs, 30_000);
    AtomicLong sent = new AtomicLong();
    stage.world.fabric.tap(
        (atMs, from, to, message) -> {
          if (from.startsWith("s0") && contentOf(message) instanceof Message.Reports reports) {
            sent.addAndGet(reports.statements().size());
          }
        });
    for (int beat = 0; beat < 60; beat++) {
      List<String> phones =
          IntStream.range(100 * beat, 100 * beat + 100).mapToObj(n -> "+" + n).toList();
      stage.save("s0", phones, 0.9, stage.active().nowMs());
      stage.pass(500);
    }
    stage.pass(5_000);

    assertThat(stage.active().coordinator().unreachable()).isEmpty();
    assertThat(sent).hasValueBetween(6_000L, 4 * 6_000L);
  }

  /** Each report is up to so late, and at least half as late. */
  private void fallBehind(String site, long lateMs, long spanMs) {
    stage.pass(2_010);
    List<SiteMachine> members = stage.world.sites.get(site);
    members.forEach(member -> member.setBehindMs(lateMs));
    stage.world.timeline.after(spanMs, () -> members.forEach(member -> member.setBehindMs(0)));
  }

  private static Message contentOf(Message message) {
    return message instanceof Message.Relay relay ? relay.message() : message;
  }

  private void slowDown(long lateMs, long spanMs) {
    stage.pass(2_010);
    long endMs = stage.world.timeline.nowMs() + spanMs;
    for (Machine member : stage.world.sites.get("s0")) {
      for (Machine to : stage.world.coordinators) {
        stage.world.fabric.loseBetween(
            member.name,
            to.name,
            message ->
                isWork(contentOf(message))
                    && hold(
                        member,
                        to,
                        message,
                        Math.min(lateMs, endMs - stage.world.timeline.nowMs())));
      }
    }
  }

  private static boolean isWork(Message content) {
    return content instanceof Message.Reports || content instanceof Message.Restatements;
  }

  private boolean hold(Machine from, Machine to, Message message, long forMs) {
    if (held.remove(message) || forMs <= 0) {
      return false;
    }
    held.add(message);
    from.after(forMs, () -> from.send(to.name, message));
    return true;
  }
}
