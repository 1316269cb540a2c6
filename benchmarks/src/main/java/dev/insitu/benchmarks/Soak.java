package dev.insitu.benchmarks;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.insitu.host.Folders;
import dev.insitu.ingest.BatchFormat;
import dev.insitu.ingest.Intake;
import dev.insitu.ingest.RowNotes;
import dev.insitu.lab.traffic.Scenario;
import dev.insitu.lab.traffic.Traffic;
import dev.insitu.protocol.catalog.LaneSpec;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Network;
import dev.insitu.rules.Evaluator;
import dev.insitu.rules.Event;
import dev.insitu.rules.Lateness;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import dev.insitu.server.site.ArchiveStore;
import dev.insitu.server.site.ScratchPages;
import dev.insitu.site.Site;
import dev.insitu.site.archive.HeapStore;
import dev.insitu.site.ids.IdLimits;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.BatchCodec;
import dev.insitu.site.log.Entry;
import dev.insitu.site.log.EntryCodec;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.SortedSet;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/**
 * Plays many minutes of one site of 400 into one leader, on a simulated clock and with no
 * replication or HTTP. It prints what that holds and what each event costs, and then replays its
 * log.
 */
@CommandLine.Command(name = "soak", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class Soak implements Network, Callable<Integer> {
  /** Until then, the compiler has more to do with the length of a task than the site has. */
  private static final long WARM_MS = 60_000;

  private static final long INDEX_BYTES = Runtime.getRuntime().maxMemory() / 4;

  private static final long ID_PAGE_BYTES = 4 << 20;

  /** So many rows are sent again, and one batch in so many is among them. */
  private static final int REPEATED_ROWS = 50_000;

  private static final int BATCHES_PER_REPEAT = 200;

  private static final int BACKLOG_SPEED = 10;

  enum Format {
    CSV,
    NDJSON,
    /** One JSON record for each event, as a topic has them. */
    KAFKA
  }

  @Option(names = "--rate", description = "Events a second.")
  private int rate = 5_000;

  @Option(names = "--scenario", description = "It sets in at once.")
  private Scenario scenario = Scenario.ORDINARY;

  @Option(names = "--minutes")
  private int minutes = 20;

  @Option(names = "--every", description = "The seconds that each line covers.")
  private int lineSeconds = 600;

  @Option(names = "--batch", description = "Events in a batch.")
  private int batchEvents = 250;

  @Option(names = "--format")
  private Format format = Format.CSV;

  @Option(
      names = "--ids",
      description = "${COMPLETION-CANDIDATES}. Some batches then come again at the end.")
  private Flood.Ids ids = Flood.Ids.NONE;

  @CommandLine.Mixin private SoakRules rules = new SoakRules();

  @Option(
      names = "--backlog",
      description =
          "At the end, the senders fail for so many minutes, and then send those at ten times the"
              + " rate beside the live events.")
  private int backlogMinutes;

  private final Queue<byte[]> log = new ArrayDeque<>();
  private final Meter parsing = new Meter();
  private final Meter core = new Meter();
  private final ArrayDeque<String> toRepeat = new ArrayDeque<>();
  private Schema stream = Traffic.CALLS;
  private long index;
  private long trimIndex;
  private long startMs;
  private long statements;

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new Soak()).setCaseInsensitiveEnumValuesAllowed(true).execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    if (ids == Flood.Ids.UNIQUE) {
      stream =
          stream
              .with(new Schema.Column(ids.field, Schema.Type.TEXT))
              .withUnique(List.of(ids.field));
    }
    stream = stream.withLateness(Lateness.of(rules.lateHours * Time.LATEST_MS));
    Path folder = Files.createTempDirectory("soak");
    Path file = Files.createTempFile("soak", ".log");
    long pageBytes = Runtime.getRuntime().maxMemory() / 16;
    Path copy = Files.createTempDirectory("soak");
    Path archive = Files.createTempDirectory("soak");
    try (var pages = new ScratchPages(folder.resolve("events"), pageBytes);
        var idPages = new ScratchPages(folder.resolve("ids"), ID_PAGE_BYTES);
        var listPages = ScratchPages.mapped(folder.resolve("lists"), 4 << 20);
        var archives = new ArchiveStore(archive);
        var out = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(file)))) {
      Site site = site(pages, idPages, archives);
      site.keepListsOn(listPages, new HeapStore());
      play(site, out);
      trimIndex = site.trimIndex();
      archives.saveCopy(copy);
      System.out.printf("archive: %,d bytes%n", archives.bytes());
      try (Stream<Path> files = Files.walk(folder)) {
        System.out.printf(
            "scratch: %,d bytes%n", files.mapToLong(it -> it.toFile().length()).sum());
      }
    }
    try (var pages = new ScratchPages(folder.resolve("events"), pageBytes);
        var idPages = new ScratchPages(folder.resolve("ids"), ID_PAGE_BYTES);
        var archives = new ArchiveStore(archive);
        var in = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
      if (rules.days >= 0 || rules.lateHours > 1) {
        long startNanos = Meter.threadNanos();
        archives.loadCopy(copy);
        core.nanos += Meter.threadNanos() - startNanos;
      }
      replay(site(pages, idPages, archives), in);
    }
    Folders.delete(folder);
    Folders.delete(copy);
    Folders.delete(archive);
    Files.delete(file);
    return 0;
  }

  private Site site(ScratchPages pages, ScratchPages idPages, ArchiveStore archives) {
    Topology topology =
        new Topology(
            IntStream.range(0, 400)
                .mapToObj(i -> new Topology.Group("s" + i, List.of("s" + i + "a")))
                .toList(),
            List.of(new Topology.Group("here", List.of("c0"))),
            500);
    Site site =
        new Site(
            "s0a",
            topology,
            pages,
            this,
            entry -> CompletableFuture.completedFuture(log.add(entry)));
    site.limitIndexes(INDEX_BYTES);
    site.keepIdsOn(idPages, IdLimits.USUAL);
    site.keepArchivesIn(archives);
    return site;
  }

  private void fillTable(Site site, DataOutputStream out) throws IOException {
    if (rules.lookup.isEmpty()) {
      return;
    }
    Iterator<Event> calls = Flood.calls(scenario, rate);
    SortedSet<String> callers = new TreeSet<>();
    for (long left = 60L * minutes * rate; left > 0; left--) {
      callers.add(((Value.Text) calls.next().value(0)).text());
    }
    SampleTable.send(
        10_000_000,
        callers,
        1_000_000,
        update -> log.add(EntryCodec.encode(new Entry.OfList(update))));
    applyAll(site, out);
    System.out.printf(
        "a row takes %s to load; longest task %d ms%n",
        core.take(10_000_000), core.longestNanos / 1_000_000);
  }

  /** Gives the long rule a second version, and times its way through the archive. */
  private void retune(Site site, long nowMs, DataOutputStream out) throws IOException {
    List<LaneSpec> lanes = new ArrayList<>(site.catalog().lanes());
    LaneSpec lane = lanes.remove(lanes.size() - 1);
    LaneSpec.Member first = lane.members().get(0);
    lanes.add(
        lane.with(
            List.of(
                first,
                new LaneSpec.Member(
                    1,
                    first.text().replace("100000000", "90000000"),
                    2,
                    first.filter(),
                    nowMs,
                    Time.MAX_TIME,
                    false))));
    site.receive("c0", new Message.Catalog(2, 0, site.catalog().streams(), lanes));
    long atMs = nowMs;
    for (core.longestNanos = 0;
        atMs < nowMs + 2_000 || !site.rules().lagging().isEmpty();
        atMs += 10) {
      long pollMs = atMs;
      core.time(() -> site.poll(pollMs));
      applyAll(site, out);
    }
    System.out.printf(
        "a new version takes %.1f s of the core; longest task %d ms%n",
        core.nanos / 1e9, core.longestNanos / 1_000_000);
    core.take(1);
  }

  private void play(Site site, DataOutputStream out) throws IOException {
    site.onLeadership(true);
    site.poll(1);
    applyAll(site, out);
    site.receive("c0", rules.catalog(stream));
    applyAll(site, out);
    site.receive(
        "c0", new Message.Subscribe(Message.Subscribe.Action.TRY, 0, Message.Subscribe.LATEST));
    fillArchive(site, out);
    fillTable(site, out);
    Iterator<Event> calls = Flood.calls(scenario, rate);
    StringBuilder text = new StringBuilder();
    long nowMs = 0;
    for (long lineMs = 1000L * lineSeconds;
        nowMs < 60_000L * minutes;
        lineMs += 1000L * lineSeconds) {
      long events = 0;
      for (core.longestNanos = 0; nowMs < lineMs; events += batchEvents) {
        text.setLength(0);
        text.append(format == Format.CSV ? ids.header() : "");
        for (int row = 0; row < batchEvents; row++) {
          Event call = calls.next();
          nowMs = call.time() + 1;
          Flood.appendValues(
              text.append(format == Format.CSV ? "" : "{"), call, format != Format.CSV, ids);
        }
        save(site, text.toString(), startMs + nowMs, out);
        if (ids != Flood.Ids.NONE && events / batchEvents % BATCHES_PER_REPEAT == 0) {
          toRepeat.add(text.toString());
          if (toRepeat.size() > Math.max(1, REPEATED_ROWS / batchEvents)) {
            toRepeat.remove();
          }
        }
        core.longestNanos = nowMs < WARM_MS && lineMs > WARM_MS ? 0 : core.longestNanos;
      }
      System.gc();
      System.out.printf(
          "second %d: %,d events in %d MB of heap (estimated %d), %,d statements; an event takes"
              + " %s to parse, and %s in the core; longest task %d ms%n",
          lineMs / 1000,
          site.heldEvents(),
          ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20,
          site.heldBytes() >> 20,
          statements,
          parsing.take(events),
          core.take(events),
          core.longestNanos / 1_000_000);
    }
    if (backlogMinutes > 0) {
      nowMs = workOffBacklog(site, calls, nowMs, out);
    }
    if (!toRepeat.isEmpty()) {
      repeat(site, startMs + nowMs, out);
    }
    if (rules.days >= 0) {
      retune(site, startMs + nowMs, out);
    }
  }

  /** Returns the time at which it is done. */
  private long workOffBacklog(Site site, Iterator<Event> missed, long fromMs, DataOutputStream out)
      throws IOException {
    long backMs = fromMs + 60_000L * backlogMinutes;
    for (long atMs = fromMs; atMs < backMs; atMs += 500) {
      site.poll(startMs + atMs);
      applyAll(site, out);
    }
    Iterator<Event> live = Flood.calls(scenario, rate);
    StringBuilder text = new StringBuilder();
    long nowMs = backMs;
    for (long reachedMs = fromMs; reachedMs < backMs; ) {
      long lineFromMs = nowMs;
      long events = 0;
      long before = statements;
      core.take(1);
      for (core.longestNanos = 0; reachedMs < backMs && nowMs < lineFromMs + 180_000; ) {
        for (int batch = 0; batch <= BACKLOG_SPEED; batch++, events += batchEvents) {
          text.setLength(0);
          text.append("time,").append(ids.header());
          for (int row = 0; row < batchEvents; row++) {
            Event call = (batch == 0 ? live : missed).next();
            nowMs = batch == 0 ? backMs + call.time() + 1 : nowMs;
            reachedMs = batch == 0 ? reachedMs : call.time();
            text.append(startMs + (batch == 0 ? nowMs : reachedMs)).append(',');
            Flood.appendValues(text, call, false, ids);
          }
          save(site, text.toString(), startMs + nowMs, out);
        }
      }
      double busy = core.nanos / 1e4 / (nowMs - lineFromMs);
      System.gc();
      System.out.printf(
          "backlog, %d minutes left: %d MB of heap, %,d statements; an event takes %s in the core,"
              + " which is %.0f%% busy; longest task %d ms%n",
          Math.max(0, backMs - reachedMs) / 60_000,
          ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20,
          statements - before,
          core.take(events),
          busy,
          core.longestNanos / 1_000_000);
    }
    return nowMs;
  }

  /** Sends earlier rows again, in their order and then at random. The first round is to warm up. */
  private void repeat(Site site, long nowMs, DataOutputStream out) throws IOException {
    String header = format == Format.CSV ? ids.header() : "";
    List<String> rows = new ArrayList<>();
    toRepeat.forEach(text -> text.substring(header.length()).lines().forEach(rows::add));
    long saved = site.savedEvents();
    for (String order : List.of("at first", "in order", "at random")) {
      if (order.equals("at random")) {
        Collections.shuffle(rows, new Random(1));
      }
      for (int from = 0; from < rows.size(); from += batchEvents) {
        save(site, header + String.join("\n", rows.subList(from, from + batchEvents)), nowMs, out);
      }
      System.out.printf(
          "a repeat %s takes %s in the core; %d were saved%n",
          order, core.take(rows.size()), site.savedEvents() - saved);
    }
  }

  /**
   * Saves only the calls that the long rule reads, ten minutes of them in each beat that it plays.
   */
  private void fillArchive(Site site, DataOutputStream out) throws IOException {
    if (rules.days <= 0) {
      return;
    }
    Evaluator month = Evaluator.of(Script.parseRule(rules.longRule(), List.of(Traffic.CALLS)));
    Iterator<Event> calls = Flood.calls(scenario, rate);
    List<Event> sample = Stream.generate(calls::next).limit(60L * rate).toList();
    List<Event> relevant = sample.stream().filter(month::isRelevant).toList();
    SplittableRandom random = new SplittableRandom(1);
    site.limitIndexes(Long.MAX_VALUE);
    for (startMs = 600_000; startMs <= 86_400_000L * rules.days; startMs += 600_000) {
      List<Event> events = new ArrayList<>();
      for (int left = 10 * relevant.size(); left > 0; left--) {
        List<Value> values =
            new ArrayList<>(relevant.get(random.nextInt(relevant.size())).values());
        values.set(0, sample.get(random.nextInt(sample.size())).value(0));
        events.add(new Event(startMs - random.nextInt(500), "s0", values));
      }
      log.add(
          site.entryFor(
              List.of(BatchCodec.encode(new Batch(Traffic.CALLS, null, 0, events))), startMs));
      for (int beat = 1; beat <= 2; beat++) {
        applyAll(site, out);
        while (site.catchUp()) {}
        site.poll(startMs + 501L * beat);
      }
      applyAll(site, out);
    }
    System.out.printf(
        "%,d events archived, which are %.2f%% of the calls%n",
        site.savedEvents(), 100.0 * relevant.size() / sample.size());
    core.take(1);
    site.limitIndexes(INDEX_BYTES);
  }

  private void save(Site site, String text, long nowMs, DataOutputStream out) throws IOException {
    List<byte[]> bodies =
        format == Format.KAFKA
            ? text.lines().map(line -> line.getBytes(UTF_8)).toList()
            : List.of(text.getBytes(UTF_8));
    Batch[] batch = new Batch[1];
    byte[][] encoded = new byte[1][];
    parsing.time(
        () -> {
          Intake intake = new Intake("s0", stream, nowMs, 0).takingIds(true);
          RowNotes.Builder notes = new RowNotes.Builder(intake);
          List<Event> events = parse(bodies, intake, notes);
          batch[0] =
              new Batch(stream, new Batch.Identity(index, 0, 0), 0, events)
                  .withNotes(notes.build());
          encoded[0] = BatchCodec.encode(batch[0]);
        });
    core.time(() -> site.poll(nowMs));
    applyAll(site, out);
    core.time(
        () -> {
          site.estimate(batch[0], encoded[0].length);
          log.add(site.entryFor(List.of(encoded[0]), nowMs));
        });
    applyAll(site, out);
  }

  private List<Event> parse(List<byte[]> bodies, Intake intake, RowNotes.Builder notes) {
    if (format != Format.KAFKA) {
      return BatchFormat.valueOf(format.name()).decode(bodies.get(0), intake, notes);
    }
    List<Event> events = new ArrayList<>();
    for (byte[] body : bodies) {
      RowNotes.Builder own = new RowNotes.Builder(intake);
      events.addAll(BatchFormat.decodeRecord(body, intake, own, name -> {}));
      notes.addAll(events.size(), own);
    }
    return events;
  }

  /** Each entry is a task of its own. */
  private void applyAll(Site site, DataOutputStream out) throws IOException {
    while (!log.isEmpty()) {
      byte[] entry = log.remove();
      out.writeInt(entry.length);
      out.write(entry);
      core.time(() -> site.apply(index++, entry));
    }
  }

  private void replay(Site site, DataInputStream in) throws IOException {
    for (long next = 0; next < index; next++) {
      byte[] entry = in.readNBytes(in.readInt());
      long at = next;
      if (at >= trimIndex) {
        core.time(() -> site.apply(at, entry));
      }
    }
    String applying = core.take(site.heldEvents());
    while (!site.isReady()) {
      core.time(site::catchUp);
    }
    System.out.printf(
        "replay: an event takes %s to apply, and %s to index%n",
        applying, core.take(site.heldEvents()));
  }

  @Override
  public void send(String node, Message message) {
    statements += message instanceof Message.Reports reports ? reports.statements().size() : 0;
  }

  @Override
  public boolean isCongested(String node) {
    return false;
  }
}
