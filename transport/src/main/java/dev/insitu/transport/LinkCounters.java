package dev.insitu.transport;

import dev.insitu.protocol.codec.link.KindBytes;
import dev.insitu.protocol.codec.link.RuleBytes;
import java.util.concurrent.atomic.AtomicLongArray;

/** Running totals for some of a node's links. Safe for concurrent use. */
public final class LinkCounters {
  public enum Count {
    /** All that was handed to TCP, handshakes and TLS included. */
    SENT_BYTES,
    RECEIVED_BYTES,
    /** Sends to TCP, each of one or more messages. */
    FRAMES,
    SENT_DATAGRAMS,
    /** With their IP and UDP headers. */
    SENT_DATAGRAM_BYTES,
    RECEIVED_DATAGRAM_BYTES,
    /** Times that a link fell back on TCP because a datagram did not arrive. */
    DATAGRAM_LOSSES,
    MESSAGES,
    /** The parts of sent messages that concern a key or an event. */
    RECORDS,
    RECORD_BYTES,
    /** Messages that found no room, or no connection in time. */
    DROPPED_MESSAGES,
    CONNECTIONS
  }

  private final AtomicLongArray totals = new AtomicLongArray(Count.values().length);

  private final RuleBytes byRule = new RuleBytes();
  private final KindBytes byKind = new KindBytes();

  /** What was sent, without any headers. */
  public KindBytes byKind() {
    return byKind;
  }

  /** The part of {@link Count#RECORD_BYTES} that statements and requests took. */
  public RuleBytes byRule() {
    return byRule;
  }

  public long get(Count count) {
    return totals.get(count.ordinal());
  }

  void add(Count count, long amount) {
    totals.addAndGet(count.ordinal(), amount);
  }
}
