package dev.insitu.lab.promises.exactness;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

@Tag("slow")
class SiteOrdealTest {
  static LongStream seeds() {
    return LongStream.range(0, 20);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aSiteKeepsNothingThatItsCeilingsDoNotAdmit(long seed) {
    assertThat(new SiteOrdeal(seed).run()).isEmpty();
  }
}
