package dev.insitu.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.codec.link.LinkDecoder;
import dev.insitu.protocol.codec.link.LinkEncoder;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Message.Fed;
import dev.insitu.protocol.message.Statement;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FedCodingTest {
  private static final int BEAT_MS = 500;
  private static final List<Statement> CLAIM =
      List.of(new Statement.Claim(1, "+385900012345", Statement.ALL_RULES, 4096, 40));

  private final LinkEncoder encoder = new LinkEncoder(BEAT_MS);
  private final LinkDecoder decoder = new LinkDecoder(BEAT_MS);

  @Test
  void reportsAndRestatementsOfAnySeatsSurviveAndCountAsRecords() {
    Message fed =
        new Fed(
            List.of(
                new Fed.Item(7, reports(40, CLAIM)),
                new Fed.Item(7, new Message.Restatements(41, 40, 3, Message.Scan.Page.NONE, CLAIM)),
                new Fed.Item(7 + 1024, reports(9, CLAIM)),
                new Fed.Item(0, reports(1, List.of()))));

    assertThat(decoder.decode(encoder.encode(fed))).isEqualTo(fed);
    assertThat(encoder.lastRecords()).isEqualTo(3);
  }

  @Test
  void aSiteThatSaysNothingTakesLessThanAByteForEachBeat() {
    int bytes = 0;
    for (int beat = 0; beat < 100; beat++) {
      long number = beat;
      Message fed =
          new Fed(
              IntStream.range(0, 100)
                  .mapToObj(
                      seat -> new Fed.Item(3 * seat, reports(977L * seat + number, List.of())))
                  .toList());
      bytes = encoder.encode(fed).length;
    }

    assertThat(bytes).isLessThan(100);
  }

  private static Message.Reports reports(long number, List<Statement> statements) {
    return new Message.Reports(
        Shards.ALL, false, number, number + 1, number, 0, 3, false, statements);
  }
}
