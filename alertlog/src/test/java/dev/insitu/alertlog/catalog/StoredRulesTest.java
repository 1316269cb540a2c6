package dev.insitu.alertlog.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.rules.Rule;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated
class StoredRulesTest {
  private static final String TEXT =
      "CREATE RULE r ON pay PARTITION BY card WITHIN 1 MINUTE HAVING COUNT(*) >= 1;";

  @Test
  void aVersionIsParsedOnceForEachLayoutOfItsStream() {
    Rule rule = StoredRules.parse(TEXT, List.of("CREATE STREAM pay (card TEXT);"));
    Rule wider = StoredRules.parse(TEXT, List.of("CREATE STREAM pay (shop TEXT, card TEXT);"));

    assertThat(RuleHistory.decode(RuleHistory.encode(rule)))
        .isSameAs(RuleHistory.decode(RuleHistory.encode(rule)));
    assertThat(wider.stream().columns()).hasSize(rule.stream().columns().size() + 1);
  }
}
