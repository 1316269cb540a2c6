package dev.insitu.api.routes;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.insitu.host.config.Right;
import java.net.URI;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** One token and a provider, whose answers have every field. */
final class FakeTokens implements TokensApi {
  private static final Listed TOKEN =
      new Listed("0".repeat(64), "ana", "read", "s0", Optional.of(1L), Optional.of(2L));

  @Override
  public CompletableFuture<List<Listed>> all() {
    return completedFuture(List.of(TOKEN));
  }

  @Override
  public CompletableFuture<Listed> add(
      String digest, String user, Right role, String site, ChangeRequest request) {
    return completedFuture(TOKEN);
  }

  @Override
  public CompletableFuture<List<Listed>> revoke(String name, ChangeRequest request) {
    return all();
  }

  @Override
  public Optional<SignIn> signIn() {
    URI provider = URI.create("https://provider.invalid/");
    return Optional.of(new SignIn(provider.toString(), "insitu", "openid", provider, provider));
  }
}
