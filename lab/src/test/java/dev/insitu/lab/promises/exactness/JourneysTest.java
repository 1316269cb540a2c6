package dev.insitu.lab.promises.exactness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.Event;
import dev.insitu.rules.Value;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.BatchCodec;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A rule for impossible travel, once the cluster has learned where each of three sites lies. */
class JourneysTest {
  private static final int WITHIN_MS = 120_000;
  private static final int[] WEST_KM = {0, 20, 100};

  private record Call(int phone, int site, long timeMs, int km) {
    boolean isTooFastAfter(Call earlier) {
      return phone == earlier.phone
          && site != earlier.site
          && timeMs > earlier.timeMs
          && 1000L * (Math.abs(km - earlier.km) - 30) > timeMs - earlier.timeMs;
    }
  }

  private final List<String> breaches = new ArrayList<>();
  private final List<Call> calls = new ArrayList<>();
  private final Stage stage =
      new Stage(
          """
          CREATE STREAM calls (caller TEXT, km INT);
          CREATE RULE too_fast ON calls PARTITION BY caller WITHIN 2 MINUTES PATTERN (a b)
          DEFINE b AS b.site <> a.site AND ABS(b.km - a.km) > 30 + (b.time - a.time) / 1000;""",
          1,
          world -> {
            world.breaches = breaches::add;
            world.mostAuditedEvents = Long.MAX_VALUE;
          });

  @BeforeEach
  void learnTheRanges() {
    for (int phone = 100; phone < 220; phone++) {
      call(phone, phone % 3, phone % 20, 0);
    }
    stage.pass(480_000);
  }

  @Test
  void aPhoneBetweenTwoNeighboursSendsNoEvent() {
    List<Statement> said = new ArrayList<>();
    stage.world.fabric.tap(
        (atMs, from, to, message) -> {
          if (message instanceof Message.Reports reports) {
            said.addAll(reports.statements());
          }
        });
    for (int hop = 0; hop < 6; hop++) {
      call(1, hop % 2, 10, 0);
      stage.pass(45_000);
    }

    assertThat(said)
        .hasAtLeastOneElementOfType(Statement.Claim.class)
        .noneMatch(Statement.Push.class::isInstance);
    assertThat(stage.alerts()).isEmpty();
  }

  @Test
  void aCallFromOutsideItsSitesRangeIsAlertedOnTime() {
    call(1, 0, 900, 0);
    stage.pass(45_000);
    call(1, 1, 10, 0);
    stage.pass(2_000);

    assertThat(stage.alerts()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  @Tag("slow")
  void lateAndStrayCallsGiveEveryAlertThroughFaults(long seed) {
    SplittableRandom dice = new SplittableRandom(seed);
    for (int step = 0; step < 1_200; step++) {
      int phone = dice.nextInt(60);
      int site = dice.nextInt(20) == 0 ? 2 : (phone + dice.nextInt(4) / 3) % 2;
      call(
          phone,
          site,
          dice.nextInt(30) == 0 ? dice.nextInt(-90, 90) : dice.nextInt(20),
          dice.nextInt(6) == 0 ? dice.nextInt(400_000) : 0);
      stage.pass(dice.nextInt(1_000));
      switch (step % 300) {
        case 80 -> stage.restartCoordinators();
        case 150 -> stage.cut("s" + step / 300 % 3);
        case 210 -> stage.heal("s" + step / 300 % 3);
        default -> {}
      }
    }
    stage.pass(10_000);

    assertThat(breaches).isEmpty();
    assertThat(stage.alerts())
        .filteredOn(alert -> !alert.revision())
        .extracting(alert -> alert.key() + " at " + alert.endMs())
        .hasSizeGreaterThan(30)
        .containsExactlyInAnyOrderElementsOf(hits());
  }

  private Set<String> hits() {
    Set<String> hits = new HashSet<>();
    for (Call first : calls) {
      for (Call second : calls.stream().filter(call -> call.isTooFastAfter(first)).toList()) {
        calls.stream()
            .filter(
                end ->
                    end.phone == first.phone
                        && end.timeMs >= second.timeMs
                        && end.timeMs < first.timeMs + WITHIN_MS)
            .forEach(end -> hits.add("+" + end.phone + " at " + end.timeMs));
      }
    }
    return hits;
  }

  private void call(int phone, int site, int kmIntoSite, long lateMs) {
    var member = stage.world.sites.get("s" + site).get(0);
    Call call = new Call(phone, site, member.nowMs() - lateMs, WEST_KM[site] + kmIntoSite);
    calls.add(call);
    Event event =
        new Event(
            call.timeMs, "s" + site, List.of(new Value.Text("+" + phone), new Value.Int(call.km)));
    member.save(
        BatchCodec.encode(new Batch(stage.world.script.streams().get(0), null, 0, List.of(event))));
  }
}
