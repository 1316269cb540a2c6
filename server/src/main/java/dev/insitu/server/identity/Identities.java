package dev.insitu.server.identity;

import dev.insitu.api.http.Problem;
import dev.insitu.api.routes.TokensApi;
import dev.insitu.host.config.Authenticator;
import dev.insitu.host.config.Caller;
import dev.insitu.host.config.NodeConfig;
import dev.insitu.host.config.Right;
import dev.insitu.host.config.Secrets;
import dev.insitu.host.config.Tokens;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.proto.SignedTokenFact;
import dev.insitu.protocol.proto.TokenFact;
import dev.insitu.server.runtime.CoreThread;
import dev.insitu.server.runtime.NodeRuntime;
import dev.insitu.transport.CoordinatorSignatures;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Tells whose a token is, at any node, and keeps that node's knowledge of the tokens current. */
public final class Identities implements Authenticator, AutoCloseable {

  private static final long POLL_MS = 250;

  /**
   * A member that reaches nobody for so long after its start goes by its own copy, so that it can
   * save events.
   */
  private static final long MEMBERS_PATIENCE_MS = 10_000;

  /** Likewise a coordinator, if it has a log, which takes longer to open. */
  private static final long COORDINATORS_PATIENCE_MS = 30_000;

  private static final int MOST_WAITING_OF_A_PEER = 4;
  private static final String CATCHING_UP =
      "this node is asking the others which tokens were added or revoked";

  private final NodeRuntime runtime;
  private final Tokens deployed;
  private final TokenFile file;

  /** Such a node can't know whether there are tokens, and must ask before its log lets it serve. */
  private final boolean startedEmpty;

  private final TokenExchange exchange;
  private final Optional<OpenIdVerifier> openId;
  private final CoreThread thread;
  private final Map<String, Semaphore> room = new ConcurrentHashMap<>();
  private volatile Supplier<Collection<SignedTokenFact>> logged = List::of;
  private volatile long patientUntilMs = Long.MAX_VALUE;
  private volatile boolean knowsOfASwitch;
  private List<SignedTokenFact> lastLogged = List.of();
  private long renewedSum;
  private @Nullable CoordinatorSignatures renewedUnder;
  private @Nullable Topology followed;

  /** It needs the runtime's config and links, and the rest only once it is started. */
  public Identities(NodeRuntime runtime) throws IOException {
    NodeConfig config = runtime.config();
    this.runtime = runtime;
    deployed = config.tokens();
    file = new TokenFile(config.data());
    startedEmpty = Files.notExists(config.data().resolve("log"));
    exchange =
        new TokenExchange(
            file.read(),
            runtime.links()::send,
            this::isGenuine,
            this::isWitness,
            this::isMemberSeenFromCoordinator,
            config.isCoordinator());
    openId = config.connections().openId().map(OpenIdVerifier::new);
    thread = runtime.newThread("tokens");
  }

  /** Call it once the node's log and links are open. */
  public void start() {
    patientUntilMs =
        runtime.monotonicMs()
            + (runtime.config().isCoordinator() && !startedEmpty
                ? COORDINATORS_PATIENCE_MS
                : MEMBERS_PATIENCE_MS);
    openId.ifPresent(OpenIdVerifier::start);
    thread.repeat(POLL_MS, this::poll);
  }

  private void poll() {
    Topology topology = runtime.topology();
    if (!topology.equals(followed)) {
      followed = topology;
      exchange.follow(topology.peersOf(runtime.config().name()));
    }
    learnFromLog();
    CoordinatorSignatures signatures = runtime.signatures();
    if (runtime.config().isCoordinator()
        && (book().sum() != renewedSum || !signatures.equals(renewedUnder))) {
      renewedUnder = signatures;
      exchange.learn(book().renewals(signatures::hasLapsed).stream().map(this::sign).toList());
      renewedSum = book().sum();
    }
    exchange.poll(runtime.monotonicMs());
    knowsOfASwitch =
        book().added().stream()
            .anyMatch(
                fact ->
                    fact.getRole().equals(Right.LOOKUP.word())
                        && deployed.takesThoseOf(fact.getSite()));
  }

  /** Whether a token has been made for looking entries up at this node. */
  public boolean knowsOfASwitch() {
    return knowsOfASwitch;
  }

