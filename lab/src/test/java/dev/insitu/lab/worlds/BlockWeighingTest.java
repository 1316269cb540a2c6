package dev.insitu.lab.worlds;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.insitu.protocol.codec.Numeral;
import dev.insitu.rules.Evaluator;
import dev.insitu.rules.Event;
import dev.insitu.rules.Filter;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Schema;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.BatchCodec;
import dev.insitu.site.store.EventStore;
import dev.insitu.site.store.HeapPages;
import dev.insitu.site.store.PagedLog;
import dev.insitu.site.store.SavedBlock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** What a site finds for packed rows, a column at a time, is what holds for each event alone. */
class BlockWeighingTest {
  @Property(tries = 3000, shrinking = ShrinkingMode.OFF)
  void aBlockHasTheKeysTheRelevanceAndTheWeightsOfItsEvents(@ForAll long seed) {
    Trial trial = Trial.of(seed, 100);
    Rule rule = trial.rule();
    // As a plain stream, so that joined and hidden columns are packed too.
    Schema rows =
        new Schema(
            "rows",
            IntStream.range(0, rule.stream().columns().size())
                .mapToObj(column -> new Schema.Column("c" + column, Schema.Type.TEXT))
                .toList());
    List<Event> events =
        trial.events().stream()
            .map(event -> new Event(event.time(), "s1", event.values()))
            .toList();
    EventStore store = new EventStore("s1", new PagedLog(new HeapPages()), 0, 0, Map.of());
    for (int from = 0, until; from < events.size(); from = until) {
      until = trial.random().nextInt(from, events.size()) + 1;
      store.add(BatchCodec.encode(new Batch(rows, null, 0, events.subList(from, until))), 0);
    }
    BitSet read = Evaluator.of(rule).columns();
    read.or(rule.key().columns());

    List<Long> seen = new ArrayList<>();
    store.scanBlocks(
        rows,
        read,
        0,
        events.size(),
        block -> {
          check(rule, block, trial.random().nextLong(), events.subList(seen.size(), events.size()));
          IntStream.range(0, block.size()).forEach(row -> seen.add(block.seq(row)));
          return true;
        });

    assertThat(seen).isEqualTo(LongStream.range(0, events.size()).boxed().toList());
  }

  private static void check(Rule rule, SavedBlock block, long chosen, List<Event> events) {
    Evaluator evaluator = Evaluator.of(rule);
    long asked = 0;
    long relevant = 0;
    for (int row = 0; row < block.size(); row++) {
      Event event = events.get(row);
      long code = rule.keyColumn() < 0 ? Numeral.NO_CODE : block.code(row, rule.keyColumn());
      if (code != Numeral.NO_CODE) {
        assertThat(code).isEqualTo(Numeral.codeOf(rule.keyOf(event)));
        assertThat(Numeral.ofCode(code).text()).isEqualTo(rule.keyOf(event));
      }
      asked |= rule.hasKey(event) ? chosen & (1L << row) : 0;
      relevant |= evaluator.isRelevant(event) ? chosen & (1L << row) : 0;
    }
    assertThat(evaluator.relevant(block, asked)).as(rule.text()).isEqualTo(relevant);

    for (Filter filter : Filter.of(rule)) {
      double[] weights = new double[block.size()];
      Arrays.fill(weights, -1);
      filter.weigh(block, relevant, weights);
      for (int row = 0; row < weights.length; row++) {
        double alone = (relevant >>> row & 1) == 0 ? -1 : filter.weight(events.get(row));
        assertThat(weights[row])
            .as(rule.text())
            .isCloseTo(alone, within(Math.abs(alone) * 1e-13 + 1e-300));
      }
    }
  }
}
