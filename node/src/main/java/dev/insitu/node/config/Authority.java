package dev.insitu.node.config;

import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/**
 * Issues the certificates of one cluster. They are P-256 and carry nothing optional, because every
 * handshake sends two of them over a link.
 */
public final class Authority {
  private static final X500Name ISSUER = new X500Name("CN=Insitu");
  private static final Duration VALIDITY = Duration.ofDays(3650);

  /** No machine's wall clock is trusted, so a new certificate must not look premature. */
  private static final Duration BACKDATING = Duration.ofDays(30);

  private final SecureRandom random = new SecureRandom();
  private final KeyPair keys = newKeys();
  private final Path certificate;

  /** Makes a new authority and writes its certificate. Its key never leaves memory. */
  public Authority(Path certificate) throws IOException {
    this.certificate = certificate;
    byte[] mayIssue = new BasicConstraints(0).getEncoded();
    Files.createDirectories(certificate.toAbsolutePath().getParent());
    Files.writeString(
        certificate, sign(ISSUER, keys, new Extension(Extension.basicConstraints, true, mayIssue)));
  }

  /** Writes a key and a certificate for the node into the folder. */
  public TlsFiles issue(String node, Path folder) throws IOException {
    TlsFiles files =
        new TlsFiles(folder.resolve(node + ".pem"), folder.resolve(node + ".key"), certificate);
    KeyPair nodeKeys = newKeys();
    byte[] names = new GeneralNames(new GeneralName(GeneralName.dNSName, node)).getEncoded();
    Extension dnsName = new Extension(Extension.subjectAlternativeName, false, names);
    Secrets.write(files.key(), pem(new JcaPKCS8Generator(nodeKeys.getPrivate(), null)));
    Files.writeString(files.certificate(), sign(new X500Name("CN=" + node), nodeKeys, dnsName));
    return files;
  }

  private String sign(X500Name subject, KeyPair subjectKeys, Extension extension)
      throws IOException {
    Instant now = Instant.now();
    try {
      return pem(
          new JcaX509v3CertificateBuilder(
                  ISSUER,
                  new BigInteger(63, random),
                  Date.from(now.minus(BACKDATING)),
                  Date.from(now.plus(VALIDITY)),
                  subject,
                  subjectKeys.getPublic())
              .addExtension(extension)
              .build(new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate())));
    } catch (OperatorCreationException unsupported) {
      throw new IllegalStateException("this Java can't sign with ECDSA", unsupported);
    }
  }

  private static KeyPair newKeys() {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"));
      return generator.generateKeyPair();
    } catch (GeneralSecurityException unsupported) {
      throw new IllegalStateException("this Java can't make P-256 keys", unsupported);
    }
  }

  private static String pem(Object content) throws IOException {
    StringWriter text = new StringWriter();
    try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
      writer.writeObject(content);
    }
    return text.toString();
  }
}
