package dev.insitu.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.replication.LogSettings.Profile;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SoakTest {
  @Test
  void aShortSoakLosesNothingAndLeavesNoMemberStuck(@TempDir Path root) throws Exception {
    try (Soak soak = new Soak(root, Profile.LOCAL, 3, 1)) {
      soak.run(16);
    }
  }

  @Test
  void theHistoryNoticesEachKindOfViolation() {
    History history = new History();
    history.acknowledged(0, 5, "a");
    history.holdsAll("m0", Map.of(5L, "a"), 0, 5);
    assertThat(history.violations()).isEmpty();

    history.applied(5, "b");
    history.applied(6, "a");
    history.acknowledged(5, 4, "c");
    history.passedBarrier(5, new TreeMap<>(Map.of(4L, "c")));
    history.holdsAll("m0", Map.of(4L, "c"), 0, 5);
    assertThat(history.violations()).hasSize(5);
  }
}
