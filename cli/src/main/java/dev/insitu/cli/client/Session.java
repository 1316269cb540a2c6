package dev.insitu.cli.client;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.nimbusds.jwt.JWT;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.oauth2.sdk.AuthorizationGrant;
import com.nimbusds.oauth2.sdk.GeneralException;
import com.nimbusds.oauth2.sdk.RefreshTokenGrant;
import com.nimbusds.oauth2.sdk.TokenRequest;
import com.nimbusds.oauth2.sdk.TokenResponse;
import com.nimbusds.oauth2.sdk.http.HTTPRequest;
import com.nimbusds.oauth2.sdk.http.HTTPResponse;
import com.nimbusds.oauth2.sdk.id.ClientID;
import com.nimbusds.oauth2.sdk.token.RefreshToken;
import com.nimbusds.openid.connect.sdk.OIDCTokenResponseParser;
import com.nimbusds.openid.connect.sdk.token.OIDCTokens;
import dev.insitu.cli.Output;
import dev.insitu.host.Folders;
import dev.insitu.host.config.Secrets;
import java.io.IOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.text.ParseException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;

/**
 * A sign-in by OpenID Connect. It is kept in a file that only its user can read, is shown only to
 * the addresses that it was made for, and renews itself for as long as the provider allows.
 */
final class Session {
  private static final int TIMEOUT_MS = 10_000;

  private record Saved(
      List<String> urls,
      URI tokenEndpoint,
      String clientId,
      String idToken,
      long expiresMs,
      String refreshToken) {
    boolean hasExpired() {
      return System.currentTimeMillis() >= expiresMs;
    }
  }

  private final Path file;

  private Session(Path file) {
    this.file = file;
  }

  private static Path folder(Map<String, String> environment) {
    String home = environment.getOrDefault("XDG_CONFIG_HOME", "");
    return (home.isEmpty() ? Path.of(System.getProperty("user.home"), ".config") : Path.of(home))
        .resolve("insitu/sessions");
  }

  /** Takes the place of any earlier session for one of these addresses. */
  static void begin(
      List<String> urls,
      Map<String, String> environment,
      URI tokenEndpoint,
      String clientId,
      AuthorizationGrant grant)
      throws IOException {
    Saved saved = redeem(new Saved(urls, tokenEndpoint, clientId, "", 0, ""), grant);
    end(urls, environment);
    new Session(folder(environment).resolve(UUID.randomUUID() + ".json")).write(saved);
  }

  static void end(List<String> urls, Map<String, String> environment) throws IOException {
    for (Session session : all(environment)) {
      if (!Collections.disjoint(session.read().urls(), urls)) {
        Files.delete(session.file);
      }
    }
  }

  static Optional<Session> find(List<String> urls, Map<String, String> environment)
      throws IOException {
    for (Session session : all(environment)) {
      if (session.read().urls().containsAll(urls)) {
        return Optional.of(session);
      }
    }
    return Optional.empty();
  }

  private static List<Session> all(Map<String, String> environment) throws IOException {
    Path folder = folder(environment);
    return Files.isDirectory(folder)
        ? Folders.list(folder).stream()
            .filter(file -> file.toString().endsWith(".json"))
            .map(Session::new)
            .toList()
        : List.of();
  }

  /** The file is read each time, since another command may have renewed it. */
  String token() throws IOException {
    Saved saved = read();
    return saved.hasExpired() ? renewed().idToken() : saved.idToken();
  }

  /**
   * One command renews at a time, since a provider ends a session whose refresh token is reused.
   */
  private Saved renewed() throws IOException {
    synchronized (Session.class) {
      try (FileChannel lock =
          FileChannel.open(
              Path.of(file.getParent() + ".lock"),
              StandardOpenOption.CREATE,
              StandardOpenOption.WRITE)) {
        lock.lock();
        Saved saved = read();
        if (!saved.hasExpired()) {
          return saved;
        } else if (saved.refreshToken().isEmpty()) {
          throw new IllegalArgumentException("the sign-in has expired; run 'insitu login' again");
        }
        saved = redeem(saved, new RefreshTokenGrant(new RefreshToken(saved.refreshToken())));
        write(saved);
        return saved;
      }
    }
  }

  private static Saved redeem(Saved before, AuthorizationGrant grant) throws IOException {
    HTTPRequest request =
        new TokenRequest.Builder(before.tokenEndpoint(), new ClientID(before.clientId()), grant)
            .build()
            .toHTTPRequest();
    request.setConnectTimeout(TIMEOUT_MS);
    request.setReadTimeout(TIMEOUT_MS);
    try {
      HTTPResponse answer = request.send();
      if (answer.getStatusCode() >= 500 || answer.getStatusCode() == 429) {
        throw new IOException("the provider answered " + answer.getStatusCode());
      }
      TokenResponse response = OIDCTokenResponseParser.parse(answer);
      if (!response.indicatesSuccess()) {
        throw new IllegalArgumentException(
            "the provider answered %s; run 'insitu login' again"
                .formatted(response.toErrorResponse().toJSONObject()));
      }
      OIDCTokens tokens = response.toSuccessResponse().getTokens().toOIDCTokens();
      if (tokens.getIDToken() == null && before.idToken().isEmpty()) {
        throw new IOException("the provider gave no ID token; the scope must include openid");
      }
      JWT bearer =
          tokens.getIDToken() != null
              ? tokens.getIDToken()
              : accessTokenFor(before.clientId(), tokens);
      if (bearer.getJWTClaimsSet().getExpirationTime() == null) {
        throw new IOException("the provider's token has no claim 'exp'");
      }
      return new Saved(
          before.urls(),
          before.tokenEndpoint(),
          before.clientId(),
          bearer.getParsedString(),
          bearer.getJWTClaimsSet().getExpirationTime().toInstant().toEpochMilli(),
          tokens.getRefreshToken() == null
              ? before.refreshToken()
              : tokens.getRefreshToken().getValue());
    } catch (GeneralException | ParseException malformed) {
      throw new IOException(
          "the provider's answer can't be read: " + malformed.getMessage(), malformed);
    }
  }

  /**
   * A renewal may lack an ID token (OpenID Connect Core, 12.2). Coordinators take any JWT for this
   * client.
   */
  private static JWT accessTokenFor(String clientId, OIDCTokens tokens) {
    String advice =
        "the provider renews a sign-in without a token for this client; run 'insitu login' again";
    try {
      JWT access = SignedJWT.parse(tokens.getAccessToken().getValue());
      if (!access.getJWTClaimsSet().getAudience().contains(clientId)) {
        throw new IllegalArgumentException(advice);
      }
      return access;
    } catch (ParseException opaque) {
      throw new IllegalArgumentException(advice, opaque);
    }
  }

  private Saved read() throws IOException {
    try {
      return Output.JSON.readValue(file.toFile(), Saved.class);
    } catch (JsonProcessingException damaged) {
      throw new IllegalArgumentException(
          file + " is damaged; delete it, and run 'insitu login' again");
    }
  }

  private void write(Saved saved) throws IOException {
    Secrets.write(file, Output.JSON.writeValueAsString(saved));
  }
}
