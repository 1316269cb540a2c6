package dev.insitu.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.codec.link.LinkContext;
import dev.insitu.protocol.codec.link.LinkDecoder;
import dev.insitu.protocol.codec.link.LinkEncoder;
import dev.insitu.protocol.codec.link.RecordObserver;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A site saves 5,000 events a second, pushes some at once, and as many later when it is pulled. */
class DenseMilestonesTest {
  private static final int BEAT_MS = 500;
  private static final int BEATS = 1_600;
  private static final int PUSHES = 20;

  /** With several senders the numbers do not follow the times, and little can be gained. */
  @ParameterizedTest
  @CsvSource({"1, 0, 1.0", "300, 0, -0.2", "15000, 0, -0.2", "1, 0.002, 5"})
  void anEventsNumberTakesFewerBits(int spreadMs, double shareAhead, double leastGain) {
    List<Message> reports = reports(spreadMs, shareAhead);

    double before = bitsPerPush(FeatureLevel.V16.linkFormat(), reports);

    assertThat(before - bitsPerPush(LinkEncoder.VERSION, reports)).isGreaterThan(leastGain);
  }

  private static List<Message> reports(int spreadMs, double shareAhead) {
    SplittableRandom random = new SplittableRandom(31);
    List<Statement> unsent = new ArrayList<>();
    List<Message> reports = new ArrayList<>();
    long seq = 0;
    double savedMs = 0;
    for (long beat = 1; beat <= BEATS; beat++) {
      List<Statement> pushes = new ArrayList<>();
      for (; savedMs < beat * BEAT_MS; savedMs += random.nextExponential() / 5, seq++) {
        if (random.nextInt(2_500) < 2 * PUSHES) {
          long aheadMs = random.nextDouble() < shareAhead ? 30_000 : 0;
          long timeMs = (long) savedMs - random.nextInt(spreadMs) + aheadMs;
          String key = "" + random.nextInt(1_000_000);
          (random.nextBoolean() ? pushes : unsent)
              .add(new Statement.Push(0, key, timeMs, beat, seq, List.of()));
        }
      }
      for (int i = 0; i < PUSHES && beat > BEATS / 4; i++) {
        pushes.add(unsent.get(unsent.size() - 1 - random.nextInt(PUSHES * BEATS / 5)));
      }
      reports.add(
          new Message.Reports(Shards.ALL, false, beat, beat + 1, beat, 0, 1, false, pushes));
    }
    return reports;
  }

  private static double bitsPerPush(int format, List<Message> reports) {
    LinkEncoder encoder = new LinkEncoder(format, BEAT_MS, new LinkContext(), RecordObserver.NONE);
    LinkDecoder decoder = new LinkDecoder(format, BEAT_MS, new LinkContext());
    double bits = 0;
    int pushes = 0;
    for (Message message : reports) {
      byte[] bytes = encoder.encode(message);
      assertThat(((Message.Reports) decoder.decode(bytes)).statements())
          .containsExactlyInAnyOrderElementsOf(((Message.Reports) message).statements());
      bits += Byte.SIZE * bytes.length;
      pushes += encoder.lastRecords();
    }
    return bits / pushes;
  }
}
