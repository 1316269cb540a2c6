package dev.insitu.node.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.insitu.node.config.Authority;
import dev.insitu.node.config.TlsFiles;
import dev.insitu.node.replication.election.Standing;
import dev.insitu.node.replication.peers.MutualTls;
import dev.insitu.node.replication.peers.PeerService;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.ratis.thirdparty.com.google.protobuf.BytesValue;
import org.apache.ratis.thirdparty.io.grpc.CallOptions;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyChannelBuilder;
import org.apache.ratis.thirdparty.io.grpc.stub.ClientCalls;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MutualTlsTest {
  @TempDir Path root;
  @TempDir Path keys;

  static LogSettings.Tls issue(Authority authority, String name, Path folder) throws IOException {
    TlsFiles files = authority.issue(name, folder);
    return new LogSettings.Tls(files.certificate(), files.key(), files.authority());
  }

  @Test
  void onlyMembersAreHeardAndOnlyUnderTheirOwnNames() throws Exception {
    Authority ours = new Authority(keys.resolve("ours.pem"));
    Authority theirs = new Authority(keys.resolve("theirs.pem"));
    LogSettings.Tls m0 = issue(ours, "m0", keys);
    LogSettings.Tls m1 = issue(ours, "m1", keys);
    LogSettings.Tls stranger = issue(ours, "s9-1", keys);
    LogSettings.Tls foreign = issue(theirs, "m1", root);

    try (Group group = new Group(root, 2)) {
      group.tls = name -> Optional.of(name.equals("m0") ? m0 : m1);
      group.startAll();
      group.write("m1", "secret");
      group.assertAllHold(List.of("secret"));

      assertThat(askM0(group, "m0", m1).caughtUp()).isTrue();
      assertThatThrownBy(() -> askM0(group, "m0", stranger)).hasMessageContaining("not a member");
      assertThatThrownBy(() -> askM0(group, "m1", m0)).hasStackTraceContaining("matching m1");
      var forged = new LogSettings.Tls(foreign.certificate(), foreign.key(), m0.authority());
      assertThatThrownBy(() -> askM0(group, "m0", forged)).hasMessageContaining("UNAVAILABLE");
    }
  }

  private static Standing askM0(Group group, String expectedName, LogSettings.Tls caller)
      throws IOException {
    ManagedChannel channel =
        NettyChannelBuilder.forAddress(group.settings("m0").listen())
            .overrideAuthority(expectedName)
            .sslContext(MutualTls.load(caller, Set.of()).client())
            .build();
    try {
      return Standing.decode(
          ClientCalls.blockingUnaryCall(
                  channel,
                  PeerService.STANDING,
                  CallOptions.DEFAULT,
                  BytesValue.getDefaultInstance())
              .getValue());
    } finally {
      channel.shutdownNow();
    }
  }
}
