package dev.insitu.host.config;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.Signature;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.AuthorityKeyIdentifier;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.asn1.x509.SubjectKeyIdentifier;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;
import org.bouncycastle.cert.CertException;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.bc.BcX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.operator.jcajce.JcaContentVerifierProviderBuilder;

/**
 * Issues the certificates of one cluster. They are P-256, and those for links carry nothing
 * optional, because every handshake sends two of them over a link.
 */
public final class Authority {
  private static final X500Name ISSUER = new X500Name("CN=Insitu");
  private static final Duration VALIDITY = Duration.ofDays(3650);

  /** No machine's wall clock is trusted, so a new certificate must not look premature. */
  private static final Duration BACKDATING = Duration.ofDays(30);

  private final SecureRandom random = new SecureRandom();
  private final PrivateKey key;
  private final PublicKey shownKey;
  private final Path certificate;
  private final X500Name issuer;
  private final SubjectKeyIdentifier keyId;

  /** All that it issues is valid from here, so a clock that is fast later on locks nobody out. */
  private final Instant founded;

  /** Makes a new authority and writes its certificate. */
  public Authority(Path certificate) throws IOException {
    KeyPair keys = newKeys();
    this.key = keys.getPrivate();
    this.shownKey = keys.getPublic();
    this.certificate = certificate;
    this.issuer = ISSUER;
    this.keyId = idOf(shownKey);
    this.founded = Instant.now().minus(BACKDATING);
    byte[] mayIssue = new BasicConstraints(0).getEncoded();
    Files.createDirectories(certificate.toAbsolutePath().getParent());
    Files.writeString(
        certificate,
        sign(
            ISSUER,
            keys.getPublic(),
            Instant.MIN,
            new Extension(Extension.basicConstraints, true, mayIssue)));
  }

  /**
   * An authority whose key was kept. It may be the operator's own, and one of several in the file.
   */
  Authority(Path certificate, Path keyFile) throws IOException {
    this.certificate = certificate;
    this.key = PrivateKeys.read(keyFile);
    X509CertificateHolder own = certificateOfKey(keyFile);
    this.issuer = own.getSubject();
    this.shownKey = keyIn(own);
    this.keyId =
        Objects.requireNonNullElse(
            SubjectKeyIdentifier.fromExtensions(own.getExtensions()), idOf(shownKey));
    this.founded = own.getNotBefore().toInstant();
  }

  /**
   * Nobody would accept what another key signs, and a replacement ends the earlier certificates.
   */
  private X509CertificateHolder certificateOfKey(Path keyFile) throws IOException {
    try (PEMParser parser = new PEMParser(Files.newBufferedReader(certificate))) {
      for (Object next = parser.readObject(); next != null; next = parser.readObject()) {
        if (next instanceof X509CertificateHolder candidate && arePair(key, keyIn(candidate))) {
          return candidate;
        }
      }
    }
    throw new IllegalArgumentException(
        "%s is not the key of any certificate in %s, so no node would accept what it signs. Put the EC or RSA key of the present authority there"
            .formatted(keyFile, certificate));
  }

  private static PublicKey keyIn(X509CertificateHolder certificate) throws IOException {
    return new JcaPEMKeyConverter().getPublicKey(certificate.getSubjectPublicKeyInfo());
  }

  public static boolean arePair(PrivateKey key, PublicKey shown) {
    try {
      Signature signature = Signature.getInstance(algorithmOf(key));
      signature.initSign(key);
      byte[] probe = signature.sign();
      signature.initVerify(shown);
      return signature.verify(probe);
    } catch (GeneralSecurityException ofAnotherKind) {
      return false;
    }
  }

  private static String algorithmOf(PrivateKey key) {
    return key.getAlgorithm().equals("RSA") ? "SHA256withRSA" : "SHA256withECDSA";
  }

  /**
   * Gives each certificate in the file that this authority has signed a new term, with the same key
   * and names.
   *
   * @return when the last of them now ends, unless there is none
   */
  Optional<Instant> renew(Path file) throws IOException {
    StringBuilder renewed = new StringBuilder();
    Optional<Instant> end = Optional.empty();
    try (PEMParser parser = new PEMParser(Files.newBufferedReader(file))) {
      for (Object next = parser.readObject(); next != null; next = parser.readObject()) {
        if (next instanceof X509CertificateHolder old && hasSigned(old)) {
          Instant date =
              dateFrom(
                  dateOf(old.getNotBefore().toInstant(), old.getNotAfter().toInstant())
                      .plusSeconds(1));
          Extension[] extensions =
              Stream.ofNullable(old.getExtensions())
                  .flatMap(all -> Stream.of(all.getExtensionOIDs()).map(all::getExtension))
                  .toArray(Extension[]::new);
          renewed.append(sign(old.getSubject(), keyIn(old), date, extensions));
          end = Optional.of(endOf(date));
        } else {
          renewed.append(pem(next));
        }
      }
    }
    if (end.isPresent()) {
      // The copy has the owner and the permissions of the original.
      Path draft =
          Files.copy(
              file,
              file.resolveSibling(file.getFileName() + ".new"),
              StandardCopyOption.COPY_ATTRIBUTES,
              StandardCopyOption.REPLACE_EXISTING);
      Files.move(Files.writeString(draft, renewed), file, StandardCopyOption.ATOMIC_MOVE);
    }
    return end;
  }

  /**
   * Renews its own certificate, unless the operator has brought that. Who trusts the old one needs
   * no new one until that ends.
   */
  void renewItself() throws IOException {
    if (issuer.equals(ISSUER)) {
      renew(certificate);
    }
  }

  private boolean hasSigned(X509CertificateHolder issued) {
    try {
      return issued.isSignatureValid(new JcaContentVerifierProviderBuilder().build(shownKey));
    } catch (CertException | OperatorCreationException ofAnotherKind) {
      return false;
    }
  }

