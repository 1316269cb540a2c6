package dev.insitu.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class ClaimRunsTest {
  private static final int BEAT_MS = 500;
  private static final int WITHOUT_RUNS = FeatureLevel.V16.linkFormat();

  @Property(tries = 100)
  void statementsArriveJustAsTheyDoWithoutRuns(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Link plain = new Link(WITHOUT_RUNS);
    Link withRuns = new Link(LinkEncoder.VERSION);
    for (int beat = 0; beat < 5; beat++) {
      Message message = reports(Samples.many(random.nextInt(600), () -> statement(random)));

      assertThat(withRuns.carry(message)).isEqualTo(plain.carry(message));
      assertThat(withRuns.encoder.lastRecords()).isEqualTo(plain.encoder.lastRecords());
      assertThat(withRuns.itemized).containsExactlyInAnyOrderElementsOf(plain.itemized);
    }
  }

  @Test
  void aRunIsMeteredAtOnce() {
    List<Integer> lengths = new ArrayList<>();
    RecordObserver observer =
        new RecordObserver() {
          @Override
          public void encoded(Object record, int lane, int rule, double bytes) {
            lengths.add(1);
          }

          @Override
          public void encodedAlike(List<?> records, int lane, int rule, double bytes) {
            lengths.add(records.size());
          }
        };

    new LinkEncoder(BEAT_MS, new LinkContext(), observer).encode(claims(100));

    assertThat(lengths).containsExactly(100);
  }

  @Test
  void runsCountTowardTheLargestBatch() {
    Message largest = claims(LinkDecoder.MAX_BATCH);

    assertThat(new Link(LinkEncoder.VERSION).carry(largest)).isEqualTo(largest);
    assertThatThrownBy(() -> new LinkEncoder(BEAT_MS).encode(claims(LinkDecoder.MAX_BATCH + 1)))
        .isInstanceOf(WireException.class);
  }

  @Property(tries = 300)
  void aGarbledRunIsRefusedOrGivesOtherStatements(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Message message = reports(Samples.many(300, () -> statement(random)));
    byte[] bytes = new LinkEncoder(BEAT_MS).encode(message);
    Message intact = new LinkDecoder(BEAT_MS).decode(bytes);
    bytes[random.nextInt(bytes.length / 2)] ^= (byte) (1 << random.nextInt(Byte.SIZE));

    Object outcome;
    try {
      outcome = new LinkDecoder(BEAT_MS).decode(bytes);
    } catch (WireException refused) {
      outcome = refused;
    }
    assertThat(outcome).isNotEqualTo(intact);
  }

  /** Most are first claims, and some keys come twice or are equal as numbers. */
  private static Statement statement(SplittableRandom random) {
    int lane = random.nextInt(2);
    String key =
        switch (random.nextInt(8)) {
          case 0 -> "+49" + random.nextLong(100_000_000_000L);
          case 1 -> List.of("", "+", "0", "+00").get(random.nextInt(4)) + random.nextInt(30);
          case 2 -> "id" + random.nextInt(1_000);
          default -> "+" + (385_900_000_000L + random.nextInt(2_000));
        };
    long fromMs = 4_096L * (random.nextInt(10) == 0 ? random.nextInt(100) : random.nextInt(2));
    return switch (random.nextInt(20)) {
      case 0 -> new Statement.Limit(lane, key, 0, fromMs, fromMs, 20);
      case 1 -> new Statement.Claim(lane, key, 1, fromMs, 37);
      case 2 -> new Statement.Claim(lane, key, Statement.ALL_RULES, fromMs, 37, fromMs + 5);
      default ->
          new Statement.Claim(lane, key, Statement.ALL_RULES, fromMs, random.nextInt(36, 38));
    };
  }

  private static Message claims(int count) {
    return reports(
        IntStream.range(0, count)
            .<Statement>mapToObj(
                i ->
                    new Statement.Claim(0, "+" + (385_900_000 + 7 * i), Statement.ALL_RULES, 0, 37))
            .toList());
  }

  private static Message reports(List<Statement> statements) {
    return new Message.Reports(Shards.ALL, false, 0, 1, 20, 0, 1, false, statements);
  }

  private static final class Link {
    final List<Object> itemized = new ArrayList<>();
    final LinkEncoder encoder;
    final LinkDecoder decoder;

    Link(int format) {
      encoder =
          new LinkEncoder(
              format,
              BEAT_MS,
              new LinkContext(),
              (record, lane, rule, bytes) -> itemized.add(record));
      decoder = new LinkDecoder(format, BEAT_MS, new LinkContext());
    }

    Message carry(Message message) {
      itemized.clear();
      return decoder.decode(encoder.encode(message));
    }
  }
}
