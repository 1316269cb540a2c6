package dev.insitu.server.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.insitu.api.http.Problem;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.proto.CatalogExtras;
import dev.insitu.protocol.proto.ListAnchors;
import dev.insitu.protocol.proto.ListUpdate;
import dev.insitu.site.archive.HeapStore;
import dev.insitu.site.list.SiteLists;
import dev.insitu.site.store.HeapPages;
import dev.insitu.site.store.PagedLog;
import java.util.List;
import org.junit.jupiter.api.Test;

class LackedListsTest {
  private static final Message.Catalog CATALOG =
      Message.Catalog.NONE.with(CatalogExtras.newBuilder().addFilledLists("barred").build());

  private final SiteLists lists = new SiteLists(new PagedLog(new HeapPages()), new HeapStore());
  private final LackedLists lacked = new LackedLists(0);

  @Test
  void noNumberIsCalledFreeUntilAFilledListHasCome() {
    lists.noteIndex(0);
    lists.beginAt(ListAnchors.getDefaultInstance(), 0, 0);
    lists.setFilled(List.of("barred"));

    assertThatThrownBy(() -> find("barred"))
        .isInstanceOfSatisfying(Problem.class, it -> assertThat(it.status()).isEqualTo(503));
    assertThat(find("unfilled").entry()).isEmpty();
    lacked.poll(lists, 1_000);
    assertThat(lacked.warning()).isEmpty();
    lacked.poll(lists, 3_000);
    assertThat(lacked.warning().orElseThrow()).contains("barred");

    ListUpdate.Builder first = ListUpdate.newBuilder().setList("barred");
    first.getEditsBuilder().setComplete(true).getToBuilder().setNumber(1);
    lists.apply(1, first.build(), 0, 0);
    lacked.poll(lists, 3_100);
    assertThat(find("barred").entry()).isEmpty();
    assertThat(lacked.warning()).isEmpty();
  }

  private SiteLists.Found find(String list) {
    return LackedLists.require(CATALOG, list, lists.find(list, "+1", false));
  }
}
