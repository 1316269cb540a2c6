package dev.insitu.server.identity;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.insitu.api.http.FeatureGate;
import dev.insitu.api.http.Problem;
import dev.insitu.api.routes.Act;
import dev.insitu.api.routes.TokensApi;
import dev.insitu.coordinator.log.AlertLogStateMachine;
import dev.insitu.host.config.Caller;
import dev.insitu.host.config.Right;
import dev.insitu.host.config.Tokens;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.CommandBody;
import dev.insitu.protocol.proto.SignedTokenFact;
import dev.insitu.protocol.proto.TokenFact;
import dev.insitu.server.audit.AuditService;
import dev.insitu.server.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Adds and revokes tokens through the coordinators' log. Safe for concurrent use. */
public final class TokenService implements TokensApi {
  /** Every node keeps each token for good, so that a revoked one can't return. */
  private static final int MOST_TOKENS = 10_000;

  /** Lets reachable nodes hear of a change before it is answered. */
  private static final long NOTICE_MS = 1_000;

  private final NodeRuntime runtime;
  private final Identities identities;
  private final AlertLogStateMachine state;
  private final AuditService audit;

  public TokenService(NodeRuntime runtime, AlertLogStateMachine state, AuditService audit) {
    this.runtime = runtime;
    this.state = state;
    this.audit = audit;
    identities = runtime.identities();
    identities.follow(state.tokens()::all);
  }

  @Override
  public CompletableFuture<List<Listed>> all() {
    return runtime
        .askUpToDate(state::catalog)
        .thenCompose(
            catalog -> {
              FeatureGate.require(catalog, FeatureLevel.V10, "named tokens");
              return identities.latest();
            })
        .thenApply(this::list);
  }

  private List<Listed> list(TokenBook book) {
    List<Listed> all = new ArrayList<>();
    for (Tokens.Grant grant : runtime.config().tokens().all()) {
      String digest = HexFormat.of().formatHex(grant.digest());
      all.add(
          new Listed(
              digest,
              grant.user(),
              grant.right().word(),
              grant.site(),
              Optional.empty(),
              revokedMs(book, digest)));
    }
    book.added().stream()
        .sorted(Comparator.comparing(TokenFact::getUser).thenComparingLong(TokenFact::getAtMs))
        .map(
            fact ->
                new Listed(
                    fact.getDigest(),
                    fact.getUser(),
                    fact.getRole(),
                    fact.getSite(),
                    Optional.of(fact.getAtMs()),
                    revokedMs(book, fact.getDigest())))
        .forEach(all::add);
    return all;
  }

  private static Optional<Long> revokedMs(TokenBook book, String digest) {
    return book.revocationOf(digest).map(TokenFact::getAtMs);
  }

  @Override
  public CompletableFuture<Listed> add(
      String digest, String user, Right role, String site, Caller by) {
    if (!site.isEmpty() && !runtime.topology().siteList().names().contains(site)) {
      throw Problem.badRequest("the cluster has no site '" + site + "'");
    }
    TokenFact fact =
        TokenFact.newBuilder()
            .setDigest(digest)
            .setUser(user)
            .setRole(role.word())
            .setSite(site)
            .build();
    Act act =
        new Act(
            by,
            Act.Kind.TOKEN,
            user,
            "add",
            Tokens.idOf(digest) + " " + role.word() + (site.isEmpty() ? "" : " at " + site));
    return all()
        .thenCompose(
            before -> {
              if (find(fact, before).isPresent()) {
                return completedFuture(before);
              } else if (identities.book().added().size() >= MOST_TOKENS) {
                throw Problem.conflict(
                    "a cluster has at most "
                        + MOST_TOKENS
                        + " named tokens, with those that were revoked");
              }
              return change(List.of(fact), act);
            })
        .thenApply(after -> find(fact, after).orElseThrow());
  }

  private static Optional<Listed> find(TokenFact wanted, List<Listed> all) {
    Optional<Listed> found =
        all.stream().filter(it -> it.digest().equals(wanted.getDigest())).findFirst();
    found.ifPresent(
        it -> {
          if (it.revokedMs().isPresent()
              || !it.user().equals(wanted.getUser())
              || !it.role().equals(wanted.getRole())
              || !it.site().equals(wanted.getSite())) {
            throw Problem.conflict("this digest is that of another token, or of a revoked one");
          }
        });
    return found;
  }

  @Override
  public CompletableFuture<List<Listed>> revoke(String name, Caller by) {
    return all()
        .thenCompose(
            before -> {
              List<Listed> ending =
                  named(name, before).stream().filter(it -> it.revokedMs().isEmpty()).toList();
              List<String> digests = ending.stream().map(Listed::digest).distinct().toList();
              if (ending.isEmpty()) {
                return completedFuture(before);
              } else if (before.stream()
                  .noneMatch(it -> administers(it) && !digests.contains(it.digest()))) {
                throw Problem.conflict(
                    "no token would be left to administer the cluster; first add another");
              }
              return change(
                  digests.stream()
                      .map(
                          digest ->
                              TokenFact.newBuilder().setDigest(digest).setRevoked(true).build())
                      .toList(),
                  new Act(
                      by,
                      Act.Kind.TOKEN,
                      ending.get(0).user(),
                      "revoke",
                      digests.stream().map(Tokens::idOf).collect(Collectors.joining(" "))));
            })
        .thenApply(after -> named(name, after));
  }

  private static boolean administers(Listed token) {
    return token.revokedMs().isEmpty()
        && token.site().isEmpty()
        && token.role().equals(Right.ADMINISTER.word());
  }

  private static List<Listed> named(String name, List<Listed> all) {
    List<Listed> found =
        all.stream()
            .filter(it -> it.user().equals(name) || Tokens.idOf(it.digest()).equals(name))
            .toList();
    if (found.isEmpty()) {
      throw Problem.notFound("no token has this id or user; 'insitu token list' shows them");
    }
    return found;
  }

  private CompletableFuture<List<Listed>> change(List<TokenFact> facts, Act act) {
    List<Command> commands = new ArrayList<>();
    for (TokenFact fact : facts) {
      SignedTokenFact signed = identities.sign(fact.toBuilder().setAtMs(runtime.nowMs()).build());
      commands.add(new Command.Envelope(CommandBody.newBuilder().setTokenFact(signed).build()));
    }
    return runtime
        .forClient(
            audit.append(commands, act),
            "the coordinators did not confirm the change, which may yet take effect")
        .thenComposeAsync(
            appended -> all(), CompletableFuture.delayedExecutor(NOTICE_MS, TimeUnit.MILLISECONDS));
  }

  @Override
  public Optional<SignIn> signIn() {
    return identities.signIn();
  }
}
