package dev.insitu.server.list;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.insitu.alertlog.LostList;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.proto.ListHead;
import dev.insitu.protocol.proto.ListPage;
import dev.insitu.protocol.proto.ListVersion;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** No site alone can write a list for another that has one. */
class SitePagesTest {
  private static final ListVersion VERSION = ListVersion.newBuilder().setNumber(3).build();
  private static final List<Topology.Group> SITES =
      List.of(new Topology.Group("s0", List.of("s0a")), new Topology.Group("s1", List.of("s1a")));

  private final ListPage honest =
      ListPage.newBuilder()
          .setVersion(VERSION)
          .setChanges(ByteString.copyFromUtf8("entries"))
          .putExpiries("a", 5)
          .build();
  private final ListPage.Builder first = honest.toBuilder();
  private final SitePages pages = new SitePages(() -> SITES, this::answer);

  @Test
  void onlyWhatBothSitesSayIsTaken() throws Exception {
    first.putExpiries("b", 1);
    assertThat(pages.pageAfter(heldBy("s0", "s1"), "").getExpiriesMap()).isEqualTo(Map.of("a", 5L));

    first.setChanges(ByteString.copyFromUtf8("others"));
    assertThatThrownBy(() -> pages.pageAfter(heldBy("s0", "s1"), ""))
        .hasMessageContaining("different entries");
  }

  @Test
  void aSiteThatHasReportedFirstIsNotTakenForTheOnlyHolder() {
    assertThatThrownBy(() -> pages.pageAfter(heldBy("s0"), "")).hasMessage("s1 may hold it too");
  }

  private static LostList heldBy(String... sites) {
    return new LostList(
        ListHead.getDefaultInstance(), VERSION, List.of(sites), ListVersion.getDefaultInstance());
  }

  private void answer(String member, Message question) {
    long id = ((Message.Envelope) question).body().getListPageQuestion().getId();
    pages.receive(member, (member.equals("s0a") ? first : honest.toBuilder()).setId(id).build());
  }
}
