package dev.insitu.api.routes;

import dev.insitu.host.config.Right;
import java.net.URI;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** What the HTTP API needs to manage tokens, and to send people to their provider. */
public interface TokensApi {
  /**
   * All that may be shown of a token.
   *
   * @param site empty if every node takes it
   * @param addedMs absent for a token of the deployment file
   */
  record Listed(
      String digest,
      String user,
      String role,
      String site,
      Optional<Long> addedMs,
      Optional<Long> revokedMs) {}

  /** What a client needs for the authorization code flow of OpenID Connect. */
  record SignIn(
      String issuer, String clientId, String scope, URI authorizationEndpoint, URI tokenEndpoint) {}

  CompletableFuture<List<Listed>> all();

  /** Adding the same token again changes nothing. */
  CompletableFuture<Listed> add(
      String digest, String user, Right role, String site, ChangeRequest request);

  /** Revokes the token with this id, or all of this user's, and gives them. */
  CompletableFuture<List<Listed>> revoke(String name, ChangeRequest request);

  /** Absent unless a provider is configured. It throws a 503 while that has never answered. */
  Optional<SignIn> signIn();
}
