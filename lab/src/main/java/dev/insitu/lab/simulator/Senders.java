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
  private @Nullable Mediation mediation;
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

  /** From now on, events have ids and come with repeats. */
  void passThrough(Mediation repeating) {
    mediation = repeating;
  }

  /** Sends one site's events to the first stream. */
  void send(List<Event> events) {
    if (mediation == null) {
      send(new Delivery.Whole(streamChanges.batch(newKey(), events)));
    } else {
      send(world.script.streams().get(0), events);
    }
  }

  void send(Schema stream, List<Event> events) {
    if (mediation == null) {
      send(new Delivery.Whole(new Batch(stream, newKey(), 0, events)));
    } else {
      mediation.deliver(stream, events, this::newKey).forEach(this::send);
    }
  }

  private Batch.Identity newKey() {
    return new Batch.Identity(0, ++batches, 0);
  }

  boolean awaitAnswerOf(String site) {
    return unansweredBySite.getOrDefault(site, 0) > 0;
  }

  private void send(Delivery batch) {
    String site = batch.site();
    if (!world.removedSites.contains(site)) {
      unansweredBySite.merge(site, 1, Integer::sum);
      send(batch, clock.getAsLong(), new CompletableFuture<>());
    }
  }

  /** Tries the site's members until one answers. Earlier tries may still get through meanwhile. */
  private void send(Delivery batch, long sinceMs, CompletableFuture<Receipt> answered) {
    List<SiteMachine> members = Objects.requireNonNull(world.sites.get(batch.site()));
    SiteMachine member = members.get(random.nextInt(members.size()));
    if (member.isReady()) {
      member
          .save(BatchCodec.encode(batch.batchAt(member.site())))
          .thenAccept(
              receipt -> {
                if (!(receipt instanceof Receipt.Overtaken) && answered.complete(receipt)) {
                  unansweredBySite.merge(member.location, -1, Integer::sum);
                }
                if (receipt instanceof Receipt.Saved saved) {
                  record(
                      batch, saved, batch.onSaved(listChanges.mostAdvanced(batch.site()), saved));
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

  private void record(Delivery batch, Receipt.Saved receipt, List<Event> events) {
    List<SavedEvent> saved =
        IntStream.range(0, events.size())
            .mapToObj(
                i -> new SavedEvent(receipt.firstSeq() + i, receipt.savedAtMs(), events.get(i)))
            .toList();
    long ackedMs = clock.getAsLong();
    listChanges.onSaved(batch.site(), receipt);
    String stream = batch.stream();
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
