package dev.insitu.server.identity;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.alertlog.change.TokenFacts;
import dev.insitu.api.http.FeatureGate;
import dev.insitu.api.http.Problem;
import dev.insitu.api.routes.Act;
import dev.insitu.api.routes.ChangeRequest;
import dev.insitu.api.routes.TokensApi;
import dev.insitu.host.config.Right;
import dev.insitu.host.config.Tokens;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.ChangeOutcome;
import dev.insitu.protocol.proto.ChangeTokens;
import dev.insitu.protocol.proto.CommandBody;
import dev.insitu.protocol.proto.DeployedTokens;
import dev.insitu.protocol.proto.SignedTokenFact;
import dev.insitu.protocol.proto.TokenFact;
import dev.insitu.server.change.Change;
import dev.insitu.server.change.ChangeService;
import dev.insitu.server.runtime.NodeRuntime;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Adds and revokes tokens through the coordinators' log. Safe for concurrent use. */
public final class TokenService implements TokensApi {
  /** Lets reachable nodes hear of a change before it is answered. */
  private static final long NOTICE_MS = 1_000;

  private static final long TELL_AGAIN_MS = 2_000;

  private final NodeRuntime runtime;
  private final Identities identities;
  private final AlertLogStateMachine state;
  private final ChangeService changes;
  private final DeployedTokens ownFile;
  private long nextTellingMs = Long.MIN_VALUE;

  public TokenService(NodeRuntime runtime, AlertLogStateMachine state, ChangeService changes) {
    this.runtime = runtime;
    this.state = state;
    this.changes = changes;
    identities = runtime.identities();
    identities.follow(state.tokens()::all);
    DeployedTokens.Builder file = DeployedTokens.newBuilder().setNode(runtime.config().name());
    for (Tokens.Grant grant : runtime.config().tokens().all()) {
      file.addTokensBuilder()
          .setDigest(HexFormat.of().formatHex(grant.digest()))
          .setUser(grant.user())
          .setRole(grant.right().word())
          .setSite(grant.site());
    }
    ownFile = file.build();
  }

  /** Tells the log of this node's deployment file. Call it often on one thread, once caught up. */
  public void poll() {
    if (runtime.monotonicMs() < nextTellingMs || !state.isFounded()) {
      return;
    }
    nextTellingMs = runtime.monotonicMs() + TELL_AGAIN_MS;
    if (!state.tokens().deployed().contains(ownFile)) {
      Command note =
          new Command.Envelope(CommandBody.newBuilder().setDeployedTokens(ownFile).build());
      var unused = runtime.log().append(CommandCodec.encode(List.of(note)));
    }
  }

  @Override
  public CompletableFuture<List<Listed>> all() {
    return runtime
        .askUpToDate(state::catalog)
        .thenCompose(
            catalog -> {
              FeatureGate.requireReady(catalog);
              return identities.latest();
            })
        .thenApply(this::list);
  }

  private List<Listed> list(TokenBook book) {
    Stream<Listed> deployed =
        Stream.concat(Stream.of(ownFile), state.tokens().deployed().stream())
            .flatMap(file -> file.getTokensList().stream())
            .distinct()
            .map(fact -> listed(fact, Optional.empty(), book));
    Stream<Listed> named =
        book.added().stream()
            .sorted(Comparator.comparing(TokenFact::getUser).thenComparingLong(TokenFact::getAtMs))
            .map(fact -> listed(fact, Optional.of(fact.getAtMs()), book));
    return Stream.concat(deployed, named).toList();
  }

  private static Listed listed(TokenFact fact, Optional<Long> addedMs, TokenBook book) {
    return new Listed(
        fact.getDigest(),
        fact.getUser(),
        fact.getRole(),
        fact.getSite(),
        addedMs,
        book.revocationOf(fact.getDigest()).map(TokenFact::getAtMs));
  }

