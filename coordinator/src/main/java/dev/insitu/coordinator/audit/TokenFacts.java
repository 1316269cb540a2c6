package dev.insitu.coordinator.audit;

import dev.insitu.coordinator.log.CommandRouter;
import dev.insitu.coordinator.log.StateHandler;
import dev.insitu.coordinator.log.StateMap;
import dev.insitu.coordinator.log.StateMaps;
import dev.insitu.protocol.codec.Protos;
import dev.insitu.protocol.proto.CommandBody;
import dev.insitu.protocol.proto.SignedTokenFact;
import dev.insitu.protocol.proto.TokenFact;
import java.util.Collection;

/**
 * The tokens that were added or revoked. The log confirms a fact, and every node then keeps a copy.
 */
public final class TokenFacts implements StateHandler {
  private final StateMap<SignedTokenFact> facts;

  public TokenFacts(StateMaps maps) {
    facts = maps.ofRows("tokens", SignedTokenFact.parser());
  }

  @Override
  public void register(CommandRouter router) {
    router.on(
        CommandBody.KindCase.TOKEN_FACT,
        (batch, body) -> {
          TokenFact fact =
              Protos.parse(TokenFact.parser(), body.getTokenFact().getFact().toByteArray());
          String id = fact.getDigest() + (fact.getRevoked() ? "-" : "+");
          if (facts.get(id) == null) {
            facts.put(batch, id, body.getTokenFact());
          }
        });
  }

  /** A live view. */
  public Collection<SignedTokenFact> all() {
    return facts.values();
  }
}
