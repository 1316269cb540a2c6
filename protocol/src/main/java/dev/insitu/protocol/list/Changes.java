package dev.insitu.protocol.list;

import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Combines sequences of changes that are in the order of their entries. All of it is lazy. */
public final class Changes {
  /** Gives the next change, or null from the end on. */
  public interface Source {
    @Nullable Change next();
  }

  private Changes() {}

  public static Iterator<Change> of(Source source) {
    return new Iterator<>() {
      private @Nullable Change next;

      /** A merge asks at each step, and a source may search the store to find that it has ended. */
      private boolean hasEnded;

      @Override
      public boolean hasNext() {
        next = next == null && !hasEnded ? source.next() : next;
        hasEnded = next == null;
        return !hasEnded;
      }

      @Override
      public Change next() {
        Change taken = next == null ? source.next() : next;
        if (taken == null) {
          throw new NoSuchElementException();
        }
        next = null;
        return taken;
      }
    };
  }

  /** The changes of pieces, or of blocks. The supplier gives null from the end on. */
  public static Iterator<Change> ofPieces(Supplier<byte @Nullable []> pieces) {
    return of(
        new Source() {
          private ChangeReader reader = new ChangeReader(new byte[0]);

          @Override
          public @Nullable Change next() {
            while (!reader.advance()) {
              byte[] piece = pieces.get();
              if (piece == null) {
                return null;
              }
              reader = new ChangeReader(piece);
            }
            return reader.change();
          }
        });
  }

  public static Iterator<Change> filter(Iterator<Change> changes, Predicate<Change> wanted) {
    return of(
        () -> {
          while (changes.hasNext()) {
            Change change = changes.next();
            if (wanted.test(change)) {
              return change;
            }
          }
          return null;
        });
  }

  /** Those that come after an entry. */
  public static Iterator<Change> after(byte[] entry, Iterator<Change> changes) {
    return filter(changes, change -> Arrays.compareUnsigned(change.entry(), entry) > 0);
  }

  /** One change for each entry: that of the first layer that has one. */
  public static Iterator<Change> merge(List<Iterator<Change>> layers) {
    return merge(layers, (upper, lower) -> upper);
  }

  /** The same, but a function chooses between the changes of an earlier and a later layer. */
  public static Iterator<Change> merge(
      List<Iterator<Change>> layers, BinaryOperator<Change> choice) {
    if (layers.size() <= 1) {
      return layers.isEmpty() ? Collections.emptyIterator() : layers.get(0);
    }
    int half = layers.size() / 2;
    return join(
        merge(layers.subList(0, half), choice),
        merge(layers.subList(half, layers.size()), choice),
        (upper, lower) ->
            upper == null ? lower : lower == null ? upper : choice.apply(upper, lower));
  }

  /** Those whose entries the others lack. */
  public static Iterator<Change> without(Iterator<Change> changes, Iterator<Change> others) {
    return join(changes, others, (change, other) -> other == null ? change : null);
  }

  /** What turns the entries of one list into those of another. */
  public static Iterator<Change> difference(Iterator<Change> before, Iterator<Change> after) {
    return join(
        before,
        after,
        (old, wanted) ->
            old == null
                ? wanted
                : wanted == null
                    ? new Change(old.entry(), false)
                    : Arrays.equals(old.values(), wanted.values()) ? null : wanted);
  }

  /** Gives what becomes of an entry, which at least one side has. */
  private interface Choice {
    @Nullable Change of(@Nullable Change left, @Nullable Change right);
  }

  private static Iterator<Change> join(
      Iterator<Change> lefts, Iterator<Change> rights, Choice choice) {
    return of(
        new Source() {
          private @Nullable Change left;
          private @Nullable Change right;

          @Override
          public @Nullable Change next() {
            while (true) {
              left = left == null && lefts.hasNext() ? lefts.next() : left;
              right = right == null && rights.hasNext() ? rights.next() : right;
              if (left == null && right == null) {
                return null;
              }
              int order = left == null ? 1 : right == null ? -1 : Change.ORDER.compare(left, right);
              Change chosen = choice.of(order <= 0 ? left : null, order >= 0 ? right : null);
              left = order <= 0 ? null : left;
              right = order >= 0 ? null : right;
              if (chosen != null) {
                return chosen;
              }
            }
          }
        });
  }
}
