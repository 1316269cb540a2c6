package dev.insitu.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Page;
import com.microsoft.playwright.Route;
import dev.insitu.api.console.Asset;
import java.net.URI;
import org.junit.jupiter.api.Test;

/** The console's list of alerts in a real browser, with made-up answers in place of a cluster. */
class ConsoleAfterARestoreTest {
  private static final long GAP_OFFSET = 1_800_000_000_000_000L;
  private static final String ALERT =
      """
      {"type": "alert", "offset": 0, "rule": "busy", "key": "+385911234567", "end": 1000,
       "probability": 0.9, "unheard": [], "evidence": []}""";
  private static final String GAP =
      """
      {"type": "gap", "offset": %d, "site": "*", "from": 2000, "until": 3000, "raised_at": 3000}"""
          .formatted(GAP_OFFSET);

  private boolean readToTheEnd;

  @Test
  void theRecordsFromBeforeTheGapAreListed() {
    try (Browser browser = new Browser("http://localhost")) {
      Page page = browser.page;
      page.route("**/*", this::answer);
      page.navigate("http://localhost/");
      page.evaluate(
          "async () => (await import('/console/alerts.js')).followAlerts(null, () => {})");
      page.waitForCondition(() -> readToTheEnd);
      String listed = page.locator("#alerts").textContent();
      if (!listed.contains("The log has lost records")) {
        throw new IllegalStateException("not even the gap is listed: " + listed);
      }

      assertThat(listed).contains("+385911234567");
    }
  }

  private void answer(Route route) {
    URI address = URI.create(route.request().url());
    if (address.getPath().equals("/v1/alerts/search")) {
      route.fulfill(
          new Route.FulfillOptions().setBody("{\"records\": [%s, %s]}".formatted(GAP, ALERT)));
      return;
    } else if (address.getPath().equals("/v1/alerts")) {
      // A read at the end of the log stays open, as a long poll does.
      readToTheEnd = address.getQuery().startsWith("from=" + (GAP_OFFSET + 1) + "&");
      return;
    }
    String name =
        address.getPath().equals("/") ? Asset.PAGE : address.getPath().replace("/console/", "");
    route.fulfill(
        Asset.all().stream()
            .filter(asset -> asset.name().equals(name))
            .map(
                asset ->
                    new Route.FulfillOptions()
                        .setContentType(asset.mediaType())
                        .setBodyBytes(asset.content()))
            .findAny()
            .orElse(new Route.FulfillOptions().setStatus(404).setBody("{}")));
  }
}
