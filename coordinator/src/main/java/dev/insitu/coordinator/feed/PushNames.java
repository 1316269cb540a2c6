package dev.insitu.coordinator.feed;

import dev.insitu.alertlog.sent.Keying;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.message.LoggedPush;
import dev.insitu.protocol.message.LoggedPush.Form;
import dev.insitu.protocol.message.Message.Reports;
import dev.insitu.protocol.message.Message.Stretch;
import dev.insitu.protocol.message.Projection;
import dev.insitu.protocol.message.SentCommands.SentEvent;
import dev.insitu.protocol.message.Statement;
import dev.insitu.protocol.message.Statement.Push;
import dev.insitu.rules.Event;
import dev.insitu.rules.WorkBudget;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Names pushes by their events' places in some of the log's blocks, and makes the pushes of such
 * names again. A push is named only if that gives the very same one.
 */
final class PushNames {
  /** An event is logged once for each lane and each push, so only a liar's number has more. */
  private static final int MOST_TRIED = 32;

  /** A site cuts once for each rule. Further cuts are told in full. */
  private static final int MOST_CUTS = 16;

  /** The last push of a key that has been named, and its place among the names. */
  private record Last(int rank, @Nullable Push push, int place) {
    static final Last NONE = new Last(Integer.MAX_VALUE, null, 0);

    /** Once something of the key could not be named. */
    static final Last CLOSED = new Last(0, null, 0);
  }

  /**
   * Reports with some of their pushes named.
   *
   * @param checksum of those pushes. A message has the sum of its items'.
   */
  record Named(List<Statement> rest, List<LoggedPush> names, int checksum) {}

  /** Both ends work a named push's key out on their control threads. This is half a microsecond. */
  private static final long MOST_KEY_UNITS = WorkBudget.UNITS_PER_MILLISECOND / 2_000;

  private record Reader(
      Lane lane,
      Keying keying,
      Map<Projection, Projection> sendable,
      int keyWidth,
      ToLongFunction<Event> keyPrice) {
    boolean hasCheapKey(Push push) {
      return push.values().size() >= keyWidth
          && keyPrice.applyAsLong(new Event(push.timeMs(), "", push.values())) <= MOST_KEY_UNITS;
    }
  }

  /**
   * One site's events by rank, and for the sender the chains of those that have the same number.
   */
  private static final class Events {
    final List<SentEvent> all;
    final Long2IntOpenHashMap firstBySeq = new Long2IntOpenHashMap(0);
    int[] nextWithSeq = {};

    Events(List<SentEvent> all) {
      this.all = all;
      Collections.reverse(all);
    }

    int firstWith(long seq) {
      if (nextWithSeq.length < all.size()) {
        nextWithSeq = new int[all.size()];
        firstBySeq.ensureCapacity(all.size());
        firstBySeq.defaultReturnValue(-1);
        for (int rank = 0; rank < all.size(); rank++) {
          nextWithSeq[rank] = firstBySeq.put(all.get(rank).seq(), rank);
        }
      }
      return all.isEmpty() ? -1 : firstBySeq.get(seq);
    }
  }

  final long after;
  final long until;
  private final RecentBlocks blocks;
  private final int beatMs;
  private final IntFunction<@Nullable Lane> lanes;
  private final Supplier<FeatureLevel> level;
  private final Map<SiteId, Events> bySite = new HashMap<>();
  private final Map<Integer, Reader> readers = new HashMap<>();

  /** For the blocks after one position, and up to another. */
  PushNames(
      RecentBlocks blocks,
      long after,
      long until,
      int beatMs,
      IntFunction<@Nullable Lane> lanes,
      Supplier<FeatureLevel> level) {
    this.level = level;
    this.blocks = blocks;
    this.after = after;
    this.until = until;
    this.beatMs = beatMs;
    this.lanes = lanes;
  }

