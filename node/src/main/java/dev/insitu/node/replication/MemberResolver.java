package dev.insitu.node.replication;

import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.apache.ratis.thirdparty.io.grpc.EquivalentAddressGroup;
import org.apache.ratis.thirdparty.io.grpc.NameResolver;
import org.apache.ratis.thirdparty.io.grpc.NameResolverProvider;
import org.jspecify.annotations.Nullable;

/**
 * Lets gRPC dial an address while it expects a name, so that its ordinary check of a server's
 * certificate is made against the member's name. A target reads {@code member://NAME:PORT/HOST}.
 */
final class MemberResolver extends NameResolverProvider {
  private static final String SCHEME = "member";

  static String target(String name, InetSocketAddress address) {
    String host = URLEncoder.encode(address.getHostString(), StandardCharsets.UTF_8);
    return SCHEME + "://" + name + ":" + address.getPort() + "/" + host;
  }

  @Override
  public @Nullable NameResolver newNameResolver(URI target, NameResolver.Args args) {
    return SCHEME.equals(target.getScheme()) ? new Resolver(target) : null;
  }

  @Override
  public String getDefaultScheme() {
    return SCHEME;
  }

  @Override
  protected boolean isAvailable() {
    return true;
  }

  @Override
  protected int priority() {
    return 0;
  }

  private static final class Resolver extends NameResolver {
    private final URI target;

    Resolver(URI target) {
      this.target = target;
    }

    @Override
    public String getServiceAuthority() {
      return target.getHost();
    }

    @Override
    public void start(Listener2 listener) {
      String host = URLDecoder.decode(target.getRawPath().substring(1), StandardCharsets.UTF_8);
      // Every redial makes a new resolver, so a host name is looked up again then.
      var address = new InetSocketAddress(host, target.getPort());
      listener.onResult(
          ResolutionResult.newBuilder()
              .setAddresses(List.of(new EquivalentAddressGroup(address)))
              .build());
    }

    @Override
    public void shutdown() {}
  }
}
