package dev.insitu.server.list;

import dev.insitu.alertlog.LostList;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.proto.ListPage;
import dev.insitu.protocol.proto.ListPageQuestion;
import dev.insitu.protocol.proto.ListVersion;
import dev.insitu.protocol.proto.MessageBody;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads a lost list from the sites, a page at a time. One thread asks, and is blocked meanwhile.
 */
final class SitePages {
  private static final long PATIENCE_MS = 2_000;

  private record Asked(String member, long id, CompletableFuture<ListPage> answer) {}

  private final Supplier<List<Topology.Group>> sites;
  private final BiConsumer<String, Message> links;

  /** These members are asked last, so that one that is down delays only the first page. */
  private final Set<String> silent = new HashSet<>();

  private volatile @Nullable Asked asked;

  SitePages(Supplier<List<Topology.Group>> sites, BiConsumer<String, Message> links) {
    this.sites = sites;
    this.links = links;
  }

  /** Any thread may call it. */
  void receive(String member, ListPage page) {
    Asked open = asked;
    if (open != null && open.member().equals(member) && open.id() == page.getId()) {
      open.answer().complete(page);
    }
  }

  /** The entries after this one on which two holders agree, with the expiries that both give. */
  ListPage pageAfter(LostList lost, String entry) throws IOException, InterruptedException {
    ListPageQuestion question =
        ListPageQuestion.newBuilder().setList(lost.head().getName()).setAfter(entry).build();
    int needed = Math.min(2, lost.holders().size());
    List<ListPage> pages = new ArrayList<>();
    List<Topology.Group> inOrder = new ArrayList<>(sites.get());
    inOrder.sort(Comparator.comparing(site -> silent.containsAll(site.members())));
    for (Topology.Group site : inOrder) {
      if (lost.holders().contains(site.name())) {
        if (pages.size() < needed) {
          ask(site, question, lost.version()).ifPresent(pages::add);
        }
      } else if (needed == 1 && entry.isEmpty()) {
        // The log can't tell a site without the list from one that has yet to report.
        if (ask(site, question, ListVersion.getDefaultInstance()).isEmpty()) {
          throw new IOException(site.name() + " may hold it too");
        }
      }
    }
    if (pages.size() < needed) {
      throw new IOException("too few of the sites that hold it have answered");
    }
    ListPage first = pages.get(0);
    ListPage second = pages.get(needed - 1);
    if (!first.getChanges().equals(second.getChanges())) {
      throw new IOException("the sites give different entries for the same version");
    }
    ListPage.Builder agreed =
        first.toBuilder()
            .clearExpiries()
            .setAllExpiries(first.getAllExpiries() && second.getAllExpiries());
    first.getExpiriesMap().entrySet().stream()
        .filter(second.getExpiriesMap().entrySet()::contains)
        .forEach(expiry -> agreed.putExpiries(expiry.getKey(), expiry.getValue()));
    return agreed.build();
  }

  private Optional<ListPage> ask(
      Topology.Group site, ListPageQuestion question, ListVersion version)
      throws InterruptedException {
    for (String member :
        site.members().stream().sorted(Comparator.comparing(silent::contains)).toList()) {
      Asked open =
          new Asked(member, ThreadLocalRandom.current().nextLong(), new CompletableFuture<>());
      asked = open;
      MessageBody body =
          MessageBody.newBuilder()
              .setListPageQuestion(question.toBuilder().setId(open.id()))
              .build();
      links.accept(member, new Message.Envelope(body));
      try {
        ListPage page = open.answer().get(PATIENCE_MS, TimeUnit.MILLISECONDS);
        silent.remove(member);
        if (page.getVersion().equals(version)) {
          return Optional.of(page);
        }
      } catch (TimeoutException | ExecutionException unanswered) {
        silent.add(member);
      }
    }
    return Optional.empty();
  }
}
