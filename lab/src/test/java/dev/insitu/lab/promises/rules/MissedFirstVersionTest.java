package dev.insitu.lab.promises.rules;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.ListUploads;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.list.ListCommands;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.ListEntry;
import java.util.List;
import java.util.Set;
import org.junitpioneer.jupiter.cartesian.CartesianTest;

/** A list is first filled, and then changed, while a site with earlier events is cut off. */
class MissedFirstVersionTest {
  enum Way {
    UPLOAD,
    EDIT
  }

  private final Stage stage =
      new Stage(
          "CREATE LIST hot;"
              + Stage.RULES.replace("WHERE premium", "WHERE premium AND caller IN LIST hot"));

  @CartesianTest
  void thatSiteTestsThemAgainstTheFirstVersionToo(
      @CartesianTest.Enum Way first, @CartesianTest.Enum Way second) {
    stage.save("s0", List.of("+1"), 1, stage.active().nowMs());
    stage.save("s1", List.of("+1", "+2", "+2"), 1, stage.active().nowMs());
    stage.cut("s1");
    stage.pass(3_000);
    replace(first, 2, "+0", "+1");
    replace(second, 4, "+1", "+2");
    edit("+3", true);
    stage.restartCoordinators();
    stage.pass(10_000);
    stage.heal("s1");
    stage.pass(5_000);
    stage.save("s1", List.of("+1", "+1", "+3", "+3"), 1, stage.active().nowMs());
    stage.pass(3_000);

    assertThat(stage.alerts()).extracting(Command.Alert::key).containsExactly("+1", "+3");
    assertThat(stage.active().coordinator().alertLog().lists().head("hot").hasFirst()).isFalse();
  }

  private void replace(Way way, long upload, String old, String entry) {
    if (way == Way.UPLOAD) {
      append(ListUploads.entry("hot", upload, Set.of(entry), stage.active().nowMs()));
    } else {
      edit(old, false);
      edit(entry, true);
    }
  }

  private void edit(String text, boolean present) {
    ListEntry entry = ListEntry.newBuilder().setText(text).setPresent(present).build();
    append(CommandCodec.encode(List.of(ListCommands.edit("hot", entry, stage.active().nowMs()))));
  }

  private void append(byte[] entry) {
    var unused = stage.world.alertLog.append(stage.active(), entry);
    stage.pass(2_000);
  }
}
