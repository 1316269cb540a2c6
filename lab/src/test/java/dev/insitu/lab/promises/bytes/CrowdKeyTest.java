package dev.insitu.lab.promises.bytes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Request;
import dev.insitu.reference.Reference;
import dev.insitu.rules.Event;
import dev.insitu.rules.Rule;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A number that is called from everywhere, under several rules. See journal/keys-of-a-crowd.md. */
class CrowdKeyTest {
  private static final int SITES = 64;
  private static final String RULES =
      """
      CREATE STREAM calls (caller TEXT, premium UNCERTAIN BOOLEAN);
      CREATE RULE first ON calls PARTITION BY caller WITHIN 10 MINUTES
      WHERE premium HAVING COUNT(*) >= 40 WITH PROBABILITY >= 0.6 QUIET 10 MINUTES;
      CREATE RULE second ON calls PARTITION BY caller WITHIN 15 MINUTES
      WHERE premium HAVING COUNT(*) >= 50 WITH PROBABILITY >= 0.8 QUIET 15 MINUTES;
      CREATE RULE third ON calls PARTITION BY caller WITHIN 20 MINUTES
      WHERE premium HAVING COUNT(*) >= 60 WITH PROBABILITY >= 0.9 QUIET 20 MINUTES;
      """;

  private final List<Request.Pull> pulls = new ArrayList<>();
  private final List<Event> calls = new ArrayList<>();
  private final Stage stage =
      new Stage(
          SITES,
          RULES,
          1,
          Plan.ADAPTIVE,
          null,
          world -> world.fabric.tap((atMs, from, to, message) -> note(message)));

  @Test
  void doubtfulCallsFarFromAHitCallForNoPull() {
    for (int call = 0; call < 32; call++) {
      call(call % 24, 0.4);
      stage.pass(1_000);
    }

    assertThat(pulls).isEmpty();
  }

  @Test
  void aWatchedKeyGetsEachRulesAlertExactlyAndOnTime() {
    for (int call = 0; call < 220; call++) {
      call(call * 7 % SITES, call % 3 == 0 ? 0.002 : 0.5);
      stage.pass(250);
    }
    stage.pass(3_000);

    assertThat(stage.alerts()).hasSize(3);
    for (Rule rule : stage.world.script.rules()) {
      Command.Alert due = new Reference(rule).alerts(calls).get(0).toAlert();
      assertThat(stage.alerts())
          .anyMatch(
              alert ->
                  alert.rule().equals(due.rule())
                      && alert.endMs() == due.endMs()
                      && Math.abs(alert.probability() - due.probability()) < 1e-9
                      && stage.servedMs(alert) - alert.endMs() <= 2_000);
    }
  }

  /** The verdict is tried without them, and their windows are then held, as in a cut. */
  @Test
  void slowSitesThatTakePartGetNobodyPulledInFull() {
    for (int site = 0; site < 8; site++) {
      call(site, 0.4);
      stage.pass(1_000);
    }
    stage.pass(12_000);
    for (int site = 0; site < 8; site++) {
      stage.world.sites.get("s" + site).forEach(member -> member.setBehindMs(2_500));
    }
    stage.pass(3_000);
    for (int site = 8; site < 16; site++) {
      call(site, 0.4);
    }
    call(0, 0.4);
    stage.pass(8_000);

    assertThat(pulls).isNotEmpty().noneMatch(pull -> pull.level() == WeightLevel.NONE);
  }

  private void call(int site, double premium) {
    long nowMs = stage.world.sites.get("s" + site).get(0).nowMs();
    calls.addAll(stage.batch("s" + site, List.of("+1"), premium, nowMs).events());
    stage.call("s" + site, 1, premium, nowMs);
  }

  private void note(Message message) {
    if (message instanceof Message.Requests requests) {
      for (Request request : requests.requests()) {
        if (request instanceof Request.Pull pull) {
          pulls.add(pull);
        }
      }
    }
  }
}
