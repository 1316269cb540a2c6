package dev.insitu.cli;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.microsoft.playwright.BrowserContext;
import com.microsoft.playwright.BrowserType;
import com.microsoft.playwright.Page;
import com.microsoft.playwright.Playwright;
import com.microsoft.playwright.assertions.PlaywrightAssertions;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.assertj.core.api.Assertions;

/**
 * A real Chromium with one tab on a coordinator's console. Closing it fails the test if a script
 * has failed, broken the content security policy, or fetched from elsewhere.
 */
final class Browser implements AutoCloseable {
  private static final int WIDE = 1440;
  private static final int HIGH = 900;

  final Page page;
  final String address;

  private final Playwright playwright;
  private final BrowserContext context;
  private final List<String> others;
  private final List<String> complaints = new ArrayList<>();

  /** Skips the test if there is no Chromium. The page may also fetch from the other addresses. */
  Browser(String address, String... others) {
    Optional<Path> chromium = findChromium();
    assumeTrue(chromium.isPresent(), "Put chromium on the PATH, or name it in CHROMIUM.");
    this.address = address;
    playwright =
        Playwright.create(
            new Playwright.CreateOptions().setEnv(Map.of("PLAYWRIGHT_SKIP_BROWSER_DOWNLOAD", "1")));
    this.others = List.of(others);
    context =
        playwright
            .chromium()
            .launch(new BrowserType.LaunchOptions().setExecutablePath(chromium.get()))
            .newContext(
                new com.microsoft.playwright.Browser.NewContextOptions()
                    // Chromium can't be told of a test's own authority.
                    .setIgnoreHTTPSErrors(true)
                    .setLocale("en-GB")
                    .setTimezoneId("Europe/Zagreb"));
    page = newTab();
  }

  /** It shares the first tab's local storage, and is held to the same rules. */
  Page newTab() {
    Page tab = context.newPage();
    tab.setViewportSize(WIDE, HIGH);
    tab.setDefaultTimeout(TestCluster.TIMEOUT_MS);
    PlaywrightAssertions.setDefaultAssertionTimeout(TestCluster.TIMEOUT_MS);
    tab.onPageError(complaints::add);
    tab.onDialog(
        dialog -> {
          if (!dialog.type().equals("confirm")) {
            complaints.add("a script opened a dialog");
          }
          dialog.accept();
        });
    tab.onConsoleMessage(
        message -> {
          if (message.type().equals("error")
              && !message.text().startsWith("Failed to load resource")) {
            complaints.add(message.text());
          }
        });
    tab.onRequest(
        request -> {
          if (!request.url().startsWith(address)
              && others.stream().noneMatch(request.url()::startsWith)) {
            complaints.add("fetched " + request.url());
          }
        });
    return tab;
  }

  Page newTab(String token) {
    Page tab = newTab();
    tab.navigate(address + "/#token=" + token);
    assertThat(tab.locator("#health")).containsText("reachable");
    return tab;
  }

  static Browser signedIn(String address, String token) {
    Browser browser = new Browser(address);
    browser.page.navigate(address + "/#token=" + token);
    assertThat(browser.page.locator("#health")).containsText("sites reachable");
    return browser;
  }

  private static Optional<Path> findChromium() {
    Stream<Path> onPath =
        Stream.of(System.getenv("PATH").split(File.pathSeparator))
            .flatMap(
                folder -> Stream.of(Path.of(folder, "chromium"), Path.of(folder, "google-chrome")));
    return Stream.concat(Stream.ofNullable(System.getenv("CHROMIUM")).map(Path::of), onPath)
        .filter(Files::isExecutable)
        .findFirst();
  }

  /** Goes to what follows the # of an address. */
  void open(String place) {
    page.navigate(address + "/#" + place);
  }

  void beWide() {
    page.setViewportSize(WIDE, HIGH);
  }

  void beNarrow() {
    page.setViewportSize(390, 844);
  }

  /** Leaves a picture in target/screenshots, and checks that nothing sticks out at the side. */
  void photograph(String name) {
    assertThat(page.locator("[aria-busy]:visible")).hasCount(0);
    page.screenshot(
        new Page.ScreenshotOptions()
            .setFullPage(true)
            .setPath(Path.of("target/screenshots", name + ".png")));
    Assertions.assertThat(page.evaluate("document.documentElement.scrollWidth <= innerWidth"))
        .as("%s fits the window", name)
        .isEqualTo(true);
  }

  @Override
  public void close() {
    page.screenshot(new Page.ScreenshotOptions().setPath(Path.of("target/screenshots/last.png")));
    playwright.close();
    Assertions.assertThat(complaints).isEmpty();
  }
}
