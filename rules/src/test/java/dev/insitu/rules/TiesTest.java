package dev.insitu.rules;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An event is written as its kind and its time. */
class TiesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          PATTERN (a b c)          | a1 b1 c2       | 1
          PATTERN (a b c)          | a1 c1 b2       | 0
          PATTERN (a b c)          | a1 a1 b2 c3    | 0
          PATTERN (a b c)          | b1 b1 a1 a1 c2 b2 | 2
          PATTERN (a a b c)        | a1 a1          | 1
          PATTERN (PERMUTE(a, c) b) | a1 c1         | 1
          PATTERN (a NOT b c)      | a1 b1          | 1
          STRICT PATTERN (a b c)   | a1 x1          | 1
          STRICT PATTERN (a b c)   | x1 x1          | 0
          """)
  void anInstantIsTiedIfItsOrderWouldMatter(String pattern, String events, long instants) {
    Ties.Watch watch = Ties.of(rule(pattern)).orElseThrow().watch();

    assertThat(events(events).stream().filter(watch::isTiedBy).count()).isEqualTo(instants);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          PATTERN (a NOT b c)    | a1 b1 c2     | a,NOT b (same time),c
          PATTERN (a NOT b c)    | a1 b2 b2 c2  | a,NOT b (same time),c
          PATTERN (a NOT b c)    | b0 a1 c2 b3  | a,c
          PATTERN (a c NOT b)    | a1 b1 c2     | a,c
          PATTERN (a c NOT b)    | a1 b2 c2     | a,NOT b (same time),c
          STRICT PATTERN (a b c) | a1 b2 x2 c3  | a,b,STRICT (same time),c
          """)
  void anAlertShowsTheEventThatOnlyATieKeptFromUndoingIt(
      String pattern, String events, String shown) {
    List<Judge.Role> roles =
        Judge.of(rule(pattern)).shown(events(events), WorkBudget.of(1_000_000));

    assertThat(roles.stream().map(Judge.Role::step).collect(joining(","))).isEqualTo(shown);
  }

  private static Rule rule(String pattern) {
    String script =
        """
        CREATE STREAM s (kind TEXT);
        CREATE RULE r ON s WITHIN 1 MINUTE %s
        DEFINE a AS kind = 'a', b AS kind = 'b', c AS kind = 'c' SETTLE 1 SECOND
        """;
    return Script.parse(script.formatted(pattern)).rules().get(0);
  }

  private static List<Event> events(String written) {
    return Stream.of(written.split(" "))
        .map(
            it ->
                new Event(
                    Long.parseLong(it.substring(1)),
                    "s0",
                    List.of(new Value.Text(it.substring(0, 1)))))
        .toList();
  }
}
