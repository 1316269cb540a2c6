package dev.insitu.protocol.codec.link;

import static dev.insitu.protocol.codec.WireException.require;

import dev.insitu.protocol.codec.coding.Coder;
import dev.insitu.protocol.codec.coding.FlagModel;
import dev.insitu.protocol.codec.coding.NumberModel;
import dev.insitu.protocol.message.Request;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.KeyedHash;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Codes statements by the requests that they answer. See {@link LinkContext}. */
final class AnswerModel {
  private static final int KEY = 0;
  private static final int LIMIT = 1;
  private static final int DROPPED = 2;

  private record Subject(int lane, String key) {
    @Override
    public int hashCode() {
      return 31 * lane + (int) KeyedHash.of(key);
    }
  }

  private final List<Request.OfKey> requests;
  private final FlagModel refers;
  private final FlagModel echoes;
  private final NumberModel positions;

  // Of the batch being coded.
  private final Map<Subject, Integer> lastOfKey = new HashMap<>();
  private int context;
  private int current;
  private int used;

  AnswerModel(Coder coder, List<Request.OfKey> requests) {
    this.requests = requests;
    this.refers = new FlagModel(coder, 4);
    this.echoes = new FlagModel(coder, 2);
    this.positions = new NumberModel(coder, DROPPED + 1);
  }

  void begin(boolean urgent, boolean encoding) {
    context = urgent ? 2 : 0;
    current = -1;
    used = 0;
    for (int i = 0; encoding && i < requests.size(); i++) {
      Subject subject = subjectOf(i);
      // The first of the key's latest run, since a key's requests for several rules follow each
      // other.
      if (i == 0 || !subject.equals(subjectOf(i - 1))) {
        lastOfKey.put(subject, i);
      }
    }
  }

  private Subject subjectOf(int position) {
    return new Subject(requests.get(position).lane(), requests.get(position).key());
  }

  /** A request with the lane and key of the next statement, if there is one. */
  Request.@Nullable OfKey codeKey(int lane, @Nullable String key) {
    int position = key == null ? -1 : lastOfKey.getOrDefault(new Subject(lane, key), -1);
    boolean found = refers.code(context, position >= 0);
    context = context & 2 | (found ? 1 : 0);
    current = -1;
    return found ? at(KEY, used, position) : null;
  }

  /** The pull that a limit on the current key answers, if it is for the same rule and start. */
  Request.@Nullable Pull codePull(Statement.Limit given, boolean follows) {
    if (current < 0) {
      return null;
    }
    int position = -1;
    for (int i = current;
        position < 0 && i < requests.size() && requests.get(i).key().equals(given.key());
        i++) {
      if (requests.get(i) instanceof Request.Pull pull
          && pull.lane() == given.lane()
          && pull.rule() == given.rule()
          && pull.fromMs() == given.fromMs()) {
        position = i;
      }
    }
    if (!echoes.code(follows ? 1 : 0, position >= 0)) {
      return null;
    }
    Request.OfKey request = at(LIMIT, current + (follows ? 1 : 0), position);
    require(request instanceof Request.Pull, "a limit answers no pull");
    return (Request.Pull) request;
  }

  /** Drops the requests that were passed. Those that nobody answers must not fill the list. */
  void end() {
    long dropped =
        positions.near(
            DROPPED,
            used,
            requests.size() > LinkContext.CAPACITY / 2 && used == 0 ? requests.size() : used);
    require(dropped >= 0 && dropped <= requests.size(), "more requests are dropped than were sent");
    requests.subList(0, (int) dropped).clear();
    lastOfKey.clear();
  }

  private Request.OfKey at(int field, int expected, int given) {
    long position = positions.near(field, expected, given);
    require(position >= 0 && position < requests.size(), "no such request was sent");
    current = (int) position;
    used = Math.max(used, current + 1);
    return requests.get(current);
  }
}
