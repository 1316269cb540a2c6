package dev.insitu.lab.simulator;

import dev.insitu.lab.traffic.Traffic;
import dev.insitu.rules.Event;
import dev.insitu.site.admission.AdmissionControl;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.BatchCodec;
import dev.insitu.site.log.Receipt;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * The one source of a site's events. It sends a batch at fixed intervals, waits after a refusal,
 * and sends a batch again if no answer comes. Another thread makes the batches ahead of time, and
 * takes them back once they are saved.
 */
final class SiteSender {
  private static final long BATCH_MS = 50;
  private static final long RETRY_AFTER_MS = 1_000;
  private static final long TIMEOUT_MS = 500;

  /** A batch, as it was first acknowledged. */
  record Acknowledged(List<Event> events, Receipt.Saved receipt, long atMs) {}

  private static final class Pending {
    final Batch batch;
    final byte[] encoded;
    final long dueMs;
    boolean answered;

    Pending(Batch batch, long dueMs) {
      this.batch = batch;
      this.encoded = BatchCodec.encode(batch);
      this.dueMs = dueMs;
    }
  }

  final Queue<Acknowledged> acknowledged = new ConcurrentLinkedQueue<>();
  long savedEvents;
  long refusals;

  private final List<SiteMachine> members;
  private final Timeline timeline;
  private final Iterator<Event> events;
  private final Queue<Pending> made = new ConcurrentLinkedQueue<>();
  private final ArrayDeque<Pending> due = new ArrayDeque<>();
  private @Nullable Event next;
  private long madeUntilMs;
  private long refusedUntilMs;

  SiteSender(List<SiteMachine> members, Iterator<Event> events) {
    this.members = members;
    this.timeline = members.get(0).partition.timeline;
    this.events = events;
    timeline.every(BATCH_MS, this::sendDue);
  }

  /** Makes the batches that are due up to this instant. The site may be running meanwhile. */
  void makeBatches(long untilMs) {
    while (madeUntilMs < untilMs) {
      madeUntilMs += BATCH_MS;
      List<Event> some = new ArrayList<>();
      while (next != null || events.hasNext()) {
        next = next == null ? events.next() : next;
        if (next.time() >= madeUntilMs) {
          break;
        }
        some.add(next);
        next = null;
      }
      if (!some.isEmpty()) {
        Batch.Identity identity = new Batch.Identity(0, madeUntilMs, 0);
        made.add(new Pending(new Batch(Traffic.CALLS, identity, 0, some), madeUntilMs));
      }
    }
  }

  private void sendDue() {
    long nowMs = timeline.nowMs();
    while (!made.isEmpty() && made.element().dueMs <= nowMs) {
      due.add(made.remove());
    }
    SiteMachine member = members.stream().filter(SiteMachine::isReady).findFirst().orElse(null);
    while (member != null && !due.isEmpty() && nowMs >= refusedUntilMs) {
      Pending pending = due.element();
      if (pending.answered) {
        due.remove();
      } else if (isAdmitted(member, pending)) {
        send(member, due.remove());
      } else {
        refusals++;
        refusedUntilMs = nowMs + RETRY_AFTER_MS;
      }
    }
  }

  private static boolean isAdmitted(SiteMachine member, Pending pending) {
    return member
            .site()
            .admission()
            .admit("sender", member.site().estimate(pending.batch, pending.encoded.length).load())
        == AdmissionControl.Verdict.ADMITTED;
  }

  private void send(SiteMachine member, Pending pending) {
    QueuedNetwork.processorOf(member).onSaved(pending.batch.events().size());
    member
        .save(pending.encoded)
        .thenAccept(
            receipt -> {
              if (receipt instanceof Receipt.Saved saved && !pending.answered) {
                pending.answered = true;
                savedEvents += saved.count();
                acknowledged.add(new Acknowledged(pending.batch.events(), saved, timeline.nowMs()));
              }
            });
    timeline.after(
        TIMEOUT_MS,
        () -> {
          if (!pending.answered) {
            due.addFirst(pending);
          }
        });
  }
}