  private TokenBook learnFromLog() {
    List<SignedTokenFact> facts = List.copyOf(logged.get());
    if (!facts.equals(lastLogged)) {
      lastLogged = facts;
      exchange.learn(facts);
    }
    return book();
  }

  /**
   * Takes a message that concerns tokens, on the links' thread. What is dropped will be repeated.
   */
  public boolean intercept(String from, Message message) {
    if (!(message instanceof Message.Envelope envelope) || !envelope.body().hasTokenSync()) {
      return false;
    }
    Semaphore places = room.computeIfAbsent(from, unused -> new Semaphore(MOST_WAITING_OF_A_PEER));
    if (places.tryAcquire()) {
      thread.execute(
          () -> {
            places.release();
            learnFromLog();
            exchange.receive(from, envelope.body().getTokenSync(), runtime.monotonicMs());
          });
    }
    return true;
  }

  /** A coordinator could sign anything anew, and its facts may be from an earlier authority. */
  private boolean isGenuine(String from, SignedTokenFact signed) {
    return runtime.topology().coordinators().contains(from)
        || runtime
            .signatures()
            .isGenuine(TokenBook.contentOf(signed.getFact()), signed.getSignature());
  }

  /** The log has every fact unless it was restored, and then the sites' members have the rest. */
  private boolean isWitness(String peer) {
    return isMemberSeenFromCoordinator(peer) && runtime.log().isCaughtUp();
  }

  private boolean isMemberSeenFromCoordinator(String peer) {
    return runtime.config().isCoordinator() && !runtime.topology().coordinators().contains(peer);
  }

  /** Call it often, on one thread that can wait for a disk. */
  public void save() {
    file.save(book());
  }

  /**
   * Why this node takes no token yet. One whose disk knows of no change of any does not wait,
   * unless that disk was empty.
   */
  public Optional<String> hindrance() {
    return isCatchingUp() && (startedEmpty || !book().isEmpty())
        ? Optional.of(CATCHING_UP)
        : Optional.empty();
  }

  private boolean isCatchingUp() {
    return !exchange.isCurrent() && runtime.monotonicMs() < patientUntilMs;
  }

  @Override
  public int mostHeaderBytes() {
    return openId.isPresent() ? OpenIdVerifier.MOST_HEADER_BYTES : deployed.mostHeaderBytes();
  }

  @Override
  public Optional<Caller> identify(String token) {
    return identify(token, "");
  }

  @Override
  public Optional<Caller> identify(String token, String address) {
    if (hindrance().isPresent()) {
      throw Problem.unavailable(CATCHING_UP);
    }
    TokenBook book = book();
    String digest = Tokens.hexDigestOf(token);
    if (book.revocationOf(digest).isPresent()) {
      throw Problem.unauthorized("this token has been revoked");
    } else if (!exchange.isCurrent()
        && token.startsWith(Secrets.NAMED_PREFIX)
        && book.additionOf(digest).isEmpty()
        && deployed.identify(token).isEmpty()) {
      throw Problem.unavailable(CATCHING_UP);
    }
    return book.additionOf(digest)
        .filter(fact -> deployed.takesThoseOf(fact.getSite()))
        .flatMap(
            fact ->
                Right.named(fact.getRole())
                    .map(
                        role ->
                            new Caller(fact.getUser(), Tokens.idOf(digest), role.withImplied())))
        .or(() -> deployed.identify(token))
        .or(() -> openId.flatMap(verifier -> verifier.identify(token, address)));
  }

  TokenBook book() {
    return exchange.book();
  }

  void follow(Supplier<Collection<SignedTokenFact>> log) {
    logged = log;
  }

  /** The book, with all that this coordinator's log has applied. */
  CompletableFuture<TokenBook> latest() {
    return thread.ask(this::learnFromLog);
  }

  SignedTokenFact sign(TokenFact fact) {
    return SignedTokenFact.newBuilder()
        .setFact(fact.toByteString())
        .setSignature(runtime.signatures().sign(TokenBook.contentOf(fact.toByteString())))
        .build();
  }

  Optional<TokensApi.SignIn> signIn() {
    return openId.map(OpenIdVerifier::signIn);
  }

  @Override
  public void close() {
    thread.close();
    openId.ifPresent(OpenIdVerifier::close);
  }
}
