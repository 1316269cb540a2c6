package dev.insitu.site.report;

import dev.insitu.protocol.cluster.Slots;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Preview;
import dev.insitu.protocol.message.Statement;
import dev.insitu.site.log.Notes;
import dev.insitu.site.log.SiteState;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Makes a {@link Preview} whenever a beat or an answer joins the reports that wait in a feed. */
final class Previewer {
  /** What a limit takes besides its key. */
  private static final int LIMIT_BYTES = 24;

  private final SiteState state;

  // The first report that has not been previewed, and the first that has not been looked at.
  private long next;
  private long unseen;

  /** A report that no preview can pass, until it has been sent. */
  private long barrier = -1;

  /** Since the feed was last up to date. */
  private int spentBytes;

  Previewer(SiteState state) {
    this.state = state;
  }

  /** The feed is up to date, or begins anew. */
  void reset() {
    next = 0;
    unseen = 0;
    barrier = -1;
    spentBytes = 0;
  }

  boolean hasBegun() {
    return spentBytes > 0;
  }

  /** The preview that is due, if the feed has sent the reports before this one. */
  Message.@Nullable Envelope poll(long unsent) {
    long first = Math.max(unsent, next);
    boolean isDue = unsent > barrier && state.backlog().reaches(first - 1) && hasNews(first);
    return isDue ? preview(first) : null;
  }

  private boolean hasNews(long first) {
    ReportBuffer backlog = state.backlog();
    boolean found = false;
    for (unseen = Math.max(unseen, first); unseen < backlog.next(); unseen++) {
      ReportBuffer.Filed report = backlog.get(unseen);
      found |= report.answers() || report.closedBeat() > backlog.get(first - 1).closedBeat();
    }
    return found;
  }

  private Message.@Nullable Envelope preview(long first) {
    ReportBuffer backlog = state.backlog();
    IntSet mentioned = new IntOpenHashSet();
    List<Statement.Limit> limits = new ArrayList<>();
    int bytes = spentBytes + Preview.EMPTY_BYTES;
    for (next = first; next < backlog.next(); next++) {
      List<Statement> statements = Notes.toStatements(state, backlog.get(next).notes());
      int more = statements.stream().mapToInt(Previewer::bytesOf).sum();
      // An allowance bears on every key.
      if (bytes + more > Preview.MOST_BYTES
          || statements.stream().anyMatch(Statement.Allowance.class::isInstance)) {
        barrier = next;
        break;
      }
      bytes += more;
      for (Statement statement : statements) {
        if (statement instanceof Statement.Limit limit) {
          limits.add(limit);
        } else if (statement instanceof Statement.OfKey ofKey) {
          mentioned.add(Slots.of(ofKey.key()));
        }
      }
    }
    if (next == first) {
      return null;
    }
    spentBytes = bytes;
    long closedBeat = backlog.get(next - 1).closedBeat();
    return new Preview(first, next, closedBeat, state.catalogVersion(), mentioned)
        .toMessage(limits);
  }

  private static int bytesOf(Statement statement) {
    return statement instanceof Statement.Limit limit
        ? LIMIT_BYTES + limit.key().length()
        : Preview.SLOT_BYTES;
  }
}
