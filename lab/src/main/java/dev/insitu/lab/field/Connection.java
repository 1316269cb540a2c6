package dev.insitu.lab.field;

import dev.insitu.host.config.Address;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A TCP connection as the kernel counts it, read with iproute2's {@code ss}.
 *
 * @param sentBytes TLS and retransmissions included
 */
record Connection(
    long pid,
    Address local,
    Address remote,
    long sentBytes,
    long sentPackets,
    long receivedBytes,
    long receivedPackets) {

  /** IPv4, TCP and its timestamps. */
  private static final int HEADER_BYTES = 52;

  private static final int ETHERNET_PAYLOAD_BYTES = 1448;
  private static final Pattern LINE =
      Pattern.compile("\\d+\\s+\\d+\\s+(\\S+)\\s+(\\S+)\\s+users:\\(\\(\"[^\"]*\",pid=(\\d+),.*");

  static List<Connection> established() throws IOException {
    Process ss =
        new ProcessBuilder("ss", "-HOtinp", "state", "established")
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    try (BufferedReader lines = ss.inputReader()) {
      return lines.lines().flatMap(line -> parse(line).stream()).toList();
    }
  }

  static Optional<Connection> parse(String line) {
    Matcher parts = LINE.matcher(line);
    if (!parts.matches()) {
      return Optional.empty();
    }
    return Optional.of(
        new Connection(
            Long.parseLong(parts.group(3)),
            address(parts.group(1)),
            address(parts.group(2)),
            counter(line, " bytes_sent:"),
            counter(line, " segs_out:"),
            counter(line, " bytes_received:"),
            counter(line, " segs_in:")));
  }

  String id() {
    return pid + " " + local + " " + remote;
  }

  long wireBytesSentSince(@Nullable Connection earlier) {
    return earlier == null
        ? onWire(sentBytes, sentPackets)
        : onWire(sentBytes - earlier.sentBytes, sentPackets - earlier.sentPackets);
  }

  long wireBytesReceivedSince(@Nullable Connection earlier) {
    return earlier == null
        ? onWire(receivedBytes, receivedPackets)
        : onWire(receivedBytes - earlier.receivedBytes, receivedPackets - earlier.receivedPackets);
  }

  /** A network with larger packets than Ethernet's must not flatter the count. */
  private static long onWire(long bytes, long packets) {
    return bytes + HEADER_BYTES * Math.max(packets, bytes / ETHERNET_PAYLOAD_BYTES);
  }

  private static Address address(String text) {
    return Address.parse(text.replace("[::ffff:", "").replace("]", ""));
  }

  /** Counters that are still 0 are not printed. */
  private static long counter(String line, String label) {
    int from = line.indexOf(label);
    if (from < 0) {
      return 0;
    }
    return Long.parseLong(line, from + label.length(), (line + " ").indexOf(' ', from + 1), 10);
  }
}
