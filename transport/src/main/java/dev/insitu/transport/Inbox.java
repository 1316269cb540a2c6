package dev.insitu.transport;

import dev.insitu.host.Timers;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Message;
import io.netty.channel.Channel;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Supplier;

/** Hands the messages of one connection on, and stops reading it while the receiver lags. */
public final class Inbox {
  public static final int LIMIT_BYTES = 32 * 1024;

  /** In a team of three, a teammate brings an owner as much as a ninth of all sites together. */
  private static final int SITES_PER_LIMIT = 8;

  private final Supplier<Topology> topology;
  private final Executor executor;
  private final BiConsumer<String, Message> receiver;
  private final BiPredicate<String, Message> interceptor;

  private final Channel channel;

  private final AtomicInteger waitingBytes = new AtomicInteger();

  private volatile int limitBytes = LIMIT_BYTES;

  /** Only the event loop uses it. */
  private boolean paused;

  Inbox(
      Supplier<Topology> topology,
      Executor executor,
      BiConsumer<String, Message> receiver,
      BiPredicate<String, Message> interceptor,
      Channel channel) {
    this.topology = topology;
    this.executor = executor;
    this.receiver = receiver;
    this.interceptor = interceptor;
    this.channel = channel;
  }

  /**
   * Call it before the first message of a link between coordinators. Connections share the receiver
   * by their limits, and this one speaks for many sites.
   */
  void widen() {
    limitBytes = LIMIT_BYTES * Math.max(1, topology.get().sites().size() / SITES_PER_LIMIT);
  }

  void deliver(String from, Message message, int bytes) {
    if (message instanceof Message.Relay relay && !maySpeakFor(from, relay.from())) {
      throw new SecurityException("it claims to speak for " + relay.from());
    }
    if (interceptor.test(from, message)) {
      return;
    }
    int waiting = waitingBytes.addAndGet(bytes);
    if (waiting >= limitBytes) {
      throttle();
    }
    Message carried = message instanceof Message.Relay relay ? relay.message() : message;
    if (executor instanceof GatheringExecutor patient
        && carried instanceof Message.Reports
        && waiting < LIMIT_BYTES / 2) {
      patient.gather(() -> receive(from, message, bytes));
    } else {
      executor.execute(() -> receive(from, message, bytes));
    }
  }

  private void receive(String from, Message message, int bytes) {
    int before = waitingBytes.getAndAdd(-bytes);
    if (before >= limitBytes && before - bytes < limitBytes && channel.isActive()) {
      channel.eventLoop().execute(this::throttle);
    }
    receiver.accept(from, message);
  }

  boolean hasWaiting() {
    return waitingBytes.get() > 0;
  }

  /** Counts bytes that wait to be decoded. Only the event loop may call it. */
  void adjust(int bytes) {
    waitingBytes.addAndGet(bytes);
    if (channel.isActive()) {
      throttle();
    }
  }

  /** Stops reading for a while. Only the event loop may call it. */
  void pause(long nanos) {
    if (nanos > 0 && !paused) {
      paused = true;
      adjust(limitBytes);
      Runnable resume =
          () -> {
            paused = false;
            adjust(-limitBytes);
          };
      Timers.schedule(channel.eventLoop(), resume, nanos, TimeUnit.NANOSECONDS);
    }
  }

  /** Coordinators carry messages for anyone, but a site speaks only for itself. */
  private boolean maySpeakFor(String sender, String origin) {
    Topology known = topology.get();
    return sender.equals(origin)
        || known.membership().seats().containsKey(sender)
        || Topology.indexOf(known.sites(), sender) == Topology.indexOf(known.sites(), origin);
  }

  private void throttle() {
    channel.config().setAutoRead(waitingBytes.get() < limitBytes);
  }
}
