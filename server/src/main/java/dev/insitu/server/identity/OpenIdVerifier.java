package dev.insitu.server.identity;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.source.ImmutableJWKSet;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.DefaultJOSEObjectTypeVerifier;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import com.nimbusds.oauth2.sdk.GeneralException;
import com.nimbusds.oauth2.sdk.id.Issuer;
import com.nimbusds.openid.connect.sdk.op.OIDCProviderMetadata;
import dev.insitu.api.http.Problem;
import dev.insitu.api.routes.TokensApi;
import dev.insitu.host.Timers;
import dev.insitu.host.config.Authenticator;
import dev.insitu.host.config.Caller;
import dev.insitu.host.config.OpenIdSettings;
import dev.insitu.host.config.Right;
import dev.insitu.host.config.Tokens;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes the tokens that a provider of OpenID Connect has signed. The provider's keys are fetched in
 * the background, so no request waits for it, and its outage ends no session. Safe for concurrent
 * use.
 */
final class OpenIdVerifier implements AutoCloseable {
  /** A token lists its user's groups. This is room for some 500 ids. */
  static final int MOST_HEADER_BYTES = 32 << 10;

  private static final Logger LOG = LoggerFactory.getLogger(OpenIdVerifier.class);

  private static final int TIMEOUT_MS = 5_000;
  private static final int MOST_KEY_BYTES = 1 << 20;
  private static final int MOST_SESSIONS = 1_000;
  private static final long RETRY_MS = 2_000;
  private static final Duration KEYS_LIFE = Duration.ofMinutes(5);

  /** Keys that are so young are not fetched again for a token that names another. */
  private static final Duration KEYS_YOUTH = Duration.ofSeconds(5);

  /**
   * Anyone can send a token, and checking one takes the server's thread up to a millisecond or two.
   */
  private static final int MOST_CHECKS_A_ROUND = 200;

  /** So one address can waste only a part of those. */
  private static final int MOST_FAILURES_OF_AN_ADDRESS = 50;

  private record Provider(TokensApi.SignIn signIn, JWKSet keys, long fetchedNanos) {
    boolean isOlderThan(Duration age) {
      return System.nanoTime() - fetchedNanos > age.toNanos();
    }
  }

  private record Session(Caller caller, Instant expiry) {}

