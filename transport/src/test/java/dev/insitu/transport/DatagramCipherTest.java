package dev.insitu.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DatagramCipherTest {
  private static final byte[] PAYLOAD = {1, 2, 3};
  private static final long NUMBER = 5L * DatagramCipher.IDS + 2;

  private final DatagramCipher cipher = DatagramCipher.draw(DatagramCipher.IDS - 1);
  private final byte[] datagram = cipher.close(NUMBER, PAYLOAD);

  @Test
  void theOtherEndOpensItNearTheExpectedNumber() {
    DatagramCipher theirs =
        ((Signal.Offer) Signal.decode(Signal.encode(new Signal.Offer(cipher)))).cipher();
    assertThat(DatagramCipher.idOf(datagram)).isEqualTo(theirs.id());
    for (long expected : new long[] {NUMBER - 30_000, NUMBER, NUMBER + 30_000}) {
      DatagramCipher.Opened opened = theirs.open(datagram, expected).orElseThrow();
      assertThat(opened.number()).isEqualTo(NUMBER);
      assertThat(opened.payload()).isEqualTo(PAYLOAD);
    }
  }

  @Test
  void anOldDatagramCannotPassForALaterOne() {
    assertThat(cipher.open(datagram, NUMBER + DatagramCipher.IDS)).isEmpty();
  }

  @Test
  void anotherKeyOrAChangedBitOpensNothing() {
    assertThat(DatagramCipher.draw(cipher.id()).open(datagram, NUMBER)).isEmpty();
    for (int at = Short.BYTES; at < datagram.length; at++) {
      byte[] changed = datagram.clone();
      changed[at] ^= 1;
      assertThat(cipher.open(changed, NUMBER)).isEmpty();
    }
  }
}
