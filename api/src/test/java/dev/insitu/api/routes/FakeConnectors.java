package dev.insitu.api.routes;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.insitu.host.config.ConnectorSettings;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One connector, whatever is put or deleted. */
final class FakeConnectors implements ConnectorsApi {
  private static final String SETTINGS =
      "{\"type\": \"webhook\", \"url\": \"https://example.com/a\", \"token\": \"t\", \"rules\": [\"two\"], \"atOnce\": 2}";
  private static final Listed ONE =
      new Listed("two", ConnectorSettings.parse("two", SETTINGS.getBytes(UTF_8)).shown(), 5, false);

  @Override
  public CompletableFuture<List<Listed>> all() {
    return CompletableFuture.completedFuture(List.of(ONE));
  }

  @Override
  public CompletableFuture<Listed> put(ConnectorSettings settings, ChangeRequest request) {
    return CompletableFuture.completedFuture(ONE);
  }

  @Override
  public CompletableFuture<?> delete(String name, ChangeRequest request) {
    return CompletableFuture.completedFuture(true);
  }
}
