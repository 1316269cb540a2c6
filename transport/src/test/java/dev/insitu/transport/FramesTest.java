package dev.insitu.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.insitu.protocol.codec.link.LinkEncoder;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.HexFormat;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FramesTest {
  @Property(tries = 100)
  void framesSurviveAnySplit(
      @ForAll @Size(max = 5) List<@Size(min = 1, max = 300) byte[]> payloads,
      @ForAll @IntRange(min = 1, max = 40) int pieceBytes) {
    ByteBuf stream = greeting();
    payloads.forEach(payload -> Frames.write(payload, stream));
    assertThat(stream.readableBytes())
        .isEqualTo(VersionRange.BYTES + payloads.stream().mapToInt(Frames::bytesOf).sum());
    EmbeddedChannel channel = new EmbeddedChannel(new Frames());
    while (stream.isReadable()) {
      channel.writeInbound(stream.readRetainedSlice(Math.min(pieceBytes, stream.readableBytes())));
    }
    assertThat(channel.<Object>readInbound()).isEqualTo(new Signal.Greeting(LinkEncoder.VERSION));
    assertThat(channel.inboundMessages()).containsExactlyElementsOf(payloads);
  }

  @ParameterizedTest
  @ValueSource(strings = {"81808004", "ffffffff"})
  void refusesALongFrameBeforeItArrives(String length) {
    ByteBuf stream = greeting().writeBytes(HexFormat.of().parseHex(length));
    assertThatThrownBy(() -> new EmbeddedChannel(new Frames()).writeInbound(stream))
        .hasMessageContaining("too long");
  }

  @Test
  void agreesWithTheNextReleaseAndRefusesTheOneAfterIt() {
    int ours = LinkEncoder.VERSION;
    EmbeddedChannel channel = new EmbeddedChannel(new Frames());
    channel.writeInbound(Unpooled.wrappedBuffer(new VersionRange(ours, ours + 1).encode()));
    assertThat(channel.<Object>readInbound()).isEqualTo(new Signal.Greeting(ours));

    ByteBuf stream = Unpooled.wrappedBuffer(new VersionRange(ours + 1, ours + 2).encode());
    assertThatThrownBy(() -> new EmbeddedChannel(new Frames()).writeInbound(stream))
        .hasMessageContaining("one release at a time");
  }

  private static ByteBuf greeting() {
    return Unpooled.buffer().writeBytes(Frames.VERSIONS.encode());
  }
}
