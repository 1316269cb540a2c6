package dev.insitu.node.chassis;

import dev.insitu.protocol.Message;
import dev.insitu.protocol.Network;
import java.util.HashMap;
import java.util.Map;

/**
 * Passes a coordinator's messages on, and can repeat its last pulses from another thread. Without
 * that, a long pass would look like a death, and hand the same work to a team that is less ready.
 *
 * <p>A repeat vouches for nothing new: a pulse says itself how old its knowledge of the sites is.
 */
public final class Pacemaker implements Network {
  private final Network links;
  private final Map<String, Message.Pulse> lastPulses = new HashMap<>();

  Pacemaker(Network links) {
    this.links = links;
  }

  @Override
  public void send(String node, Message message) {
    if (message instanceof Message.Pulse pulse) {
      // Under the lock, so that no repeat of an older pulse can follow it.
      synchronized (this) {
        lastPulses.put(node, pulse);
        links.send(node, pulse);
      }
    } else {
      links.send(node, message);
    }
  }

  @Override
  public boolean isCongested(String node) {
    return links.isCongested(node);
  }

  synchronized void repeat() {
    lastPulses.forEach(links::send);
  }

  /** For when the coordinator means to be silent. */
  public synchronized void forget() {
    lastPulses.clear();
  }
}
