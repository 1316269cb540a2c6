package dev.insitu.site.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.insitu.protocol.codec.UnknownFormatException;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.proto.CatalogExtras;
import dev.insitu.protocol.proto.ListUpdate;
import java.util.List;
import org.junit.jupiter.api.Test;

class EntryCodecTest {
  /** Builds of level 8 know the kinds up to this one, and stop at any other. */
  private static final int LAST_KIND_OF_LEVEL_8 = 8;

  @Test
  void whatLevel9HasBroughtSurvivesAndIsOfAKindThatOlderBuildsStopAt() {
    Message.Catalog raised =
        Message.Catalog.NONE.with(CatalogExtras.newBuilder().setLevel(9).build());
    for (Entry entry :
        List.of(new Entry.Adopt(4, raised), new Entry.OfList(ListUpdate.getDefaultInstance()))) {
      byte[] bytes = EntryCodec.encode(entry);

      assertThat(EntryCodec.decode(bytes)).isEqualTo(entry);
      assertThat((int) bytes[0]).isGreaterThan(LAST_KIND_OF_LEVEL_8);
    }
    assertThat((int) EntryCodec.encode(new Entry.Adopt(4, Message.Catalog.NONE))[0])
        .isLessThanOrEqualTo(LAST_KIND_OF_LEVEL_8);
  }

  @Test
  void aMemberStopsAtWhatALaterBuildMayHaveWritten() {
    byte[] ofUnknownKind = {99, 0};
    byte[] ofLaterLevel = {9, 100, 4, 0};
    byte[] inUnknownEnvelope = {10, 0, 3, (byte) 0xFA, 0x7F, 0};
    for (byte[] entry : List.of(ofUnknownKind, ofLaterLevel, inUnknownEnvelope)) {
      assertThatThrownBy(() -> EntryCodec.decode(entry)).isInstanceOf(UnknownFormatException.class);
    }
  }
}
