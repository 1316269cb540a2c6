package dev.insitu.lab.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.insitu.ingest.file.Cells;
import dev.insitu.lab.traffic.Mediation;
import dev.insitu.lab.traffic.Traffic;
import dev.insitu.protocol.clock.Time;
import dev.insitu.rules.Event;
import dev.insitu.site.store.SavedEvent;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;

/**
 * One site's telephone switch, with a clock that is off. It sends each batch when it is due,
 * whatever became of the earlier ones, and repeats it under one idempotency key until it is saved.
 */
public final class Sender {
  public static final String PATH = "/v1/streams/calls/events";
  private static final String HEADER = "time,caller,callee,duration,premium,abroad";
  private static final long BATCH_MS = 50;
  private static final int MOST_BATCH_EVENTS = 2_000;
  private static final int BATCHES_AHEAD = 250;
  private static final int LIVE_IN_FLIGHT = 64;
  private static final int BACKFILL_IN_FLIGHT = 3;

  /** Twice what a healthy site may take; then another member is tried. */
  private static final long LIVE_TIMEOUT_MS = 500;

  private static final long BACKFILL_TIMEOUT_MS = 5_000;

  /**
   * A saved batch.
   *
   * @param calls as they were generated
   * @param offsetMs when each call's record counts as having come, less the call's generated time
   * @param dueMs when it should have been sent; waits count from then, so that none is hidden
   * @param silenceMs for how long the site had been owing an acknowledgement without giving any
   */
  public record Ack(
      List<Event> calls,
      long offsetMs,
      List<SavedEvent> events,
      long dueMs,
      long atMs,
      long silenceMs) {}

  public interface Listener {
    void acknowledged(Ack ack);
  }

  private final Client.Group members;
  private final Crew crew;
  private final Listener listener;
  private final long skewMs;
  private final Mediation mediation;
  private int unanswered;
  private long silentSinceMs;
  private JsonNode lastReceipt = MissingNode.getInstance();

  /** The lines that mediation has yet to deliver a second time. */
  private final StringBuilder repeats = new StringBuilder();

  public Sender(
      Client.Group members, Crew crew, long skewMs, Mediation mediation, Listener listener) {
    this.mediation = mediation;
    this.members = members;
    this.crew = crew;
    this.skewMs = skewMs;
    this.listener = listener;
  }

  /** Sends the calls before {@code untilMs} as fast as they are taken. Time 0 is the origin. */
  public void backfill(Iterator<Event> calls, long originMs, long untilMs)
      throws InterruptedException {
    Semaphore slots = new Semaphore(BACKFILL_IN_FLIGHT);
    BlockingQueue<List<Event>> batches = prepare(calls, untilMs, Time.MAX_TIME);
    for (List<Event> batch; !(batch = batches.take()).isEmpty(); ) {
      launch(batch, originMs, Clock.nowMs(), BACKFILL_TIMEOUT_MS, slots);
    }
    slots.acquire(BACKFILL_IN_FLIGHT);
  }

  /** Sends calls as they happen until told to stop, and returns once all are saved. */
  public void play(Iterator<Event> calls, long originMs, BooleanSupplier stop)
      throws InterruptedException {
    Semaphore slots = new Semaphore(LIVE_IN_FLIGHT);
    BlockingQueue<List<Event>> batches = prepare(calls, Time.MAX_TIME, BATCH_MS);
    for (List<Event> batch; !stop.getAsBoolean() && !(batch = batches.take()).isEmpty(); ) {
      long dueMs = originMs + batch.get(batch.size() - 1).time();
      Clock.sleepUntil(dueMs);
      launch(batch, originMs, dueMs, LIVE_TIMEOUT_MS, slots);
    }
    slots.acquire(LIVE_IN_FLIGHT);
  }

