package dev.insitu.transport;

import dev.insitu.host.Reloaded;
import dev.insitu.host.config.Authority;
import dev.insitu.host.config.HttpsFiles;
import dev.insitu.host.config.PrivateKeys;
import dev.insitu.host.config.TlsFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * Finds out why peers would refuse this node's certificate. A failed handshake does not tell the
 * node that is refused, so it has to look for itself.
 */
public final class CertificateCheck {
  private final TlsFiles files;
  private final X509Certificate own;
  private final Optional<String> mismatch;

  public CertificateCheck(String node, TlsFiles files) throws IOException {
    this.files = files;
    List<X509Certificate> chain = read(files.certificate());
    this.own = chain.get(0);
    String subject = own.getSubjectX500Principal().getName();
    X509Certificate topmost = chain.get(chain.size() - 1);
    if (!List.of(subject.split(",")).contains("CN=" + node)) {
      mismatch = Optional.of("is for " + subject + " and not for " + node);
    } else if (read(files.authority()).stream().noneMatch(issuer -> signed(issuer, topmost))) {
      mismatch = Optional.of("is not signed by the authority in " + files.authority());
    } else {
      mismatch = Optional.empty();
    }
  }

  /** Follows a node's files, but takes up none that its peers would refuse. */
  public static <T> Reloaded<T> follow(TlsFiles files, Reloaded.Loader<T> loader)
      throws IOException {
    X509Certificate first = read(files.certificate()).get(0);
    return new Reloaded<>(
        List.of(files.certificate(), files.key(), files.authority()),
        loader,
        () -> {
          CertificateCheck later = new CertificateCheck(LinkSecurity.nameIn(first), files);
          Optional<String> fault = later.mismatch.or(() -> invalidity(later.own, Instant.now()));
          if (fault.isPresent()
              || LinkSecurity.dateOf(later.own).isBefore(LinkSecurity.dateOf(first))) {
            throw new IOException("the new one " + fault.orElse("is older"));
          }
          requirePair(files.certificate(), files.key());
        });
  }

  /**
   * Follows a node's files for HTTPS, but takes up none that clients would refuse for their dates.
   */
  public static <T> Reloaded<T> follow(HttpsFiles files, Reloaded.Loader<T> loader)
      throws IOException {
    return new Reloaded<>(
        List.of(files.certificate(), files.key()),
        loader,
        () -> {
          Optional<String> fault = invalidity(read(files.certificate()).get(0), Instant.now());
          if (fault.isPresent()) {
            throw new IOException("the new one " + fault.get());
          }
          requirePair(files.certificate(), files.key());
        });
  }

  private static void requirePair(Path certificate, Path key) throws IOException {
    if (!Authority.arePair(PrivateKeys.read(key), read(certificate).get(0).getPublicKey())) {
      throw new IOException(key + " is not the key of " + certificate);
    }
  }

  public Instant expiry() {
    return own.getNotAfter().toInstant();
  }

  /** What is wrong with the certificate, by this machine's wall clock, and what to do. */
  public Optional<String> problem(Instant now) {
    return mismatch
        .or(() -> invalidity(own, now))
        .map(
            reason ->
                ("the certificate %s %s, so other nodes refuse new connections;"
                        + " install a valid one, as from 'insitu certs renew'")
                    .formatted(files.certificate(), reason));
  }

  static Optional<String> invalidity(X509Certificate certificate, Instant now) {
    Instant start = certificate.getNotBefore().toInstant();
    Instant end = certificate.getNotAfter().toInstant();
    if (now.isAfter(end)) {
      return Optional.of("expired at " + end + " (or this machine's clock is wrong)");
    }
    return now.isBefore(start)
        ? Optional.of("is not valid until " + start + " (or this machine's clock is wrong)")
        : Optional.empty();
  }

  private static boolean signed(X509Certificate issuer, X509Certificate certificate) {
    try {
      certificate.verify(issuer.getPublicKey());
      return true;
    } catch (GeneralSecurityException notByThisIssuer) {
      return false;
    }
  }

  static List<X509Certificate> read(Path file) throws IOException {
    try (InputStream pem = Files.newInputStream(file)) {
      List<X509Certificate> certificates =
          CertificateFactory.getInstance("X.509").generateCertificates(pem).stream()
              .map(X509Certificate.class::cast)
              .toList();
      if (certificates.isEmpty()) {
        throw new IOException(file + " holds no certificate");
      }
      return certificates;
    } catch (CertificateException unreadable) {
      throw new IOException(file + " holds no certificate: " + unreadable.getMessage());
    }
  }
}
