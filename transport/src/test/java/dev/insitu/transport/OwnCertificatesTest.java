package dev.insitu.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.host.Reloaded;
import dev.insitu.host.config.HttpsFiles;
import dev.insitu.host.config.TlsFiles;
import dev.insitu.protocol.cluster.Topology;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Certificates and keys from an authority of the operator's own. */
class OwnCertificatesTest {
  private static final Topology TOPOLOGY =
      new Topology(
          List.of(new Topology.Group("s0", List.of("s0a"))),
          List.of(new Topology.Group("west", List.of("c0", "c1"))),
          500);
  private static final byte[] CONTENT = {1, 2, 3};

  private record Holder(KeyPair keys, List<X509CertificateHolder> chain) {}

  @TempDir Path folder;
  private Holder root;

  @BeforeEach
  void makeRoot() throws Exception {
    KeyPair keys = newKeys("EC");
    root = new Holder(keys, List.of(sign("root", keys, new X500Name("CN=root"), keys, true, 9)));
    write("authority.pem", root.chain());
  }

  @Test
  void aSignatureIsBelievedThroughAnyIntermediateAuthority() throws Exception {
    CoordinatorSignatures signer = signatures(issue("c0", issue("west", root, true), false));
    CoordinatorSignatures judge = signatures(issue("c1", issue("east", root, true), false));

    assertThat(judge.isGenuine(CONTENT, signer.sign(CONTENT))).isTrue();
  }

  @Test
  void soIsOneWithoutAChainIfTheJudgeHasTheSameIntermediate() throws Exception {
    Holder issuing = issue("issuing", root, true);
    Holder c0 = issue("c0", issuing, false);
    String signature = signatures(new Holder(c0.keys(), c0.chain().subList(0, 1))).sign(CONTENT);

    assertThat(signatures(issue("c1", issuing, false)).isGenuine(CONTENT, signature)).isTrue();
  }

  @Test
  void aMembersCertificateIssuesNothing() throws Exception {
    String signature = signatures(issue("c0", issue("s0a", root, false), false)).sign(CONTENT);

    assertThat(signatures(issue("c1", root, false)).isGenuine(CONTENT, signature)).isFalse();
  }

  @Test
  void aRenewedHttpsCertificateIsTakenUpAndAnExpiredOneIsNot() throws Exception {
    KeyPair keys = newKeys("RSA");
    HttpsFiles files =
        new HttpsFiles(install(keys, 1), write("key.pem", List.of(keys.getPrivate())));
    assertThat(files.key()).content().contains("BEGIN RSA PRIVATE KEY");
    try (Reloaded<HttpsCertificate> inUse = HttpsCertificate.follow(files)) {
      Instant first = inUse.get().expiry();
      assertThat(inUse.get().problem(first.plusSeconds(1)).orElse(""))
          .contains("chain.pem expired");

      install(keys, -1);
      inUse.poll();
      assertThat(inUse.get().expiry()).isEqualTo(first);

      install(keys, 5);
      inUse.poll();
      assertThat(inUse.get().expiry()).isAfter(first);
    }
  }

  private Path install(KeyPair keys, int days) throws Exception {
    return write(
        "chain.pem",
        List.of(sign("c0", keys, root.chain().get(0).getSubject(), root.keys(), false, days)));
  }

  private CoordinatorSignatures signatures(Holder node) throws IOException {
    Path key = write("node.key", List.of(new JcaPKCS8Generator(node.keys().getPrivate(), null)));
    List<X509CertificateHolder> chain =
        node.chain().stream().filter(it -> !root.chain().contains(it)).toList();
    return new CoordinatorSignatures(
        new TlsFiles(write("node.pem", chain), key, folder.resolve("authority.pem")),
        () -> TOPOLOGY);
  }

  private static Holder issue(String name, Holder issuer, boolean isAuthority) throws Exception {
    KeyPair keys = newKeys("EC");
    X509CertificateHolder own =
        sign(name, keys, issuer.chain().get(0).getSubject(), issuer.keys(), isAuthority, 9);
    return new Holder(keys, Stream.concat(Stream.of(own), issuer.chain().stream()).toList());
  }

  private static X509CertificateHolder sign(
      String name, KeyPair keys, X500Name issuer, KeyPair issuerKeys, boolean isAuthority, int days)
      throws Exception {
    return new JcaX509v3CertificateBuilder(
            issuer,
            BigInteger.ONE,
            Date.from(Instant.EPOCH),
            Date.from(Instant.now().plus(Duration.ofDays(days))),
            new X500Name("CN=" + name),
            keys.getPublic())
        .addExtension(Extension.basicConstraints, true, new BasicConstraints(isAuthority))
        .build(new JcaContentSignerBuilder("SHA256withECDSA").build(issuerKeys.getPrivate()));
  }

  private static KeyPair newKeys(String algorithm) throws GeneralSecurityException {
    return KeyPairGenerator.getInstance(algorithm).generateKeyPair();
  }

  private Path write(String name, List<?> contents) throws IOException {
    try (JcaPEMWriter writer = new JcaPEMWriter(Files.newBufferedWriter(folder.resolve(name)))) {
      for (Object content : contents) {
        writer.writeObject(content);
      }
    }
    return folder.resolve(name);
  }
}
