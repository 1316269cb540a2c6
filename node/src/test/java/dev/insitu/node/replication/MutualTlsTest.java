package dev.insitu.node.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.node.config.Address;
import dev.insitu.node.config.Authority;
import dev.insitu.node.config.PortBlocks;
import dev.insitu.node.config.TlsFiles;
import dev.insitu.node.replication.peers.Call;
import dev.insitu.node.replication.peers.Peers;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MutualTlsTest {
  @TempDir Path root;
  @TempDir Path keys;

  @Test
  void onlyMembersAreHeardAndOnlyUnderTheirOwnNames() throws Exception {
    try (Group group = new Group(root, 2)) {
      TlsFiles m1 = group.settings("m1").tls();
      TlsFiles stranger = group.authority.issue("s9-1", keys);
      TlsFiles foreign = new Authority(keys.resolve("theirs.pem")).issue("m1", keys);
      group.startAll();
      group.write("m1", "secret");
      group.assertAllHold(List.of("secret"));
      group.stop("m1");

      assertThat(m0Answers(group, "m0", m1)).isTrue();
      assertThat(m0Answers(group, "m0", stranger)).isFalse();
      assertThat(m0Answers(group, "m2", m1)).isFalse();
      var forged = new TlsFiles(foreign.certificate(), foreign.key(), m1.authority());
      assertThat(m0Answers(group, "m0", forged)).isFalse();
    }
  }

  /** Calls m0 again and again for a second, as the holder of these keys. */
  private static boolean m0Answers(Group group, String expectedName, TlsFiles caller)
      throws Exception {
    Address m0 = group.settings("m0").addressOf("m0");
    Address own = PortBlocks.next();
    var settings =
        new LogSettings(
            "m1",
            Path.of("unused"),
            own.resolve(),
            Map.of("m1", () -> own, expectedName, () -> m0),
            caller,
            LogSettings.Profile.LOCAL);
    try (Peers peers = new Peers(settings, Runnable::run)) {
      peers.open((name, call, body) -> Peers.refuse("unused"));
      for (int attempt = 0; attempt < 100; attempt++) {
        var answer = peers.call(expectedName, Call.HELLO, Peers.FORMATS.encode());
        if (answer.handle((bytes, failure) -> failure == null).join()) {
          return true;
        }
        Thread.sleep(10);
      }
      return false;
    }
  }
}
