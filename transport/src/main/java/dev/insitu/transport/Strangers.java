package dev.insitu.transport;

import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The connections of a port whose callers have yet to show who they are. If there are too many, the
 * host that has most loses its oldest. To refuse the newest would let a stranger keep all peers
 * out, and to close the oldest of all would let it break their handshakes.
 */
public final class Strangers<T> {
  /** One host may use all addresses of an IPv6 network. */
  private static final int NETWORK_BYTES = 8;

  private final Map<ByteBuffer, Set<T>> byHost = new LinkedHashMap<>();
  private final Map<T, ByteBuffer> hosts = new HashMap<>();

  /** The caller is null if its connection has closed already. */
  public void add(T connection, @Nullable SocketAddress caller) {
    byte[] address =
        caller instanceof InetSocketAddress inet ? inet.getAddress().getAddress() : new byte[0];
    ByteBuffer host = ByteBuffer.wrap(address, 0, Math.min(address.length, NETWORK_BYTES));
    hosts.put(connection, host);
    byHost.computeIfAbsent(host, first -> new LinkedHashSet<>()).add(connection);
  }

  public void remove(T connection) {
    ByteBuffer host = hosts.remove(connection);
    Set<T> ofHost = byHost.get(host);
    if (ofHost != null && ofHost.remove(connection) && ofHost.isEmpty()) {
      byHost.remove(host);
    }
  }

  public int size() {
    return hosts.size();
  }

  /** Removes the connection that must give way. There must be one. */
  public T evict() {
    T oldest =
        Collections.max(byHost.values(), Comparator.comparingInt(Set::size)).iterator().next();
    remove(oldest);
    return oldest;
  }
}
