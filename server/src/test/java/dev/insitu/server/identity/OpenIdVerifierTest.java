package dev.insitu.server.identity;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSObject;
import com.nimbusds.jose.Payload;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jose.util.Base64URL;
import com.sun.net.httpserver.Filter;
import com.sun.net.httpserver.HttpServer;
import dev.insitu.api.http.Problem;
import dev.insitu.host.config.OpenIdSettings;
import dev.insitu.host.config.Right;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class OpenIdVerifierTest {
  private HttpServer provider;
  private String issuer;
  private RSAKey key;
  private OpenIdVerifier verifier;

  @BeforeEach
  void start() throws Exception {
    key = new RSAKeyGenerator(2048).generate();
    provider = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    issuer = "http://127.0.0.1:" + provider.getAddress().getPort();
    // One document serves as both the provider's description and its keys.
    byte[] document =
        """
        {"issuer": "@", "jwks_uri": "@/keys", "authorization_endpoint": "@/a", "token_endpoint": "@/t",
         "subject_types_supported": ["public"], "keys": [%s]}
        """
            .formatted(key.toPublicJWK())
            .replace("@", issuer)
            .getBytes(UTF_8);
    provider
        .createContext(
            "/",
            exchange -> {
              exchange.sendResponseHeaders(200, document.length);
              exchange.getResponseBody().write(document);
              exchange.close();
            })
        .getFilters()
        .add(
            Filter.beforeHandler(
                "JSON",
                exchange -> exchange.getResponseHeaders().add("Content-Type", "application/json")));
    provider.start();
    verifier =
        new OpenIdVerifier(
            new OpenIdSettings(
                issuer,
                "insitu",
                "openid",
                "email",
                "groups",
                Map.of(Right.READ, List.of("fraud"))));
    verifier.start();
    while (statusOf(token(claims()), "a") == 503) {
      Thread.sleep(20);
    }
  }

  @AfterEach
  void stop() {
    verifier.close();
    provider.stop(0);
  }

  @Test
  void refusedTokensLeaveRoomForOthersToSignIn() throws Exception {
    String expired = token(with("exp", 1_000));
    String withoutRole = token(with("groups", "canteen"));
    String good = token(with("email", "ben@example.com"));
    // The lock keeps the verifier from beginning a new round.
    synchronized (verifier) {
      for (int i = 0; i < 300; i++) {
        assertThat(statusOf(expired, "a")).isEqualTo(401);
        assertThat(statusOf(withoutRole, "a")).isEqualTo(403);
        assertThat(statusOf(good + i, "b")).isIn(401, 429);
      }
      assertThat(statusOf(good, "a")).isEqualTo(200);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"exp", "email", "iss", "aud"})
  void aRequiredClaimThatIsNullOrEmptyIsRefused(String claim) throws Exception {
    for (Object value : Arrays.asList(null, "", List.of(), Collections.singletonList(null))) {
      assertThat(statusOf(token(with(claim, value)), "a")).as("%s", value).isEqualTo(401);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"null", "[]", "{\"alg\":null}", "{\"alg\":\"RS256\",\"jwk\":{\"kty\":null}}"})
  void aMalformedHeaderOrPayloadIsRefused(String json) throws Exception {
    for (int part = 0; part < 2; part++) {
      String[] parts = token(claims()).split("\\.", -1);
      parts[part] = Base64URL.encode(json).toString();
      assertThat(statusOf(String.join(".", parts), "a")).isEqualTo(401);
    }
  }

  private Map<String, Object> claims() {
    return new HashMap<>(
        Map.of(
            "iss",
            issuer,
            "aud",
            "insitu",
            "email",
            "ana@example.com",
            "groups",
            "fraud",
            "exp",
            Instant.now().getEpochSecond() + 3600));
  }

  private Map<String, Object> with(String claim, @Nullable Object value) {
    Map<String, Object> claims = claims();
    claims.put(claim, value);
    return claims;
  }

  private String token(Map<String, Object> claims) throws Exception {
    JWSObject token =
        new JWSObject(
            new JWSHeader(JWSAlgorithm.RS256),
            new Payload(new ObjectMapper().writeValueAsString(claims)));
    token.sign(new RSASSASigner(key));
    return token.serialize();
  }

  private int statusOf(String token, String address) {
    try {
      return verifier.identify(token, address).isPresent() ? 200 : 401;
    } catch (Problem refusal) {
      return refusal.status();
    }
  }
}