  /**
   * The named pushes will come first, in the log's order. So one is named only if that keeps the
   * order of its key's statements.
   *
   * @param mayWait whether to give null if the log has yet to take one of them
   */
  @Nullable Named name(SiteId site, Reports reports, boolean mayWait) {
    List<LoggedPush> named = new ArrayList<>();
    List<Statement> rest = new ArrayList<>();
    Int2ObjectMap<Map<String, Last>> lasts = pushedKeysOf(reports);
    int checksum = 0;
    for (Statement statement : reports.statements()) {
      Statement.OfKey ofKey = statement.ofKey();
      Map<String, Last> ofLane = lasts.getOrDefault(statement.lane(), Map.of());
      Last last = ofKey == null ? null : ofLane.get(ofKey.key());
      if (ofKey == null || last == null) {
        rest.add(statement);
        continue;
      }
      if (statement instanceof Push push) {
        Reader reader = readerOf(push.lane());
        reader = reader != null && reader.hasCheapKey(push) ? reader : null;
        LoggedPush name =
            reader == null ? null : find(reader, site, reports.closedBeat(), push, last.rank());
        if (name != null) {
          ofLane.put(push.key(), new Last(name.rank(), push, named.size()));
          named.add(name);
          checksum += checksumOf(push);
          continue;
        } else if (mayWait && reader != null && !isLogged(reader, site, push)) {
          return null;
        }
      }
      LoggedPush.Cut cut = cutOf(statement, last.push());
      if (cut != null && named.get(last.place()).cuts().size() < MOST_CUTS) {
        named.set(last.place(), named.get(last.place()).followedBy(cut));
      } else {
        ofLane.put(ofKey.key(), Last.CLOSED);
        rest.add(statement);
      }
    }
    named.sort(Comparator.comparingInt(LoggedPush::rank).reversed());
    return new Named(rest, named, checksum);
  }

  /** By lane. Nothing is noted of any other key, as most statements may be claims. */
  private static Int2ObjectMap<Map<String, Last>> pushedKeysOf(Reports reports) {
    Int2ObjectMap<Map<String, Last>> keys = new Int2ObjectOpenHashMap<>();
    for (Statement statement : reports.statements()) {
      if (statement instanceof Push push) {
        keys.computeIfAbsent(push.lane(), (int lane) -> new HashMap<>()).put(push.key(), Last.NONE);
      }
    }
    return keys;
  }

  /** Null unless a cut after that push gives the very same statement. */
  private LoggedPush.@Nullable Cut cutOf(Statement statement, @Nullable Push before) {
    if (before == null || !(statement instanceof Statement.Limit limit)) {
      return null;
    }
    Lane lane = lanes.apply(limit.lane());
    LaneRule rule = lane == null ? null : lane.member(limit.rule());
    LoggedPush.Cut cut =
        rule == null ? null : new LoggedPush.Cut(rule.id(), rule.withinMs(), limit.level());
    return cut != null && cut.after(before).equals(limit) ? cut : null;
  }

  static int countPushes(Stretch stretch) {
    int pushes = 0;
    for (Statement statement : stretch.statements()) {
      pushes += statement instanceof Push ? 1 : 0;
    }
    return pushes;
  }

  private boolean isLogged(Reader reader, SiteId site, Push push) {
    return find(reader, site, push.savedBeat(), push, Integer.MAX_VALUE) != null;
  }

  /** The pushes, each with its cuts. Null if a name stands for nothing here. */
  @Nullable List<Statement> restore(SiteId site, long closedBeat, List<LoggedPush> named) {
    List<SentEvent> events = eventsOf(site).all;
    List<Statement> all = new ArrayList<>(named.size());
    for (LoggedPush name : named) {
      Reader reader = readerOf(name.form().lane());
      Push push =
          reader == null || name.rank() < 0 || name.rank() >= events.size()
              ? null
              : pushOf(reader, events.get(name.rank()), closedBeat, name);
      if (push == null) {
        return null;
      }
      all.add(push);
      name.cuts().forEach(cut -> all.add(cut.after(push)));
    }
    return all;
  }

