package dev.insitu.lab.cluster;

import dev.insitu.node.config.Endpoints;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;

/**
 * Hands out ports that a dead node will find free when it returns. They lie below those that the
 * kernel gives to outgoing connections, and in blocks that a cluster owns for as long as it listens
 * on the block's first port, so that clusters side by side never collide.
 */
final class PortBlocks {
  /** Well below the kernel's ports, which start at 32,768, or on some machines at 16,384. */
  private static final int FIRST_PORT = 10_000;

  private static final int PORT_LIMIT = 32_000;
  private static final int BLOCK_PORTS = 1 + 3 * 21;

  private final List<ServerSocket> claims = new ArrayList<>();
  private int nextBlock = FIRST_PORT;
  private int nextPort = FIRST_PORT;

  Endpoints next() throws IOException {
    while (true) {
      if (nextPort == nextBlock) {
        claimBlock();
      }
      int port = nextPort;
      nextPort += 3;
      if (isFree(port) && isFree(port + 1) && isFree(port + 2)) {
        return Endpoints.startingAt("127.0.0.1", port);
      }
    }
  }

  private void claimBlock() throws IOException {
    while (nextBlock < PORT_LIMIT) {
      int first = nextBlock;
      nextBlock += BLOCK_PORTS;
      try {
        claims.add(listen(first));
        nextPort = first + 1;
        return;
      } catch (IOException owned) {
        nextPort = nextBlock;
      }
    }
    throw new IOException("no free ports from %d to %d".formatted(FIRST_PORT, PORT_LIMIT));
  }

  private static boolean isFree(int port) {
    try {
      listen(port).close();
      return true;
    } catch (IOException taken) {
      return false;
    }
  }

  private static ServerSocket listen(int port) throws IOException {
    return new ServerSocket(port, 1, InetAddress.getByName("127.0.0.1"));
  }
}
