package dev.insitu.lab.field;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ConnectionTest {
  private static final String SOCKET =
      "0 0 [::ffff:10.0.0.1]:7401 [::ffff:10.9.0.1]:40112 users:((\"java\",pid=900,fd=35)) cubic ";

  @Test
  void countsHeadersAsOnEthernet() {
    Connection first = parse("bytes_sent:17 bytes_acked:18 segs_out:3 segs_in:2 data_segs_out:1");
    Connection later = parse("bytes_sent:14497 bytes_received:5 segs_out:4 segs_in:3");

    assertThat(first.id()).isEqualTo("900 10.0.0.1:7401 10.9.0.1:40112");
    assertThat(first.wireBytesSentSince(null)).isEqualTo(17 + 3 * 52);
    assertThat(later.wireBytesSentSince(first)).isEqualTo(14_480 + 10 * 52);
    assertThat(later.wireBytesReceivedSince(first)).isEqualTo(5 + 52);
  }

  private static Connection parse(String counters) {
    return Connection.parse(SOCKET + counters).orElseThrow();
  }
}
