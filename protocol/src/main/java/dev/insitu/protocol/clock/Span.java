package dev.insitu.protocol.clock;

import org.jspecify.annotations.Nullable;

/** The instants from one to another, both included. */
public record Span(long firstMs, long lastMs) {
  public static Span from(long firstMs) {
    return new Span(firstMs, Time.MAX_TIME);
  }

  /** The smallest span that holds both. Null stands for no span. */
  public static @Nullable Span hull(@Nullable Span one, @Nullable Span other) {
    return one == null ? other : one.hull(other);
  }

  public boolean isEmpty() {
    return firstMs > lastMs;
  }

  public boolean contains(Span other) {
    return firstMs <= other.firstMs && other.lastMs <= lastMs;
  }

  public Span within(long earliestMs, long latestMs) {
    return new Span(Math.max(firstMs, earliestMs), Math.min(lastMs, latestMs));
  }

  public Span hull(@Nullable Span other) {
    return other == null
        ? this
        : new Span(Math.min(firstMs, other.firstMs), Math.max(lastMs, other.lastMs));
  }

  /** The times of the events that windows of this length hold, if they end in this span. */
  public Span events(long withinMs) {
    return new Span(firstMs - withinMs + 1, lastMs);
  }
}
