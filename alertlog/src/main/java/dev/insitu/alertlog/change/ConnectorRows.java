package dev.insitu.alertlog.change;

import dev.insitu.alertlog.store.ChangeGuard;
import dev.insitu.alertlog.store.CommandRouter;
import dev.insitu.alertlog.store.KeyValueStore;
import dev.insitu.alertlog.store.KeyValueStore.Batch;
import dev.insitu.alertlog.store.StateHandler;
import dev.insitu.alertlog.store.StateMap;
import dev.insitu.alertlog.store.StateMaps;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.ChangeOutcome;
import dev.insitu.protocol.proto.CommandBody;
import dev.insitu.protocol.proto.StoredConnector;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The connectors that are set for the whole cluster. A deleted one keeps a row, so that no node's
 * file brings it back. Any thread may read.
 */
public final class ConnectorRows implements StateHandler, ChangeGuard {
  /** Of the coordinators, and of each site. Each takes a thread. */
  public static final int MOST_IN_ONE_PLACE = 100;

  private static final String ROWS = "connectors";

  private final StateMap<StoredConnector> rows;
  private volatile long changes;

  public ConnectorRows(StateMaps maps) {
    rows = maps.ofRows(ROWS, StoredConnector.parser());
  }

  /** Those of a store that does not change. */
  public static ConnectorRows of(KeyValueStore store) {
    StateMaps maps = new StateMaps();
    ConnectorRows connectors = new ConnectorRows(maps);
    maps.load(store);
    return connectors;
  }

  @Override
  public void register(CommandRouter router) {
    router.on(
        CommandBody.KindCase.SET_CONNECTOR, (batch, body) -> set(batch, body.getSetConnector()));
    router.on(
        CommandBody.KindCase.OFFER_CONNECTOR,
        (batch, body) ->
            taken(rows.values(), body.getOfferConnector()).ifPresent(row -> put(batch, row)));
    router.guard(this, CommandBody.KindCase.SET_CONNECTOR);
  }

  @Override
  @SuppressWarnings("NonAtomicVolatileUpdate") // One thread writes.
  public void load() {
    changes++;
  }

  /** It rises with every change. */
  public long changes() {
    return changes;
  }

  /** With the deleted ones. */
  public List<StoredConnector> all() {
    return List.copyOf(rows.values());
  }

  public List<StoredConnector> live() {
    return rows.values().stream().filter(ConnectorRows::isLive).toList();
  }

  public Optional<StoredConnector> named(String name) {
    return live().stream().filter(row -> row.getName().equals(name)).findAny();
  }

  public static boolean isLive(StoredConnector row) {
    return !row.getSettings().isEmpty();
  }

  /** These rows, with whatever is news among the offers. */
  public static List<StoredConnector> merged(
      Collection<StoredConnector> known, Collection<StoredConnector> offers) {
    Map<String, StoredConnector> all = new TreeMap<>();
    known.forEach(row -> all.put(idOf(row), row));
    // A deletion may make room for another.
    offers.stream()
        .sorted(Comparator.comparing(ConnectorRows::isLive))
        .forEach(offer -> taken(all.values(), offer).ifPresent(row -> all.put(idOf(row), row)));
    return List.copyOf(all.values());
  }

  /**
   * The row that an offer makes, if it is news. A client's word outdoes any file's. Of two clients'
   * the later holds, and of two files that of the node which started later.
   */
  public static Optional<StoredConnector> taken(
      Collection<StoredConnector> known, StoredConnector offer) {
    StoredConnector old = known.stream().filter(row -> isSame(row, offer)).findAny().orElse(null);
    if (obstacleAmong(known, offer).isPresent()) {
      return Optional.empty();
    } else if (old == null) {
      return Optional.of(offer);
    }
    boolean isLater = offer.getChangedMs() > old.getChangedMs();
    if (!offer.getFromFile()) {
      return Optional.of(offer).filter(any -> old.getFromFile() || isLater);
    }
    return old.getFromFile() && isLater && !old.getSettings().equals(offer.getSettings())
        ? Optional.of(offer.toBuilder().setCreatedMs(old.getCreatedMs()).build())
        : Optional.empty();
  }

  private void set(Batch batch, StoredConnector wanted) {
    StoredConnector old = rows.get(idOf(wanted));
    StoredConnector.Builder row = wanted.toBuilder().setCreatedMs(wanted.getChangedMs());
    if (old != null) {
      boolean goesOn = isLive(old) && old.getSubject().equals(wanted.getSubject());
      row.setChangedMs(Math.max(wanted.getChangedMs(), old.getChangedMs() + 1))
          .setCreatedMs(goesOn ? old.getCreatedMs() : wanted.getChangedMs())
          .setFollowsDeletion(!goesOn || old.getFollowsDeletion());
    }
    put(batch, row.build());
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // One thread writes.
  private void put(Batch batch, StoredConnector row) {
    rows.put(batch, idOf(row), row);
    changes++;
  }

  @Override
  public Optional<ChangeOutcome> obstacleTo(Command envelope) {
    StoredConnector wanted = ChangeGuard.bodyOf(envelope).getSetConnector();
    return !isLive(wanted) && named(wanted.getName()).filter(old -> isSame(old, wanted)).isEmpty()
        ? Optional.of(ChangeOutcome.CHANGE_NO_SUCH_CONNECTOR)
        : obstacleAmong(rows.values(), wanted);
  }

  private static Optional<ChangeOutcome> obstacleAmong(
      Collection<StoredConnector> known, StoredConnector wanted) {
    List<StoredConnector> others =
        known.stream()
            .filter(row -> isLive(wanted) && isLive(row) && !isSame(row, wanted))
            .toList();
    if (others.stream().anyMatch(row -> clash(row, wanted))) {
      return Optional.of(ChangeOutcome.CHANGE_CONNECTOR_CONFLICT);
    }
    return others.stream().filter(row -> row.getSite().equals(wanted.getSite())).count()
            >= MOST_IN_ONE_PLACE
        ? Optional.of(ChangeOutcome.CHANGE_TOO_MANY_CONNECTORS)
        : Optional.empty();
  }

  private static boolean clash(StoredConnector one, StoredConnector other) {
    return one.getName().equals(other.getName())
        || (one.getSite().equals(other.getSite())
            && !one.getSubject().isEmpty()
            && one.getSubject().equals(other.getSubject()));
  }

  @Override
  public Subjects subjectsOf(Command envelope) {
    List<String> name =
        List.of("connector/" + ChangeGuard.bodyOf(envelope).getSetConnector().getName());
    return new Subjects(name, name);
  }

  private static boolean isSame(StoredConnector one, StoredConnector other) {
    return one.getName().equals(other.getName()) && one.getSite().equals(other.getSite());
  }

  private static String idOf(StoredConnector row) {
    return row.getName() + "/" + row.getSite();
  }
}
