package dev.insitu.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.rules.Event;
import dev.insitu.rules.Expressions;
import dev.insitu.rules.Value;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class RowLayoutTest {
  private static final int KINDS = 10;

  @Property(tries = 500)
  void anyRangeOfRowsReadsBackExactly(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int[] kinds = random.ints(random.nextInt(6), 0, KINDS + 2).toArray();
    List<Event> events =
        Stream.generate(() -> event(random, kinds)).limit(random.nextInt(40)).toList();
    ByteWriter out = new ByteWriter();
    RowLayout.write(out, events);

    ByteReader in = new ByteReader(out.toByteArray());
    RowLayout layout = new RowLayout().load(in);
    byte[] body = in.readBytes();
    int from = random.nextInt(events.size() + 1);
    int until = random.nextInt(from, events.size() + 1);

    PackedEvents table = new PackedEvents("s0", kinds.length, 0);
    layout.unpack(
        (offset, target, length) -> System.arraycopy(body, offset, target, 0, length),
        from,
        until,
        BitSet.valueOf(new long[] {-1}),
        table);

    assertThat(table).containsExactlyElementsOf(events.subList(from, until));
  }

  @Property(tries = 200, seed = "1")
  void aTableKeepsNoObjectForAnyValue(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Value value = value(random, random.nextInt(KINDS - 1));

    PackedEvents table = PackedEvents.of(List.of(new Event(0, "s0", List.of(value))));

    assertThat(table.value(0, 0)).isEqualTo(value).isNotSameAs(value);
  }

  @Example
  void onlyChoicesAndLongTextsMakeARowCostly() {
    PackedEvents table =
        PackedEvents.of(
            Stream.of(
                    Value.ABSENT,
                    new Value.Chance(1e-30),
                    new Value.Text("é".repeat(Expressions.PRICED_CHARACTERS - 1)),
                    new Value.Text("x".repeat(Expressions.PRICED_CHARACTERS)),
                    new Value.Choice(List.of(new Value.Outcome(new Value.Text("a"), 1))))
                .map(value -> new Event(0, "s0", List.of(new Value.Int(1), value)))
                .toList());

    assertThat(IntStream.range(0, table.size()).mapToObj(table::isOrdinary))
        .containsExactly(true, true, true, false, false);
  }

  /** A column whose kind is out of range mixes all kinds. */
  private static Event event(SplittableRandom random, int[] kinds) {
    return new Event(
        random.nextLong(-1_000, 1_000),
        "s0",
        IntStream.of(kinds)
            .mapToObj(kind -> value(random, kind < KINDS ? kind : random.nextInt(KINDS)))
            .toList());
  }

  private static Value value(SplittableRandom random, int kind) {
    return switch (kind) {
      case 0 -> new Value.Int(random.nextLong());
      case 1 -> new Value.Int(random.nextBoolean() ? Long.MIN_VALUE : Long.MAX_VALUE);
      case 2 -> new Value.Int(60L * random.nextInt(-5, 100));
      case 3 -> new Value.Chance(random.nextInt(10_001) / 10_000.0);
      case 4 -> new Value.Chance(random.nextBoolean() ? random.nextDouble() : -0.0);
      case 5 -> new Value.Text("+385" + random.nextInt(1_000_000));
      case 6 -> new Value.Text("00" + (random.nextLong() >>> random.nextInt(1, 64)));
      case 7 -> new Value.Text("naïve".repeat(random.nextInt(3)));
      case 8 ->
          new Value.Choice(
              IntStream.of(0, 5, 7)
                  .mapToObj(
                      of ->
                          new Value.Outcome(
                              value(random, of), random.nextBoolean() ? 1 : random.nextDouble()))
                  .toList());
      default -> Value.ABSENT;
    };
  }
}
