package dev.insitu.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LookupTest {
  private static final String DECLARED =
      """
      CREATE STREAM cdr (caller TEXT, callee TEXT, cell INT, charge DECIMAL(8, 2), zone UNCERTAIN TEXT);
      CREATE STREAM crm (action TEXT, caller TEXT);
      CREATE LIST barred;
      CREATE TABLE subs (msisdn TEXT PRIMARY KEY, cap DECIMAL(10,2) NULL, plan TEXT DEFAULT 'it''s');
      CREATE TABLE cells (id INT PRIMARY KEY, site TEXT);
      """;
  private static final String RULE = "CREATE RULE r ON cdr PARTITION BY caller WITHIN 1 HOUR ";

  /** A ^ marks the place of the mistake. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          CREATE TABLE ^t (a TEXT)                                      | has no key
          CREATE TABLE t (a TEXT PRIMARY KEY, ^b INT PRIMARY KEY)       | one PRIMARY KEY
          CREATE TABLE t (^a TEXT NULL PRIMARY KEY)                     | can't be a key
          CREATE TABLE t (^a BOOLEAN PRIMARY KEY)                       | can't be a key
          CREATE TABLE t (a TEXT PRIMARY KEY, ^b UNCERTAIN INT)         | are certain
          CREATE TABLE ^t (a TEXT PRIMARY KEY, Aa INT, BB INT)          | the same hash
          CREATE TABLE ^barred (a TEXT PRIMARY KEY)                     | already a list or table
          @ HAVING SUM(LOOKUP(^sub.cap, caller)) > 1                    | there is no table sub
          @ HAVING SUM(LOOKUP(subs.^limit, caller)) > 1                 | msisdn, cap or plan
          @ HAVING SUM(LOOKUP^(cap, caller)) > 1                        | give a table's column
          @ HAVING SUM(LOOKUP(subs.cap, ^cell)) > 1                     | look up a TEXT column
          @ WHERE ^LOOKUP_PREFIX(cells.site, cell) = 'a' HAVING COUNT(*) > 1 | are no texts
          @ HAVING SUM(charge) > ^LOOKUP(subs.cap, caller) SETTLE 1 SECOND | not inside an aggregate
          @ HAVING ^SUM(charge) > MAX(LOOKUP(subs.cap, caller))         | needs SETTLE
          @ HAVING COUNT(*) > 1 THEN ADD KEY TO LIST ^subs              | needs values
          @ HAVING COUNT(*) FILTER (ON ^crm) > 1                        | does not read a stream crm
          CREATE RULE r ON cdr, crm WITHIN 1 HOUR WHERE ^charge > 1 HAVING COUNT(*) FILTER (ON crm) > 1 | its stream is unknown
          CREATE RULE r ON cdr, crm WITHIN 1 HOUR HAVING SUM(^charge) FILTER (ON crm) > 1 | crm has no column charge
          """)
  void pointsAtTheMistake(String marked, String message) {
    String text = marked.replace("@", RULE);

    assertThatThrownBy(() -> Script.parse(DECLARED + text.replace("^", "")))
        .isInstanceOf(RuleException.class)
        .hasMessageStartingWith("line 6, column " + (text.indexOf('^') + 1) + ":")
        .hasMessageContaining(message);
  }

  @Test
  void aStoredStreamKnowsAllThatItsRulesNeedOfTheirTables() {
    Rule rule =
        parse(
            RULE
                + "WHERE lookup(subs.plan, LOOKUP(cells.site, cell)) IN LIST barred"
                + " HAVING SUM(LOOKUP_PREFIX(subs.cap, zone)) > 1 WITH PROBABILITY >= 0.5");

    Schema stored = Script.parseStoredStream(rule.stream().storedText());

    assertThat(stored).isEqualTo(rule.stream());
    assertThat(Script.parseRule(rule.text(), List.of(stored))).isEqualTo(rule);
    assertThat(rule.lists()).containsExactly("barred", "cells", "subs");
  }

  @Test
  void anEventWeighsItsShareOfItsOwnLimitAndAWholeWithoutOne() {
    Rule rule = parse(RULE + "HAVING SUM(charge) > MAX(LOOKUP(subs.cap, caller)) SETTLE 1 SECOND");
    Filter filter = Filter.of(rule).get(0);

    assertThat(filter.weight(call(250, new Value.Int(10_000)))).isBetween(0.025, 0.026);
    assertThat(filter.weight(call(-250, new Value.Int(10_000)))).isZero();
    assertThat(filter.weight(call(1, Value.ABSENT))).isGreaterThanOrEqualTo(1);
    assertThat(filter.weight(call(0, new Value.Int(-1)))).isGreaterThanOrEqualTo(1);
  }

  @Test
  void aTableCanOnlyGainColumnsThatRowsMayLack() {
    TableSchema table = Script.parseTable("CREATE TABLE t (k TEXT PRIMARY KEY, a INT)");

    assertThat(
            table.refusal(
                Script.parseTable("CREATE TABLE t (b INT NULL, a INT, k TEXT PRIMARY KEY)")))
        .isEmpty();
    assertThat(
            List.of(
                "k TEXT PRIMARY KEY",
                "k TEXT, a INT PRIMARY KEY",
                "k TEXT PRIMARY KEY, a TEXT",
                "k TEXT PRIMARY KEY, a INT, b INT"))
        .allSatisfy(
            columns ->
                assertThat(table.refusal(Script.parseTable("CREATE TABLE t (" + columns + ")")))
                    .isPresent());
  }

  @Test
  void theNewSyntaxNeedsLevel15() {
    assertThat(
            Script.functionsOfLevel15(
                RULE + "HAVING SUM(LOOKUP(subs.cap, caller)) FILTER (ON cdr) > 1"))
        .containsExactly("LOOKUP", "FILTER (ON ...)");
    assertThat(
            Script.functionsOfLevel15(
                "CREATE RULE r ON cdr, crm WITHIN 1 HOUR HAVING 1 > 0 SETTLE 1 SECOND"))
        .isNotEmpty();
  }

  private static Rule parse(String rule) {
    return Script.parse(DECLARED + rule).rules().get(0);
  }

  private static Event call(long cents, Value cap) {
    Value text = new Value.Text("+1");
    return new Event(
        0, "s0", List.of(text, text, new Value.Int(1), new Value.Int(cents), text, cap));
  }
}
