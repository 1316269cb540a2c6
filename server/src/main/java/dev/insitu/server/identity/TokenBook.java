package dev.insitu.server.identity;

import com.google.protobuf.ByteString;
import dev.insitu.alertlog.change.TokenFacts;
import dev.insitu.host.config.Digests;
import dev.insitu.protocol.codec.ByteWriter;
import dev.insitu.protocol.codec.Protos;
import dev.insitu.protocol.proto.SignedTokenFact;
import dev.insitu.protocol.proto.TokenFact;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a node knows of added and revoked tokens. Books only grow, so any two can be joined.
 * Immutable.
 */
final class TokenBook {
  static final TokenBook EMPTY = new TokenBook(Map.of(), Map.of(), Map.of(), Set.of());

  private final Map<Long, SignedTokenFact> byId;
  private final Map<String, TokenFact> added;
  private final Map<String, TokenFact> revoked;
  private final Set<Long> renewed;
  private final long sum;

  private TokenBook(
      Map<Long, SignedTokenFact> byId,
      Map<String, TokenFact> added,
      Map<String, TokenFact> revoked,
      Set<Long> renewed) {
    this.renewed = renewed;
    this.byId = byId;
    this.added = added;
    this.revoked = revoked;
    sum = byId.keySet().stream().mapToLong(Long::longValue).sum();
  }

  static long idOf(SignedTokenFact signed) {
    return ByteBuffer.wrap(Digests.sha256(signed.getFact().toByteArray())).getLong();
  }

  /** The fewest facts that revoke these tokens, if each has at most so many. */
  static List<TokenFact.Builder> revocationsOf(List<String> digests, int mostInOne) {
    List<TokenFact.Builder> facts = new ArrayList<>();
    for (int place = 0; place < digests.size(); place++) {
      if (place % mostInOne == 0) {
        facts.add(TokenFact.newBuilder().setDigest(digests.get(place)).setRevoked(true));
      } else {
        facts.get(facts.size() - 1).addFurtherDigests(ByteString.fromHex(digests.get(place)));
      }
    }
    return facts;
  }

  /** What a coordinator signs. */
  static byte[] contentOf(ByteString fact) {
    ByteWriter content = new ByteWriter();
    content.writeString("Insitu token");
    content.writeBytes(fact.toByteArray());
    return content.toByteArray();
  }

  TokenBook with(Collection<SignedTokenFact> facts) {
    List<SignedTokenFact> news = facts.stream().filter(this::lacks).toList();
    if (news.isEmpty()) {
      return this;
    }
    Map<Long, SignedTokenFact> all = new HashMap<>(byId);
    Map<String, TokenFact> allAdded = new HashMap<>(added);
    Map<String, TokenFact> allRevoked = new HashMap<>(revoked);
    Set<Long> allRenewed = new HashSet<>(renewed);
    for (SignedTokenFact signed : news) {
      TokenFact fact = read(signed);
      allRenewed.add(fact.getRenews());
      all.put(idOf(signed), signed);
      for (String digest : TokenFacts.digestsIn(fact)) {
        (fact.getRevoked() ? allRevoked : allAdded)
            .merge(digest, fact, (one, other) -> one.getAtMs() <= other.getAtMs() ? one : other);
      }
    }
    return new TokenBook(all, allAdded, allRevoked, allRenewed);
  }

  boolean lacks(SignedTokenFact signed) {
    return !byId.containsKey(idOf(signed));
  }

  /** Whether this book has a later fact that vouches for that one. */
  boolean hasRenewed(SignedTokenFact signed) {
    return renewed.contains(idOf(signed));
  }

  /** What to sign, so that the facts whose signatures have lapsed are believed again. */
  List<TokenFact> renewals(Predicate<String> hasLapsed) {
    return byId.entrySet().stream()
        .filter(
            it -> !renewed.contains(it.getKey()) && hasLapsed.test(it.getValue().getSignature()))
        .map(it -> read(it.getValue()).toBuilder().setRenews(it.getKey()).build())
        .toList();
  }

  boolean isEmpty() {
    return byId.isEmpty();
  }

  /** Two books with the same sum have the same facts. */
  long sum() {
    return sum;
  }

  Set<Long> ids() {
    return byId.keySet();
  }

  /** Revocations come first, so that a node which is halfway takes no revoked token. */
  Stream<SignedTokenFact> factsBut(Set<Long> ids) {
    Map<Boolean, List<SignedTokenFact>> byIsRevocation =
        byId.entrySet().stream()
            .filter(it -> !ids.contains(it.getKey()))
            .map(Map.Entry::getValue)
            .collect(Collectors.partitioningBy(signed -> read(signed).getRevoked()));
    return Stream.of(true, false)
        .flatMap(ends -> byIsRevocation.getOrDefault(ends, List.of()).stream());
  }

  private static TokenFact read(SignedTokenFact signed) {
    return Protos.parse(TokenFact.parser(), signed.getFact().toByteArray());
  }

  /** Revoked ones too. */
  Collection<TokenFact> added() {
    return added.values();
  }

  Optional<TokenFact> additionOf(String digest) {
    return Optional.ofNullable(added.get(digest));
  }

  Optional<TokenFact> revocationOf(String digest) {
    return Optional.ofNullable(revoked.get(digest));
  }
}
