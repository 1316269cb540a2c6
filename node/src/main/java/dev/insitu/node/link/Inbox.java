package dev.insitu.node.link;

import dev.insitu.node.Timers;
import dev.insitu.protocol.Message;
import dev.insitu.protocol.Topology;
import io.netty.channel.Channel;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Hands the messages of one connection on, and stops reading it while the receiver lags.
 *
 * <p>A gateway passes most restatements on to its neighbours, and sites can send them faster than
 * those links take them. One that is dropped there starts its site's recovery anew, so they wait
 * here until there is room.
 */
public final class Inbox {
  public static final int LIMIT_BYTES = 32 * 1024;
  private static final int LINGERS_PER_LOOK = 5;

  private record Delivery(String from, Message message, int bytes) {}

  private final Supplier<Topology> topology;
  private final Executor executor;
  private final BiConsumer<String, Message> receiver;
  private final BiPredicate<String, Message> interceptor;
  private final BooleanSupplier neighboursLag;
  private final Channel channel;
  private final Queue<Delivery> held = new ArrayDeque<>();
  private final AtomicInteger waitingBytes = new AtomicInteger();

  /** Whether a restatement is with the receiver, or waits for the next look at the neighbours. */
  private boolean waiting;

  Inbox(
      Supplier<Topology> topology,
      Executor executor,
      BiConsumer<String, Message> receiver,
      BiPredicate<String, Message> interceptor,
      BooleanSupplier neighboursLag,
      Channel channel) {
    this.neighboursLag = neighboursLag;
    this.topology = topology;
    this.executor = executor;
    this.receiver = receiver;
    this.interceptor = interceptor;
    this.channel = channel;
  }

  /** Whether a message is held back while a link to a neighbour lags. */
  public static boolean waitsForNeighbours(Message message) {
    return message instanceof Message.Restatements;
  }

  void deliver(String from, Message message) {
    if (message instanceof Message.Relay relay && !maySpeakFor(from, relay.from())) {
      throw new SecurityException("it claims to speak for " + relay.from());
    }
    if (interceptor.test(from, message)) {
      return;
    }
    int bytes = Outbox.guessBytes(message);
    if (waitingBytes.addAndGet(bytes) >= LIMIT_BYTES) {
      throttle();
    }
    held.add(new Delivery(from, message, bytes));
    handOn();
  }

  private void handOn() {
    while (!waiting && !held.isEmpty()) {
      boolean paced = waitsForNeighbours(held.element().message());
      waiting = paced;
      if (paced && neighboursLag.getAsBoolean()) {
        Timers.schedule(
            channel.eventLoop(),
            this::resume,
            Peer.LINGER_MICROS * LINGERS_PER_LOOK,
            TimeUnit.MICROSECONDS);
      } else {
        Delivery next = held.remove();
        executor.execute(() -> receive(next, paced));
      }
    }
  }

  private void resume() {
    waiting = false;
    handOn();
  }

  private void receive(Delivery delivery, boolean paced) {
    int before = waitingBytes.getAndAdd(-delivery.bytes());
    if (before >= LIMIT_BYTES && before - delivery.bytes() < LIMIT_BYTES && channel.isActive()) {
      channel.eventLoop().execute(this::throttle);
    }
    receiver.accept(delivery.from(), delivery.message());
    if (paced && !channel.eventLoop().isShuttingDown()) {
      channel.eventLoop().execute(this::resume);
    }
  }

  /** Counts bytes that wait to be decoded. Only the event loop may call it. */
  void adjust(int bytes) {
    waitingBytes.addAndGet(bytes);
    if (channel.isActive()) {
      throttle();
    }
  }

  /** Coordinators carry messages for anyone, but a site speaks only for itself. */
  private boolean maySpeakFor(String sender, String origin) {
    Topology known = topology.get();
    return Topology.indexOf(known.sites(), sender) < 0
        || Topology.indexOf(known.sites(), sender) == Topology.indexOf(known.sites(), origin);
  }

  private void throttle() {
    channel.config().setAutoRead(waitingBytes.get() < LIMIT_BYTES);
  }
}
