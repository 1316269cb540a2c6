package dev.insitu.node.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class AuthorityTest {
  /** A known issue: see journal/certificate-from-the-future.md. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void aCertificateThatAFastClockHasDatedCanBeReplacedByAValidOne(@TempDir Path folder)
      throws IOException {
    Authority authority = new Authority(folder.resolve("authority.pem"));
    authority.issue("a", folder, Instant.now().plus(Duration.ofDays(365)));

    assertThat(Authority.validFrom(authority.issue("a", folder).certificate()))
        .isBefore(Instant.now());
  }
}
