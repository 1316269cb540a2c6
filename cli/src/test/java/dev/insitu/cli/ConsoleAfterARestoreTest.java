package dev.insitu.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.microsoft.playwright.BrowserType;
import com.microsoft.playwright.Page;
import com.microsoft.playwright.Playwright;
import com.microsoft.playwright.Route;
import dev.insitu.api.console.Asset;
import java.net.URI;
import java.nio.file.Path;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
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

  private final NavigableMap<Long, String> log = new TreeMap<>(Map.of(0L, ALERT, GAP_OFFSET, GAP));
  private boolean readToTheEnd;

  @Test
  void theRecordsFromBeforeTheGapAreListed() {
    Optional<Path> chromium = ConsoleTour.findChromium();
    assumeTrue(chromium.isPresent(), "Put chromium on the PATH, or name it in CHROMIUM.");
    try (Playwright playwright =
        Playwright.create(
            new Playwright.CreateOptions()
                .setEnv(Map.of("PLAYWRIGHT_SKIP_BROWSER_DOWNLOAD", "1")))) {
      Page page =
          playwright
              .chromium()
              .launch(new BrowserType.LaunchOptions().setExecutablePath(chromium.get()))
              .newPage();
      page.setDefaultTimeout(TestCluster.TIMEOUT_MS);
      page.route("**/*", this::answer);
      page.navigate("http://localhost/");
      page.evaluate(
          "async (next) => (await import('/console/alerts.js')).followAlerts(next)",
          (double) GAP_OFFSET + 1);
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
    if (address.getPath().equals("/v1/alerts")) {
      answerFrom(Long.parseLong(address.getQuery().replaceAll(".*from=(\\d+).*", "$1")), route);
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

  /** A read at the end of the log stays open, as a long poll does. */
  private void answerFrom(long offset, Route route) {
    if (offset > GAP_OFFSET) {
      readToTheEnd = true;
      return;
    }
    String records = String.join(",", log.tailMap(offset).values());
    route.fulfill(
        new Route.FulfillOptions()
            .setBody("{\"records\": [%s], \"next\": %d}".formatted(records, GAP_OFFSET + 1)));
  }
}
