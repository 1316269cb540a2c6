package dev.insitu.api.routes;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.insitu.api.http.Problem;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.Receipt;
import dev.insitu.site.store.EventPage;
import dev.insitu.site.store.SavedEvent;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;

/** A site that saves in memory, and answers once {@link #disk} is complete. */
class FakeSite extends FakeNode implements SiteApi {
  static final long START_MS = 10_000_000;

  final List<SavedEvent> events = new CopyOnWriteArrayList<>();
  volatile CompletableFuture<Void> disk = completedFuture(null);
  private final Map<Batch.Identity, Receipt> receipts = new ConcurrentHashMap<>();
  final Map<Batch.Sender, Long> shifts = new ConcurrentHashMap<>();
  volatile long steppedMs;
  volatile boolean behind;
  volatile String refusedSource = "";
  final AtomicInteger refusals = new AtomicInteger();

  @Override
  public CompletableFuture<Boolean> isLatest(long catalogVersion) {
    return completedFuture(!behind);
  }

  @Override
  public String site() {
    return "s0";
  }

  @Override
  public long clusterMs(long monotonicMs) {
    return START_MS + steppedMs + monotonicMs;
  }

  @Override
  public OptionalLong lastShiftMs(Batch.Sender sender) {
    return shifts.containsKey(sender) ? OptionalLong.of(shifts.get(sender)) : OptionalLong.empty();
  }

  @Override
  public CompletableFuture<Receipt> save(Batch batch, String source) {
    Optional<Receipt> earlier = Optional.ofNullable(batch.identity()).flatMap(this::find);
    if (earlier.isEmpty() && source.startsWith(refusedSource + "@")) {
      refusals.incrementAndGet();
      return CompletableFuture.failedFuture(Problem.overloaded("busy"));
    }
    Receipt receipt = earlier.orElseGet(() -> add(batch));
    return disk.thenApply(synced -> receipt);
  }

  private Receipt add(Batch batch) {
    long nowMs = clusterMs(monotonicMs);
    Receipt receipt =
        new Receipt.Saved(events.size(), batch.events().size(), nowMs, batch.shiftMs());
    batch.events().forEach(event -> events.add(new SavedEvent(events.size(), nowMs, event)));
    if (batch.identity() != null) {
      receipts.put(batch.identity(), receipt);
    }
    if (batch.sender() != null) {
      shifts.put(batch.sender(), batch.shiftMs());
    }
    return receipt;
  }

  private Optional<Receipt> find(Batch.Identity identity) {
    return receipts.keySet().stream()
        .filter(known -> known.keyLow() == identity.keyLow())
        .findAny()
        .map(known -> known.equals(identity) ? receipts.get(known) : new Receipt.KeyReused());
  }

  @Override
  public CompletableFuture<Optional<Receipt>> receiptFor(Batch.Identity identity) {
    return completedFuture(find(identity));
  }

  @Override
  public CompletableFuture<EventPage> read(String stream, long fromSeq, int limit) {
    return completedFuture(
        new EventPage(CALLS, events.stream().skip(fromSeq).limit(limit).toList()));
  }
}
