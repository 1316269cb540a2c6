package dev.insitu.site.admission;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/** The loads that some senders have waiting in a {@link FairQueue}. All drain at equal speed. */
final class Backlogs {
  /** A sender's backlog ends when every busy sender has been served this much. */
  private record Backlog(long sender, double end) {}

  private final Map<Long, Backlog> bySender = new HashMap<>();
  private final NavigableSet<Backlog> shortestFirst =
      new TreeSet<>(Comparator.comparingDouble(Backlog::end).thenComparingLong(Backlog::sender));
  private double served;

  /**
   * Whether at most so much is ahead of this load. The sender's own backlog counts twice, so one
   * alone fills only half of the queue, and leaves room for another's large batch.
   */
  boolean fits(long sender, double load, double limit) {
    double own = backlogOf(sender);
    double ahead = own;
    int longer = shortestFirst.size();
    for (Backlog other : shortestFirst) {
      double backlog = other.end() - served;
      if (backlog >= own + load || ahead > limit) {
        break;
      }
      ahead += backlog;
      longer--;
    }
    return ahead + longer * (own + load) <= limit;
  }

  void add(long sender, double load) {
    if (load > 0) {
      Backlog longer = new Backlog(sender, served + backlogOf(sender) + load);
      Backlog earlier = bySender.put(sender, longer);
      if (earlier != null) {
        shortestFirst.remove(earlier);
      }
      shortestFirst.add(longer);
    }
  }

  /** Serves up to so much load, and returns how much there was. */
  double drain(double most) {
    double left = most;
    while (left > 0 && !shortestFirst.isEmpty()) {
      Backlog shortest = shortestFirst.first();
      double untilItEnds = (shortest.end() - served) * shortestFirst.size();
      double step = Math.min(left, untilItEnds);
      served += step / shortestFirst.size();
      left -= step;
      if (step == untilItEnds) {
        shortestFirst.remove(shortest);
        bySender.remove(shortest.sender());
      }
    }
    served = shortestFirst.isEmpty() ? 0 : served;
    return most - left;
  }

  private double backlogOf(long sender) {
    Backlog backlog = bySender.get(sender);
    return backlog == null ? 0 : backlog.end() - served;
  }
}
