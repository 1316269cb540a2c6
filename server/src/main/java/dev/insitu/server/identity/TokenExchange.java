package dev.insitu.server.identity;

import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.proto.MessageBody;
import dev.insitu.protocol.proto.SignedTokenFact;
import dev.insitu.protocol.proto.TokenSync;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Keeps a node's {@link TokenBook} equal to its peers'. A node makes offers to each peer until that
 * has shown that it holds all of this node's facts, and is silent from then on. Facts flow both
 * ways, so coordinators that were restored get back from the sites what their log has lost.
 *
 * <p>One thread drives it. Any thread may read the book, and ask whether it is current.
 */
final class TokenExchange {
  static final long RETRY_MS = 1_000;

  /** After the first member has answered, a coordinator waits so long for the others. */
  static final long MEMBERS_GRACE_MS = 5_000;

  /** An offer ends after so many bytes, about all that a report can find ahead of it on a line. */
  private static final int BYTES_AN_OFFER = 8_000;

  static final int FACTS_AN_OFFER = 16;

  /** So many fill one offer. */
  static final int DIGESTS_A_FACT = 256;

  /**
   * A full book has so many after four changes of the authority. It bounds what a peer can make
   * this node keep.
   */
  private static final int MOST_IDS = 100_000;

  private static final class Peer {
    /** The ids that it has last shown, unless it may have changed since. */
    Optional<Set<Long>> holds = Optional.empty();

    /** The sum of this node's book when the peer was last found to hold it all. */
    OptionalLong agreed = OptionalLong.empty();

    /** The ids of the facts in the last offer. */
    List<Long> offered = List.of();

    /** Facts that it did not take. They wait until all others have had their turn. */
    final Set<Long> refused = new HashSet<>();

    long dueMs = Long.MIN_VALUE;
  }

  private final BiConsumer<String, Message> network;
  private final BiPredicate<String, SignedTokenFact> isGenuine;
  private final Predicate<String> isWitness;
  private final Predicate<String> mayLack;
  private final boolean pushes;
  private final Map<String, Peer> peers = new HashMap<>();
  private final Set<String> comparedMembers = new HashSet<>();
  private long graceEndMs = Long.MAX_VALUE;
  private volatile TokenBook book;
  private volatile boolean current;

  /**
   * Starts from a node's own copy.
   *
   * @param isWitness whether to hold all of a peer's facts makes this node current, even if that
   *     peer is not
   * @param mayLack whether a peer may have missed a fact that only its like still hold, as a site's
   *     member may after the coordinators' log was lost
   * @param pushes whether a new fact is sent without asking who lacks it, as by those who learn it
   *     first
   */
  TokenExchange(
      TokenBook book,
      BiConsumer<String, Message> network,
      BiPredicate<String, SignedTokenFact> isGenuine,
      Predicate<String> isWitness,
      Predicate<String> mayLack,
      boolean pushes) {
    this.mayLack = mayLack;
    this.book = book;
    this.network = network;
    this.isGenuine = isGenuine;
    this.isWitness = isWitness;
    this.pushes = pushes;
  }

  TokenBook book() {
    return book;
  }

  /** Whether this node has caught up since its start. */
  boolean isCurrent() {
    return current;
  }

  void follow(Collection<String> names) {
    peers.keySet().retainAll(Set.copyOf(names));
    names.forEach(name -> peers.computeIfAbsent(name, unused -> new Peer()));
  }

  /** Takes facts that need no check. */
  void learn(Collection<SignedTokenFact> facts) {
    long before = book.sum();
    book = book.with(facts);
    if (book.sum() != before && !pushes) {
      peers.values().forEach(peer -> peer.holds = Optional.empty());
    }
  }

  void poll(long nowMs) {
    peers.forEach((name, peer) -> offer(name, peer, nowMs));
  }

  void receive(String from, TokenSync sync, long nowMs) {
    learn(
        sync.getFactsList().stream()
            .limit(FACTS_AN_OFFER)
            .filter(book::lacks)
            .filter(fact -> book.hasRenewed(fact) || isGenuine.test(from, fact))
            .toList());
    boolean same = sync.getSum() == book.sum();
    Optional<Set<Long>> holds =
        same
            ? Optional.of(book.ids())
            : sync.getAnswer()
                ? Optional.of(
                    sync.getIdsList().stream().limit(MOST_IDS).collect(Collectors.toSet()))
                : Optional.empty();
    if (!current
        && (sync.getCurrent() || isWitness.test(from))
        && holds.filter(book.ids()::containsAll).isPresent()) {
      current = !mayLack.test(from) || hasHeardEnoughWith(from, nowMs);
    }
    if (!sync.getAnswer()) {
      send(from, TokenSync.newBuilder().setAnswer(true).addAllIds(same ? Set.of() : book.ids()));
    }
    Peer peer = peers.get(from);
    if (peer != null) {
      // Without progress the next offer keeps its pause, or two books that can't agree would race.
      if ((same && current) || sizeOf(holds) > sizeOf(peer.holds)) {
        peer.dueMs = nowMs;
      }
      if (sync.getAnswer()) {
        peer.refused.addAll(peer.offered);
        holds.ifPresent(peer.refused::removeAll);
        peer.offered = List.of();
      }
      if (holds.isPresent() || peer.agreed.isPresent()) {
        peer.holds = holds;
      }
      peer.agreed = same ? OptionalLong.of(book.sum()) : OptionalLong.empty();
      offer(from, peer, nowMs);
    }
  }

  private boolean hasHeardEnoughWith(String member, long nowMs) {
    comparedMembers.add(member);
    graceEndMs = Math.min(graceEndMs, nowMs + MEMBERS_GRACE_MS);
    return nowMs >= graceEndMs
        || (!peers.isEmpty()
            && peers.keySet().stream().filter(mayLack).allMatch(comparedMembers::contains));
  }

  private static int sizeOf(Optional<Set<Long>> ids) {
    return ids.map(Set::size).orElse(-1);
  }

  private void offer(String name, Peer peer, long nowMs) {
    if (nowMs < peer.dueMs || (current && peer.agreed.equals(OptionalLong.of(book.sum())))) {
      return;
    }
    List<SignedTokenFact> lacking = nextFor(peer);
    if (lacking.isEmpty() && !peer.refused.isEmpty()) {
      peer.refused.clear();
      lacking = nextFor(peer);
    }
    if (current && peer.holds.isPresent() && lacking.isEmpty()) {
      peer.agreed = OptionalLong.of(book.sum());
    } else {
      peer.dueMs = nowMs + RETRY_MS;
      peer.offered = lacking.stream().map(TokenBook::idOf).toList();
      send(name, TokenSync.newBuilder().addAllFacts(lacking));
    }
  }

  private List<SignedTokenFact> nextFor(Peer peer) {
    List<SignedTokenFact> next = new ArrayList<>();
    Iterator<SignedTokenFact> lacking =
        peer.holds.stream()
            .flatMap(book::factsBut)
            .filter(fact -> !peer.refused.contains(TokenBook.idOf(fact)))
            .limit(FACTS_AN_OFFER)
            .iterator();
    for (int bytes = 0; bytes < BYTES_AN_OFFER && lacking.hasNext(); ) {
      next.add(lacking.next());
      bytes += next.get(next.size() - 1).getSerializedSize();
    }
    return next;
  }

  private void send(String to, TokenSync.Builder sync) {
    network.accept(
        to,
        new Message.Envelope(
            MessageBody.newBuilder()
                .setTokenSync(sync.setSum(book.sum()).setCurrent(current))
                .build()));
  }
}
