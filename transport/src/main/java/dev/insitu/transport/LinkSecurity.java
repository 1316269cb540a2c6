package dev.insitu.transport;

import dev.insitu.host.Reloaded;
import dev.insitu.host.config.AddressBook;
import dev.insitu.host.config.Authority;
import dev.insitu.host.config.PrivateKeys;
import dev.insitu.host.config.TlsFiles;
import io.netty.channel.Channel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.function.Function;
import javax.net.ssl.ExtendedSSLSession;
import javax.net.ssl.SNIHostName;
import javax.net.ssl.SNIServerName;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;

/**
 * Mutual TLS 1.3. It uses BoringSSL where that loads, because the JDK pads every record with 16
 * bytes, which is more than a quiet site's whole report.
 */
public final class LinkSecurity {

  static {
    // Both providers read this once. No link resumes a session, so tickets would be 1 KB wasted.
    System.setProperty("jdk.tls.server.enableSessionTicketExtension", "false");
  }

  private record Contexts(SslContext dialing, SslContext accepting) {}

  /** A renewed certificate is shown on new connections, and open ones stay. */
  private final Reloaded<Contexts> contexts;

  private final ReplacedCertificates replaced;

  public LinkSecurity(TlsFiles files) throws IOException {
    this(files, node -> Instant.MIN);
  }

  /** The function is as {@link AddressBook#certifiedFrom}. */
  public LinkSecurity(TlsFiles files, Function<String, Instant> certifiedFrom) throws IOException {
    replaced = new ReplacedCertificates(certifiedFrom);
    contexts = CertificateCheck.follow(files, () -> load(files));
  }

  private static Contexts load(TlsFiles files) throws IOException {
    try {
      // Netty would load Bouncy Castle's provider for this, which takes over two seconds of a core.
      PrivateKey secret = PrivateKeys.read(files.key());
      X509Certificate[] chain = readCertificates(files.certificate());
      return new Contexts(
          build(SslContextBuilder.forClient().keyManager(secret, chain), files),
          build(SslContextBuilder.forServer(secret, chain).clientAuth(ClientAuth.REQUIRE), files));
    } catch (IOException | GeneralSecurityException | IllegalArgumentException unusable) {
      throw new IOException(
          "can't use the certificate %s with the key %s: %s"
              .formatted(files.certificate(), files.key(), unusable.getMessage()),
          unusable);
    }
  }

  /** Stops following the files. */
  public void close() {
    contexts.close();
  }

  public SslHandler newHandler(Channel channel, boolean dialed) {
    return withTimeout(
        (dialed ? contexts.get().dialing() : contexts.get().accepting())
            .newHandler(channel.alloc()));
  }

  /** A dialing end that names a server to the other, unless the name is empty. */
  public SslHandler newDialer(Channel channel, String serverName) {
    return serverName.isEmpty()
        ? newHandler(channel, true)
        : withTimeout(contexts.get().dialing().newHandler(channel.alloc(), serverName, -1));
  }

  /** The server that the dialing end has named, or an empty string. */
  public static String serverName(SslHandler handler) {
    List<SNIServerName> names =
        ((ExtendedSSLSession) handler.engine().getSession()).getRequestedServerNames();
    return !names.isEmpty() && names.get(0) instanceof SNIHostName host ? host.getAsciiName() : "";
  }

  private static SslHandler withTimeout(SslHandler handler) {
    handler.setHandshakeTimeoutMillis(LinkTimeouts.HANDSHAKE_MS);
    return handler;
  }

  /**
   * The common name in the verified certificate at the other end. The channel is closed as soon as
   * that certificate has been replaced.
   *
   * @throws SecurityException if it already has been
   */
  public String identify(Channel channel) throws SSLPeerUnverifiedException {
    SSLSession session = channel.pipeline().get(SslHandler.class).engine().getSession();
    X509Certificate certificate = (X509Certificate) session.getPeerCertificates()[0];
    String name = nameIn(certificate);

    if (!replaced.admit(name, dateOf(certificate), certificate.getPublicKey(), channel)) {
      throw new SecurityException("it has a certificate of " + name + " that has been replaced");
    }
    return name;
  }

  static Instant dateOf(X509Certificate certificate) {
    return Authority.dateOf(
        certificate.getNotBefore().toInstant(), certificate.getNotAfter().toInstant());
  }

  static String nameIn(X509Certificate certificate) throws SSLPeerUnverifiedException {
    for (String part : certificate.getSubjectX500Principal().getName().split("(?<!\\\\),")) {
      if (part.startsWith("CN=")) {
        return part.substring("CN=".length());
      }
    }
    throw new SSLPeerUnverifiedException("the certificate has no common name");
  }

  static X509Certificate[] readCertificates(Path file)
      throws IOException, GeneralSecurityException {
    try (InputStream pem = Files.newInputStream(file)) {
      return CertificateFactory.getInstance("X.509")
          .generateCertificates(pem)
          .toArray(X509Certificate[]::new);
    }
  }

  private static SslContext build(SslContextBuilder builder, TlsFiles files) throws SSLException {
    return builder
        .sslProvider(OpenSsl.isAvailable() ? SslProvider.OPENSSL : SslProvider.JDK)
        .protocols("TLSv1.3")
        // The default, a post-quantum hybrid, would nearly triple the size of a handshake.
        .option(OpenSslContextOption.GROUPS, new String[] {"X25519"})
        .trustManager(files.authority().toFile())
        // A certificate names a node and not a host, and each connection checks that name.
        .endpointIdentificationAlgorithm(null)
        .build();
  }
}
