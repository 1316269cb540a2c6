package dev.insitu.lab.simulator;

import dev.insitu.alertlog.list.ListHandler;
import dev.insitu.alertlog.list.ListRows;
import dev.insitu.lab.history.History;
import dev.insitu.lab.traffic.RandomListRules;
import dev.insitu.lab.traffic.RandomTableRules;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.list.Change;
import dev.insitu.protocol.list.ListCommands;
import dev.insitu.protocol.list.TableRows;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.ListEntry;
import dev.insitu.protocol.proto.ListHead;
import dev.insitu.protocol.proto.ListVersion;
import dev.insitu.reference.Lists;
import dev.insitu.rules.Event;
import dev.insitu.rules.Join;
import dev.insitu.rules.ListTest;
import dev.insitu.rules.Schema;
import dev.insitu.rules.TableSchema;
import dev.insitu.rules.Value;
import dev.insitu.site.Site;
import dev.insitu.site.list.SiteLists;
import dev.insitu.site.log.Receipt;
import dev.insitu.site.store.SavedEvent;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An operator who edits and replaces the lists and tables of an {@link Ordeal} amid its faults. The
 * checker must see each event with the answers of the versions that its site names for it. Their
 * columns are known only at the end, so it is told of nothing before.
 */
final class ListChanges {
  private static final List<String> TEXTS =
      List.of("a", "ab", "b", "ba", "k", "k0", "k1", "k2", "s0", "s1", "s2");

  /** No site may drop an entry sooner than this after its expiry, whatever it says. */
  private static final long EXPIRY_GRACE_MS = 5_000;

  private record Version(String list, ListVersion version) {}

  private record Place(String site, long seq) {}

  private final World world;
  private final SplittableRandom random;
  private final Consumer<String> diary;
  private final List<String> names;
  private final Map<Version, Set<String>> contents = new HashMap<>();
  private final Map<Version, Lists.Rows> tables = new HashMap<>();
  private final List<String> wronglyShown = new ArrayList<>();
  private final Map<Version, List<ListEntry>> expiring = new HashMap<>();
  private final Map<Place, Lists> listsOfEvents = new HashMap<>();
  private final List<Runnable> untold = new ArrayList<>();

  /** With their hidden columns only at the end. */
  private List<Schema> streams;

  ListChanges(World world, SplittableRandom random, Consumer<String> diary) {
    this.world = world;
    this.random = random;
    this.diary = diary;
    this.names =
        Stream.concat(
                world.script.lists().stream().filter(list -> !list.equals(Bars.LIST)),
                world.script.tables().stream().map(TableSchema::name))
            .toList();
    this.streams = world.script.streams();
    if (!names.isEmpty()) {
      world.onEntryApplied = this::noteVersions;
      ListUploads.fill(
          world,
          world.script.tables().isEmpty()
              ? new Lists(RandomListRules.LISTS)
              : RandomTableRules.CONTENTS);
    }
  }

  void start(long spanMs) {
    for (int left = names.isEmpty() ? 0 : random.nextInt(5, 80); left > 0; left--) {
      world.timeline.after(random.nextLong(spanMs), () -> change(spanMs));
    }
  }

  private void change(long spanMs) {
    CoordinatorMachine machine = world.coordinators.get(random.nextInt(world.coordinators.size()));
    String list = names.get(random.nextInt(names.size()));
    if (!machine.isReady()) {
      return;
    }
    if (random.nextInt(4) == 0) {
      replace(machine, list);
      return;
    }
    TableSchema table = tableNamed(list);
    if (table != null) {
      List<String> keys = RandomTableRules.keysOf(table);
      String key = keys.get(random.nextInt(keys.size()));
      List<Value> row = RandomTableRules.row(table, key, random);
      Change change = random.nextInt(4) == 0 ? Change.of(key, false) : TableRows.of(table, row);
      diary.accept("the operator edits " + list + ": " + (change.present() ? row : "no " + key));
      var unused =
          append(
              machine, List.of(ListCommands.edit(list, change.toEdit().build(), machine.nowMs())));
      return;
    }
    ListEntry.Builder entry =
        ListEntry.newBuilder()
            .setText(TEXTS.get(random.nextInt(TEXTS.size())))
            .setPresent(random.nextBoolean());
    if (entry.getPresent() && random.nextInt(3) == 0) {
      entry.setExpiresMs(machine.nowMs() + random.nextLong(spanMs / 8));
    }
    diary.accept("the operator edits " + list + ": " + entry);
    var unused = append(machine, List.of(ListCommands.edit(list, entry.build(), machine.nowMs())));
  }

  private @Nullable TableSchema tableNamed(String list) {
    return TableSchema.named(list, world.script.tables()).orElse(null);
  }

