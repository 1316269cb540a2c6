package dev.insitu.cli;

import static dev.insitu.cli.Run.insitu;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
@Tag("deadline")
class RigTest {
  @TempDir Path folder;

  /** Two of three locations stand still for 4 s, so some alerts must be late, and none lost. */
  @Test
  @Tag("slow")
  void findsTheLateAlertsOfAnOutageAndNoWrongOnes() {
    Run run =
        rig(
            "--sites 6 --phones 6000 --cores 1 --heap 400 --history 12 --seconds 16 --lose 1=s5"
                + " --pause 2=standby,4=active-location --down 6");

    assertThat(run.exitCode()).as(run.out() + run.err()).isEqualTo(Failures.FAILED);
    assertThat(run.out())
        .contains("s5 is cut off", "a planted match had no alert within 2 s")
        .containsPattern("planted matches: 6\\d alerts timed.* [1-9]\\d* late, 0 never seen")
        .contains("such as [late: premium_roaming/+999")
        .doesNotContain("false alert", "missed:", "repeated:");
    assertThat(
            ProcessHandle.current().descendants().flatMap(it -> it.info().commandLine().stream()))
        .noneMatch(command -> command.contains(folder.toString()));
  }

  @Test
  void refusesARunThatItCouldNotPlay() {
    assertThat(rig("--sites 6 --lose 1=s6").err()).contains("choose from s0 to s5");
    assertThat(rig("--kill 1=s3-follower").err()).contains("no followers");
    assertThat(rig("--cores 1 --halve 1=5").err()).contains("even number of cores");
    assertThat(rig("--seconds 10 --kill 20=standby").err()).contains("during the run");
    assertThat(rig("--cores 4096 --phones 1000").err()).contains("the sites need some");
    assertThat(rig("--build " + folder).err()).contains("holds no build");
  }

  private Run rig(String options) {
    return insitu((Object[]) ("rig --dir " + folder + " " + options).split(" "));
  }
}
