package dev.insitu.node.replication.peers;

import dev.insitu.node.replication.LogSettings;
import java.io.IOException;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.apache.ratis.thirdparty.io.grpc.Grpc;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.netty.GrpcSslContexts;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.ClientAuth;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.SslContext;

/** A member's credentials, and the guard that turns away the authority's other certificates. */
public record MutualTls(SslContext server, SslContext client, Set<String> members)
    implements ServerInterceptor {
  private static final String PROTOCOL = "TLSv1.3";

  public static MutualTls load(LogSettings.Tls files, Set<String> members) throws IOException {
    try {
      return new MutualTls(
          GrpcSslContexts.forServer(files.certificate().toFile(), files.key().toFile())
              .trustManager(files.authority().toFile())
              .clientAuth(ClientAuth.REQUIRE)
              .protocols(PROTOCOL)
              .build(),
          GrpcSslContexts.forClient()
              .keyManager(files.certificate().toFile(), files.key().toFile())

              // For the trial only: stock Ratis holds a certificate against a host, and ours name
              // members.
              .trustManager(
                  org.apache.ratis.thirdparty.io.netty.handler.ssl.util.InsecureTrustManagerFactory
                      .INSTANCE)
              .protocols(PROTOCOL)
              .build(),
          members);
    } catch (IllegalArgumentException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  @Override
  public <Q, A> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, A> call, Metadata headers, ServerCallHandler<Q, A> next) {
    if (isMember(call.getAttributes().get(Grpc.TRANSPORT_ATTR_SSL_SESSION))) {
      return next.startCall(call, headers);
    }
    call.close(Status.PERMISSION_DENIED.withDescription("not a member"), new Metadata());
    return new ServerCall.Listener<>() {};
  }

  private boolean isMember(SSLSession session) {
    try {
      Collection<List<?>> names =
          ((X509Certificate) session.getPeerCertificates()[0]).getSubjectAlternativeNames();
      return names != null && names.stream().anyMatch(name -> members.contains(name.get(1)));
    } catch (SSLPeerUnverifiedException | CertificateParsingException e) {
      return false;
    }
  }
}
