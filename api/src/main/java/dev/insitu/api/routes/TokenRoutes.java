package dev.insitu.api.routes;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import dev.insitu.api.http.Problem;
import dev.insitu.api.http.Reply;
import dev.insitu.api.http.Request;
import dev.insitu.api.http.Route;
import dev.insitu.host.config.Right;
import dev.insitu.host.config.Secrets;
import dev.insitu.host.config.Tokens;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;

/** Adds, lists and revokes tokens, and tells clients where to sign in. */
final class TokenRoutes {
  private static final String PATH = "/v1/tokens";
  private static final List<String> FIELDS = List.of("user", "role", "site", "sha256");
  private static final String BODY =
      "send a JSON object with the texts user and role, and perhaps site and sha256";
  private static final Pattern USER = Pattern.compile("[\\p{L}\\p{N}][\\p{L}\\p{N}._@+'-]{0,127}");

  private final TokensApi tokens;

  TokenRoutes(TokensApi tokens) {
    this.tokens = tokens;
  }

  List<Route> routes() {
    return List.of(
        new Route(
            "GET",
            PATH,
            Route.Access.ADMINISTER,
            request -> tokens.all().thenApply(TokenRoutes::list)),
        new Route("POST", PATH, Route.Access.ADMINISTER, this::add),
        new Route(
            "DELETE",
            PATH + "/{name}",
            Route.Access.ADMINISTER,
            request ->
                tokens
                    .revoke(request.arguments().get(0), ChangeRequest.of(request))
                    .thenApply(TokenRoutes::list)),
        new Route("GET", "/v1/sign-in", Route.Access.ANYONE, this::signIn));
  }

  private CompletableFuture<Reply> add(Request request) {
    JsonNode body = bodyOf(request);
    String user = body.path("user").asText();
    if (!USER.matcher(user).matches()) {
      throw Problem.badRequest(
          "a user's name has up to 128 letters, digits and . _ @ + ' -, with a letter or a digit first");
    }
    Right role =
        Right.named(body.path("role").asText())
            .orElseThrow(
                () ->
                    Problem.badRequest(
                        "the role must be one of " + String.join(", ", Right.words())));
    Optional<String> secret =
        body.has("sha256") ? Optional.empty() : Optional.of(Secrets.newNamedToken());
    String digest = secret.map(Tokens::hexDigestOf).orElse(body.path("sha256").asText());
    if (!digest.matches("[0-9a-f]{64}")) {
      throw Problem.badRequest("sha256 must be the 64 digits that sha256sum prints");
    }
    return tokens
        .add(digest, user, role, body.path("site").asText(), ChangeRequest.of(request))
        .thenApply(
            added ->
                Reply.json(
                    json -> {
                      write(json, added);
                      if (secret.isPresent()) {
                        json.writeStringField("token", secret.get());
                      }
                    }));
  }

  /** A site that was misspelt or left empty must not make a token that is good everywhere. */
  private static JsonNode bodyOf(Request request) {
    JsonNode body = JsonBody.of(request.body(), BODY);
    if (body.isObject()
        && body.properties().stream()
            .allMatch(
                it ->
                    FIELDS.contains(it.getKey())
                        && it.getValue().isTextual()
                        && !it.getValue().asText().isEmpty())) {
      return body;
    }
    throw Problem.badRequest(BODY + "; none may be empty");
  }

  private static Reply list(List<TokensApi.Listed> all) {
    return Reply.json(
        json -> {
          json.writeArrayFieldStart("tokens");
          for (TokensApi.Listed token : all) {
            json.writeStartObject();
            write(json, token);
            json.writeEndObject();
          }
          json.writeEndArray();
        });
  }

  private static void write(JsonGenerator json, TokensApi.Listed token) throws IOException {
    json.writeStringField("id", Tokens.idOf(token.digest()));
    json.writeStringField("user", token.user());
    json.writeStringField("role", token.role());
    if (!token.site().isEmpty()) {
      json.writeStringField("site", token.site());
    }
    if (token.addedMs().isPresent()) {
      json.writeNumberField("added_at", token.addedMs().get());
    }
    if (token.revokedMs().isPresent()) {
      json.writeNumberField("revoked_at", token.revokedMs().get());
    }
  }

  private CompletableFuture<Reply> signIn(Request request) {
    TokensApi.SignIn provider =
        tokens
            .signIn()
            .orElseThrow(
                () ->
                    Problem.notFound(
                        "this coordinator has no provider of OpenID Connect, and takes only tokens"));
    return completedFuture(
        Reply.json(
            json -> {
              json.writeStringField("issuer", provider.issuer());
              json.writeStringField("client_id", provider.clientId());
              json.writeStringField("scope", provider.scope());
              json.writeStringField(
                  "authorization_endpoint", provider.authorizationEndpoint().toString());
              json.writeStringField("token_endpoint", provider.tokenEndpoint().toString());
            }));
  }
}