  /** Entries that no event has make some uploads take many pieces. */
  private List<Change> drawContents(String list) {
    TableSchema table = tableNamed(list);
    if (table != null) {
      return ListUploads.sorted(
          RandomTableRules.rows(table, random.nextBoolean() ? 0 : random.nextInt(5_000), random));
    }
    Set<String> entries = new TreeSet<>();
    TEXTS.stream().filter(text -> random.nextInt(3) == 0).forEach(entries::add);
    IntStream.range(0, random.nextBoolean() ? 0 : random.nextInt(20_000))
        .forEach(i -> entries.add("filler " + Integer.toHexString(i * 0x9E3779B9)));
    return ListUploads.sorted(entries);
  }

  private void replace(CoordinatorMachine machine, String list) {
    List<Change> entries = drawContents(list);
    long upload = 2 * random.nextLong(2, 1L << 60);
    boolean withDifference = random.nextInt(4) > 0;
    diary.accept("the operator puts " + entries.size() + " entries into " + list);
    ListUploads.putSlowly(
        world, machine, list, upload, entries, withDifference, () -> random.nextLong(3_000));
  }

  private CompletableFuture<byte[]> append(CoordinatorMachine machine, List<Command> commands) {
    return world.alertLog.append(machine, CommandCodec.encode(commands));
  }

  private void noteVersions(CoordinatorMachine machine) {
    for (ListHead head : machine.coordinator().alertLog().lists().heads()) {
      if (head.hasFirst() && !head.getFirst().hasUpload() && !head.getFirst().hasEdit()) {
        contents.putIfAbsent(new Version(head.getName(), head.getFirst().getVersion()), Set.of());
      }
      Version version = new Version(head.getName(), head.getVersion());
      contents.computeIfAbsent(version, unseen -> entriesOf(machine, head.getName()));
      TableSchema table = tableNamed(head.getName());
      if (table != null) {
        tables.computeIfAbsent(version, unseen -> rowsOf(table, changesOf(machine, table.name())));
      }
      expiring.computeIfAbsent(
          version,
          unseen ->
              machine.coordinator().alertLog().lists().rows(head.getName()).expiring(1_000).stream()
                  .filter(entry -> ListRows.counts(head, entry))
                  .toList());
    }
  }

  private static Set<String> entriesOf(CoordinatorMachine machine, String list) {
    return changesOf(machine, list).stream().map(Change::text).collect(Collectors.toSet());
  }

  private static List<Change> changesOf(CoordinatorMachine machine, String list) {
    ListRows rows = machine.coordinator().alertLog().lists().rows(list);
    List<Change> entries = new ArrayList<>();
    rows.entriesAfter(rows.head(), new byte[0]).forEachRemaining(entries::add);
    return entries;
  }

  private static Lists.Rows rowsOf(TableSchema table, List<Change> rows) {
    return new Lists.Rows(
        table,
        rows.stream()
            .collect(Collectors.toMap(Change::text, row -> TableRows.valuesOf(row, table))));
  }

  /** Asks the site which versions it has tested these events against. */
  void onSaved(String site, Receipt.Saved receipt) {
    Site member = mostAdvanced(site);
    Map<String, Set<String>> used = new HashMap<>();
    Map<String, Lists.Rows> usedTables = new HashMap<>();
    for (String list : names) {
      SiteLists.Version named =
          member.lists().versions(list).stream()
              .filter(it -> it.seq() <= receipt.firstSeq())
              .reduce(new SiteLists.Version(ListVersion.getDefaultInstance(), 0), (a, b) -> b);
      Version version = new Version(list, named.version());
      Set<String> entries = contents.get(version);
      if (named.expiredByMs() > Time.MIN_TIME) {
        entries = new HashSet<>(entries);
        for (ListEntry entry : Objects.requireNonNull(expiring.get(version))) {
          if (entry.getExpiresMs()
              <= Math.min(named.expiredByMs(), receipt.savedAtMs() - EXPIRY_GRACE_MS)) {
            entries.remove(entry.getText());
          }
        }
      }
      used.put(list, entries);
      if (tables.containsKey(version)) {
        usedTables.put(list, tables.get(version));
      }
    }
    for (int i = 0; !names.isEmpty() && i < receipt.count(); i++) {
      listsOfEvents.putIfAbsent(
          new Place(site, receipt.firstSeq() + i), new Lists(used, usedTables));
    }
  }

  Site mostAdvanced(String site) {
    return Objects.requireNonNull(world.sites.get(site)).stream()
        .map(SiteMachine::site)
        .max(Comparator.comparingLong(Site::nextSeq))
        .orElseThrow();
  }

  /**
   * Runs what tells the history of events: at once if there are no lists or joins, and otherwise at
   * the end.
   */
  void tell(Runnable telling) {
    if (names.isEmpty() && world.script.streams().size() == 1) {
      telling.run();
    } else {
      untold.add(telling);
    }
  }

