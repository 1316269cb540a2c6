package dev.insitu.host.config;

import java.net.URI;
import java.net.http.HttpRequest;
import java.util.Optional;

/**
 * Where a coordinator posts the alerts.
 *
 * @param token what it presents there as {@code Authorization: Bearer}
 */
public record WebhookSettings(URI url, Optional<String> token) {
  static WebhookSettings read(Setting setting, boolean coordinator) {
    if (!coordinator) {
      throw setting.mistake("a site has no alerts to post", "move this to the coordinators' files");
    }
    setting.allow("url", "token");
    return new WebhookSettings(
        url(setting.get("url")), setting.find("token").map(WebhookSettings::token));
  }

  private static URI url(Setting setting) {
    String text = setting.text();
    try {
      return HttpRequest.newBuilder(URI.create(text)).build().uri();
    } catch (IllegalArgumentException malformed) {
      throw setting.mistake("this is not a URL", "write https://host/path");
    }
  }

  private static String token(Setting setting) {
    if (!setting.text().matches("[!-~]+")) {
      throw setting.mistake("a header can't hold this token", "use ASCII, without spaces");
    }
    return setting.text();
  }

  /** Names only the host, as the rest of a webhook's URL is often its password. */
  @Override
  public String toString() {
    return "the webhook at " + url.getHost();
  }
}
