package dev.insitu.lab.promises.rules;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.ListUploads;
import dev.insitu.lab.simulator.Machine;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.list.ListCommands;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.ListEntry;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two callers are trusted for a minute, and their site is cut off meanwhile. */
class ExpiredEntryTest {
  private final Stage stage =
      new Stage(
          """
          CREATE STREAM calls (caller TEXT, premium UNCERTAIN BOOLEAN); CREATE LIST trusted;
          CREATE RULE r ON calls PARTITION BY caller WITHIN 10 MINUTES
          WHERE caller NOT IN LIST trusted HAVING COUNT(*) >= 2;""");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theSiteTrustsThemOnlyUntilThen(boolean restarts) {
    ListUploads.fill(stage.world, Map.of("trusted", Set.of("+0")));
    stage.pass(2_000);
    trustForAMinute("+1");
    trustForAMinute("+2");
    stage.pass(2_000);
    stage.cut("s0");
    callTwice("+1");
    stage.pass(70_000);
    callTwice("+2");
    if (restarts) {
      stage.world.sites.get("s0").forEach(Machine::kill);
      stage.world.sites.get("s0").forEach(Machine::start);
    }
    stage.pass(5_000);
    stage.heal("s0");
    stage.pass(10_000);

    assertThat(stage.alerts()).extracting(Command.Alert::key).containsExactly("+2");
  }

  private void callTwice(String caller) {
    stage.save("s0", List.of(caller, caller), 1, stage.active().nowMs());
    stage.pass(1_000);
  }

  private void trustForAMinute(String caller) {
    long nowMs = stage.active().nowMs();
    ListEntry entry =
        ListEntry.newBuilder()
            .setText(caller)
            .setPresent(true)
            .setExpiresMs(nowMs + 60_000)
            .build();
    var unused =
        stage.world.alertLog.append(
            stage.active(),
            CommandCodec.encode(List.of(ListCommands.edit("trusted", entry, nowMs))));
  }
}