  /**
   * Call it when the run is over. It also checks that every member holds the latest version, entry
   * by entry.
   */
  void finish(History history) {
    CoordinatorMachine coordinator = world.coordinators.get(0);
    streams = coordinator.coordinator().alertLog().catalog().streams();
    untold.forEach(Runnable::run);
    wronglyShown.forEach(history::breached);
    for (String list : names) {
      ListHandler logged = coordinator.coordinator().alertLog().lists();
      List<Long> entries = changesOf(coordinator, list).stream().map(Change::digest).toList();
      if (logged.head(list).getSize() != entries.size()) {
        history.breached("the size of " + list + " is wrong");
      }
      world.sites.forEach(
          (site, members) -> {
            if (world.removedSites.contains(site)) {
              return;
            }
            if (!logged.heldBy(site, list).equals(logged.head(list).getVersion())
                || members.stream()
                    .anyMatch(
                        member ->
                            !entries.equals(
                                member.site().lists().rows(list, "", Integer.MAX_VALUE).stream()
                                    .map(Change::digest)
                                    .toList()))) {
              history.breached(site + " lacks the latest version of " + list);
            }
          });
    }
  }

  /** The events have all declared columns. */
  List<SavedEvent> answered(String stream, List<SavedEvent> events) {
    Schema columns = Schema.named(stream, streams).orElseThrow();
    return events.stream()
        .map(
            saved ->
                new SavedEvent(
                    saved.seq(), saved.savedAtMs(), answered(columns, saved.seq(), saved.event())))
        .toList();
  }

  /** The exhibits as the checker has their events, with all declared columns. */
  Command.Published answered(Command.Published record, StreamChanges padding) {
    if (!(record instanceof Command.Alert alert)) {
      return record;
    }
    Schema rows = Join.rowsNamed(alert.stream(), streams).orElseThrow();
    Join join = rows.join();
    List<Command.Exhibit> exhibits = new ArrayList<>();
    for (Command.Exhibit shown : alert.evidence()) {
      Schema stream = join == null ? rows : join.sourceOf(shown.event()).orElseThrow();
      Event own =
          join == null ? shown.event() : withDefaults(stream, join.eventOf(stream, shown.event()));
      Event whole =
          isArchived(stream, own)
              ? widened(stream, own)
              : answered(stream, shown.seq(), padding.padded(stream.name(), declared(stream, own)));
      for (int i = 0; i < Math.min(own.values().size(), stream.columns().size()); i++) {
        ListTest test = stream.columns().get(i).test();
        if (test != null
            && test.table() != null
            && !(own.value(i) instanceof Value.Absent)
            && !own.value(i).equals(whole.value(i))) {
          wronglyShown.add(
              "%s shows %s, and not %s, for %s of %s/%d"
                  .formatted(
                      alert.rule(),
                      own.value(i),
                      whole.value(i),
                      stream.columns().get(i).name(),
                      own.site(),
                      shown.seq()));
        }
      }
      exhibits.add(new Command.Exhibit(shown.seq(), rows.rowOf(stream.name(), whole)));
    }
    return alert.withEvidence(exhibits);
  }

  /**
   * A row of a join can't end before a column that its stream has gained since, but lacks its
   * value.
   */
  private static Event withDefaults(Schema stream, Event shown) {
    return isArchived(stream, shown)
        ? shown
        : new Event(
            shown.time(),
            shown.site(),
            IntStream.range(0, shown.values().size())
                .mapToObj(
                    i ->
                        shown.value(i) instanceof Value.Absent
                            ? stream.columns().get(i).whenMissing()
                            : shown.value(i))
                .toList());
  }

  /** Such an event may lack the columns that its answers came from, so those are taken as shown. */
  private static boolean isArchived(Schema stream, Event shown) {
    return IntStream.range(0, Math.min(shown.values().size(), stream.columns().size()))
        .anyMatch(
            i -> stream.columns().get(i).isRequired() && shown.value(i) instanceof Value.Absent);
  }

  private static Event widened(Schema stream, Event shown) {
    List<Value> values = new ArrayList<>(shown.values());
    values.addAll(Collections.nCopies(stream.columns().size() - values.size(), Value.ABSENT));
    return new Event(shown.time(), shown.site(), values);
  }

  private Event declared(Schema stream, Event shown) {
    return names.isEmpty()
        ? shown
        : new Event(
            shown.time(),
            shown.site(),
            IntStream.range(0, shown.values().size())
                .filter(i -> !stream.columns().get(i).isHidden())
                .mapToObj(shown.values()::get)
                .toList());
  }

  private Event answered(Schema stream, long seq, Event padded) {
    if (names.isEmpty()) {
      return padded;
    }
    Event sent =
        new Event(padded.time(), padded.site(), padded.values().subList(0, stream.version()));
    return listsOfEvents
        .getOrDefault(new Place(padded.site(), seq), Lists.NONE)
        .answer(stream, sent);
  }
}
