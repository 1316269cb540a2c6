package dev.insitu.host.config;

import java.net.URI;
import java.util.List;
import java.util.Optional;

/**
 * Where a coordinator posts the alerts.
 *
 * @param name what its progress is kept under. It is empty for the setting {@code webhook}.
 * @param fromOldest whether it also gets the records that were raised before it was set
 * @param mostAtOnce how many records of different keys may be on their way
 */
public record WebhookSettings(
    HttpEndpoint receiver, String name, AlertChoice choice, boolean fromOldest, int mostAtOnce) {
  static final List<String> FIELDS =
      List.of("url", "token", "rules", "minSeverity", "from", "authority", "atOnce");

  private static final int USUAL_AT_ONCE = 16;
  private static final int MOST_AT_ONCE = 64;

  public WebhookSettings(
      URI url, Optional<String> token, String name, AlertChoice choice, boolean fromOldest) {
    this(new HttpEndpoint(url, token, Optional.empty()), name, choice, fromOldest, USUAL_AT_ONCE);
  }

  static WebhookSettings read(Setting setting, String name, boolean readsFiles) {
    return new WebhookSettings(
        HttpEndpoint.read(setting, readsFiles),
        name,
        AlertChoice.read(setting),
        setting.find("from").map(WebhookSettings::isOldest).orElse(false),
        setting.find("atOnce").map(it -> it.integer(1, MOST_AT_ONCE)).orElse(USUAL_AT_ONCE));
  }

  private static boolean isOldest(Setting from) {
    if (!from.text().matches("oldest|now")) {
      throw from.mistake("this is no place to start", "write oldest or now");
    }
    return from.text().equals("oldest");
  }

  /** Names only the host, as the rest of a webhook's URL is often its password. */
  @Override
  public String toString() {
    return "the webhook at " + receiver.url().getHost();
  }
}
