package dev.insitu.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JoinTest {
  private static final List<Schema> STREAMS =
      Script.parse("CREATE STREAM s (k TEXT, n INT, a INT); CREATE STREAM t (n TEXT, k TEXT)")
          .streams();
  private static final String RULE =
      "CREATE RULE r ON s, t PARTITION BY k WITHIN 1 HOUR PATTERN (x y) DEFINE x ON s AS a > 1, y ON t AS n = 'b'";

  /** A ^ marks the place of the mistake. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          s, t         | s, ^s                    | already reads s
          BY k         | BY ^a                    | stream t has no column a
          BY k         | BY ^n                    | the same name and type
          y ON t       | ^y                       | does not name its stream
          y ON t       | y ON ^u                  | does not read a stream u
          n = 'b'      | ^a = 1                   | stream t has no column a
          x ON.*       | y ON t AS n = ^x.n       | step x is not defined
          t PARTITION.* | t WITHIN 1 HOUR HAVING ^COUNT(*) > 1 | does not name its stream
          """)
  void pointsAtTheMistake(String old, String marked, String message) {
    String text = RULE.replaceFirst(old, marked);

    assertThatThrownBy(() -> Script.parseRule(text.replace("^", ""), STREAMS))
        .isInstanceOf(RuleException.class)
        .hasMessageStartingWith("line 1, column " + (text.indexOf('^') + 1) + ":")
        .hasMessageContaining(message);
  }

  @Test
  void noPositionMovesWhenAStreamGainsColumns() {
    Rule before = Script.parseRule(RULE, STREAMS);
    Schema.Column added = new Schema.Column("added", Schema.Type.INT, Value.ABSENT);
    List<Schema> wider = STREAMS.stream().map(stream -> stream.with(added)).toList();

    assertThat(before.onWider(wider)).contains(Script.parseRule(RULE, wider));
  }
}
