package dev.insitu.transport;

import dev.insitu.transport.LinkCounters.Count;
import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One connection's use of the node's UDP socket: a cipher for each direction, and where to send.
 */
final class EncryptedDatagramPath {
  private final Channel connection;
  private final RemoteEnd peer;
  private final Datagrams datagrams;
  private @Nullable DatagramCipher ownSeal;
  private @Nullable DatagramCipher theirCipher;
  private @Nullable InetSocketAddress address;

  EncryptedDatagramPath(Channel connection, RemoteEnd peer, Datagrams datagrams) {
    this.connection = connection;
    this.peer = peer;
    this.datagrams = datagrams;
  }

  /**
   * Begins to hand on authentic datagrams, if this link is one to have any.
   *
   * @param expected gives the number of the first message that has not arrived
   * @param receiver returns whether it had a use for one
   * @param onUnread is told that none will be read for a while
   * @return what the other end must be told
   */
  Optional<Signal> listen(
      LongSupplier expected, Predicate<DatagramCipher.Opened> receiver, Runnable onUnread) {
    if (!peer.distant() || !datagrams.isOpen()) {
      return Optional.empty();
    }
    ownSeal =
        datagrams.admit(
            connection,
            new Datagrams.Receiver(
                datagram -> open(datagram, expected.getAsLong()).filter(receiver).isPresent(),
                onUnread));
    return Optional.of(new Signal.Offer(ownSeal));
  }

  /** Only the first offer counts. */
  void accept(Signal.Offer offer) {
    if (theirCipher == null) {
      theirCipher = offer.cipher();
      datagrams
          .addressOf(peer.name())
          .thenAcceptAsync(
              found -> address = found.isUnresolved() ? null : found, connection.eventLoop());
    }
  }

  boolean canSend() {
    return address != null;
  }

  void send(long number, byte[] payload) {
    byte[] datagram = Objects.requireNonNull(theirCipher).close(number, payload);
    peer.counters().add(Count.SENT_DATAGRAMS, 1);
    peer.counters().add(Count.SENT_DATAGRAM_BYTES, Datagrams.wireBytes(payload.length));
    datagrams.send(datagram, Objects.requireNonNull(address));
  }

  private Optional<DatagramCipher.Opened> open(byte[] datagram, long expected) {
    Optional<DatagramCipher.Opened> opened =
        Objects.requireNonNull(ownSeal).open(datagram, expected);
    if (opened.isPresent()) {
      peer.counters().add(Count.RECEIVED_DATAGRAM_BYTES, Datagrams.HEADER_BYTES + datagram.length);
    }
    return opened;
  }
}
