package dev.insitu.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.codec.link.LinkContext;
import dev.insitu.protocol.codec.link.LinkDecoder;
import dev.insitu.protocol.codec.link.LinkEncoder;
import dev.insitu.protocol.codec.link.RecordObserver;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.proto.CatalogExtras;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A connection speaks the format that its two ends have agreed on. */
class LinkFormatsTest {
  private static final int BEAT_MS = 500;
  private static final int OF_RELEASE = LinkEncoder.OLDEST_VERSION;
  private static final Message.Catalog RAISED =
      Message.Catalog.NONE.with(
          CatalogExtras.newBuilder().setLevel(FeatureLevel.NEWEST.number()).build());

  /** Each file has what its format's build made of {@link Samples} and {@link SiteTraffic}. */
  @ParameterizedTest
  @ValueSource(ints = {22, 23, 24})
  void anEarlierFormatIsReadAndWrittenAsItsBuildDoes(int format) throws IOException {
    ByteReader file =
        new ByteReader(Files.readAllBytes(Path.of("src/test/golden/links-" + format + ".bin")));
    List<List<byte[]>> connections = file.readList(() -> file.readList(file::readBytes));
    assertThat(connections).isNotEmpty();
    for (List<byte[]> connection : connections) {
      LinkDecoder decoder = decoder(format);
      LinkEncoder encoder = encoder(format);
      for (byte[] sent : connection) {
        Message message = decoder.decode(sent);
        assertThat(encoder.encode(message)).as(message.getClass().getSimpleName()).isEqualTo(sent);
      }
    }
  }

  @Test
  void whatAnOldNodeWouldMisreadIsNeverEncodedForIt() {
    for (Message message : List.of(RAISED, new Message.Relay("c0", "s0a", RAISED))) {
      assertThat(carry(LinkEncoder.VERSION, message)).isEqualTo(message);
      assertThat(LinkEncoder.formatFor(message)).isGreaterThan(OF_RELEASE);
      assertThatThrownBy(() -> encoder(OF_RELEASE).encode(message))
          .isInstanceOf(WireException.class);
    }
  }

  @Test
  void aCatalogOfALaterLevelIsRefused() {
    Message later =
        RAISED.with(CatalogExtras.newBuilder().setLevel(FeatureLevel.NEWEST.number() + 1).build());

    assertThatThrownBy(() -> carry(LinkEncoder.VERSION, later))
        .isInstanceOf(UnknownFormatException.class);
  }

  private static Message carry(int format, Message message) {
    return decoder(format).decode(encoder(format).encode(message));
  }

  private static LinkEncoder encoder(int format) {
    return new LinkEncoder(format, BEAT_MS, new LinkContext(), RecordObserver.NONE);
  }

  private static LinkDecoder decoder(int format) {
    return new LinkDecoder(format, BEAT_MS, new LinkContext());
  }
}
