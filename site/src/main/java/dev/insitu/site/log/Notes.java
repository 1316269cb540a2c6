package dev.insitu.site.log;

import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.codec.ByteWriter;
import dev.insitu.protocol.codec.Plain;
import dev.insitu.protocol.message.LineBytes;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.Event;
import dev.insitu.rules.Value;
import dev.insitu.site.lane.LaneCache;
import dev.insitu.site.store.SavedEvent;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns what the site's log holds into what a link carries. */
public final class Notes {
  private static final int MOST_LATE_MINUTES = 1 << 24;

  private Notes() {}

  public static List<Statement> toStatements(SiteState state, List<Note> notes) {
    List<Statement> statements = new ArrayList<>(notes.size());
    for (Note note : notes) {
      Statement statement = toStatement(state, note);
      if (statement != null) {
        statements.add(statement);
      }
    }
    return statements;
  }

  /** Null for an event that has expired meanwhile, and so is in no window that is evaluated. */
  public static @Nullable Statement toStatement(SiteState state, Note note) {
    if (!(note instanceof Note.Pushed pushed)) {
      return ((Note.Said) note).statement();
    }
    LaneCache cache = state.lane(pushed.lane());
    if (cache == null) {
      return null;
    }
    SavedEvent saved =
        pushed.exhibit() ? cache.store().whole(pushed.seq()) : cache.store().get(pushed.seq());
    if (saved == null) {
      return null;
    }
    Event event = saved.event();
    // Columns that the stream has gained since the push are left off, so as not to pass for
    // missing.
    int width = Math.max(pushed.columns().columns().length(), cache.lane().keyColumn() + 1);
    List<Value> values = pushed.exhibit() ? event.values().subList(0, width) : event.values();
    boolean hasSeq = pushed.exhibit() || state.catalog().level().allows(FeatureLevel.V12);
    return new Statement.Push(
        pushed.lane(),
        cache.lane().keyOf(event),
        event.time(),
        state.topology().beatOf(saved.savedAtMs()),
        hasSeq ? cache.store().publicSeq(saved.seq()) : Statement.Push.NO_SEQ,
        pushed.exhibit(),
        pushed.columns().apply(values),
        pushed.columns(),
        pushed.replaces(),
        pushed.cause());
  }

  /** Seldom less than what these statements take on a link. */
  public static int guessBytes(List<Statement> statements) {
    return LineBytes.of(statements);
  }

  /** What a statement takes without compression. */
  public static int plainBytes(Statement statement) {
    ByteWriter out = new ByteWriter();
    if (statement instanceof Statement.Push push) {
      out.writeKey(push.key());
      push.values().forEach(out::writeValue);
    } else {
      Plain.writeStatement(out, statement);
    }
    return out.size();
  }

  public static int lateMinutes(SiteState state, long closedBeat, long oldestMs) {
    long closedMs = state.topology().timeOf(closedBeat);
    long lateMs = closedMs - Math.min(oldestMs, state.dating().leastMs(closedMs));
    return (int) Math.min(MOST_LATE_MINUTES, Math.floorDiv(lateMs, 60_000));
  }
}
