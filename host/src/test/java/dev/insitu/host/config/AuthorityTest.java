package dev.insitu.host.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.insitu.protocol.catalog.Plan;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.cert.CertPathValidator;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.security.interfaces.RSAKey;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.Date;
import java.util.List;
import java.util.Set;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @ValueSource(strings = {"RSA", "EC"})
  void theOperatorsOwnAuthorityIssuesCertificatesThatAreTrusted(String kind, @TempDir Path folder)
      throws Exception {
    Vault vault = new Vault(folder.resolve("operator"));
    Path trusted = folder.resolve("authority.pem");
    vault.newAuthority(trusted);
    KeyPair keys = KeyPairGenerator.getInstance(kind).generateKeyPair();
    X509Certificate own = ownAuthority(keys);
    Files.writeString(trusted, pem("CERTIFICATE", own.getEncoded()), StandardOpenOption.APPEND);
    Files.writeString(
        vault.folder().resolve("authority.key"),
        pem("PRIVATE KEY", keys.getPrivate().getEncoded()));

    Path issued = vault.authority(trusted).issue("a", folder).certificate();

    PKIXParameters trust = new PKIXParameters(Set.of(new TrustAnchor(own, null)));
    trust.setRevocationEnabled(false);
    CertificateFactory reader = CertificateFactory.getInstance("X.509");
    Certificate read =
        reader.generateCertificate(new ByteArrayInputStream(Files.readAllBytes(issued)));
    CertPathValidator.getInstance("PKIX").validate(reader.generateCertPath(List.of(read)), trust);
  }

  @Test
  void theKeyOfAnAuthorityThatIsNoLongerTrustedIssuesNothing(@TempDir Path folder)
      throws Exception {
    Vault vault = new Vault(folder.resolve("operator"));
    Path trusted = folder.resolve("authority.pem");
    vault.newAuthority(trusted);
    X509Certificate own = ownAuthority(KeyPairGenerator.getInstance("RSA").generateKeyPair());
    Files.writeString(trusted, pem("CERTIFICATE", own.getEncoded()));

    assertThatThrownBy(() -> vault.authority(trusted).issue("a", folder))
        .hasMessageContaining("is not the key of any certificate");
    assertThat(folder.resolve("a.key")).doesNotExist();
  }

  @Test
  void aReplacementEndsEveryCertificateThatWasIssuedUntilThen(@TempDir Path root)
      throws IOException {
    HostList hosts =
        new HostList(Files.writeString(root.resolve("hosts"), "site s0 a b c\nteam west d"));
    DeploymentFolder folder = new DeploymentFolder(root);
    folder.createGuarded(
        Files.writeString(root.resolve("my.sql"), ""),
        Plan.EVEN,
        hosts.topology(500, 0),
        hosts.addresses());
    Instant renewedOnTheMachine = Instant.now();

    assertThat(folder.replace("a", "e").certifiedFrom().get("s0a")).isAfter(renewedOnTheMachine);
  }

  private static X509Certificate ownAuthority(KeyPair keys) throws Exception {
    X500Name name = new X500Name("O=Operator,CN=Root");
    Date from = Date.from(Instant.now().minus(Duration.ofDays(1)));
    Date until = Date.from(Instant.now().plus(Duration.ofDays(100)));
    String algorithm = keys.getPublic() instanceof RSAKey ? "SHA256withRSA" : "SHA256withECDSA";
    return new JcaX509CertificateConverter()
        .getCertificate(
            new JcaX509v3CertificateBuilder(
                    name, BigInteger.ONE, from, until, name, keys.getPublic())
                .build(new JcaContentSignerBuilder(algorithm).build(keys.getPrivate())));
  }

  private static String pem(String label, byte[] content) {
    return "-----BEGIN %s-----\n%s\n-----END %1$s-----\n"
        .formatted(label, Base64.getMimeEncoder().encodeToString(content));
  }
}
