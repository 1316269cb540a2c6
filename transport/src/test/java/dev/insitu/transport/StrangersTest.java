package dev.insitu.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.testing.KnownBug;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A peer begins its handshake, and then 200 others come to a port that has room for 20. */
class StrangersTest {
  @ParameterizedTest
  @ValueSource(strings = {"192.0.2.200", "2001:db8::%d"})
  void oneHostLosesOnlyItsOwnConnectionsAndTheOldestFirst(String addresses) {
    assertThat(evictedAmong(addresses)).startsWith("1", "2").hasSize(181).doesNotContain("peer");
  }

  @Test
  @ExpectedToFail(value = "each of them may be a peer", withExceptions = KnownBug.class)
  void manyHostsBreakNoHandshake() {
    List<String> evicted = evictedAmong("192.0.2.%d");

    KnownBug.breaks(() -> assertThat(evicted).doesNotContain("peer"));
  }

  private static List<String> evictedAmong(String addresses) {
    Strangers<String> strangers = new Strangers<>();
    strangers.add("peer", new InetSocketAddress("198.51.100.1", 1));
    List<String> evicted = new ArrayList<>();
    for (int n = 1; n <= 200; n++) {
      strangers.add(Integer.toString(n), new InetSocketAddress(addresses.formatted(n), n));
      if (strangers.size() > 20) {
        evicted.add(strangers.evict());
      }
    }
    return evicted;
  }
}
