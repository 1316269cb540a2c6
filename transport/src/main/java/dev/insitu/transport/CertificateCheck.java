package dev.insitu.transport;

import dev.insitu.host.Reloaded;
import dev.insitu.host.config.Authority;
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
          Optional<String> fault = later.mismatch.or(() -> later.invalidity(Instant.now()));
          if (fault.isPresent()
              || LinkSecurity.dateOf(later.own).isBefore(LinkSecurity.dateOf(first))) {
            throw new IOException("the new one " + fault.orElse("is older"));
          }
          requirePair(files.certificate(), files.key());
        });
  }

  /** Throws unless the key is that of the certificate. */
  public static void requirePair(Path certificate, Path key) throws IOException {
    try {
      if (!Authority.arePair(LinkSecurity.readKey(key), read(certificate).get(0).getPublicKey())) {
        throw new IOException(key + " is not the key of " + certificate);
      }
    } catch (GeneralSecurityException unreadable) {
      throw new IOException(key + " holds no key: " + unreadable.getMessage(), unreadable);
    }
  }

  public Instant expiry() {
    return own.getNotAfter().toInstant();
  }

  /** What is wrong with the certificate, by this machine's wall clock, and what to do. */
  public Optional<String> problem(Instant now) {
    return mismatch
        .or(() -> invalidity(now))
        .map(
            reason ->
                ("the certificate %s %s, so other nodes refuse new connections;"
                        + " install a valid one, as from 'insitu certs renew'")
                    .formatted(files.certificate(), reason));
  }

  private Optional<String> invalidity(Instant now) {
    Instant start = own.getNotBefore().toInstant();
    if (now.isAfter(expiry())) {
      return Optional.of("expired at " + expiry() + " (or this machine's clock is wrong)");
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

  private static List<X509Certificate> read(Path file) throws IOException {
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
