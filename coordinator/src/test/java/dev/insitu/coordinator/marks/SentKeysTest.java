package dev.insitu.coordinator.marks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.coordinator.log.InMemoryStore;
import dev.insitu.coordinator.log.KeyValueStore;
import dev.insitu.coordinator.log.TestLog;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.protocol.catalog.Relevance;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Command.Mark;
import dev.insitu.protocol.message.Projection;
import dev.insitu.rules.Event;
import dev.insitu.rules.Value;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SentKeysTest {
  private static final Relevance EACH = Relevance.of(TestLog.SCRIPT.rules().get(0));
  private static final Set<SiteId> LOST = Set.of(new SiteId(0, "s0"));

  /** So many that the filter of their shard must grow twice. */
  private static final List<String> KEYS =
      IntStream.iterate(0, i -> i + 1)
          .mapToObj(i -> "+" + i)
          .filter(key -> Shards.of(key) == 0)
          .limit(30_000)
          .toList();

  private final AtomicLong reads = new AtomicLong();
  private final TestLog log = new TestLog(new CountingStore());

  @Test
  void noMarkedKeyIsMissedWhileTheFilterIsReadAndGrows() {
    mark("s0", KEYS.subList(0, 5_000));
    for (int next = 5_000; next < 20_000; next++) {
      mark("s0", KEYS.subList(next, next + 1));
      assertThat(mayHave(KEYS.get(next), LOST)).isTrue();
      assertThat(mayHave(KEYS.get(next - 5_000), LOST)).isTrue();
    }
    assertThat(KEYS.subList(0, 20_000)).allMatch(key -> mayHave(key, LOST));
  }

  @Test
  void theKeysOfOtherSitesAreRuledOutWithoutARead() {
    mark("s0", KEYS.subList(0, 20_000));
    mark("s1", KEYS.subList(20_000, 30_000));
    KEYS.forEach(key -> mayHave(key, LOST));
    reads.set(0);

    assertThat(KEYS.subList(20_000, 30_000))
        .filteredOn(key -> mayHave(key, LOST))
        .hasSizeLessThan(300);
    assertThat(reads).hasValue(0);
    assertThat(KEYS)
        .allMatch(key -> mayHave(key, Set.of(new SiteId(1, "s1"), new SiteId(0, "s0"))));
  }

  @Test
  void amongManyUnheardSitesOnlyThoseOfTheKeyAreRead() {
    Set<SiteId> many =
        IntStream.range(0, 200)
            .mapToObj(seat -> new SiteId(seat, "s" + seat))
            .collect(Collectors.toSet());
    many.forEach(site -> mark(site.name(), KEYS.subList(site.seat(), site.seat() + 3)));
    KEYS.forEach(key -> mayHave(key, many));

    assertThat(log.state.sentKeys().sitesOf(KEYS.get(7), many))
        .contains("s5", "s6", "s7")
        .hasSizeLessThan(10);
  }

  @Test
  void aKnownEventCountsWithoutItsMark() {
    know(KEYS.get(0));
    KEYS.forEach(key -> mayHave(key, LOST));
    know(KEYS.get(1));

    assertThat(KEYS).filteredOn(key -> mayHave(key, LOST)).isEqualTo(KEYS.subList(0, 2));
  }

  private boolean mayHave(String key, Set<SiteId> sites) {
    return log.state.sentKeys().mayHave(key, sites);
  }

  private void mark(String site, List<String> keys) {
    log.apply(
        new Command.Sent(0, keys.stream().map(key -> new Mark(EACH, key, site, 7, 7)).toList()));
  }

  private void know(String key) {
    List<Value> values = List.of(new Value.Text(key));
    log.apply(new Command.Known(0, key, new Event(7, "s0", values), Projection.of(values)));
  }

  private final class CountingStore implements KeyValueStore {
    private final KeyValueStore rows = new InMemoryStore();

    @Override
    public byte[] get(Table table, byte[] key) {
      reads.incrementAndGet();
      return rows.get(table, key);
    }

    @Override
    public void scan(Table table, byte[] from, byte[] until, BiPredicate<byte[], byte[]> visitor) {
      reads.incrementAndGet();
      rows.scan(table, from, until, visitor);
    }

    @Override
    public void write(Batch batch) {
      rows.write(batch);
    }
  }
}
