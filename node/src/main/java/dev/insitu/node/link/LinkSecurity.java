package dev.insitu.node.link;

import dev.insitu.node.config.TlsFiles;
import io.netty.channel.Channel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.File;
import java.io.IOException;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;

/**
 * Mutual TLS 1.3. It uses BoringSSL where that loads, because the JDK pads every record with 16
 * bytes, which is more than a quiet site's whole report.
 */
public final class LinkSecurity {

  static {
    // Both providers read this once. No link resumes a session, so tickets would be 1 KB wasted.
    System.setProperty("jdk.tls.server.enableSessionTicketExtension", "false");
  }

  private final SslContext dialing;
  private final SslContext accepting;

  public LinkSecurity(TlsFiles files) throws IOException {
    File certificate = files.certificate().toFile();
    File key = files.key().toFile();
    try {
      dialing = build(SslContextBuilder.forClient().keyManager(certificate, key), files);
      accepting =
          build(
              SslContextBuilder.forServer(certificate, key).clientAuth(ClientAuth.REQUIRE), files);
    } catch (SSLException | IllegalArgumentException unusable) {
      throw new IOException(
          "can't use the certificate %s with the key %s: %s"
              .formatted(certificate, key, unusable.getMessage()),
          unusable);
    }
  }

  public SslHandler newHandler(Channel channel, boolean dialed) {
    SslHandler handler = (dialed ? dialing : accepting).newHandler(channel.alloc());
    handler.setHandshakeTimeoutMillis(LinkTimeouts.HANDSHAKE_MS);
    return handler;
  }

  /** The common name in the verified certificate at the other end. */
  public static String peerName(SslHandler handler) throws SSLPeerUnverifiedException {
    var certificate = (X509Certificate) handler.engine().getSession().getPeerCertificates()[0];
    for (String part : certificate.getSubjectX500Principal().getName().split("(?<!\\\\),")) {
      if (part.startsWith("CN=")) {
        return part.substring("CN=".length());
      }
    }
    throw new SSLPeerUnverifiedException("the certificate has no common name");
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
