package dev.insitu.host.config;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;

/**
 * Hands out loopback ports that stay free until they are bound, and that a dead node will find free
 * when it returns. They lie below those that the kernel gives away, and in blocks that this process
 * owns until it ends, by listening on each block's first port. So processes side by side never
 * collide.
 */
public final class PortBlocks {
  /** Well below the kernel's ports, which start at 32,768, or on some machines at 16,384. */
  private static final int FIRST_PORT = 10_000;

  private static final int PORT_LIMIT = 32_000;
  private static final int BLOCK_PORTS = 64;

  /** Kept, since a socket that nothing refers to is closed. */
  private static final List<ServerSocket> CLAIMS = new ArrayList<>();

  private static int nextBlock = FIRST_PORT;
  private static int nextPort = FIRST_PORT;

  private PortBlocks() {}

  public static Endpoints nextEndpoints() throws IOException {
    return new Endpoints(next(), next(), next());
  }

  /** An address that is free for both TCP and UDP. */
  public static synchronized Address next() throws IOException {
    while (true) {
      if (nextPort == nextBlock) {
        claimBlock();
      }
      Address address = Address.loopback(nextPort++);
      if (isFree(address.resolve())) {
        return address;
      }
    }
  }

  private static void claimBlock() throws IOException {
    while (nextBlock < PORT_LIMIT) {
      int first = nextBlock;
      nextBlock += BLOCK_PORTS;
      try {
        CLAIMS.add(listen(Address.loopback(first).resolve()));
        nextPort = first + 1;
        return;
      } catch (IOException owned) {
        nextPort = nextBlock;
      }
    }
    throw new IOException("no free ports from %d to %d".formatted(FIRST_PORT, PORT_LIMIT));
  }

  private static boolean isFree(InetSocketAddress address) {
    try {
      listen(address).close();
      new DatagramSocket(address).close();
      return true;
    } catch (IOException taken) {
      return false;
    }
  }

  private static ServerSocket listen(InetSocketAddress address) throws IOException {
    return new ServerSocket(address.getPort(), 1, address.getAddress());
  }
}
