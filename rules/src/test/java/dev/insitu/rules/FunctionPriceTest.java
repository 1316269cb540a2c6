package dev.insitu.rules;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.insitu.rules.probability.Cost;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No input makes a function cost far more than a site is told that it does. */
class FunctionPriceTest {
  private static final Schema SALES =
      Script.parseStream("CREATE STREAM sales (card TEXT, shop TEXT, n INT)");

  @ParameterizedTest
  @ValueSource(strings = {"Σ", "İ"})
  void lowerTakesLinearTime(String letter) {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    lower(letter);
    long beforeNanos = threads.getCurrentThreadCpuTime();
    lower(letter.repeat(letter.equals("Σ") ? 20_000 : 200_000));

    assertThat(threads.getCurrentThreadCpuTime() - beforeNanos).isLessThan(500_000_000);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"ΟΔΟΣ ΣΟΦΟΥΣ", "Σ", "ΑΣ.", "Α'Σ", "ΑΣ'Α", "ΑΣΣ", "İSTANBUL", "ČaČ 𐐀ẞ", ""})
  void lowerKeepsTheSpecialCases(String text) {
    assertThat(lower(text)).isEqualTo(text.toLowerCase(Locale.ROOT));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "LOWER(shop) = 'a'",
        "shop LIKE '%aaaaaaaab%'",
        "shop LIKE 'a%'",
        "LEFT(shop, n) = 'a'",
        "REPLACE(shop, 'a', 'bb') = 'a'",
        "TRIM(shop) = 'a'",
        "shop IN ('a', 'b')"
      })
  void aLongTextCostsMore(String test) {
    assertThat(units(test, "a".repeat(1024))).isGreaterThan(4 * units(test, "a"));
    assertThat(units("n > 0", "a".repeat(1024))).isEqualTo(units("n > 0", "a"));
  }

  @Test
  void aConstantThatWasFoldedFromManyCostsAsMuchAsThey() {
    String huge = "999999999999999989 * ".repeat(44) + "3";
    String other = "777777777777777773 * ".repeat(44) + "7";

    assertThat(units("n * ((" + huge + ") / (" + other + ")) > 1", "")).isGreaterThan(100_000);
  }

  @Test
  void aFunctionInTheKeyIsPaidForToo() {
    String key = "LEFT(LOWER(shop), 3)";

    assertThat(units(key, "n > 0", "a")).isGreaterThan(units("card", "n > 0", "a"));
    assertThat(units(key, "n > 0", "a".repeat(1024))).isGreaterThan(4 * units(key, "n > 0", "a"));
  }

  private static String lower(String text) {
    Value value = new Value.Text(text);
    return ((Value.Text) ScalarFunction.LOWER.apply(value, value)).text();
  }

  private static long units(String test, String shop) {
    return units("card", test, shop);
  }

  private static long units(String key, String test, String shop) {
    String text =
        "CREATE RULE r ON sales PARTITION BY %s WITHIN 1 MINUTE WHERE %s HAVING COUNT(*) > 1";
    List<Value> values = List.of(new Value.Text("c"), new Value.Text(shop), new Value.Int(2000));
    return Cost.of(Script.parseRule(text.formatted(key, test), List.of(SALES)))
        .units(new Event(0, "s0", values));
  }
}
