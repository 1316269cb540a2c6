package dev.insitu.rules;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import dev.insitu.rules.probability.Cost;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A short text must not compile to something huge. Allocated bytes stand for time and memory. */
class CompilingTest {
  private static final Schema CALLS =
      Script.parseStream("CREATE STREAM calls (caller TEXT, cell INT, duration INT)");
  private static final String BOUNDS = repeat(100, " OR ", i -> "MAX(duration) > " + i);

  @Test
  void aListIsNotCopiedForEachBound() {
    String list = repeat(11_500, ",", Integer::toString);

    assertThat(bytesToCompile("WHERE cell IN (" + list + ") HAVING " + BOUNDS))
        .isLessThan(100 << 20);
  }

  @Test
  void aPatternIsNotCompiledAgainForEachStep() {
    String steps = repeat(100, " ", i -> "s" + i);
    String definitions = repeat(100, ", ", i -> "s" + i + " AS cell = " + i);

    Rule rule = rule("PATTERN (" + steps + ") DEFINE " + definitions);

    assertThat(bytesFor(() -> Filter.of(rule))).isLessThan(30 << 20);
  }

  @Test
  void manyTestsUnderManyBoundsAreRefused() {
    String tests = repeat(900, " OR ", i -> "cell = " + i);

    assertThatThrownBy(() -> rule("WHERE " + tests + " HAVING " + BOUNDS))
        .isInstanceOfSatisfying(RuleException.class, it -> assertThat(it.isTooCostly()).isTrue())
        .hasMessageContaining("compiles to 91,100 tests");
  }

  @Test
  void aRuleOverManyUncertainColumnsIsQuickToCompileOrIsRefused() {
    String columns = repeat(980, ", ", i -> "b" + i + " UNCERTAIN BOOLEAN");
    List<Schema> wide = List.of(Script.parseStream("CREATE STREAM w (n INT, " + columns + ")"));
    IntFunction<Rule> withBounds =
        count ->
            Script.parseRule(
                "CREATE RULE r ON w WITHIN 1 MINUTE WHERE %s HAVING %s WITH PROBABILITY >= 0.8"
                    .formatted(
                        repeat(980, " AND ", i -> "b" + i),
                        repeat(count, " OR ", i -> "MAX(n) > " + i)),
                wide);

    assertThat(bytesFor(() -> Filter.of(withBounds.apply(5)))).isLessThan(100 << 20);
    assertThatThrownBy(() -> withBounds.apply(9)).hasMessageContaining("compiles to 8,919 tests");
  }

  private static long bytesToCompile(String body) {
    return bytesFor(
        () -> {
          Rule rule = rule(body);
          return List.of(Evaluator.of(rule), Filter.of(rule), Cost.of(rule));
        });
  }

  private static long bytesFor(Supplier<?> work) {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    assertThat(work.get()).isNotNull();
    return threads.getCurrentThreadAllocatedBytes() - before;
  }

  private static Rule rule(String body) {
    return Script.parseRule(
        "CREATE RULE r ON calls PARTITION BY caller WITHIN 1 MINUTE " + body, List.of(CALLS));
  }

  private static String repeat(int count, String separator, IntFunction<String> part) {
    return IntStream.range(0, count).mapToObj(part).collect(joining(separator));
  }
}
