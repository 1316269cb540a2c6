package dev.insitu.transport;

import dev.insitu.protocol.clock.Time;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the messages of one connection, and sends each in its stream or as a datagram.
 *
 * <p>A datagram needs no acknowledgement of its own, which makes it a third of the price. It is
 * used only while the other end keeps confirming that they get through, and is kept until then, to
 * be sent again in the stream. After a loss the stream carries everything for a while, unless the
 * datagram turns out to have been only late.
 */
public final class RetransmitSender {
  /** With its headers this fits any path's packets. */
  private static final int LONGEST_DATAGRAM_PAYLOAD = 1_184;

  static final int MOST_UNCONFIRMED = 2 * ReorderBuffer.CONFIRM_EVERY;

  /** The two ways to the other end. */
  public interface Ways {
    void stream(byte[] payload);

    void signal(Signal signal);

    void datagram(long number, byte[] payload);
  }

  private record Sent(long number, byte[] payload) {}

  /** A datagram that was asked for, and the lease that this has ended. */
  private record Doubt(long number, long leasedUntilMs) {}

  private final Ways ways;

  /**
   * Only in such a flow does the next message soon show that a datagram was lost, and the flow save
   * more than asking about its end costs.
   */
  private final SteadyFlowDetector flow = new SteadyFlowDetector(LinkTimeouts.SILENCE_MS);

  /** Fewer requests than these would save less than the confirmations cost. */
  private final SteadyFlowDetector requests = new SteadyFlowDetector(LinkTimeouts.PROBE_MS / 2);

  private final ArrayDeque<Sent> unconfirmed = new ArrayDeque<>();
  private long next;

  /** The number that the other end would give the next message in the stream. */
  private long nextInStream;

  private long leasedUntilMs = Time.MIN_TIME;
  private long pausedUntilMs = Time.MIN_TIME;
  private long nextTrialMs = Time.MIN_TIME;
  private @Nullable Doubt doubt;

  public RetransmitSender(Ways ways) {
    this.ways = ways;
  }

  public void send(byte[] payload, boolean mayBeDatagram, long nowMs) {
    place(payload, mayBeDatagram && flow.admits(nowMs), nowMs);
  }

  /**
   * Sends a message whose sender follows it up if no answer comes. That shows its loss, so it may
   * be a datagram even if nothing else follows it soon.
   */
  public void sendRequest(byte[] payload, long nowMs) {
    place(payload, requests.admits(nowMs), nowMs);
  }

  private void place(byte[] payload, boolean mayBeDatagram, long nowMs) {
    long number = next++;
    boolean fits = mayBeDatagram && payload.length <= LONGEST_DATAGRAM_PAYLOAD;
    if (fits && nowMs < leasedUntilMs && unconfirmed.size() < MOST_UNCONFIRMED) {
      unconfirmed.add(new Sent(number, payload));
      ways.datagram(number, payload);
      return;
    }
    if (fits && nowMs >= Math.max(nextTrialMs, pausedUntilMs)) {
      // Only a copy, so that a path without datagrams costs no time.
      nextTrialMs = nowMs + LinkTimeouts.PROBE_MS;
      ways.datagram(number, payload);
    }
    stream(number, payload);
  }

  public void confirm(long number, long nowMs) {
    forgetBefore(number);
    // The sender relies on datagrams until the next confirmation is well overdue.
    leasedUntilMs = nowMs < pausedUntilMs ? Time.MIN_TIME : nowMs + 3L * LinkTimeouts.PROBE_MS / 2;
  }

  /** Returns whether the missing message was a datagram. If not, it is in the stream or unsent. */
  boolean repeatFrom(long missing, long nowMs) {
    if (unconfirmed.stream().noneMatch(sent -> sent.number() == missing)) {
      return false;
    }
    forgetBefore(missing);
    Doubt raised = new Doubt(missing, leasedUntilMs);
    keepToStream(nowMs);
    doubt = raised;
    return true;
  }

  /** Goes back to datagrams if this one was all that spoke against them. */
  void onFound(long number) {
    if (doubt != null && doubt.number() == number) {
      leasedUntilMs = doubt.leasedUntilMs();
      pausedUntilMs = Time.MIN_TIME;
      doubt = null;
    }
  }

  /** Sends all that may not have arrived again, and no datagram for a while. */
  void keepToStream(long nowMs) {
    repeatAll();
    doubt = null;
    leasedUntilMs = Time.MIN_TIME;
    pausedUntilMs = nowMs + LinkTimeouts.PROBE_MS;
  }

  /** Sends in the stream all that may not have arrived. */
  void repeatAll() {
    unconfirmed.forEach(sent -> stream(sent.number(), sent.payload()));
    unconfirmed.clear();
  }

  private void forgetBefore(long number) {
    unconfirmed.removeIf(sent -> sent.number() < number);
  }

  private void stream(long number, byte[] payload) {
    if (number != nextInStream) {
      ways.signal(new Signal.Jump(number));
    }
    nextInStream = number + 1;
    ways.stream(payload);
  }
}
