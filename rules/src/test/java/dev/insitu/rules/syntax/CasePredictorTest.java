package dev.insitu.rules.syntax;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.rules.syntax.grammar.RulesLexer;
import dev.insitu.rules.syntax.grammar.RulesParser;
import dev.insitu.testing.KnownBug;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.antlr.v4.runtime.BaseErrorListener;
import org.antlr.v4.runtime.CharStreams;
import org.antlr.v4.runtime.CommonTokenStream;
import org.antlr.v4.runtime.Parser;
import org.antlr.v4.runtime.atn.ATNConfigSet;
import org.antlr.v4.runtime.dfa.DFA;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class CasePredictorTest {
  private static final List<String> LEAVES =
      List.of("x", "1", "'a'", "NULL", "CASE", "END", "WHEN", "THEN", "ELSE", "LIST", "BETWEEN");

  private static final List<String> FORMS =
      List.of(
          "CASE WHEN # THEN # END",
          "CASE # WHEN # THEN # END",
          "CASE WHEN x THEN # WHEN # THEN x ELSE # END",
          "CASE WHEN # BETWEEN # AND x THEN # END",
          "CASE WHEN # IN LIST END THEN # END",
          "CASE WHEN - # THEN # END",
          "CASE WHEN - # WHEN (#) THEN x END",
          "# - #",
          "(#)");

  @ParameterizedTest
  @CsvSource({
    "CASE WHEN b THEN, END",
    "CASE WHEN END THEN, ELSE (1) END",
    "CASE, WHEN 1 THEN 1 END"
  })
  void aNestIsNotSearchedAtEachLevel(String opening, String closing) {
    assertThat(searches((opening + " ").repeat(20) + "x" + (" " + closing).repeat(20)))
        .isLessThanOrEqualTo(2);
  }

  @Test
  @ExpectedToFail(withExceptions = KnownBug.class)
  void norIsOneThatReadsAColumnNamedCase() {
    int searches = searches("CASE WHEN b THEN ".repeat(20) + "CASE" + " END".repeat(20));

    KnownBug.breaks(() -> assertThat(searches).isLessThanOrEqualTo(2));
  }

  @Test
  void keywordsAsNamesAreReadAsTheGrammarAloneReadsThem() {
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < 1000; i++) {
      String text =
          fill(
              "CREATE RULE r ON s PARTITION BY # WITHIN 1 DAY PATTERN (a END END) DEFINE a AS # SEVERITY END",
              random,
              3);
      RulesParser plain =
          new RulesParser(new CommonTokenStream(new RulesLexer(CharStreams.fromString(text))));

      assertThat(new BoundedParser(text).singleRule().toStringTree(plain))
          .as(text)
          .isEqualTo(plain.singleRule().toStringTree(plain));
    }
  }

  private static String fill(String form, SplittableRandom random, int depth) {
    String text = form;
    while (text.contains("#")) {
      List<String> parts = depth == 0 || random.nextInt(3) == 0 ? LEAVES : FORMS;
      text =
          text.replaceFirst("#", fill(parts.get(random.nextInt(parts.size())), random, depth - 1));
    }
    return text;
  }

  /** How often ANTLR takes its slow way, whose results it can't keep. */
  private static int searches(String test) {
    AtomicInteger searches = new AtomicInteger();
    RulesParser parser = new BoundedParser(test);
    parser.addErrorListener(
        new BaseErrorListener() {
          @Override
          public void reportAttemptingFullContext(
              Parser by, DFA dfa, int from, int to, BitSet alternatives, ATNConfigSet configs) {
            searches.incrementAndGet();
          }
        });
    parser.singleTest();
    return searches.get();
  }
}
