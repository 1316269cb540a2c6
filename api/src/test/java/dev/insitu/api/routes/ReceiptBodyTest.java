package dev.insitu.api.routes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.api.http.Reply;
import dev.insitu.ingest.Rejections;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ReceiptBodyTest {
  @Test
  void theLongestReceiptIsNeverHeldAtOnce() {
    Rejections rejected =
        Rejections.NONE.with(
            LongStream.range(0, 50_000)
                .mapToObj(line -> new Rejections.Row(line, "x".repeat(300), false))
                .toList());
    Reply.InParts reply = (Reply.InParts) ReceiptBody.reply(json -> {}, rejected, Map.of());

    long length = 0;
    for (byte[] part : reply.parts()) {
      assertThat(part.length).isLessThan(20_000);
      length += part.length;
    }
    assertThat(length).isEqualTo(reply.length()).isGreaterThan(15_000_000);
    assertThat(reply.heldBytes()).isLessThan(500_000);
  }
}
