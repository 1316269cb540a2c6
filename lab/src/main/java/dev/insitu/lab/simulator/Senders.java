package dev.insitu.lab.simulator;

import dev.insitu.lab.history.History;
import dev.insitu.rules.Event;
import dev.insitu.rules.Schema;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.BatchCodec;
import dev.insitu.site.log.Receipt;
import dev.insitu.site.store.SavedEvent;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The clients of an {@link Ordeal}. They tell its history of each event that a site has saved. */
final class Senders {
  private static final long CLIENT_TIMEOUT_MS = 700;

  private final World world;
  private final SplittableRandom random;
  private final StreamChanges streamChanges;
  private final ListChanges listChanges;
  private final History history;
  private final LongSupplier clock;
  private final @Nullable Consumer<String> diary;
  private final Map<String, Integer> unansweredBySite = new HashMap<>();
  private long batches;

  /** The clock is the history's. */
  Senders(
      World world,
      SplittableRandom random,
      StreamChanges streamChanges,
      ListChanges listChanges,
      History history,
      LongSupplier clock,
      @Nullable Consumer<String> diary) {
    this.world = world;
    this.random = random;
    this.streamChanges = streamChanges;
    this.listChanges = listChanges;
    this.history = history;
    this.clock = clock;
    this.diary = diary;
  }

  /** Sends one site's events to the first stream. */
  void send(List<Event> events) {
    send(streamChanges.batch(new Batch.Identity(0, ++batches, 0), events));
  }

  void send(Schema stream, List<Event> events) {
    send(new Batch(stream, new Batch.Identity(0, ++batches, 0), 0, events));
  }

  boolean awaitAnswerOf(String site) {
    return unansweredBySite.getOrDefault(site, 0) > 0;
  }

  private void send(Batch batch) {
    String site = batch.events().get(0).site();
    if (!world.removedSites.contains(site)) {
      unansweredBySite.merge(site, 1, Integer::sum);
      send(batch, clock.getAsLong(), new CompletableFuture<>());
    }
  }

  /** Tries the site's members until one answers. Earlier tries may still get through meanwhile. */
  private void send(Batch batch, long sinceMs, CompletableFuture<Receipt> answered) {
    List<SiteMachine> members =
        Objects.requireNonNull(world.sites.get(batch.events().get(0).site()));
    SiteMachine member = members.get(random.nextInt(members.size()));
    if (member.isReady()) {
      member
          .save(BatchCodec.encode(batch))
          .thenAccept(
              receipt -> {
                if (answered.complete(receipt)) {
                  unansweredBySite.merge(member.location, -1, Integer::sum);
                }
                if (receipt instanceof Receipt.Saved saved) {
                  record(batch, saved);
                }
              });
    }
    world.timeline.after(
        member.isReady() ? CLIENT_TIMEOUT_MS : 50 + (clock.getAsLong() - sinceMs) / 20,
        () -> {
          if (!answered.isDone()) {
            send(batch, sinceMs, answered);
          }
        });
  }

  private void record(Batch batch, Receipt.Saved receipt) {
    List<SavedEvent> saved =
        IntStream.range(0, receipt.count())
            .mapToObj(
                i ->
                    new SavedEvent(
                        receipt.firstSeq() + i, receipt.savedAtMs(), batch.events().get(i)))
            .toList();
    long ackedMs = clock.getAsLong();
    listChanges.onSaved(batch.events().get(0).site(), receipt);
    String stream = batch.stream().name();
    listChanges.tell(
        () ->
            history.saved(
                stream,
                listChanges.answered(stream, streamChanges.padded(stream, saved)),
                ackedMs));
    if (diary != null) {
      saved.forEach(event -> diary.accept("saved " + event));
    }
  }
}
