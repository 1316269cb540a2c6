package dev.insitu.api.routes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.api.http.HttpLimits;
import dev.insitu.api.http.HttpServer;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.PendingWindow;
import dev.insitu.rules.Event;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import java.io.IOException;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeySpellingTest {
  private static final Schema SALES =
      Script.parseStream("CREATE STREAM sales (shop TEXT, price DECIMAL(5, 2))");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "shop",
        "SUBSTRING(shop, 2)",
        "CONCAT('x', shop)",
        "RIGHT(shop, 2)",
        "RIGHT(LEFT(shop, LENGTH(shop) - 1), 9)",
        "LEFT(shop, LENGTH(shop) - 1)",
        "CASE WHEN LENGTH(shop) > 4 THEN LEFT(shop, 4) ELSE LEFT(shop, 2) END",
        "CASE WHEN price > 0 THEN shop ELSE LEFT(shop, 2) END",
        "COALESCE(E164(shop, 'HR'), SUBSTRING(shop, 2))",
        "LOWER(shop)",
        "LOWER(LEFT(shop, 3))",
        "LEFT(LOWER(shop), 3)"
      })
  void aKeyAsItsAlertNamesItIsLeftAsItIs(String partition) {
    Rule rule = rule(partition);
    for (String shop : List.of("İstanbul", "İİİİ", "i\u0307zmir", "ΟΔΟΣ", "ΑΣ ΑΣ")) {
      String key = rule.keyOf(new Event(0, "s0", List.of(new Value.Text(shop), new Value.Int(1))));

      assertThat(KeySpelling.of(rule.key(), key)).isEqualTo(key);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"LOWER(shop)", "LOWER(LEFT(shop, 3))", "LEFT(LOWER(shop), 3)"})
  void anEventsOwnTextMeansItsKey(String partition) {
    Rule rule = rule(partition);
    for (String shop : List.of("İstanbul", "i\u0307stanbul", "Ai\u0307i\u0307x", "ΟΔΟΣ")) {
      Event event = new Event(0, "s0", List.of(new Value.Text(shop), new Value.Int(1)));

      assertThat(KeySpelling.of(rule.key(), shop)).isEqualTo(rule.keyOf(event));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"COALESCE(LOWER(mail), account)", "COALESCE(LEFT(mail, 4), 'AC-1207')"})
  void aKeyThatAFallbackHasGivenIsLeftAsItIs(String partition) {
    Rule rule =
        Script.parseRule(
            "CREATE RULE r ON pay PARTITION BY " + partition + " WITHIN 1 HOUR HAVING COUNT(*) > 1",
            List.of(Script.parseStream("CREATE STREAM pay (mail TEXT NULL, account TEXT)")));

    assertThat(KeySpelling.of(rule.key(), "AC-1207")).isEqualTo("AC-1207");
  }

  @Test
  void aPhoneNumberMeansItsKeyInAnyForm() {
    Rule rule = rule("E164(shop, 'HR')");

    assertThat(KeySpelling.of(rule.key(), "091 234 5678")).isEqualTo("+385912345678");
    assertThat(KeySpelling.of(rule.key(), "nobody")).isEqualTo("nobody");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "E164(shop, 'HR')",
        "COALESCE(E164(shop, 'HR'), shop)",
        "COALESCE(E164(TRIM(shop), 'HR'), 'unknown')",
        "REPLACE(REPLACE(shop, ' ', ''), '-', '')"
      })
  void aNumberAsItsCallsSpellItIsFoundByAnyFilter(String partition) {
    Rule rule = rule(partition);
    for (String number : List.of("0911234567", "00385911234567", " 091 123-4567")) {
      String key =
          rule.keyOf(new Event(0, "s0", List.of(new Value.Text(number), new Value.Int(1))));

      assertThat(KeySpelling.of(rule.key(), number)).isEqualTo(key);
      assertThat(KeySpelling.of(rule.key(), key)).isEqualTo(key);
      assertThat(KeySpelling.all(List.of(rule), null, number))
          .isEqualTo(KeySpelling.all(List.of(rule), "r", number));
    }
    assertThat(KeySpelling.of(rule.key(), "unknown")).isEqualTo("unknown");
  }

  @Test
  void aStreamOfOneKeyGetsTheAlertsOfALaterRuleThatSpellsItDifferently() throws IOException {
    List<Rule> held = new CopyOnWriteArrayList<>();
    FakeCoordinator coordinator =
        new FakeCoordinator() {
          @Override
          public List<Rule> heldRules() {
            return held;
          }
        };
    coordinator.publish(List.of(new Command.Gap("s0", 1, 2, 3)));
    String follow =
        "GET /v1/alerts?key=12.5 HTTP/1.1\r\nHost: node\r\n"
            + TestClient.AUTHORIZATION
            + "Accept: text/event-stream\r\n\r\n";
    try (HttpServer server =
            Api.forCoordinator(TestClient.settings(HttpLimits.DEFAULT), coordinator);
        Socket socket = new TestClient(server).open(follow)) {
      TestClient.readThrough(socket, "}\n\n");
      held.add(rule("price"));
      coordinator.publish(
          List.of(
              new Command.Alert(false, "r", 1, "sales", "12.50", 9, 1, 9, 9, List.of(), List.of()),
              new Command.Gap("s0", 4, 5, 6)));

      assertThat(TestClient.readThrough(socket, "}\n\n")).contains("\"key\":\"12.50\"");
    }
  }

  @Test
  void thePendingListFindsAKeyInAnotherSpellingButNoOtherKey() throws IOException {
    FakeCoordinator coordinator =
        new FakeCoordinator() {
          @Override
          public List<Rule> heldRules() {
            return List.of(rule("price"), rule("shop"), rule("LEFT(shop, 2)"));
          }
        };
    for (String key : List.of("12.50", "12.5", "12", "13.50")) {
      coordinator.windows.add(new PendingWindow("r", key, 1, 0.5, List.of("s0")));
    }
    try (HttpServer server =
        Api.forCoordinator(TestClient.settings(HttpLimits.DEFAULT), coordinator)) {
      var page = new TestClient(server).get("/v1/pending?key=12.5").json();

      assertThat(page.findValuesAsText("key")).containsExactly("12.5", "12.50");
    }
  }

  private static Rule rule(String partition) {
    String text = "CREATE RULE r ON sales PARTITION BY %s WITHIN 1 MINUTE HAVING COUNT(*) > 1";
    return Script.parseRule(text.formatted(partition), List.of(SALES));
  }
}
