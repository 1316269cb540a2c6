package dev.insitu.site.archive;

import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.codec.ByteReader;
import dev.insitu.protocol.codec.ByteWriter;
import dev.insitu.protocol.message.Message;
import dev.insitu.site.archive.RowKeys.Table;
import dev.insitu.site.archive.SortedStore.Write;
import dev.insitu.site.store.EventStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * All that a member keeps for its long lanes: an {@link Archive} of events for each selection, and
 * the histories of each lane's keys.
 *
 * <p>A replay begins with a copy of the store that was made when the log was last trimmed, which is
 * about an hour <em>ahead</em> of the first entry. So each archive knows up to which event it is
 * filled, and the store knows the last move that changed a history.
 */
public final class Archives {
  /** Enough to try every choice among a dozen lists. */
  private static final int MOST_SOURCES = 1_000;

  final SortedStore store;
  final EventStore recent;
  final String site;
  final long mostCandidates;

  private final OldEvents old;
  private final Map<Long, Archive> archives = new TreeMap<>();
  private final List<Write> ofMove = new ArrayList<>();

  /** The histories are as of just before this move. */
  private long storedStep;

  /** The incarnation of the log that the store has followed. */
  private long sinceMs = Time.MIN_TIME;

  private long step;
  private long epoch;

  public Archives(String site, SortedStore store, EventStore recent, long step) {
    this(site, store, recent, step, Candidates.MOST);
  }

  Archives(String site, SortedStore store, EventStore recent, long step, long mostCandidates) {
    this.mostCandidates = mostCandidates;
    this.site = site;
    this.store = store;
    this.recent = recent;
    this.step = step;
    this.old = new OldEvents(site, store, recent);
    byte[] head = store.get(RowKeys.of(Table.HEAD));
    if (head != null) {
      ByteReader in = new ByteReader(head);
      storedStep = in.readVarLong();
      sinceMs = in.readSignedLong();
      epoch = in.readVarLong();
    }
    byte[] ages = store.get(RowKeys.of(Table.EXPIRED_AGES));
    if (ages != null) {
      recent.recallExpiredAges(ages);
    }
    byte[] all = RowKeys.of(Table.ARCHIVES);
    List<Long> ids = new ArrayList<>();
    store.scan(all, RowKeys.after(all), (key, row) -> ids.add(RowKeys.ownerOf(key)));
    ids.forEach(id -> archives.put(id, new Archive(this, id)));
  }

  /**
   * The archive of a long lane, which is begun if there is none. It goes by what is selected, so it
   * is found again by a lane that has got a new id.
   */
  Archive of(Lane lane, Message.Catalog catalog, long nowMs) {
    List<String> filled = ArchivedRows.filledOf(lane, catalog);
    ArchivedRows rows = new ArchivedRows(site, Objects.requireNonNull(lane.selection()), filled);
    // An empty first version changes no event's answer, so the archive goes on under its name.
    List<String> naming =
        filled.stream()
            .filter(list -> !catalog.extras().getBeganEmptyList().contains(list))
            .toList();
    long id = rows.digest(naming);
    Archive archive = archives.get(id);
    if (archive == null) {
      archive = new Archive(this, id);
      archives.put(id, archive);
      if (catalog.level().allows(FeatureLevel.V12)) {
        archive.keepsLookedUp = filled.size() < lane.lists().size();
        // A longer lane may share the archive, and this one may have been longer.
        if (catalog.level().allows(FeatureLevel.V13)
            || lane.withinMs() > Time.LONGEST_WHOLE_WINDOW_MS) {
          beginReselection(archive, rows, naming, catalog.level(), nowMs);
        }
      }
      archive.setRows(rows);
      archive.keepCandidates(catalog.level(), archive.firstSeq(), archive.keptFromMs());
    }
    archive.setRows(rows);
    return archive;
  }

