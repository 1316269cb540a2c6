package dev.insitu.cli.operations;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.nimbusds.oauth2.sdk.AuthorizationCodeGrant;
import com.nimbusds.oauth2.sdk.AuthorizationRequest;
import com.nimbusds.oauth2.sdk.AuthorizationResponse;
import com.nimbusds.oauth2.sdk.ParseException;
import com.nimbusds.oauth2.sdk.ResponseType;
import com.nimbusds.oauth2.sdk.Scope;
import com.nimbusds.oauth2.sdk.id.ClientID;
import com.nimbusds.oauth2.sdk.id.State;
import com.nimbusds.oauth2.sdk.pkce.CodeChallengeMethod;
import com.nimbusds.oauth2.sdk.pkce.CodeVerifier;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.insitu.cli.Output;
import dev.insitu.cli.client.Target;
import dev.insitu.host.config.Address;
import java.io.IOException;
import java.net.BindException;
import java.net.URI;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "login",
    description = {
      "Signs in at the cluster's provider of OpenID Connect, through a browser on this machine.",
      "Later commands with the same --url then need no token."
    })
public final class LoginCommand implements Callable<Integer> {
  private static final long PATIENCE_MINUTES = 5;

  @Mixin Target target;

  @Mixin Output output;

  @Option(
      names = "--port",
      paramLabel = "PORT",
      description =
          "The provider sends the browser back to http://127.0.0.1:PORT/. The default is 8740.")
  private int port = 8740;

  /** Ends a sign-in. */
  @Command(
      name = "logout",
      description = "Forgets what 'insitu login' has kept for these addresses.")
  public static final class Logout implements Callable<Integer> {
    @Mixin Target target;

    @Override
    public Integer call() throws IOException {
      target.signOut();
      return 0;
    }
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (target.isLocal()) {
      throw new IllegalArgumentException(
          "--dir needs no sign-in; name the coordinators with --url");
    }
    JsonNode provider = target.anonymous().get("/v1/sign-in");
    String client = provider.path("client_id").asText();
    State state = new State();
    CodeVerifier verifier = new CodeVerifier();
    BlockingQueue<AuthorizationResponse> answers = new ArrayBlockingQueue<>(1);
    HttpServer listener = listen();
    try {
      URI back = URI.create("http://127.0.0.1:" + listener.getAddress().getPort() + "/");
      listener.createContext("/", visit -> answerOf(visit, back, state).ifPresent(answers::offer));
      listener.start();
      output.note(
          "Open this address in a browser:\n"
              + new AuthorizationRequest.Builder(ResponseType.CODE, new ClientID(client))
                  .endpointURI(URI.create(provider.path("authorization_endpoint").asText()))
                  .scope(Scope.parse(provider.path("scope").asText()))
                  .redirectionURI(back)
                  .state(state)
                  .codeChallenge(verifier, CodeChallengeMethod.S256)
                  .build()
                  .toURI());
      AuthorizationResponse answer = answers.poll(PATIENCE_MINUTES, TimeUnit.MINUTES);
      if (answer == null) {
        throw new IOException("nobody signed in within " + PATIENCE_MINUTES + " minutes");
      } else if (!answer.indicatesSuccess()) {
        throw new IOException(
            "the provider answered " + answer.toErrorResponse().getErrorObject().toJSONObject());
      }
      JsonNode me =
          target
              .signIn(
                  URI.create(provider.path("token_endpoint").asText()),
                  client,
                  new AuthorizationCodeGrant(
                      answer.toSuccessResponse().getAuthorizationCode(), back, verifier))
              .get("/v1/me");
      output.result(me, () -> output.line("Signed in as " + me.path("user").asText() + "."));
      return 0;
    } finally {
      listener.stop(0);
    }
  }

  private HttpServer listen() throws IOException {
    try {
      return HttpServer.create(Address.loopback(port).resolve(), 0);
    } catch (BindException taken) {
      throw new IOException("can't listen on port " + port + "; choose another with --port", taken);
    }
  }

  /** Any page can make a browser call this port, but only the provider knows the state. */
  private static Optional<AuthorizationResponse> answerOf(HttpExchange visit, URI back, State state)
      throws IOException {
    Optional<AuthorizationResponse> answer;
    try {
      answer =
          Optional.of(AuthorizationResponse.parse(back.resolve(visit.getRequestURI())))
              .filter(it -> state.equals(it.getState()));
    } catch (ParseException stray) {
      answer = Optional.empty();
    }
    try (visit) {
      byte[] page =
          (answer.isPresent()
                  ? "You can close this tab, and go back to the terminal."
                  : "This is not the sign-in that is awaited.")
              .getBytes(UTF_8);
      visit.getResponseHeaders().set("Content-Type", "text/plain; charset=utf-8");
      visit.sendResponseHeaders(answer.isPresent() ? 200 : 400, page.length);
      visit.getResponseBody().write(page);
    }
    return answer;
  }
}
