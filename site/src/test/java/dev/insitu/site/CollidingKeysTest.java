package dev.insitu.site;

import static dev.insitu.site.SiteTest.call;
import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.message.Projection;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.Event;
import dev.insitu.rules.Value;
import dev.insitu.site.SiteTest.Harness;
import dev.insitu.site.admission.AdmissionControl;
import dev.insitu.site.admission.Load;
import dev.insitu.site.lane.FloodLimits;
import dev.insitu.site.lane.KeyHistory;
import dev.insitu.site.store.HeapPages;
import dev.insitu.site.store.Pages;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Whoever dials chooses the keys and values, and may choose them to collide. */
class CollidingKeysTest {
  private static final int BLOCKS = 12;

  /** "Aa" and "BB" have the same {@link String#hashCode}, and so have all rows of them. */
  private static final List<String> KEYS =
      IntStream.range(1 << BLOCKS, 2 << BLOCKS)
          .mapToObj(bits -> Integer.toBinaryString(bits).replace("0", "Aa").replace("1", "BB"))
          .toList();

  @Test
  void keysWithOneHashCodeDoNotHaveEachOthersEventsRead() {
    CountingPages pages = new CountingPages();
    Harness harness = new Harness(FloodLimits.USUAL, pages);
    harness.pass(1_000);
    harness.append(
        harness.entry(
            null, KEYS.stream().map(key -> call(harness.nowMs, key, 0.3)).toArray(Event[]::new)));
    harness.pass(1_000);

    assertThat(harness.said).hasSizeGreaterThanOrEqualTo(KEYS.size());
    assertThat(pages.reads).isLessThan(100L * KEYS.size());
  }

  @Test
  void valuesAndPushesThatWouldCollideAreSpread() {
    List<Long> numbers = LongStream.range(0, KEYS.size()).map(i -> i << 32 | i).boxed().toList();

    assertSpread(KEYS, Value.Text::new);
    assertSpread(numbers, Value.Int::new);
    assertSpread(numbers, bits -> new Value.Chance(Double.longBitsToDouble(bits)));
    assertSpread(KEYS, key -> new Statement.Push(0, key, 1, 1, 1, List.of()));
  }

  @Test
  void sourcesWithOneHashCodeAreChargedApart() {
    AdmissionControl admission = new Harness().site.admission();
    admission.admit("Aa", new Load(1, 0));
    admission.admit("BB", new Load(1, 0));

    assertThat(admission.takeCharges().stream().map(charge -> charge.source()).distinct())
        .hasSize(2);
  }

  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void eventNumbersThatWereChosenToCrowdATableAreNotedAsFastAsOthers() {
    KeyHistory history = new KeyHistory("k", 0);
    KeyHistory.Sent how = new KeyHistory.Sent(Projection.of(List.of()), false);

    LongStream.iterate(0, seq -> seq + 1)
        .filter(seq -> (HashCommon.mix(seq) & (1 << 20) - 1) < 1 << 16)
        .limit(700_000)
        .forEach(seq -> history.markSent(seq, 0, how));

    assertThat(history.sentCount()).isEqualTo(700_000);
  }

  private static <T> void assertSpread(List<T> chosen, Function<T, Object> wrap) {
    assertThat(chosen.stream().map(wrap).mapToInt(Object::hashCode).distinct().count())
        .isGreaterThan(chosen.size() - 10L);
  }

  private static final class CountingPages implements Pages {
    private final HeapPages pages = new HeapPages();
    long reads;

    @Override
    public void add(byte[] page) {
      pages.add(page);
    }

    @Override
    public void read(long page, int offset, byte[] target, int targetOffset, int length) {
      reads++;
      pages.read(page, offset, target, targetOffset, length);
    }

    @Override
    public void discardBefore(long page) {
      pages.discardBefore(page);
    }

    @Override
    public long heldBytes() {
      return pages.heldBytes();
    }
  }
}
