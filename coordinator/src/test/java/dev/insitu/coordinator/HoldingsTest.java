package dev.insitu.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.Statement;
import dev.insitu.protocol.Time;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.Test;

/** Holds the estimate against the heap that is really in use. */
class HoldingsTest {
  private static final int COUNT = 200_000;
  private static final Script SCRIPT =
      Script.parse(
          """
          CREATE STREAM calls (caller TEXT, callee TEXT, duration INT,
            premium UNCERTAIN BOOLEAN, abroad UNCERTAIN BOOLEAN);
          CREATE RULE busy ON calls PARTITION BY caller WITHIN 10 MINUTES
          WHERE premium HAVING SUM(duration) > 2400 WITH PROBABILITY >= 0.8;""");

  private final List<SiteView> sites =
      List.of(new SiteView(0, "s0", true), new SiteView(1, "s1", true));
  private final Board board = Boards.forFirstRule(SCRIPT, sites);

  @Test
  void aKeyWithOneClaim() {
    assertThat(measure("one claim", 1.3, i -> take(0, claim(i)))).isLessThan(100);
  }

  /** Each site is charged for the key, though they share it. */
  @Test
  void aKeyWithTwoClaims() {
    assertThat(measure("two claims", 2.5, i -> List.of(0, 1).forEach(site -> take(site, claim(i)))))
        .isLessThan(100);
  }

  @Test
  void anExhibitWhoseKeyIsSeenOnce() {
    measure("a lone exhibit", 1.3, i -> take(0, push(i, 0, true)));
  }

  @Test
  void anEventOfAWatchedKey() {
    measure("a watched event", 1.3, i -> take(i % 2, push(i / 100, i, false)));
  }

  @Test
  void allThatIsCountedInIsCountedOut() {
    for (int i = 0; i < 100; i++) {
      take(i % 2, push(i % 7, i * 37 % 100, i % 3 == 0));
      take(i % 2, claim(i % 11));
      take(i % 2, new Statement.Limit(0, phone(i % 11), 0, 60_000, 0));
    }
    board.forget(sites.get(0));
    assertThat(board.heldBytes(sites.get(0))).isZero();
    assertThat(board.heldBytes(sites.get(1))).isPositive();

    for (int turn = 0; turn < 100; turn++) {
      board.sweep(60_000, 2 * Time.KEPT_MS);
    }
    assertThat(board.keys()).isZero();
    assertThat(sites).allMatch(site -> board.heldBytes(site) == 0);
  }

  /** The bytes of heap that each of many steps leaves behind. */
  private long measure(String name, double mostExcess, IntConsumer step) {
    long before = heapBytes();
    for (int i = 0; i < COUNT; i++) {
      step.accept(i);
    }
    long real = (heapBytes() - before) / COUNT;
    long estimate = sites.stream().mapToLong(board::heldBytes).sum() / COUNT;
    System.out.printf("%s: %d bytes, estimated at %d%n", name, real, estimate);
    assertThat((double) estimate / real).isBetween(0.8, mostExcess);
    return real;
  }

  private void take(int site, Statement statement) {
    board.take(sites.get(site), statement);
    for (Case due; (due = board.nextDue()) != null; ) {
      board.close(due);
    }
  }

  private static Statement claim(int phone) {
    return new Statement.Claim(0, phone(phone), 0, 20);
  }

  private static Statement push(int phone, long timeMs, boolean exhibit) {
    return new Statement.Push(
        0,
        phone(phone),
        timeMs,
        0,
        exhibit ? phone : Statement.Push.NO_SEQ,
        List.of(
            Value.ABSENT,
            exhibit ? new Value.Text(phone(phone + 1)) : Value.ABSENT,
            new Value.Int(600),
            new Value.Chance(0.9),
            exhibit ? new Value.Chance(0.1) : Value.ABSENT));
  }

  private static String phone(int number) {
    return "+" + (38_640_000_000L + number);
  }

  private static long heapBytes() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
