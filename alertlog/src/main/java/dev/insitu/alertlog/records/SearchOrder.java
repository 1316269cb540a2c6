package dev.insitu.alertlog.records;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongUnaryOperator;

/**
 * The order in which a search goes through a log. A restore can put old records after younger ones,
 * so the log is cut where restored runs begin and end. The stretches are taken by the age of their
 * last records, and each from its end. The one that still grows comes first.
 */
final class SearchOrder {
  record Stretch(long from, long until) {}

  private record Dated(Stretch stretch, long raisedAtMs) {}

  private SearchOrder() {}

  /**
   * The stretches that follow the record at the offset {@code after}, or all if that lies past the
   * log's end.
   *
   * @param edges rising offsets: the log's first, those where it is cut, and its next
   * @param lastRaisedMs when the last record before an offset was raised
   */
  static List<Stretch> following(long after, long[] edges, LongUnaryOperator lastRaisedMs) {
    List<Dated> dated = new ArrayList<>();
    for (int i = edges.length - 1; i > 0; i--) {
      long raisedAtMs = i == edges.length - 1 ? Long.MAX_VALUE : lastRaisedMs.applyAsLong(edges[i]);
      dated.add(new Dated(new Stretch(edges[i - 1], edges[i]), raisedAtMs));
    }
    dated.sort(Comparator.comparingLong(Dated::raisedAtMs).reversed());

    List<Stretch> left = new ArrayList<>();
    for (Dated next : dated) {
      Stretch own = next.stretch();
      if (own.from() <= after && after < own.until()) {
        left.add(new Stretch(own.from(), after));
      } else if (!left.isEmpty() && left.get(left.size() - 1).from() == own.until()) {
        left.add(new Stretch(own.from(), left.remove(left.size() - 1).until()));
      } else if (!left.isEmpty() || after >= edges[edges.length - 1]) {
        left.add(own);
      }
    }
    return left;
  }
}
