package dev.insitu.lab;

import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Network;
import dev.insitu.rules.Event;
import dev.insitu.rules.Schema;
import dev.insitu.site.Site;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.BatchCodec;
import dev.insitu.site.log.Receipt;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Sites whose three members share one core, and two locations of coordinators that ask them
 * questions. Time is simulated.
 */
abstract class AskedSites {
  private record Delivery(long atMs, String from, String to, Message.Envelope message) {}

  final Set<String> dead = new HashSet<>();
  final Topology topology;
  long nowMs;
  int messagesToDead;
  int largestMessageBytes;

  private final long stepMs;
  private final List<Site> sites = new ArrayList<>();
  private final Queue<Runnable> commits = new ArrayDeque<>();
  private final Queue<Delivery> inFlight =
      new PriorityQueue<>(Comparator.comparingLong(Delivery::atMs));
  private long index;

  AskedSites(int count, List<String> west, List<String> east, long startMs, long stepMs) {
    this.nowMs = startMs;
    this.stepMs = stepMs;
    topology =
        new Topology(
            IntStream.range(0, count)
                .mapToObj(i -> "s" + i)
                .map(name -> new Topology.Group(name, List.of(name + "a", name + "b", name + "c")))
                .toList(),
            List.of(new Topology.Group("west", west), new Topology.Group("east", east)),
            500);
    topology.sites().forEach(group -> start(group.members().get(0)));
  }

  abstract long tripMs(String from, String to);

  abstract void deliver(String from, String to, Message.Envelope message);

  abstract void poll();

  private void start(String member) {
    int position = sites.size();
    Site site =
        new Site(
            member,
            topology,
            Network.NOWHERE,
            entry -> {
              commits.add(() -> sites.get(position).apply(++index, entry));
              return new CompletableFuture<>();
            });
    sites.add(site);
    site.onLeadership(true);
  }

  final void begin(Message.Catalog catalog) {
    pass(100);
    sites.forEach(site -> site.receive("c0", catalog));
    pass(1_000);
  }

  final Site siteOf(String member) {
    return sites.get(Topology.indexOf(topology.sites(), member));
  }

  final void applyAtAll(byte[] entry) {
    sites.forEach(site -> site.apply(++index, entry));
  }

  final Receipt.Saved saveAt(int position, Schema stream, List<Event> events) {
    Site site = sites.get(position);
    byte[] batch = BatchCodec.encode(new Batch(stream, null, 0, events));
    return (Receipt.Saved)
        BatchCodec.receipts(site.apply(++index, site.entryFor(List.of(batch), nowMs))).get(0);
  }

  final void pass(long spanMs) {
    for (long untilMs = nowMs + spanMs; nowMs < untilMs; ) {
      nowMs += stepMs;
      sites.forEach(site -> site.poll(nowMs));
      while (!commits.isEmpty()) {
        commits.remove().run();
      }
      while (!inFlight.isEmpty() && inFlight.element().atMs() <= nowMs) {
        arrive(inFlight.remove());
      }
      poll();
    }
  }

  private void arrive(Delivery delivery) {
    largestMessageBytes =
        Math.max(largestMessageBytes, delivery.message().body().getSerializedSize());
    if (dead.contains(delivery.to())) {
      messagesToDead++;
    } else {
      deliver(delivery.from(), delivery.to(), delivery.message());
    }
  }

  final Network networkOf(String from) {
    return new Network() {
      @Override
      public void send(String to, Message message) {
        inFlight.add(new Delivery(nowMs + tripMs(from, to), from, to, (Message.Envelope) message));
      }

      @Override
      public boolean isCongested(String node) {
        return false;
      }
    };
  }
}
