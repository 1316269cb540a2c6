package dev.insitu.server.site;

import com.google.protobuf.ByteString;
import dev.insitu.api.routes.SiteApi;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.list.Change;
import dev.insitu.protocol.list.ChangeReader;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.proto.ListPage;
import dev.insitu.protocol.proto.ListPageQuestion;
import dev.insitu.site.list.SiteLists;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Reads a page of a site's list for a client. */
final class ListCopies {
  private ListCopies() {}

  /** It gives expiries from the level at which an upload takes them back. */
  static SiteApi.ListCopy of(
      SiteLists lists, Message.Catalog catalog, String name, String after, int limit) {
    List<Change> entries = limit > 0 ? lists.rows(name, after, limit) : List.of();
    boolean hasExpiries =
        !entries.isEmpty()
            && catalog.level().allows(FeatureLevel.V16)
            && catalog.table(name).isEmpty();
    return new SiteApi.ListCopy(
        name,
        lists.versions(name),
        entries,
        hasExpiries ? expiries(lists, name, after, entries.get(entries.size() - 1)) : Map.of());
  }

  private static Map<String, Long> expiries(
      SiteLists lists, String name, String after, Change last) {
    Map<String, Long> expiries = new HashMap<>();
    ListPageQuestion.Builder question = ListPageQuestion.newBuilder().setList(name).setAfter(after);
    while (true) {
      ListPage page = lists.answer(question.build());
      expiries.putAll(page.getExpiriesMap());
      List<Change> read = ChangeReader.all(page.getChanges().toByteArray());
      if (read.isEmpty() || Change.ORDER.compare(read.get(read.size() - 1), last) >= 0) {
        return expiries;
      }
      question.setAfterBytes(ByteString.copyFrom(read.get(read.size() - 1).entry()));
    }
  }
}
