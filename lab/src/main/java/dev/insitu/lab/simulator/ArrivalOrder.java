package dev.insitu.lab.simulator;

import dev.insitu.reference.trace.StreamEvent;
import java.util.Comparator;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.PriorityQueue;
import java.util.function.LongSupplier;

/** Puts events that are in time order into the order in which they reach their sites. */
final class ArrivalOrder implements Iterator<ArrivalOrder.Arrival> {
  record Arrival(long atMs, long number, StreamEvent event) {}

  private final Iterator<StreamEvent> events;
  private final LongSupplier delaysMs;
  private final PriorityQueue<Arrival> underway =
      new PriorityQueue<>(
          Comparator.comparingLong(Arrival::atMs).thenComparingLong(Arrival::number));
  private final long firstTimeMs;
  private long readUntilMs;
  private long count;

  ArrivalOrder(Iterator<StreamEvent> events, LongSupplier delaysMs) {
    this.events = events;
    this.delaysMs = delaysMs;
    if (events.hasNext()) {
      readNext();
    }
    this.firstTimeMs = readUntilMs;
  }

  /** The time of the earliest event, or 0 if there is none. */
  long firstTimeMs() {
    return firstTimeMs;
  }

  @Override
  public boolean hasNext() {
    return !underway.isEmpty() || events.hasNext();
  }

  @Override
  public Arrival next() {
    while (events.hasNext() && (underway.isEmpty() || underway.peek().atMs() > readUntilMs)) {
      readNext();
    }
    if (underway.isEmpty()) {
      throw new NoSuchElementException();
    }
    return underway.remove();
  }

  private void readNext() {
    StreamEvent event = events.next();
    readUntilMs = event.event().time();
    underway.add(new Arrival(readUntilMs + delaysMs.getAsLong(), count++, event));
  }
}
