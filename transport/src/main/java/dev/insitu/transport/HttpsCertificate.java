package dev.insitu.transport;

import dev.insitu.host.Reloaded;
import dev.insitu.host.config.HttpsFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Optional;

/** The certificate that a node shows to its clients, for its status and its metrics. */
public record HttpsCertificate(Path file, X509Certificate shown) {
  public static Reloaded<HttpsCertificate> follow(HttpsFiles files) throws IOException {
    return CertificateCheck.follow(
        files,
        () ->
            new HttpsCertificate(
                files.certificate(), CertificateCheck.read(files.certificate()).get(0)));
  }

  public Instant expiry() {
    return shown.getNotAfter().toInstant();
  }

  public Optional<String> problem(Instant now) {
    return CertificateCheck.invalidity(shown, now)
        .map(
            reason ->
                "the certificate %s %s, so HTTPS clients refuse this node; install a valid one"
                    .formatted(file, reason));
  }
}