  private final OpenIdSettings settings;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("openid", true));
  private final Map<String, Session> sessions = new HashMap<>();

  // These three are of the present round. A token that is sent again and again is checked once.
  private final Map<String, Problem> refusals = new HashMap<>();
  private final Map<String, Integer> failuresByAddress = new HashMap<>();
  private int checks;

  private volatile Optional<Provider> provider = Optional.empty();
  private volatile boolean lacksKey;
  private volatile String trouble = "";

  OpenIdVerifier(OpenIdSettings settings) {
    this.settings = settings;
  }

  void start() {
    Timers.repeat(thread, this::refresh, 0, RETRY_MS);
  }

  private void refresh() {
    synchronized (this) {
      checks = 0;
      refusals.clear();
      failuresByAddress.clear();
    }
    if (!lacksKey && provider.filter(it -> !it.isOlderThan(KEYS_LIFE)).isPresent()) {
      return;
    }
    try {
      adopt(fetch());
    } catch (IOException | GeneralException | ParseException | RuntimeException failure) {
      if (!trouble.equals(failure.toString())) {
        trouble = failure.toString();
        LOG.warn("The keys of {} can't be fetched: {}", settings.issuer(), trouble);
      }
    }
  }

  private Provider fetch() throws IOException, GeneralException, ParseException {
    OIDCProviderMetadata found =
        OIDCProviderMetadata.resolve(new Issuer(settings.issuer()), TIMEOUT_MS, TIMEOUT_MS);
    if (!Stream.of(
            found.getJWKSetURI(), found.getAuthorizationEndpointURI(), found.getTokenEndpointURI())
        .map(String::valueOf)
        .allMatch(OpenIdSettings::isGuarded)) {
      throw new IOException("not all of its endpoints have HTTPS");
    }
    return new Provider(
        new TokensApi.SignIn(
            settings.issuer(),
            settings.clientId(),
            settings.scope(),
            found.getAuthorizationEndpointURI(),
            found.getTokenEndpointURI()),
        JWKSet.load(found.getJWKSetURI().toURL(), TIMEOUT_MS, TIMEOUT_MS, MOST_KEY_BYTES),
        System.nanoTime());
  }

  private synchronized void adopt(Provider latest) {
    provider = Optional.of(latest);
    sessions.clear();
    refusals.clear();
    lacksKey = false;
    trouble = "";
  }

  TokensApi.SignIn signIn() {
    return provider.orElseThrow(OpenIdVerifier::awaitingProvider).signIn();
  }

  private static Problem awaitingProvider() {
    return Problem.unavailable(
        "this coordinator waits for the keys of the provider of OpenID Connect; if that lasts, its log says why");
  }

  /** See {@link Authenticator#identify(String, String)}. */
  synchronized Optional<Caller> identify(String token, String address) {
    String digest = Tokens.hexDigestOf(token);
    Problem refusal = refusals.get(digest);
    if (refusal != null) {
      throw refusal;
    }
    Session session = sessions.get(digest);
    if (session == null || Instant.now().isAfter(session.expiry())) {
      try {
        session = verify(parse(token), digest, address);
      } catch (ParseException notOfAnyProvider) {
        return Optional.empty();
      }
      if (sessions.size() >= MOST_SESSIONS) {
        sessions.clear();
      }
      sessions.put(digest, session);
    }
    return Optional.of(session.caller());
  }

  /** The library throws unchecked exceptions for some texts, such as a header of {@code null}. */
  private static SignedJWT parse(String token) throws ParseException {
    try {
      return SignedJWT.parse(token);
    } catch (RuntimeException malformed) {
      throw invalid("its header is malformed");
    }
  }

  private Session verify(SignedJWT token, String digest, String address) throws ParseException {
    // The claims come first, so that an expired token costs no check of its signature.
    Instant expiry = checkTerms(token.getJWTClaimsSet());
    Provider known = provider.orElseThrow(OpenIdVerifier::awaitingProvider);
    String key = token.getHeader().getKeyID();
    if (key != null && known.keys().getKeyByKeyId(key) == null && known.isOlderThan(KEYS_YOUTH)) {
      lacksKey = true;
      throw awaitingProvider();
    } else if (failuresByAddress.getOrDefault(address, 0) >= MOST_FAILURES_OF_AN_ADDRESS
        || checks++ >= MOST_CHECKS_A_ROUND) {
      throw Problem.overloaded("too many are signing in at once");
    }
    try {
      checkSignature(token, known);
      return new Session(callerOf(token.getJWTClaimsSet()), expiry);
    } catch (Problem refusal) {
      refusals.put(digest, refusal);
      failuresByAddress.merge(address, 1, Integer::sum);
      throw refusal;
    }
  }

  private static void checkSignature(SignedJWT token, Provider known) {
    DefaultJWTProcessor<SecurityContext> processor = new DefaultJWTProcessor<>();
    processor.setJWSTypeVerifier(
        new DefaultJOSEObjectTypeVerifier<>(
            JOSEObjectType.JWT, new JOSEObjectType("at+jwt"), null));
    processor.setJWSKeySelector(
        new JWSVerificationKeySelector<>(
            JWSAlgorithm.Family.SIGNATURE, new ImmutableJWKSet<>(known.keys())));
    try {
      processor.process(token, null);
    } catch (BadJOSEException | JOSEException refused) {
      throw invalid(refused.getMessage());
    }
  }

  private static Problem invalid(@Nullable String reason) {
    return Problem.unauthorized("the sign-in is not valid: " + reason);
  }

  /** Returns when the token stops being good. */
  private Instant checkTerms(JWTClaimsSet claims) {
    DefaultJWTClaimsVerifier<SecurityContext> terms =
        new DefaultJWTClaimsVerifier<>(
            settings.clientId(),
            new JWTClaimsSet.Builder().issuer(settings.issuer()).build(),
            null);
    try {
      terms.verify(claims, null);
    } catch (BadJOSEException refused) {
      throw invalid(refused.getMessage());
    }
    // The library would take a required claim whose value is null.
    Object user = claims.getClaim(settings.userClaim());
    if (claims.getExpirationTime() == null) {
      throw invalid("it has no claim 'exp'");
    } else if (!(user instanceof Number || (user instanceof String name && !name.isBlank()))) {
      throw invalid("its claim '" + settings.userClaim() + "' names no user");
    }
    return claims.getExpirationTime().toInstant().plusSeconds(terms.getMaxClockSkew());
  }

  private Caller callerOf(JWTClaimsSet claims) {
    if (settings.userClaim().equals("email")
        && String.valueOf(claims.getClaim("email_verified")).equals("false")) {
      throw Problem.unauthorized("the provider has not verified this user's e-mail address");
    }
    Object claim = claims.getClaim(settings.groupsClaim());
    List<?> groups = claim instanceof List<?> list ? list : Collections.singletonList(claim);
    Set<Right> rights = EnumSet.noneOf(Right.class);
    settings
        .roles()
        .forEach(
            (role, holders) -> {
              if (holders.stream().anyMatch(groups::contains)) {
                rights.addAll(role.withImplied());
              }
            });
    String user = String.valueOf(claims.getClaim(settings.userClaim()));
    if (rights.isEmpty()) {
      throw new Problem(
          403,
          "%s has signed in, but the claim '%s' names no group that has a role here"
              .formatted(user, settings.groupsClaim()));
    }
    return new Caller(user, "", rights);
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }
}
