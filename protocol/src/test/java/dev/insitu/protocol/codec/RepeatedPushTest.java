package dev.insitu.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.codec.link.LinkDecoder;
import dev.insitu.protocol.codec.link.LinkEncoder;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Statement;
import dev.insitu.protocol.message.Statement.Push;
import dev.insitu.rules.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class RepeatedPushTest {
  private static final int BEAT_MS = 500;

  /** Few times and values, so that many pushes look alike without being the same event. */
  @Property(tries = 200)
  void pushesSurviveHoweverAlikeTheyAre(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    LinkEncoder encoder = new LinkEncoder(BEAT_MS);
    LinkDecoder decoder = new LinkDecoder(BEAT_MS);
    List<Value> pool =
        List.of(
            Value.ABSENT, Value.ABSENT, new Value.Text("1"), new Value.Int(2), new Value.Chance(1));
    for (int i = 0, beat = 0; i < 20; i++, beat += random.nextInt(2)) {
      List<Statement> pushes = new ArrayList<>();
      for (int count = random.nextInt(30); count > 0; count--) {
        long seq = random.nextInt(3) - 1;
        pushes.add(
            new Push(
                    random.nextInt(3),
                    Integer.toString(random.nextInt(4)),
                    random.nextInt(3),
                    random.nextInt(2),
                    seq,
                    random.ints(random.nextInt(2, 4), 0, pool.size()).mapToObj(pool::get).toList())
                .withExhibit(seq != Push.NO_SEQ && random.nextBoolean()));
      }
      Message.Reports received =
          (Message.Reports) decoder.decode(encoder.encode(reports(beat, pushes)));
      assertThat(received.statements()).containsExactlyInAnyOrderElementsOf(pushes);
    }
  }

  @Test
  void anEventOfTwoLanesIsOneRecordEvenIfItsReportIsSplit() {
    SplittableRandom random = new SplittableRandom(1);
    List<Statement> byCaller = new ArrayList<>();
    List<Statement> byCallee = new ArrayList<>();
    for (int timeMs : IntStream.range(0, 2_500).map(i -> i / 5).toArray()) {
      String callee = "+385" + random.nextInt(100_000_000);
      Value score = new Value.Chance(random.nextInt(10_000) / 10_000.0);
      String caller = "+386" + random.nextInt(100_000_000);
      byCaller.add(
          new Push(
              0,
              caller,
              timeMs,
              1,
              Push.NO_SEQ,
              List.of(Value.ABSENT, new Value.Text(callee), score)));
      byCallee.add(
          new Push(
              1,
              callee,
              timeMs,
              1,
              Push.NO_SEQ,
              List.of(new Value.Text(caller), Value.ABSENT, score)));
    }
    LinkEncoder encoder = new LinkEncoder(BEAT_MS);
    int firstBytes = encoder.encode(reports(0, byCaller)).length;

    assertThat(encoder.encode(reports(1, byCallee)).length).isLessThan(firstBytes / 100);
    assertThat(encoder.lastRecords()).isZero();
  }

  private static Message reports(long closedBeat, List<Statement> statements) {
    return new Message.Reports(Shards.ALL, false, 7, 8, closedBeat, 0, 1, false, statements);
  }
}
