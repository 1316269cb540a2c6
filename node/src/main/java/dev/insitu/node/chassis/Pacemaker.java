package dev.insitu.node.chassis;

import dev.insitu.protocol.Message;
import dev.insitu.protocol.Network;
import java.util.HashMap;
import java.util.Map;

/**
 * Passes a core's messages on, and gives signs of life from another thread while that core is busy.
 * Without them, a coordinator's long pass would look like a death, and hand the same work to a team
 * that is less ready. A site's long report would look like a cut.
 *
 * <p>A sign vouches for nothing new: a pulse says itself how old its knowledge of the sites is.
 */
public final class Pacemaker implements Network {
  /** A site's signs cross a distant link, and a delay of less than this needs none. */
  static final int COVERS_PER_BUSY_SIGN = 3;

  private final String self;
  private final Network links;
  private final Map<String, Message.Pulse> lastPulses = new HashMap<>();
  private final Map<String, Message> busySigns = new HashMap<>();
  private int coversSinceReport;

  Pacemaker(String self, Network links) {
    this.self = self;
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
      return;
    }
    if (message instanceof Message.Reports) {
      noteReport(node, new Message.Busy());
    } else if (message instanceof Message.Relay relay
        && relay.from().equals(self)
        && relay.message() instanceof Message.Reports) {
      noteReport(node, new Message.Relay(self, relay.to(), new Message.Busy()));
    }
    links.send(node, message);
  }

  private synchronized void noteReport(String node, Message sign) {
    busySigns.put(node, sign);
    coversSinceReport = 0;
  }

  @Override
  public boolean isCongested(String node) {
    return links.isCongested(node);
  }

  /** Called every tenth of a second for as long as the core is busy. */
  synchronized void cover() {
    lastPulses.forEach(links::send);
    if (++coversSinceReport % COVERS_PER_BUSY_SIGN == 0) {
      busySigns.forEach(links::send);
    }
  }

  /** For when the core means to be silent. */
  public synchronized void forget() {
    lastPulses.clear();
    busySigns.clear();
  }
}
