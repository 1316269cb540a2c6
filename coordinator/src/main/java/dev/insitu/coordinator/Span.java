package dev.insitu.coordinator;

import org.jspecify.annotations.Nullable;

/** The instants from one to another, both included. */
record Span(long firstMs, long lastMs) {
  boolean isEmpty() {
    return firstMs > lastMs;
  }

  boolean contains(Span other) {
    return firstMs <= other.firstMs && other.lastMs <= lastMs;
  }

  Span within(long earliestMs, long latestMs) {
    return new Span(Math.max(firstMs, earliestMs), Math.min(lastMs, latestMs));
  }

  Span hull(@Nullable Span other) {
    return other == null
        ? this
        : new Span(Math.min(firstMs, other.firstMs), Math.max(lastMs, other.lastMs));
  }
}
