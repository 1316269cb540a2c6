package dev.insitu.replication.peers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.insitu.protocol.codec.WireException;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class FastLaneTest {
  @Test
  void noCodedFrameIsTakenForAnUncodedOne() {
    for (int start = 0; start < 1 << 16; start++) {
      for (int length : new int[] {0, 1, 2, 9}) {
        byte[] coded = Arrays.copyOf(new byte[] {(byte) (start >> 8), (byte) start}, length);
        byte[] payload = FastLane.escaped(coded);
        assertThat(
                !FastLane.isUncoded(payload) && Arrays.equals(FastLane.unescaped(payload), coded))
            .isTrue();
      }
    }
  }

  @Test
  void anUncodedFrameComesBackAndOneThatIsCutShortIsRefused() {
    Frame frame = new Frame(Frame.REFUSAL, Integer.MAX_VALUE, new byte[] {7});
    byte[] payload = FastLane.uncoded(frame);

    assertThat(FastLane.isUncoded(payload)).isTrue();
    assertThat(FastLane.frameOf(payload)).usingRecursiveComparison().isEqualTo(frame);
    assertThatThrownBy(() -> FastLane.isUncoded(Arrays.copyOf(payload, 6)))
        .isInstanceOf(WireException.class);
  }
}
