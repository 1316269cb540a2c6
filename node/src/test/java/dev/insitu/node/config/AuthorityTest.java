package dev.insitu.node.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuthorityTest {
  @Test
  void aCertificateThatAFastClockHasDatedCanBeReplacedByAValidOne(@TempDir Path folder)
      throws IOException {
    Authority authority = new Authority(folder.resolve("authority.pem"));
    authority.issue("a", folder, Instant.now().plus(Duration.ofDays(365)));

    assertThat(Authority.validFrom(authority.issue("a", folder).certificate()))
        .isBefore(Instant.now());
  }

  @Test
  void aCertificateThatIsDatedAheadIsValidAtOnceAndIsEndedByTheNext(@TempDir Path folder)
      throws IOException {
    Authority authority = new Authority(folder.resolve("authority.pem"));
    Instant nextYear = Instant.now().plus(Duration.ofDays(365));
    Path certificate = authority.issue("a", folder, nextYear).certificate();
    Instant date = Authority.dateOf(certificate);

    assertThat(Authority.validFrom(certificate)).isBefore(Instant.now());
    assertThat(date).isAfter(nextYear);
    assertThat(Authority.dateOf(authority.issue("a", folder).certificate())).isAfter(date);
  }
}
