package dev.insitu.site.report;

import java.util.HashSet;
import java.util.Set;
import java.util.TreeMap;

/** Where the latest messages of reports ended, and which gateways were sent them. */
final class MessageEnds {
  /** About as many messages as may be on their way. */
  static final int REMEMBERED = 32;

  /** What the feeds of one gateway share with those of the others. */
  final class View {
    private final String gateway;

    private View(String gateway) {
      this.gateway = gateway;
    }

    /** Whether a message for another gateway has ended before this report. */
    boolean has(long report) {
      return gatewaysByEnd.getOrDefault(report, Set.of()).stream()
          .anyMatch(other -> !other.equals(gateway));
    }

    void tell(long end) {
      gatewaysByEnd.computeIfAbsent(end, unused -> new HashSet<>()).add(gateway);
      if (gatewaysByEnd.size() > REMEMBERED) {
        gatewaysByEnd.pollFirstEntry();
      }
    }
  }

  private final TreeMap<Long, Set<String>> gatewaysByEnd = new TreeMap<>();

  View seenBy(String gateway) {
    return new View(gateway);
  }

  void clear() {
    gatewaysByEnd.clear();
  }
}
