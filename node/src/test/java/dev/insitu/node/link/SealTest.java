package dev.insitu.node.link;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SealTest {
  private static final byte[] PAYLOAD = {1, 2, 3};
  private static final long NUMBER = 5L * Seal.IDS + 2;

  private final Seal seal = Seal.draw(Seal.IDS - 1);
  private final byte[] datagram = seal.close(NUMBER, PAYLOAD);

  @Test
  void theOtherEndOpensItNearTheExpectedNumber() {
    Seal theirs = ((Signal.Offer) Signal.decode(Signal.encode(new Signal.Offer(seal)))).seal();
    assertThat(Seal.idOf(datagram)).isEqualTo(theirs.id());
    for (long expected : new long[] {NUMBER - 30_000, NUMBER, NUMBER + 30_000}) {
      Seal.Opened opened = theirs.open(datagram, expected).orElseThrow();
      assertThat(opened.number()).isEqualTo(NUMBER);
      assertThat(opened.payload()).isEqualTo(PAYLOAD);
    }
  }

  @Test
  void anOldDatagramCannotPassForALaterOne() {
    assertThat(seal.open(datagram, NUMBER + Seal.IDS)).isEmpty();
  }

  @Test
  void anotherKeyOrAChangedBitOpensNothing() {
    assertThat(Seal.draw(seal.id()).open(datagram, NUMBER)).isEmpty();
    for (int at = Short.BYTES; at < datagram.length; at++) {
      byte[] changed = datagram.clone();
      changed[at] ^= 1;
      assertThat(seal.open(changed, NUMBER)).isEmpty();
    }
  }
}