  @Override
  public CompletableFuture<Listed> add(
      String digest, String user, Right role, String site, ChangeRequest request) {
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
            request.by(),
            Act.Kind.TOKEN,
            user,
            "add",
            Tokens.idOf(digest) + " " + role.word() + (site.isEmpty() ? "" : " at " + site));
    return all()
        .thenCompose(
            before -> {
              if (role == Right.LOOKUP) {
                FeatureGate.require(state.catalog(), FeatureLevel.V15, "tokens for lookups");
              }
              Optional<Listed> known = find(digest, before);
              if (known.isPresent() && !state.tokens().hasAdded(digest)) {
                // The log can't judge a token of the deployment file, or one that it has lost.
                requireSame(fact, known.get());
                return completedFuture(before);
              }
              int unlogged = identities.book().added().size() - state.tokens().added();
              ChangeTokens.Builder change =
                  ChangeTokens.newBuilder()
                      .setName(user)
                      .addFacts(signed(fact.toBuilder()))
                      .setUnlogged(Math.max(0, unlogged));
              return change(request, "add " + Change.contentOf(fact), change, List.of(act));
            })
        .thenApply(after -> find(digest, after).orElseThrow());
  }

  private static Optional<Listed> find(String digest, List<Listed> all) {
    return all.stream().filter(it -> it.digest().equals(digest)).findFirst();
  }

  private static void requireSame(TokenFact wanted, Listed known) {
    if (known.revokedMs().isPresent()
        || !known.user().equals(wanted.getUser())
        || !known.role().equals(wanted.getRole())
        || !known.site().equals(wanted.getSite())) {
      throw explain(ChangeOutcome.CHANGE_DIGEST_TAKEN);
    }
  }

  @Override
  public CompletableFuture<List<Listed>> revoke(String name, ChangeRequest request) {
    return all()
        .thenCompose(
            before -> {
              List<Listed> named = named(name, before);
              List<String> ending = digestsOf(named, it -> it.revokedMs().isEmpty());
              ChangeTokens.Builder change =
                  ChangeTokens.newBuilder()
                      .setName(name)
                      .setRevokes(true)
                      .addAllAdministrators(digestsOf(before, this::administers));
              TokenBook.revocationsOf(ending, TokenExchange.DIGESTS_A_FACT)
                  .forEach(fact -> change.addFacts(signed(fact)));
              Act act =
                  new Act(
                      request.by(),
                      Act.Kind.TOKEN,
                      named.get(0).user(),
                      "revoke",
                      ending.stream().map(Tokens::idOf).collect(Collectors.joining(" ")));
              return change(request, "revoke", change, ending.isEmpty() ? List.of() : List.of(act));
            })
        // By the time of a repeat, the user may have a new token.
        .thenApply(
            after -> named(name, after).stream().filter(it -> it.revokedMs().isPresent()).toList());
  }

  private static List<String> digestsOf(List<Listed> tokens, Predicate<Listed> wanted) {
    return tokens.stream().filter(wanted).map(Listed::digest).distinct().toList();
  }

  /** One that is only in another coordinator's file does not count, as that node may be gone. */
  private boolean administers(Listed token) {
    return token.revokedMs().isEmpty()
        && (token.addedMs().isPresent()
            || ownFile.getTokensList().stream()
                .anyMatch(it -> it.getDigest().equals(token.digest())))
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

  private SignedTokenFact signed(TokenFact.Builder fact) {
    return identities.sign(fact.setAtMs(runtime.nowMs()).build());
  }

  private CompletableFuture<List<Listed>> change(
      ChangeRequest request, String content, ChangeTokens.Builder change, List<Act> acts) {
    Command command =
        new Command.Envelope(CommandBody.newBuilder().setChangeTokens(change).build());
    return changes
        .submit(
            request,
            "tokens of " + change.getName(),
            new Change(content, List.of(command), acts, TokenService::explain))
        .thenComposeAsync(
            logged ->
                all()
                    .thenApply(
                        after -> {
                          logged.throwIfRefused();
                          return after;
                        }),
            CompletableFuture.delayedExecutor(NOTICE_MS, TimeUnit.MILLISECONDS));
  }

  private static Problem explain(ChangeOutcome refusal) {
    return Problem.conflict(
        switch (refusal) {
          case CHANGE_TOO_MANY_TOKENS ->
              "a cluster has at most "
                  + TokenFacts.MOST_TOKENS
                  + " named tokens, with those that were revoked";
          case CHANGE_DIGEST_TAKEN -> "this digest is that of another token, or of a revoked one";
          case CHANGE_LAST_ADMINISTRATOR ->
              "no token would be left to administer the cluster; first add another";
          default -> throw new IllegalArgumentException("no token is refused with " + refusal);
        });
  }

  @Override
  public Optional<SignIn> signIn() {
    return identities.signIn();
  }
}
