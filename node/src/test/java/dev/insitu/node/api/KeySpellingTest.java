package dev.insitu.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.node.http.HttpLimits;
import dev.insitu.node.http.HttpServer;
import dev.insitu.protocol.PendingWindow;
import dev.insitu.rules.Event;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeySpellingTest {
  private static final Schema SALES =
      Script.parseStream("CREATE STREAM sales (shop TEXT, price DECIMAL(5, 2))");

  @ParameterizedTest
  @ValueSource(strings = {"shop", "LOWER(shop)", "LOWER(LEFT(shop, 3))", "LEFT(LOWER(shop), 3)"})
  void aKeyAsItsAlertNamesItIsLeftAsItIs(String partition) {
    Rule rule = rule(partition);
    for (String shop : List.of("İstanbul", "İİİİ", "i\u0307zmir", "ΟΔΟΣ", "ΑΣ ΑΣ")) {
      String key = rule.keyOf(new Event(0, "s0", List.of(new Value.Text(shop), new Value.Int(1))));

      assertThat(KeySpelling.of(rule.key(), key)).isEqualTo(key);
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
