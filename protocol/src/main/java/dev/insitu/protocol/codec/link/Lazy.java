package dev.insitu.protocol.codec.link;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A model that takes no memory until it is needed: most links use few of theirs. */
final class Lazy<T> {
  private final Supplier<T> create;
  private @Nullable T value;

  Lazy(Supplier<T> create) {
    this.create = create;
  }

  T get() {
    if (value == null) {
      value = create.get();
    }
    return value;
  }
}
