package dev.insitu.site.ids;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.insitu.ingest.BatchFormat;
import dev.insitu.ingest.Intake;
import dev.insitu.ingest.RowNotes;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Network;
import dev.insitu.protocol.proto.CatalogExtras;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import dev.insitu.site.Site;
import dev.insitu.site.archive.HeapStore;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.BatchCodec;
import dev.insitu.site.log.Receipt;
import dev.insitu.site.store.HeapPages;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A site whose log is a list. The leader applies each entry at once, and the others when told. */
final class SiteOfThree {
  private static final List<String> NAMES = List.of("a", "b", "c");
  private static final Topology TOPOLOGY =
      new Topology(
          List.of(new Topology.Group("s0", NAMES)),
          List.of(new Topology.Group("t0", List.of("c0"))),
          500);

  final Site[] members = new Site[NAMES.size()];
  long nowMs = 1_000_000_000_000L;
  Schema stream;

  private final IdLimits limits;
  private final List<byte[]> log = new ArrayList<>();
  private final List<byte[]> results = new ArrayList<>();
  private final int[] applied = new int[members.length];
  private final HeapStore leadersStore = new HeapStore();
  private long catalogVersion;
  private CatalogExtras extras = CatalogExtras.getDefaultInstance();

  SiteOfThree(String statement, IdLimits limits) {
    this.limits = limits;
    for (int member = 0; member < members.length; member++) {
      start(member, 0);
    }
    members[0].onLeadership(true);
    pass(1000);
    adopt(statement);
  }

  private void start(int member, int index) {
    members[member] =
        new Site(
            NAMES.get(member),
            TOPOLOGY,
            Network.NOWHERE,
            entry -> CompletableFuture.completedFuture(log.add(entry)));
    members[member].keepIdsOn(new HeapPages(), limits);
    HeapStore store = member == 0 ? leadersStore : new HeapStore();
    if (index > 0) {
      store.copyFrom(leadersStore);
    }
    members[member].keepArchivesIn(store);
    applied[member] = index;
  }

  /**
   * A follower starts with nothing but what a trimmed log holds, and the archives that go with it.
   */
  void restart(int member) {
    start(member, (int) members[0].trimIndex());
    catchUp(member);
  }

  void adopt(String statement) {
    adopt(Script.parseStream(statement));
  }

  void adopt(Schema later) {
    stream = later;
    members[0].receive(
        "c0",
        new Message.Catalog(++catalogVersion, nowMs, List.of(stream), List.of()).with(extras));
    pass(1000);
  }

  /** It begins at the oldest level. */
  void upgrade() {
    extras = CatalogExtras.newBuilder().setLevel(FeatureLevel.NEWEST.number()).build();
    adopt(stream);
    confirm();
  }

  /** A gateway says that the site has the latest catalog. */
  void confirm() {
    members[0].receive("c0", new Message.CatalogConfirmation(catalogVersion, nowMs));
    pass(1000);
  }

  void pass(long spanMs) {
    for (long untilMs = nowMs + spanMs; nowMs < untilMs; ) {
      nowMs += Math.min(5000, untilMs - nowMs);
      members[0].poll(nowMs);
      catchUp(0);
    }
  }

  void catchUp(int member) {
    for (; applied[member] < log.size(); applied[member]++) {
      byte[] result = members[member].apply(applied[member], log.get(applied[member]));
      if (member == 0) {
        results.add(result);
      }
    }
  }

  /** Reads a CSV text as a member that takes it now would. */
  byte[] batch(String csv, @Nullable Long key, long shiftMs, boolean skips) {
    Intake intake = new Intake("s0", stream, nowMs, shiftMs).takingIds(true).skippingBadRows(skips);
    RowNotes.Builder notes = new RowNotes.Builder(intake);
    var events = BatchFormat.CSV.decode(csv.getBytes(UTF_8), intake, notes);
    Batch.Identity identity = key == null ? null : new Batch.Identity(0, key, csv.hashCode());
    return BatchCodec.encode(new Batch(stream, identity, shiftMs, events).withNotes(notes.build()));
  }

  byte[] entry(int member, byte[]... batches) {
    return members[member].entryFor(List.of(batches), nowMs);
  }

  List<Receipt> commit(byte[] entry) {
    int index = log.size();
    log.add(entry);
    catchUp(0);
    return BatchCodec.receipts(results.get(index));
  }

  Receipt save(int member, byte[] batch) {
    catchUp(member);
    return commit(entry(member, batch)).get(0);
  }

  Receipt save(String csv) {
    return save(0, batch(csv, null, 0, false));
  }
}