  /**
   * Looks for the archive that the same selection had until some of its lists were filled, the
   * fewest first.
   */
  private void beginReselection(
      Archive archive, ArchivedRows rows, List<String> naming, FeatureLevel level, long nowMs) {
    List<List<String>> earlier = List.of(naming);
    do {
      earlier = earlier.stream().flatMap(Archives::withOneLess).distinct().toList();
      for (List<String> before : earlier) {
        Archive source = archives.get(rows.digest(before));
        List<String> since = naming.stream().filter(it -> !before.contains(it)).toList();
        if (source != null
            && source.firstSeq() < recent.firstSeq()
            && source.agreedSeq() >= recent.firstSeq()
            && (source.keepsLookedUp || rows.selection.onlyLookedUp().isEmpty())
            && (level.allows(FeatureLevel.V13)
                ? source.reselection() == null
                : rows.selection.outlastsFillingOf(since.get(0)))) {
          archive.reselectFrom(source, since, nowMs);
          return;
        }
      }
    } while (level.allows(FeatureLevel.V13) && !earlier.isEmpty() && earlier.size() < MOST_SOURCES);
  }

  private static Stream<List<String>> withOneLess(List<String> lists) {
    return lists.stream().map(list -> lists.stream().filter(it -> !it.equals(list)).toList());
  }

  Archive withId(long id) {
    return Objects.requireNonNull(archives.get(id));
  }

  /** Whether some archive still needs the first versions of its lists. */
  public boolean isReselecting() {
    return archives.values().stream().anyMatch(archive -> archive.reselection() != null);
  }

  private boolean isBeingReselected(Archive source) {
    return archives.values().stream()
        .map(Archive::reselection)
        .anyMatch(work -> work != null && work.source() == source.id);
  }

  public OldEvents old() {
    return old;
  }

  /** For reading histories. Their writes go through {@link #withMove}. */
  public SortedStore store() {
    return store;
  }

  /** A number that no row of the store has. */
  public long newEpoch() {
    return ++epoch;
  }

  /** Whether the histories already show the move that is being applied. */
  public boolean isAhead() {
    return step < storedStep;
  }

  /** Writes this when the move ends, together with the move's number. */
  public void withMove(Write write) {
    ofMove.add(write);
  }

  public void endMove(long nextStep) {
    step = nextStep;
    if (!ofMove.isEmpty()) {
      storedStep = Math.max(storedStep, step);
      commit(ofMove);
    }
  }

  /** Forgets what was said in a lane that has left the catalog. */
  public void dropLane(int lane) {
    if (!isAhead()) {
      withMove(Write.deleteAll(RowKeys.of(Table.HISTORIES, lane)));
      withMove(Write.deleteAll(RowKeys.of(Table.PUSHES, lane)));
    }
  }

  /**
   * Call it at each checkpoint. If the log has lost entries that the store had followed, their
   * numbers are used again, so what they brought must go. All lanes begin anew after a loss.
   */
  public void enter(long incarnationSinceMs) {
    if (incarnationSinceMs <= sinceMs) {
      return;
    }
    archives.values().forEach(archive -> archive.forgetFrom(recent.nextSeq()));
    old.forgetFrom(recent.nextSeq());
    if (isAhead()) {
      withMove(Write.deleteAll(RowKeys.of(Table.HISTORIES)));
      withMove(Write.deleteAll(RowKeys.of(Table.PUSHES)));
      storedStep = step;
      commit(ofMove);
    }
    sinceMs = incarnationSinceMs;
  }

  /** Call it when events have expired. */
  public void keepAges() {
    byte[] ages = recent.expiredAges();
    if (ages != null) {
      store.write(List.of(Write.put(RowKeys.of(Table.EXPIRED_AGES), ages)));
    }
  }

  /**
   * Call it when events have expired. If some member's archive may lack any of those, it has had no
   * lane since, and could never be whole again. All members drop it at the same move.
   */
  public void dropUnused() {
    for (Archive archive : List.copyOf(archives.values())) {
      if (archive.agreedSeq() < recent.firstSeq() && !isBeingReselected(archive)) {
        archives.remove(archive.id);
        archive.drop();
      }
    }
  }

  /** A store that is ahead of the replay may have dropped the archive since, and lacks nothing. */
  public boolean lacks(ArchiveSample sample) {
    Archive archive = archives.get(sample.archive());
    return !isAhead() && (archive == null || archive.lacks(sample));
  }

  /** Empties the list. */
  void commit(List<Write> writes) {
    ByteWriter head = new ByteWriter();
    head.writeVarLong(storedStep);
    head.writeSignedLong(sinceMs);
    head.writeVarLong(epoch);
    writes.add(Write.put(RowKeys.of(Table.HEAD), head.toByteArray()));
    store.write(writes);
    writes.clear();
  }
}
