package dev.insitu.api.http;

import dev.insitu.host.Reloaded;
import dev.insitu.host.config.HttpsFiles;
import dev.insitu.transport.CertificateCheck;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import javax.net.ssl.SSLException;

/** TLS for clients, who prove themselves with a token and need no certificate. */
final class Https {
  private Https() {}

  /** New connections get a renewed certificate. */
  static Reloaded<SslContext> follow(HttpsFiles files) throws IOException {
    return CertificateCheck.follow(files, () -> load(files));
  }

  private static SslContext load(HttpsFiles files) throws IOException {
    try {
      return SslContextBuilder.forServer(files.certificate().toFile(), files.key().toFile())
          .protocols("TLSv1.3", "TLSv1.2")
          .build();
    } catch (SSLException | IllegalArgumentException unusable) {
      throw new IOException(
          "can't serve HTTPS with the certificate %s and the key %s: %s"
              .formatted(files.certificate(), files.key(), unusable.getMessage()),
          unusable);
    }
  }
}
