package dev.insitu.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.catalog.CatalogDelta;
import dev.insitu.protocol.catalog.LaneSpec;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.message.Message;
import dev.insitu.rules.ColumnRange;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RangeCodecTest {
  private static final Map<String, List<ColumnRange>> RANGES =
      Map.of(
          "s1",
          List.of(new ColumnRange(2, Long.MIN_VALUE, Long.MAX_VALUE)),
          "s0",
          List.of(new ColumnRange(0, -5, 7), new ColumnRange(2, 9, 9)));
  private static final LaneSpec LANE =
      new LaneSpec(
          1, Plan.ADAPTIVE, List.of(new LaneSpec.Member(3, "text", 1, 4098, 5, 6, false, RANGES)));
  private static final Message.Catalog CATALOG =
      new Message.Catalog(
          1, 0, 0, 0, List.of(), List.of(LANE), 0, "", Message.Catalog.NONE.extras());

  @Test
  void aStoredCatalogKeepsItsRanges() {
    ByteWriter out = new ByteWriter();
    Plain.writeCatalog(out, CATALOG);

    assertThat(Plain.readCatalog(new ByteReader(out.toByteArray()))).isEqualTo(CATALOG);
  }

  @Test
  void aSiteIsSentTheRangesOnce() {
    Message.Catalog delta = CatalogDelta.of(CATALOG, CATALOG);

    assertThat(delta.lanes().get(0).members().get(0).ranges()).isEmpty();
    assertThat(CatalogDelta.apply(delta, CATALOG)).contains(CATALOG);
  }
}
