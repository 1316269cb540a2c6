package dev.insitu.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each row replaces a part of a good script. A ^ marks where the error must point. */
class MistakesTest {
  private static final String GOOD =
      """
      CREATE STREAM s (k TEXT, n INT, b UNCERTAIN BOOLEAN, t UNCERTAIN TEXT,
        u UNCERTAIN INT, v UNCERTAIN INT, w UNCERTAIN INT);
      CREATE RULE one ON s PARTITION BY k WITHIN 10 MINUTES
      WHERE b
      HAVING COUNT(*) > 2
      WITH PROBABILITY >= 0.8 QUIET 1 HOUR;
      CREATE RULE two ON s PARTITION BY n WITHIN 1 SECOND
      PATTERN (x x) DEFINE x AS NOT b WITH PROBABILITY >= 0.5;
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          CREATE STREAM | CREATE ^VIEW              | unexpected VIEW          | STREAM or TABLE
          CREATE RULE two | CREATE LIST l; CREATE LIST ^l; CREATE RULE two | already a list l | rename
          CREATE RULE one | ^RULE one               | unexpected RULE          | CREATE
          n INT         | n ^FLOAT                  | unexpected FLOAT         | INT, TEXT or UNCERTAIN
          n INT         | n DECIMAL(^19, 2)         | 1 to 18 digits           | DECIMAL(5, 2)
          n INT         | n DECIMAL(4, 2) DEFAULT ^1.234 | not of the column's type | 2 after it
          n INT         | n BOOLEAN DEFAULT ^0.5    | not of the column's type | true or false
          n INT         | n^\u00a0INT               | U+00A0, NO-BREAK SPACE   | plain space
          n INT         | ^k INT                    | already a column k       | rename
          n INT         | ^time INT                 | time is reserved         | saved_at
          n INT         | ^Site TEXT                | Site is reserved         | every event
          RULE two      | RULE ^one                 | already a rule one       | rename
          one ON s      | one ON ^z                 | no stream z              | use s
          BY k          | BY ^t                     | t can't be a key         | TEXT or INT
          BY k          | BY k, ^n / 3              | n / 3 can't be a key     | don't divide
          BY k          | BY k, n, k, n, ^k         | at most 4 parts          | remove
          one ON s      | one ON s, ^z              | no stream z              | use s
          BY k          | BY ^within                | unexpected within        | a name
          10 MINUTES    | 10 ^WEEKS                 | unexpected WEEKS         | HOURS, MILLISECONDS
          10 MINUTES    | ^32 DAYS                  | too long                 | 31 DAYS
          QUIET         | SETTLE ^61 MINUTES QUIET  | more than an hour late   | at most 1 HOUR
          b WITH PROBABILITY >= 0.5 | ^b            | reads the uncertain b    | WITH PROBABILITY
          10 MINUTES    | ^745 HOURS                | too long                 | 31 DAYS
          10 MINUTES    | ^9223372036854775807 HOURS | too long                | 31 DAYS
          10 MINUTES    | ^0 SECONDS                | no length                | longer
          10 MINUTES    | ^1.5 MINUTES              | not a whole number       | digits
          1 HOUR        | ^-1 HOUR                  | negative                 | minus
          1 HOUR        | ^9000 HOURS               | over a year              | 8760 HOURS
          0.8           | ^80                       | at most 1                | write 0.8
          0.8           | ^0                        | above 0                  | write 0.8
          0.8           | ^1e-12                    | too small                | 1e-9
          >= 0.8        | ^> 0.8                    | unexpected >             | '>='
          WHERE b       | WHERE ^c                  | no column c              | k, n, b, t, u, v, w, time or site
          WHERE b       | WHERE ^n                  | n is not true or false   | compare
          WHERE b       | WHERE n = ^'1'            | n is a number            | without quotes
          WHERE b       | WHERE k IN ('a', ^1)      | k is text                | single quotes
          WHERE b       | WHERE b > ^0.5            | b is true or false       | WITH PROBABILITY
          WHERE b       | WHERE b ^> FALSE          | no order                 | = or <>
          WHERE b       | WHERE ^n LIKE '1%'        | n is not text            | text column
          WHERE b       | WHERE k IN LIST ^l        | there is no list l       | CREATE LIST
          WHERE b       | WHERE ^k + 1 > 2          | k is not a number        | without quotes
          WHERE b       | WHERE ^UPPER(k) = 'A'     | no function UPPER        | LOWER
          WHERE b       | WHERE LEFT^(k) = 'A'      | arguments of LEFT        | text, and then a number
          WHERE b       | WHERE LEFT(k, ^n / 2) = '' | may not be a whole      | always is
          WHERE b       | WHERE HOUR(time, ^'Zagreb') > 1 | not a time zone    | Europe/Zagreb
          WHERE b       | WHERE n > ^1 / 0          | never has a value        | divide by 0
          WHERE b       | WHERE n > ^1e99999        | too many digits          | 18 at most
          WHERE b       | WHERE (^n > 1) + 1 > 2    | can't be used as a value | AND and OR
          WHERE b       | WHERE ^x.n > 1            | only a pattern's steps   | column alone
          WHERE b       | WHERE ^COUNT(*) > 1       | in HAVING                | COUNT(*) >= 10
          WHERE b       | WHERE ^1 IN (1)           | test a column            | name
          WHERE b       | WHERE k = ^'a             | never closed             | same line
          WHERE b       | WHERE k = ^"a"            | unexpected "             | single quotes
          WHERE b       | WHERE b ^& b              | unexpected &             | expected
          WHERE b       | WHERE n = ^99999999999999999999 | 64 bits            | 18 at most
          WHERE b       | ^WHERE (u < v OR t = 'a') AND (v < w OR t = 'b') AND (w < u OR t = 'c') | every combination | one place
          COUNT(*) > 2  | COUNT(*) ^< 2             | can't be compared with < | late event
          COUNT(*) > 2  | ^AVG(n) > 2               | undo an average          | SETTLE
          COUNT(*) > 2  | NOT COUNT(*) ^> 2         | with > under NOT         | SETTLE
          COUNT(*) > 2  | MIN(n) ^> 2               | can't be compared with > | use < or <=
          COUNT(*) > 2  | 2 ^>= MAX(n)              | can't be compared with >= | SETTLE
          COUNT(*) > 2  | ^COUNT(*) BETWEEN 2 AND 5 | not a lower bound        | SETTLE
          COUNT(*) > 2  | ^2 * SUM(n) > COUNT(*)    | late event could undo    | SETTLE
          COUNT(*) > 2  | COUNT(*) > ^n             | compared with a constant | number
          COUNT(*) > 2  | ^n > 2                    | not a lower bound        | WHERE
          COUNT(*) > 2  | SUM(^n - 1) > 2           | may be negative          | SETTLE
          COUNT(*) > 2  | SUM(^1 / n) > 2           | can't be summed exactly  | constants
          COUNT(*) > 2  | ^SUM(n) > 999 OR COUNT(*) > 99 | more than 65,536    | coarser units
          COUNT(*) > 2  | SUM^(*) > 2               | takes one expression     | only COUNT
          COUNT(*) > 2  | SUM(^k) > 2               | k is not a number        | INT
          COUNT(*) > 2  | COUNT(DISTINCT ^t) > 2    | uncertain t              | TEXT or INT
          COUNT(*) > 2  | COUNT(DISTINCT k) > 2 AND ^COUNT(DISTINCT n) > 2 | two COUNT(DISTINCT) | keep one
          COUNT(*) > 2  | ^SUM(n) > 9999 AND SUM(u) > 9999 | 16,777,216 states | coarser units
          COUNT(*) > 2  | ^SUM(n) >= 9223372036854775807 | 16,777,216 states   | lower
          COUNT(*) > 2  | SUM(n) > ^9223372036854775807 | more than 64 bits    | lower
          (x x)         | (x{^0})                   | at least once            | remove
          (x x)         | (^x{999999999999})        | at most 100 steps        | COUNT(*)
          (x x)         | (x ^NOT y x)              | undo an absence          | SETTLE
          PATTERN       | ^STRICT PATTERN           | undo a strict order      | SETTLE
          (x x)         | (PERMUTE(x, x, x, x, ^x)) | at most 4 steps          | FILTER
          x AS          | x ON ^z AS                | does not read a stream z | use s
          AS NOT b      | AS n > ^y.n               | y is not an earlier step | PATTERN
          (x x) DEFINE  | (y y z x) DEFINE z AS n > ^y.n, | occurs once        | name of its own
          (x x) DEFINE  | (x z) DEFINE z AS n = ^x.n, | step x is uncertain    | last step that compares
          (x x) DEFINE  | (y z x) DEFINE z AS u > ^y.n, | only on certain columns | AND
          (x x) DEFINE  | (y c z x) DEFINE z AS y.n > ^c.n, | only one earlier step | remove
          (x x) DEFINE  | (y c z d x) DEFINE z AS n > y.n, d AS n > ^c.n, | every combination | the one before it
          (x x) DEFINE  | (y PERMUTE(z, x)) DEFINE z AS n > ^y.n, | step x is uncertain | last step that compares
          (x x)         | (x^, x)                   | unexpected ,             | a name
          AS NOT b      | AS NOT b, ^y AS b         | y is never used          | remove
          AS NOT b      | AS NOT b, ^x AS b         | already a step x         | rename
          """)
  void pointsAtTheMistake(String good, String bad, String reason, String hint) {
    assertThat(GOOD).containsOnlyOnce(good);
    assertRefused(GOOD.replace(good, bad), reason, hint);
  }

  @Test
  void pointsAtTheEndOfATextThatStopsShort() {
    assertRefused("CREATE STREAM s (\nk TEXT^", "unexpected end of text", "',' or ')'");
  }

  @Test
  void refusesWhatIsTooLarge() {
    String nested = "(".repeat(50) + "^" + "(".repeat(100_000);
    assertRefused(GOOD.replace("WHERE b", "WHERE " + nested), "more than 50 deep", "needs none");
    String chained = "n = 1 OR ".repeat(1000) + "^b";
    assertRefused(GOOD.replace("WHERE b", "WHERE " + chained), "at most 1000 tests", "IN");
    assertRefused(GOOD.replace("x x", "x ".repeat(100) + "^x"), "at most 100 steps", "COUNT(*)");
  }

  private static void assertRefused(String marked, String reason, String hint) {
    String before = marked.substring(0, marked.indexOf('^'));
    assertThatExceptionOfType(RuleException.class)
        .isThrownBy(() -> Script.parse(marked.replace("^", "")))
        .satisfies(
            refusal -> {
              assertThat(refusal.reason()).contains(reason);
              assertThat(refusal.hint()).contains(hint);
              assertThat(refusal.line()).isEqualTo(before.split("\n", -1).length);
              assertThat(refusal.column()).isEqualTo(before.length() - before.lastIndexOf('\n'));
            });
  }
}
