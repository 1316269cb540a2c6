package dev.insitu.api.routes;

import dev.insitu.api.http.Problem;
import dev.insitu.ingest.Intake;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.list.Change;
import dev.insitu.rules.Schema;
import dev.insitu.site.list.SiteLists;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.Receipt;
import dev.insitu.site.log.SavedBatch;
import dev.insitu.site.store.EventPage;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** What the HTTP API needs of a site's member. */
public interface SiteApi extends NodeApi {
  String site();

  /** The cluster time at a reading of {@link #monotonicMs}. */
  long clusterMs(long monotonicMs);

  /** The times that an event may have, if it arrives at this reading of {@link #monotonicMs}. */
  default Intake.Times acceptedTimes(Schema stream, long monotonicMs) {
    return Intake.Times.around(clusterMs(monotonicMs), stream);
  }

  /** Is told why rows of a stream were refused for good. Any thread may call it. */
  default void onRefused(String stream, Stream<String> reasons) {}

  /** The shift of this sender's last batch, at any member. */
  default OptionalLong lastShiftMs(Batch.Sender sender) {
    return OptionalLong.empty();
  }

  /** Whether the site had saved events before this member began to serve. */
  default boolean startedWithEvents() {
    return false;
  }

  /**
   * Whether the site had no later catalog when this was called. A member that was paused or cut off
   * may not know of it yet, and must not refuse a batch for good by an earlier one.
   */
  default CompletableFuture<Boolean> isLatest(long catalogVersion) {
    return CompletableFuture.completedFuture(true);
  }

  /**
   * Whether a client may have been told of a later catalog before this reading of {@link
   * #monotonicMs}, as while the site is cut off. It may wait for the coordinators, but not long.
   */
  default CompletableFuture<Boolean> mayBeOutdated(long catalogVersion, long monotonicMs) {
    return CompletableFuture.completedFuture(false);
  }

  default FeatureLevel level() {
    return FeatureLevel.NEWEST;
  }

  @Override
  default boolean takesRowIds() {
    return level().allows(FeatureLevel.V15);
  }

  /** The version of the catalog. The streams that are read afterwards are no older. */
  default long catalogVersion() {
    return 0;
  }

  /**
   * Completes once the batch is durable. If it fails with 429 it is not saved, and otherwise it may
   * be. Its load is charged to the source.
   */
  CompletableFuture<Receipt> save(Batch batch, String source);

  /** The same, but it fails with a 503 if the site has lost the sender's last batch. */
  default CompletableFuture<Receipt> save(Batch batch, String source, Optional<Seen> last) {
    return save(batch, source);
  }

  /** What names this batch in the sender's next call. */
  default Optional<Seen> seenOf(SavedBatch saved) {
    return Optional.empty();
  }

  /** The answer that a batch with this idempotency key got, at any member. */
  CompletableFuture<Optional<Receipt>> receiptFor(Batch.Identity identity);

  /** Whether this member has a batch with that idempotency key, whatever its body. */
  default CompletableFuture<Boolean> knowsKeyOf(Batch.Identity identity) {
    return receiptFor(identity).thenApply(Optional::isPresent);
  }

  /** The first events from a number on, of all that were acknowledged before the call. */
  CompletableFuture<EventPage> read(String stream, long fromSeq, int limit);

  /** A list, and the versions that the site's events are tested against. */
  record ListCopy(
      String name,
      List<SiteLists.Version> versions,
      List<Change> entries,
      Map<String, Long> expiries) {}

  /** Asks this member's copy, without a turn on its core. It fails if that copy may be behind. */
  default CompletableFuture<SiteLists.Found> findEntry(String list, String text, boolean prefix) {
    return CompletableFuture.failedFuture(Problem.unavailable("this member has no lists"));
  }

  /** All lists as of one moment. The one that is named has its first entries after a given one. */
  default CompletableFuture<List<ListCopy>> lists(String list, String after, int limit) {
    return CompletableFuture.completedFuture(List.of());
  }
}
