package dev.insitu.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.security.GeneralSecurityException;
import java.security.KeyPairGenerator;
import java.security.PublicKey;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class ReplacedCertificatesTest {
  @Test
  void aRenewalEndsNoCertificateButANewKeyDoes() throws GeneralSecurityException {
    KeyPairGenerator keys = KeyPairGenerator.getInstance("EC");
    PublicKey key = keys.generateKeyPair().getPublic();
    ReplacedCertificates replaced = new ReplacedCertificates(node -> Instant.MIN);
    EmbeddedChannel channel = new EmbeddedChannel();

    assertThat(replaced.admit("a", Instant.ofEpochSecond(2), key, channel)).isTrue();
    assertThat(replaced.admit("a", Instant.ofEpochSecond(1), key, channel)).isTrue();
    assertThat(
            replaced.admit(
                "a", Instant.ofEpochSecond(3), keys.generateKeyPair().getPublic(), channel))
        .isTrue();
    assertThat(replaced.admit("a", Instant.ofEpochSecond(2), key, channel)).isFalse();
  }
}
