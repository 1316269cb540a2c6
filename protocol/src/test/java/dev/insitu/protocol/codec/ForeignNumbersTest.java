package dev.insitu.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.codec.link.LinkContext;
import dev.insitu.protocol.codec.link.LinkDecoder;
import dev.insitu.protocol.codec.link.LinkEncoder;
import dev.insitu.protocol.codec.link.RecordObserver;
import dev.insitu.protocol.message.Message.Reports;
import dev.insitu.protocol.message.Statement;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A site's link on which a fifth of the keys are numbers from far-off ranges. */
class ForeignNumbersTest {
  private static final long[] COUNTRIES = {4_900, 3_870, 4_300, 910, 100, 2_340};
  private static final int KEYS = 4_000;

  @ParameterizedTest
  @CsvSource({"200000, 1", "30000000, 1", "400000000, 16"})
  void theyDoNotMakeTheLinkForgetItsOwnRanges(long phones, int keysABeat) {
    double before = bitsEach(FeatureLevel.V14, phones, keysABeat);

    assertThat(bitsEach(FeatureLevel.V15, phones, keysABeat)).isLessThan(before - 2.5);
  }

  private static double bitsEach(FeatureLevel level, long phones, int keysABeat) {
    LinkEncoder encoder =
        new LinkEncoder(level.linkFormat(), 500, new LinkContext(), RecordObserver.NONE);
    LinkDecoder decoder = new LinkDecoder(level.linkFormat(), 500, new LinkContext());
    SplittableRandom random = new SplittableRandom(1);
    long bytes = 0;
    for (long beat = 0; beat < KEYS / keysABeat; beat++) {
      List<Statement> said =
          Stream.generate(() -> "+" + number(phones, random))
              .limit(keysABeat)
              .<Statement>map(key -> new Statement.Claim(0, key, Statement.ALL_RULES, 0, 37))
              .toList();
      byte[] coded =
          encoder.encode(new Reports(Shards.ALL, false, beat, beat + 1, 1, 0, 1, false, said));
      bytes += coded.length;

      assertThat(((Reports) decoder.decode(coded)).statements())
          .containsExactlyInAnyOrderElementsOf(said);
    }
    return 8.0 * bytes / KEYS;
  }

  private static long number(long phones, SplittableRandom random) {
    return random.nextInt(5) > 0
        ? 385_900_000_000L + random.nextLong(phones)
        : COUNTRIES[random.nextInt(COUNTRIES.length)] * 1_000_000_000
            + random.nextLong(10_000_000_000L);
  }
}