  private Instant dateFrom(Instant earliest) {
    return latest(latest(earliest, founded), Instant.now().minus(BACKDATING));
  }

  private static Instant endOf(Instant date) {
    return date.plus(BACKDATING).plus(VALIDITY);
  }

  void keepKey(Path file) throws IOException {
    write(file, key);
  }

  /** Writes a key and a certificate for the node into the folder. */
  public TlsFiles issue(String node, Path folder) throws IOException {
    return issue(node, folder, Instant.MIN);
  }

  /**
   * Peers take the certificate with the latest {@link #dateOf date} to replace the others. So
   * whatever the clock says, this one is dated after the given instant, and after the one in the
   * folder.
   */
  TlsFiles issue(String node, Path folder, Instant replaced) throws IOException {
    TlsFiles files =
        new TlsFiles(folder.resolve(node + ".pem"), folder.resolve(node + ".key"), certificate);
    KeyPair keys = newKeys();
    Instant before = Files.exists(files.certificate()) ? dateOf(files.certificate()) : replaced;
    Instant earliest = latest(before, replaced).plusSeconds(1);
    write(files.key(), keys.getPrivate());
    Files.writeString(
        files.certificate(),
        sign(new X500Name("CN=" + node), keys.getPublic(), earliest, naming(node)));
    return files;
  }

  /**
   * The instant that orders a node's certificates. It is read from the end of the validity, which
   * may lie as far ahead as a fast clock puts it, while the start must have passed.
   */
  public static Instant dateOf(Instant validFrom, Instant validUntil) {
    return latest(validFrom, validUntil.minus(VALIDITY).minus(BACKDATING));
  }

  static Instant dateOf(Path certificate) throws IOException {
    X509CertificateHolder holder = read(certificate);
    return dateOf(holder.getNotBefore().toInstant(), holder.getNotAfter().toInstant());
  }

  static Instant validFrom(Path certificate) throws IOException {
    return read(certificate).getNotBefore().toInstant();
  }

  private static X509CertificateHolder read(Path certificate) throws IOException {
    try (PEMParser parser = new PEMParser(Files.newBufferedReader(certificate))) {
      if (!(parser.readObject() instanceof X509CertificateHolder holder)) {
        throw new IOException(certificate + " holds no certificate");
      }
      return holder;
    }
  }

  private static Instant latest(Instant one, Instant other) {
    return one.isAfter(other) ? one : other;
  }

  /** Writes a key and a certificate for HTTPS at a host name or an IP address. */
  public void issueForHost(String host, HttpsFiles files) throws IOException {
    KeyPair keys = newKeys();
    byte[] serving = new ExtendedKeyUsage(KeyPurposeId.id_kp_serverAuth).getEncoded();
    Extension purpose = new Extension(Extension.extendedKeyUsage, false, serving);
    write(files.key(), keys.getPrivate());
    Files.writeString(
        files.certificate(),
        sign(new X500Name("CN=Insitu node"), keys.getPublic(), Instant.MIN, naming(host), purpose));
  }

  private static Extension naming(String name) throws IOException {
    byte[] address = NetUtil.createByteArrayFromIpAddressString(name);
    GeneralName typed =
        address == null
            ? new GeneralName(GeneralName.dNSName, name)
            : new GeneralName(GeneralName.iPAddress, NetUtil.bytesToIpAddress(address));
    return new Extension(
        Extension.subjectAlternativeName, false, new GeneralNames(typed).getEncoded());
  }

  private String sign(
      X500Name subject, PublicKey subjectKey, Instant earliest, Extension... extensions)
      throws IOException {

    X509v3CertificateBuilder builder =
        new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(63, random),
            Date.from(founded),
            Date.from(endOf(dateFrom(earliest))),
            subject,
            subjectKey);
    for (Extension extension : extensions) {
      builder.addExtension(extension);
    }
    for (Extension required : requiredByStrictClients(builder, subjectKey)) {
      if (!builder.hasExtension(required.getExtnId())) {
        builder.addExtension(required);
      }
    }
    try {
      return pem(builder.build(new JcaContentSignerBuilder(algorithmOf(key)).build(key)));
    } catch (OperatorCreationException unsupported) {
      throw new IllegalStateException("this Java can't sign with " + algorithmOf(key), unsupported);
    }
  }

  /** What RFC 5280 demands of an authority's certificate, or of one for HTTPS. */
  private List<Extension> requiredByStrictClients(
      X509v3CertificateBuilder draft, PublicKey subjectKey) throws IOException {
    if (draft.hasExtension(Extension.basicConstraints)
        && BasicConstraints.getInstance(
                draft.getExtension(Extension.basicConstraints).getParsedValue())
            .isCA()) {
      return List.of(
          Extension.create(Extension.subjectKeyIdentifier, false, idOf(subjectKey)),
          Extension.create(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign)));
    }
    return draft.hasExtension(Extension.extendedKeyUsage)
        ? List.of(
            Extension.create(
                Extension.authorityKeyIdentifier,
                false,
                new AuthorityKeyIdentifier(keyId.getKeyIdentifier())))
        : List.of();
  }

  private static SubjectKeyIdentifier idOf(PublicKey key) {
    return new BcX509ExtensionUtils()
        .createSubjectKeyIdentifier(SubjectPublicKeyInfo.getInstance(key.getEncoded()));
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

  private static void write(Path file, PrivateKey key) throws IOException {
    Secrets.write(file, pem(new JcaPKCS8Generator(key, null)));
  }

  private static String pem(Object content) throws IOException {
    StringWriter text = new StringWriter();
    try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
      writer.writeObject(content);
    }
    return text.toString();
  }
}
