package dev.insitu.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UniqueTest {
  private static final String COLUMNS =
      "CREATE STREAM s (id TEXT, unique INT DEFAULT 0, cell INT NULL, kind UNCERTAIN TEXT)";

  private static Schema stream(String clause) {
    return Script.parseStream(COLUMNS + clause);
  }

  @Test
  void itSurvivesTheStoredTextAndARulesHiddenColumns() {
    Schema stream =
        Script.parse(
                COLUMNS
                    + " unique (unique, id); CREATE LIST hot;"
                    + "CREATE RULE r ON s PARTITION BY id WITHIN 1 MINUTE WHERE id IN LIST hot HAVING COUNT(*) > 1")
            .catalogStreams()
            .get(0);

    assertThat(Script.parseStoredStream(stream.storedText())).isEqualTo(stream);
    assertThat(stream.declared().unique()).containsExactly("unique", "id");
    assertThat(stream.text()).isEqualTo(COLUMNS + " UNIQUE (unique, id);");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          time   | declares no column time
          cell   | cell can't identify
          kind   | kind can't identify
          id, id | names id twice
          """)
  void itNamesCertainColumnsThatCantBeMissing(String names, String complaint) {
    assertThatThrownBy(() -> stream(" UNIQUE (" + names + ")"))
        .isInstanceOf(RuleException.class)
        .hasMessageContaining(complaint);
  }

  @Test
  void aStreamMayGainItAndThenKeepsIt() {
    Schema both = stream(" UNIQUE (id, unique)");

    assertThat(SchemaEvolution.refusal(stream(""), both)).isEmpty();
    assertThat(SchemaEvolution.widen(stream(""), both)).isEqualTo(both);
    assertThat(SchemaEvolution.refusal(both, stream(" UNIQUE (unique, id)"))).isEmpty();
    assertThat(SchemaEvolution.refusal(both, stream(""))).isPresent();
    assertThat(SchemaEvolution.refusal(both, stream(" UNIQUE (id)"))).isPresent();
    assertThat(SchemaEvolution.widen(both, stream(" UNIQUE (id)"))).isEqualTo(both);
  }

  /** After a restore, two histories of one stream are merged whether or not they fit. */
  @Test
  void aMergeNeverMakesItNameAColumnThatMayBeMissing() {
    Schema merged =
        SchemaEvolution.widen(stream(""), Script.parseStream("CREATE STREAM s (n INT) UNIQUE (n)"));

    assertThat(Script.parseStream(merged.text()).unique()).isEmpty();
  }
}
