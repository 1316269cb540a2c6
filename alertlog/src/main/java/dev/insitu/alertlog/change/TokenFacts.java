package dev.insitu.alertlog.change;

import dev.insitu.alertlog.store.ChangeGuard;
import dev.insitu.alertlog.store.CommandRouter;
import dev.insitu.alertlog.store.KeyValueStore.Batch;
import dev.insitu.alertlog.store.StateHandler;
import dev.insitu.alertlog.store.StateMap;
import dev.insitu.alertlog.store.StateMaps;
import dev.insitu.protocol.codec.Protos;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.ChangeOutcome;
import dev.insitu.protocol.proto.ChangeTokens;
import dev.insitu.protocol.proto.CommandBody;
import dev.insitu.protocol.proto.DeployedTokens;
import dev.insitu.protocol.proto.SignedTokenFact;
import dev.insitu.protocol.proto.TokenFact;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The tokens that were added or revoked. The log confirms a fact, and every node then keeps a copy.
 */
public final class TokenFacts implements StateHandler, ChangeGuard {
  /** Every node keeps each token for good, so that a revoked one can't return. */
  public static final int MOST_TOKENS = 10_000;

  private static final SignedTokenFact SHARED =
      SignedTokenFact.newBuilder().setSignature("-").build();

  private final StateMap<SignedTokenFact> facts;
  private final StateMap<DeployedTokens> deployed;

  public TokenFacts(StateMaps maps) {
    facts = maps.ofRows("tokens", SignedTokenFact.parser());
    deployed = maps.ofRows("deployed tokens", DeployedTokens.parser());
  }

  @Override
  public void register(CommandRouter router) {
    router.on(CommandBody.KindCase.TOKEN_FACT, (batch, body) -> add(batch, body.getTokenFact()));
    router.on(
        CommandBody.KindCase.CHANGE_TOKENS,
        (batch, body) -> body.getChangeTokens().getFactsList().forEach(fact -> add(batch, fact)));
    router.on(
        CommandBody.KindCase.DEPLOYED_TOKENS,
        (batch, body) ->
            deployed.put(batch, body.getDeployedTokens().getNode(), body.getDeployedTokens()));
    router.guard(this, CommandBody.KindCase.CHANGE_TOKENS);
  }

  private void add(Batch batch, SignedTokenFact signed) {
    TokenFact fact = read(signed);
    List<String> unknown =
        digestsIn(fact).stream()
            .map(it -> idOf(it, fact.getRevoked()))
            .filter(id -> facts.get(id) == null)
            .toList();
    // One row has the fact, and the others only say that there is one.
    for (int place = 0; place < unknown.size(); place++) {
      facts.put(batch, unknown.get(place), place == 0 ? signed : SHARED);
    }
  }

  /** Those of all the tokens that a fact is about, in hexadecimal digits. */
  public static List<String> digestsIn(TokenFact fact) {
    return Stream.concat(
            Stream.of(fact.getDigest()),
            fact.getFurtherDigestsList().stream()
                .map(it -> HexFormat.of().formatHex(it.toByteArray())))
        .toList();
  }

  @Override
  public Optional<ChangeOutcome> obstacleTo(Command envelope) {
    CommandBody command = ChangeGuard.bodyOf(envelope);
    ChangeTokens change = command.getChangeTokens();
    if (!change.getRevokes()) {
      return obstacleToAdding(read(change.getFacts(0)), change.getUnlogged());
    }
    List<String> ending =
        change.getFactsList().stream().flatMap(it -> digestsIn(read(it)).stream()).toList();
    boolean leavesOne =
        change.getAdministratorsList().stream()
            .anyMatch(digest -> !ending.contains(digest) && !isRevoked(digest));
    return leavesOne || ending.isEmpty()
        ? Optional.empty()
        : Optional.of(ChangeOutcome.CHANGE_LAST_ADMINISTRATOR);
  }

  private Optional<ChangeOutcome> obstacleToAdding(TokenFact wanted, int unlogged) {
    SignedTokenFact known = facts.get(idOf(wanted.getDigest(), false));
    if (isRevoked(wanted.getDigest())) {
      return Optional.of(ChangeOutcome.CHANGE_DIGEST_TAKEN);
    } else if (known != null) {
      boolean same = read(known).toBuilder().setAtMs(wanted.getAtMs()).build().equals(wanted);
      return Optional.of(same ? ChangeOutcome.CHANGE_MADE : ChangeOutcome.CHANGE_DIGEST_TAKEN);
    }
    return added() + unlogged < MOST_TOKENS
        ? Optional.empty()
        : Optional.of(ChangeOutcome.CHANGE_TOO_MANY_TOKENS);
  }

  /** An addition and a revocation undo each other. Two of one kind don't. */
  @Override
  public Subjects subjectsOf(Command envelope) {
    CommandBody command = ChangeGuard.bodyOf(envelope);
    ChangeTokens change = command.getChangeTokens();
    return new Subjects(
        List.of("tokens/" + idOf(change.getName(), !change.getRevokes())),
        List.of("tokens/" + idOf(change.getName(), change.getRevokes())));
  }

  /** How many tokens this log has added, with those that were revoked. */
  public int added() {
    return (int) all().stream().filter(signed -> !read(signed).getRevoked()).count();
  }

  public boolean hasAdded(String digest) {
    return facts.get(idOf(digest, false)) != null;
  }

  private boolean isRevoked(String digest) {
    return facts.get(idOf(digest, true)) != null;
  }

  private static String idOf(String name, boolean revoked) {
    return name + (revoked ? "-" : "+");
  }

  private static TokenFact read(SignedTokenFact signed) {
    return Protos.parse(TokenFact.parser(), signed.getFact().toByteArray());
  }

  /** Any thread may ask. */
  public Collection<SignedTokenFact> all() {
    return facts.values().stream().filter(signed -> !signed.getFact().isEmpty()).toList();
  }

  /** What each coordinator has last told of its deployment file. */
  public Collection<DeployedTokens> deployed() {
    return deployed.values();
  }
}