  private @Nullable LoggedPush find(
      Reader reader, SiteId site, long closedBeat, Push push, int belowRank) {
    Events events = eventsOf(site);
    int rank = events.firstWith(push.seq());
    for (int tried = 0; rank >= 0 && tried < MOST_TRIED; tried++, rank = events.nextWithSeq[rank]) {
      if (rank < belowRank) {
        SentEvent sent = events.all.get(rank);
        LoggedPush name = nameOf(reader, sent, rank, closedBeat, push);
        if (push.withoutCause().equals(pushOf(reader, sent, closedBeat, name))) {
          return name;
        }
      }
    }
    return null;
  }

  private LoggedPush nameOf(Reader reader, SentEvent sent, int rank, long closedBeat, Push push) {
    boolean isOfLastBeat = push.savedBeat() == closedBeat;
    SentEvent row = reader.keying().asRow(sent);
    return new LoggedPush(
        rank,
        new Form(
            push.lane(),
            isOfLastBeat,
            push.isExhibit() != isWhole(row),
            push.columns().equals(sendable(reader, row)) ? null : push.columns(),
            push.replaces()),
        isOfLastBeat ? 0 : push.savedBeat() - beatOf(row),
        List.of());
  }

  private @Nullable Push pushOf(Reader reader, SentEvent sent, long closedBeat, LoggedPush name) {
    String key = reader.keying().keyOf(sent);
    if (key == null) {
      return null;
    }
    SentEvent row = reader.keying().asRow(sent);
    Form form = name.form();
    Projection columns = form.columns() == null ? sendable(reader, row) : form.columns();
    return new Push(
        form.lane(),
        key,
        row.event().time(),
        form.isOfLastBeat() ? closedBeat : beatOf(row) + name.lateBeats(),
        row.seq(),
        form.isOdd() != isWhole(row),
        columns.apply(row.event().values()),
        columns,
        form.replaces(),
        Statement.ALL_RULES);
  }

  /** It gives equal columns the same object, as owners keep it with each event. */
  private static Projection sendable(Reader reader, SentEvent row) {
    return reader
        .sendable()
        .computeIfAbsent(
            row.columns(), known -> new Projection(reader.lane().key().toSend(known.columns())));
  }

  private static boolean isWhole(SentEvent row) {
    return row.columns().columns().cardinality() == row.event().values().size();
  }

  private long beatOf(SentEvent row) {
    return -Math.floorDiv(-row.event().time(), beatMs);
  }

  /**
   * Only pushes count, since all else is told in full. Whether one is an exhibit is told against
   * the width of its row, and for a moment after a stream has gained a column the two ends differ
   * on that. Ends that differ on the level just fail the check.
   */
  int checksumOf(Statement statement) {
    if (!(statement instanceof Push push)) {
      return 0;
    }
    long hash = (push.timeMs() * 31 + push.seq()) * 31 + push.key().hashCode();
    hash = (hash * 31 + push.columns().columns().hashCode()) * 31 + push.values().size();
    if (push.isExhibit() && level.get().allows(FeatureLevel.V16)) {
      hash = ~hash;
    }
    return (int) HashCommon.murmurHash3(hash);
  }

  private Events eventsOf(SiteId site) {
    return bySite.computeIfAbsent(
        site, unused -> new Events(blocks.eventsOf(site.name(), after, until)));
  }

  private @Nullable Reader readerOf(int id) {
    Lane lane = lanes.apply(id);
    Reader known = readers.get(id);
    if (lane == null || (known != null && known.lane() == lane)) {
      return lane == null ? null : known;
    }
    Reader reader =
        new Reader(
            lane,
            new Keying(lane.stream(), lane.key()),
            new HashMap<>(),
            lane.key().columns().length(),
            lane.key().price());
    readers.put(id, reader);
    return reader;
  }
}
