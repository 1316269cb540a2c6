package dev.insitu.replication.election;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.host.config.Address;
import dev.insitu.replication.LogSettings;
import dev.insitu.replication.disk.LogFolder;
import dev.insitu.replication.disk.LogIdentity;
import dev.insitu.replication.disk.LogPosition;
import dev.insitu.replication.disk.LogStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IdentityCheckTest {
  private static final MemberStatus LEADING =
      new MemberStatus(
          3, LogPosition.NONE, 0, 1, 1, false, true, true, true, false, 1, LogIdentity.NONE);

  private long nowMs;

  @Test
  void aLeaderThatWakesLongAfterThisMembersStartIsNotBelievedAtOnce(@TempDir Path root)
      throws IOException {
    Supplier<Address> address = () -> Address.loopback(1);
    LogSettings settings =
        new LogSettings(
            "m0",
            root,
            null,
            Map.of("m0", address, "m1", address, "m2", address),
            null,
            LogSettings.Profile.WIDE);
    LogFolder folder = new LogFolder(root);
    folder.create();
    try (LogStore store = new LogStore(folder, LogPosition.NONE, true, true, failure -> {})) {
      IdentityCheck check = new IdentityCheck(settings, store, () -> LEADING, () -> nowMs);
      check.meet("m1", LEADING);

      for (nowMs = 60_000; nowMs < 64_500; nowMs += 250) {
        check.meet("m1", LEADING);
        assertThat(check.mayHaveMissedTerms()).isTrue();
      }
      assertThat(check.mayHaveMissedTerms()).isFalse();
    }
  }
}