  /** Calls are generated in bursts, so another thread works ahead. An empty batch is the last. */
  private BlockingQueue<List<Event>> prepare(Iterator<Event> calls, long untilMs, long spanMs) {
    BlockingQueue<List<Event>> batches = new ArrayBlockingQueue<>(BATCHES_AHEAD);
    crew.start(
        () -> {
          List<Event> batch = new ArrayList<>();
          for (Event call; calls.hasNext() && (call = calls.next()).time() < untilMs; ) {
            if (batch.size() == MOST_BATCH_EVENTS
                || (!batch.isEmpty() && call.time() >= batch.get(0).time() + spanMs)) {
              batches.put(batch);
              batch = new ArrayList<>();
            }
            batch.add(call);
          }
          batches.put(batch);
          batches.put(List.of());
        });
    return batches;
  }

  private void launch(List<Event> calls, long originMs, long dueMs, long limitMs, Semaphore slots)
      throws InterruptedException {
    slots.acquire();
    asked();
    crew.start(
        () -> {
          save(calls, originMs + skewMs, dueMs, limitMs);
          slots.release();
        });
  }

  private void save(List<Event> calls, long offsetMs, long dueMs, long limitMs)
      throws IOException, InterruptedException {
    List<Event> records = calls.stream().map(call -> mediation.recordOf(call, offsetMs)).toList();
    byte[] body = csv(records);
    String key = UUID.randomUUID().toString();
    JsonNode receipt =
        members.insist(
            PATH,
            limitMs,
            request ->
                request
                    .header("Content-Type", "text/csv")
                    .header("Idempotency-Key", key)
                    .header("Last-Seen", seen())
                    .header("Source", "switch")
                    .header("Sent-At", Long.toString(Clock.nowMs() + skewMs))
                    .POST(BodyPublishers.ofByteArray(body)));
    long atMs = Clock.nowMs();
    long silenceMs = answered(atMs);
    remember(receipt);
    long seq = receipt.path("first").asLong();
    long savedAtMs = receipt.path("saved_at").asLong();
    long shiftMs = receipt.path("shift").asLong();
    if (receipt.path("count").asInt() != records.size()) {
      throw new IOException("%d new records got the receipt %s".formatted(records.size(), receipt));
    }
    List<SavedEvent> saved = new ArrayList<>(calls.size());
    for (Event record : records) {
      Event event = new Event(record.time() + shiftMs, record.site(), record.values());
      saved.add(new SavedEvent(seq++, savedAtMs, event));
      if (mediation.repeats() && seq % Mediation.ONE_IN == 0) {
        repeatLater(record);
      }
    }
    listener.acknowledged(new Ack(calls, offsetMs + shiftMs, saved, dueMs, atMs, silenceMs));
  }

  private synchronized void repeatLater(Event record) {
    appendLine(repeats, record);
  }

  private synchronized String takeRepeats() {
    String lines = repeats.toString();
    repeats.setLength(0);
    return lines;
  }

  private synchronized String seen() {
    return lastReceipt.path("seen").asText();
  }

  private synchronized void remember(JsonNode receipt) {
    if (receipt.path("saved_at").asLong() >= lastReceipt.path("saved_at").asLong()) {
      lastReceipt = receipt;
    }
  }

  private synchronized void asked() {
    if (unanswered++ == 0) {
      silentSinceMs = Clock.nowMs();
    }
  }

  private synchronized long answered(long atMs) {
    long silenceMs = Math.max(0, atMs - silentSinceMs);
    silentSinceMs += silenceMs;
    unanswered--;
    return silenceMs;
  }

  /** The calls are {@link Traffic#CALLS}. */
  private byte[] csv(List<Event> records) {
    StringBuilder text = new StringBuilder(64 * records.size()).append(HEADER);
    text.append(mediation.repeats() ? "," + Mediation.ID_COLUMN : "").append('\n');
    records.forEach(record -> appendLine(text, record));
    return text.append(takeRepeats()).toString().getBytes(StandardCharsets.UTF_8);
  }

  private static void appendLine(StringBuilder text, Event record) {
    text.append(record.time());
    record.values().forEach(value -> Cells.append(text.append(','), value));
    text.append('\n');
  }
}
