package dev.insitu.api.health;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.host.Reloaded;
import dev.insitu.host.config.Authority;
import dev.insitu.host.config.TlsFiles;
import dev.insitu.protocol.message.NodeStatus;
import dev.insitu.transport.CertificateCheck;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertificateCheckTest {
  @TempDir Path folder;
  private TlsFiles files;

  @BeforeEach
  void issue() throws IOException {
    files = new Authority(folder.resolve("authority.pem")).issue("a", folder);
  }

  @Test
  void aNodeTakesUpNoFilesThatItsPeersWouldRefuse() throws IOException {
    Authority authority = new Authority(files.authority());
    Files.delete(files.certificate());
    authority.issue("a", folder);
    try (Reloaded<String> inUse =
        CertificateCheck.follow(files, () -> Files.readString(files.certificate()))) {
      String first = inUse.get();
      TlsFiles foreign =
          new Authority(folder.resolve("foreign.pem")).issue("a", folder.resolve("foreign"));
      for (TlsFiles wrong : List.of(foreign, authority.issue("b", folder))) {
        Files.copy(wrong.certificate(), files.certificate(), StandardCopyOption.REPLACE_EXISTING);
        Files.copy(wrong.key(), files.key(), StandardCopyOption.REPLACE_EXISTING);
        inUse.poll();
        assertThat(inUse.get()).isEqualTo(first);
      }
      TlsFiles good = authority.issue("a", folder.resolve("good"));
      String second = Files.readString(good.certificate());
      for (String withoutItsKey : List.of(second.substring(0, 100), second)) {
        Files.writeString(files.certificate(), withoutItsKey);
        inUse.poll();
        assertThat(inUse.get()).isEqualTo(first);
      }
      Files.copy(good.key(), files.key(), StandardCopyOption.REPLACE_EXISTING);
      inUse.poll();
      assertThat(inUse.get()).isEqualTo(second);
    }
  }

  @Test
  void explainsEachReasonForARefusal() throws IOException {
    Instant now = Instant.now();
    assertThat(new CertificateCheck("a", files).problem(now)).isEmpty();
    assertThat(new CertificateCheck("a", files).problem(Instant.EPOCH).orElse(""))
        .contains("not valid until");
    assertThat(new CertificateCheck("b", files).problem(now).orElse("")).contains("not for b");
    new Authority(files.authority());
    assertThat(new CertificateCheck("a", files).problem(now).orElse("")).contains("not signed");
  }

  @Test
  void anExpiredCertificateIsAWarningUntilTheNodeCannotServe() throws IOException {
    CertificateCheck check = new CertificateCheck("a", files);
    Clock late = Clock.fixed(check.expiry().plusSeconds(1), ZoneOffset.UTC);

    NodeStatus serving =
        new NodeHealth("a", () -> check, late, Optional::empty, Optional::empty).status();
    assertThat(serving.state()).isEqualTo(NodeStatus.State.READY);
    assertThat(serving.detail()).contains("a.pem expired");

    NodeHealth alone =
        new NodeHealth("a", () -> check, late, () -> Optional.of("slow"), Optional::empty);
    assertThat(alone.whyNotReady().orElse("")).contains("a.pem expired");
  }
}
