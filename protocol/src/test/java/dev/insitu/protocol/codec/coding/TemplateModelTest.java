package dev.insitu.protocol.codec.coding;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.codec.link.LinkEncoder;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class TemplateModelTest {
  private static final int TEXTS = 5_000;
  private final SplittableRandom dice = new SplittableRandom(1);

  @Test
  void aKeyOfTwoNumbersCostsLittleMoreThanTheyDo() {
    // They have 5 bytes of entropy.
    Supplier<String> pairs =
        () ->
            "[\"+%d\",\"+%d\"]"
                .formatted(
                    385_900_000_000L + dice.nextInt(1 << 20),
                    385_100_000_000L + dice.nextInt(1 << 20));

    assertThat(bytesEach(pairs)).isLessThan(5.8);
  }

  @Test
  void anyMixOfDigitsAndLettersComesBackAsItWas() {
    List<String> pieces =
        List.of("\0", "a", "+", "0", "007", "4711", "9".repeat(18), "٣٣٣", "x".repeat(60));

    assertThat(
            bytesEach(
                () ->
                    dice.ints(dice.nextInt(9), 0, pieces.size())
                        .mapToObj(pieces::get)
                        .collect(Collectors.joining())))
        .isPositive();
  }

  private static double bytesEach(Supplier<String> texts) {
    RangeEncoder encoder = new RangeEncoder(LinkEncoder.VERSION);
    RangeDecoder decoder = new RangeDecoder(LinkEncoder.VERSION);
    TextModel sent = new TextModel(encoder, 1);
    TextModel received = new TextModel(decoder, 1);
    double total = 0;
    for (int i = 0; i < TEXTS; i++) {
      String text = texts.get();
      encoder.begin();
      sent.code(0, text);
      byte[] bytes = encoder.finish();
      decoder.begin(bytes);
      assertThat(received.code(0, "")).isEqualTo(text);
      decoder.finish();
      total += bytes.length;
    }
    return total / TEXTS;
  }
}
