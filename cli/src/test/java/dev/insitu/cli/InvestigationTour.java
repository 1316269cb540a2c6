package dev.insitu.cli;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Page;
import dev.insitu.cli.client.Nodes;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.assertj.core.api.Assertions;

/** Asks all sites for a key's events. */
final class InvestigationTour {
  private final TestCluster cluster;
  private final Browser browser;
  private final Page page;
  private final PlantedCalls planted;
  private final Locator events;

  InvestigationTour(TestCluster cluster, Browser browser) {
    this.cluster = cluster;
    this.browser = browser;
    this.page = browser.page;
    this.planted = new PlantedCalls(cluster);
    this.events = page.locator("#key-events tbody tr");
  }

  void goFromAnAlertToThePhonesOtherCalls() throws Exception {
    String phone = "+385914444444";
    planted.calls(
        phone,
        "+88216000005",
        "0,s1,%s,+38510000001,65,0,false",
        "700000,s0,%s,%s,900,0.97,true",
        "740000,s0,%s,+38510000002,31,0,false",
        "795000,s1,%s,%s,840,0.95,true",
        "860000,s2,%s,%s,910,0.99,true");
    String offset = planted.recordsOf(phone, 1).get(0).get("offset").asText();

    browser.open("alert?offset=" + offset);
    page.click("#alert-evidence a:has-text('All events of this window')");
    assertThat(events).hasCount(4);
    page.goBack();
    page.click("#alert-evidence a:has-text('Investigate this key')");
    assertThat(events).hasCount(5);
    assertThat(page.locator("#key-events .timeline circle")).hasCount(5);
    assertThat(page.locator("#key-rules .verdict"))
        .containsText(new String[] {"91.2% match", "0.0% clear"});
    assertThat(page.locator("#key-alerts a.row")).hasCount(1);
    browser.photograph("investigation");
    browser.beNarrow();
    page.reload();
    assertThat(events).hasCount(5);
    browser.photograph("phone-investigation");
    browser.beWide();

    Assertions.assertThat(cluster.run("events", "--alert", offset, "--json").json().get("events"))
        .hasSize(4);
    Assertions.assertThat(cluster.run("events", "caller", phone).out())
        .contains("+38510000001", "SUM(duration) = 2571.9 (needs > 2400)")
        .containsPattern("premium_roaming +match +0.9123 +3");
    Assertions.assertThat(cluster.run("events", "caller", phone, "--csv").out())
        .contains("\"'+38510000001\",65,")
        .hasLineCount(6);
  }

  void fetchEveryEventOfABusyKey() throws IOException {
    String number = "+88216000006";
    planted.rows(
        IntStream.range(0, 1_300)
            .mapToObj(
                i -> "%d,s%d,+38593%05d,%s,30,0.1,0".formatted(90 * i, i % 7 % 3, i, number)));

    JsonNode all = cluster.run("events", "callee", number, "--json").json();
    Assertions.assertThat(all.findValuesAsText("caller")).hasSize(1_300).isSorted();
    Assertions.assertThat(all.at("/rules/0/totals/0/expected").asDouble())
        .isCloseTo(130, Assertions.within(1e-6));

    page.selectOption("#key-form select", "callee");
    page.fill("#key-form [name=value]", number);
    page.click("#key-form button");
    assertThat(events).hasCount(500);
    assertThat(page.locator("#key-rules")).containsText("unknown");
    page.click("#key-rules button");
    assertThat(page.locator("#key-rules")).containsText("The whole window gives 0.0% clear");
    page.click("#key-events a:has-text('Older')");
    assertThat(page.locator("#key-events a:has-text('Newest')")).isVisible();
    page.click("#key-events a:has-text('Older')");
    assertThat(events).hasCount(300);
  }

  void seeAnEventThatWasJustAcknowledged() throws Exception {
    String token = cluster.processes().token();
    Nodes site = new Nodes(List.of(cluster.processes().node("s0a").url()), token, null);
    Nodes coordinator = new Nodes(List.of(browser.address), token, null);
    for (int calls = 1; calls <= 5; calls++) {
      String batch = "caller,callee,duration,premium,abroad\n+385915555555,+1,1,0,0\n";
      site.call("POST", "/v1/streams/calls/events", batch, "Content-Type", "text/csv");
      JsonNode found =
          coordinator.get("/v1/streams/calls/events?column=caller&value=+385915555555");
      Assertions.assertThat(found.get("events")).hasSize(calls);
    }
  }

  void learnWhatCanBeLookedUp() {
    Assertions.assertThat(cluster.attempt("events", "duration", "30", "--stream", "calls").err())
        .contains("callee or caller");
  }

  void followAnAlertToItsRevision() throws Exception {
    String phone = "+385916666666";
    String rule = "/v1/rules/probe_then_pump/keys/x";
    cluster.processes().cut("s2");
    Nodes coordinator = new Nodes(List.of(browser.address), cluster.processes().token(), null);
    TestCluster.await(() -> !coordinator.get(rule).get("unheard").isEmpty());
    planted.calls(
        phone,
        "+88216000007",
        "0,s0,%s,%s,3,0,0.9",
        "1000,s2,%s,%s,4,0,0.9",
        "20000,s1,%s,%s,700,true,0",
        "40000,s1,%s,%s,700,true,0");
    String offset = planted.recordsOf(phone, 1).get(0).get("offset").asText();

    browser.open("investigate?column=caller&value=" + phone);
    assertThat(events).hasCount(3);
    assertThat(page.locator("#key-events")).containsText("s2 did not answer");
    assertThat(page.locator("#key-rules .pill")).hasText(new String[] {"pending", "pending"});
    Assertions.assertThat(cluster.attempt("events", "caller", phone).exitCode())
        .isEqualTo(Failures.FOUND_WANTING);

    cluster.processes().heal("s2");
    JsonNode revision = planted.recordsOf(phone, 2).get(1);
    Assertions.assertThat(revision.get("steps").toString())
        .isEqualTo("[\"probe\",\"probe\",\"pump\",\"pump\"]");
    browser.open("alert?offset=" + offset);
    assertThat(page.locator("#alert-evidence .revisions")).containsText("leaves out s2");
    page.click("#alert-evidence a:has-text('the revision of')");
    assertThat(page.locator("#alert-evidence h2")).containsText("99.0%");
    assertThat(page.locator("#alert-evidence .revisions")).containsText("gives 90.0% without s2");
    browser.photograph("revision");
    Assertions.assertThat(cluster.run("alert", offset).out()).containsPattern("revision .* 0.9900");
  }

  void workThroughAFailover() throws Exception {
    String phone = "+385917777777";
    planted.fraud(phone, "+88216000008");
    Assertions.assertThat(planted.recordsOf(phone, 1).get(0).get("event_count").asInt())
        .isEqualTo(3);
    Assertions.assertThat(cluster.run("events", "caller", phone, "--json").json().get("events"))
        .hasSize(3);

    browser.open("search?key=" + phone);
    page.click("#found a.row");
    page.click("#found-evidence a:has-text('Investigate this key')");
    assertThat(events).hasCount(3);
    assertThat(page.locator("#key-rules")).containsText("91.2% match");
  }
}
