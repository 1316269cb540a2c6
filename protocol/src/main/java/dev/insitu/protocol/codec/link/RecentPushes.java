package dev.insitu.protocol.codec.link;

import dev.insitu.protocol.message.Projection;
import dev.insitu.protocol.message.Statement;
import dev.insitu.protocol.message.Statement.Push;
import dev.insitu.rules.KeyedHash;
import dev.insitu.rules.Value;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds, at the sending end of a link, the pushes that repeat an event of another lane. Not every
 * push has a number, so it also goes by their times and values. A wrong guess loses nothing, as a
 * repeat says all in which it differs from its original.
 */
final class RecentPushes {
  /** Among the events of one millisecond, the search for an original gives up after so many. */
  private static final int MOST_TRIED = 256;

  /** A push that is coded as a reference to an earlier one. */
  record Repeat(Push original, Push push) {}

  /** A message's statements, parted into those that are coded in full and the repeats. */
  record Parts(List<Statement> full, List<Repeat> repeats) {}

  private record Subject(int lane, String key) {
    @Override
    public int hashCode() {
      return 31 * lane + (int) KeyedHash.of(key);
    }
  }

  private record Candidate(Push push, List<Integer> lanes) {}

  private final Map<Long, ArrayDeque<Candidate>> byTime = new HashMap<>();

  /** Whether the push says no more than its key, times, number and values. */
  static boolean isPlain(Push push) {
    return push.replaces() == null && push.columns().equals(Projection.of(push.values()));
  }

  void clear() {
    byTime.clear();
  }

  /**
   * Repeats are delivered before all else of their key, so a push that follows another kind of
   * statement is never one.
   */
  Parts split(List<Statement> statements) {
    if (!hasPush(statements)) {
      return new Parts(statements, List.of());
    }
    Parts parts = new Parts(new ArrayList<>(), new ArrayList<>());
    Set<Subject> spokenOf = new HashSet<>();
    for (Statement statement :
        statements.stream().sorted(Comparator.comparingInt(Statement::lane)).toList()) {
      Statement.OfKey ofKey = statement.ofKey();
      Push original = null;
      if (statement instanceof Push push && isPlain(push)) {
        original =
            spokenOf.contains(new Subject(push.lane(), push.key())) ? null : takeOriginal(push);
        if (original == null) {
          byTime
              .computeIfAbsent(push.timeMs(), unused -> new ArrayDeque<>(1))
              .add(new Candidate(push, new ArrayList<>(List.of(push.lane()))));
        } else {
          parts.repeats().add(new Repeat(original, push));
        }
      } else if (ofKey != null) {
        spokenOf.add(new Subject(ofKey.lane(), ofKey.key()));
      }
      if (original == null) {
        parts.full().add(statement);
      }
    }
    return parts;
  }

  static boolean hasPush(List<Statement> statements) {
    for (Statement statement : statements) {
      if (statement instanceof Push) {
        return true;
      }
    }
    return false;
  }

  private @Nullable Push takeOriginal(Push push) {
    ArrayDeque<Candidate> candidates = byTime.get(push.timeMs());
    if (candidates == null || candidates.getFirst().push().lane() == push.lane()) {
      return null;
    }
    Iterator<Candidate> each = candidates.iterator();
    for (int tried = 0; tried < MOST_TRIED && each.hasNext(); tried++) {
      Candidate candidate = each.next();
      if (!candidate.lanes().contains(push.lane()) && agree(candidate.push(), push)) {
        candidate.lanes().add(push.lane());
        // Those that this lane has not had yet stay in front.
        each.remove();
        candidates.add(candidate);
        return candidate.push();
      }
    }
    return null;
  }

  private static boolean agree(Push one, Push other) {
    if ((one.needsLevel12() || other.needsLevel12()) && one.seq() != other.seq()) {
      return false;
    }
    if (one.savedBeat() != other.savedBeat() || one.values().size() != other.values().size()) {
      return false;
    }
    for (int column = 0; column < one.values().size(); column++) {
      Value value = one.values().get(column);
      Value theirs = other.values().get(column);
      if (!(value instanceof Value.Absent
          || theirs instanceof Value.Absent
          || value.equals(theirs))) {
        return false;
      }
    }
    return true;
  }
}
