package dev.insitu.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.codec.link.LinkDecoder;
import dev.insitu.protocol.codec.link.LinkEncoder;
import dev.insitu.protocol.codec.link.TeamBundles;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Statement;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TeamBundlesTest {
  private final LinkEncoder encoder = new LinkEncoder(500);
  private final LinkDecoder decoder = new LinkDecoder(500);

  @Test
  void sharesAndOtherMessagesSurviveInAnyOrder() {
    Samples samples = new Samples(1);
    for (int round = 0; round < 200; round++) {
      List<Statement> statements = Samples.many(round % 20, samples::statement);
      assertSurvives(share(statements));
      assertSurvives(new Message.Ping(round));
      assertSurvives(
          new Message.Relay(
              "s0a", "c1", new Message.Restatements(7, 3, 1, Message.Scan.Page.NONE, statements)));
    }
  }

  @Test
  void aShareThatWouldBeTooLongPlainIsCoded() {
    Message share =
        share(
            IntStream.range(0, 60_000)
                .<Statement>mapToObj(
                    n -> new Statement.Claim(0, "+38590000" + (100_000 + n), -1, 1L << 50, 9))
                .toList());

    assertThat(assertSurvives(share)).isLessThan(1 << 20);
  }

  private static Message share(List<Statement> statements) {
    return new Message.Relay(
        "s0a", "c1", new Message.Reports(Shards.only(3), false, 1, 2, 3, 0, 1, false, statements));
  }

  private int assertSurvives(Message message) {
    byte[] payload = TeamBundles.encode(message, encoder);
    assertThat(TeamBundles.decode(payload, decoder)).isEqualTo(message);
    return payload.length;
  }
}
