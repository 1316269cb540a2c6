package dev.insitu.api.console;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** One of the console's files. They come from the class path, and hold no data of the cluster. */
public record Asset(String name, String mediaType, byte[] content) {
  public static final String PAGE = "index.html";

  private static final String POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self';"
          + " connect-src 'self'%s; base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
          + " require-trusted-types-for 'script'; trusted-types 'none'";

  private static final String UPLOT = "/META-INF/resources/webjars/uplot/1.6.30/dist/";

  /**
   * No text can become markup or script, and nothing is fetched from elsewhere but a sign-in's
   * token.
   */
  public static String policy(Optional<URI> tokenEndpoint) {
    return POLICY.formatted(
        tokenEndpoint.map(url -> " " + url.getScheme() + "://" + url.getRawAuthority()).orElse(""));
  }

  public static List<Asset> all() {
    Stream<Asset> own =
        Stream.of(
                PAGE,
                "console.css",
                "icon.svg",
                "account.js",
                "alerts.js",
                "api.js",
                "backtest.js",
                "case.js",
                "cases.js",
                "dom.js",
                "drafts.js",
                "editor.js",
                "events.js",
                "evidence.js",
                "export.js",
                "format.js",
                "forms.js",
                "health.js",
                "investigate.js",
                "lists.js",
                "loading.js",
                "main.js",
                "notices.js",
                "openid.js",
                "pages.js",
                "pending.js",
                "precision.js",
                "bars.js",
                "comment-box.js",
                "queue-keys.js",
                "records.js",
                "rule-costs.js",
                "rules.js",
                "search.js",
                "sites.js",
                "tables.js",
                "traffic.js",
                "verdicts.js",
                "versions.js",
                "watch.js",
                "openapi.yaml")
            .map(name -> load("", name));
    return Stream.concat(own, Stream.of(load(UPLOT, "uPlot.esm.js"), load(UPLOT, "uPlot.min.css")))
        .toList();
  }

  private static Asset load(String folder, String name) {
    try (InputStream content = Asset.class.getResourceAsStream(folder + name)) {
      return new Asset(name, mediaType(name), content.readAllBytes());
    } catch (IOException unreadable) {
      throw new UncheckedIOException(unreadable);
    }
  }

  private static String mediaType(String name) {
    return switch (name.substring(name.lastIndexOf('.') + 1)) {
      case "html" -> "text/html; charset=utf-8";
      case "css" -> "text/css; charset=utf-8";
      case "js" -> "text/javascript; charset=utf-8";
      case "svg" -> "image/svg+xml";
      default -> "application/yaml";
    };
  }
}
