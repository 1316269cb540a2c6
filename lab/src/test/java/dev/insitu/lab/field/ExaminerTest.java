package dev.insitu.lab.field;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.host.config.DeploymentFolder;
import dev.insitu.host.config.HostList;
import dev.insitu.lab.client.Crew;
import dev.insitu.lab.cluster.JsonFiles;
import dev.insitu.lab.cluster.LocalNode;
import dev.insitu.lab.history.History;
import dev.insitu.lab.traffic.Mediation;
import dev.insitu.lab.traffic.Scenario;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.message.Command;
import dev.insitu.reference.Reference;
import dev.insitu.rules.Event;
import dev.insitu.rules.Rule;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/**
 * The check across machines, on the files that a faultless cluster, or a faulty one, would leave.
 */
@Execution(ExecutionMode.SAME_THREAD) // A shelf has a fixed port.
class ExaminerTest {
  private static final int SITES = 5;
  private static final long START_MS = 1_800_000_000_000L;

  /** Cluster time is so far ahead of the observers' clocks. */
  private static final long LEAD_MS = 4_000;

  private static final long EDIT_EVERY_MS = 290_000;
  private static final Programme PROGRAMME =
      new Programme(
          1,
          1_000,
          null,
          Mediation.NONE,
          0,
          START_MS,
          Scenario.STORM,
          0,
          500_000,
          300,
          600_000,
          List.of(),
          List.of(),
          EDIT_EVERY_MS);

  @TempDir Path folder;
  private final List<Host> hosts = new ArrayList<>();
  private final List<Command.Alert> due = new ArrayList<>();
  private final List<String> lost = new ArrayList<>();

  @BeforeEach
  void saveCalls() throws IOException {
    Path rules = folder.resolve("rules.sql");
    Files.writeString(
        rules, Files.readString(Path.of("../examples/rules.sql")).replace(">= 5000", ">= 150"));
    // Every machine has its own loopback address, out of the way of other runs of this test.
    String network = "127.%d.%d.".formatted(1 + pidDigit(1), pidDigit(250));
    String sites =
        IntStream.range(0, SITES)
            .mapToObj(it -> "site s%d @%d @%d @9\n".formatted(it, 1 + it % 2, 2 - it % 2))
            .collect(Collectors.joining());
    Path list = folder.resolve("hosts.txt");
    HostList machines =
        new HostList(Files.writeString(list, (sites + "team west @20").replace("@", network)));
    Path root = Files.createDirectory(folder.resolve("deployment"));
    new DeploymentFolder(root)
        .create(rules, Plan.ADAPTIVE, machines.topology(500, 0), machines.addresses());
    Fleet fleet = new Fleet(root);
    List<Event> saved = new ArrayList<>();
    for (String name : fleet.hosts(fleet.nodes)) {
      Host host = Host.of(fleet, name, folder.resolve(name));
      hosts.add(host);
      JsonFiles.write(host.file(Host.PROGRAMME), PROGRAMME);
      Journal played = Journal.empty();
      played.count(FieldReport.PLAYED, 1);
      played.save(host.file(Host.FIGURES));
      for (int site : host.fedSites()) {
        saveOneByOne(host, site, saved);
      }
    }
    logEdits(RuleEditLog.NONE);
    saved.sort(Comparator.comparingLong(Event::time));
    for (Rule rule : fleet.rules()) {
      new Reference(rule).alerts(saved).forEach(match -> due.add(match.toAlert()));
    }
  }

  @Test
  void passesTheAlertsOfTheReference() throws Exception {
    assertThat(due).extracting(Command.Alert::rule).contains("premium_roaming", "hot_number");

    assertThat(verdictOn(due, 1_500)).endsWith("no promise broken");
  }

  @Test
  void findsAMissingAlertAndAWrongProbability() throws Exception {
    due.removeIf(alert -> alert.rule().equals("hot_number"));
    Command.Alert right = due.get(0);
    due.set(
        0,
        new Command.Alert(
            false,
            right.rule(),
            1,
            right.stream(),
            right.key(),
            right.endMs(),
            right.probability() + 1e-8,
            right.asOfMs(),
            right.raisedAtMs(),
            List.of(),
            right.evidence()));

    assertThat(verdictOn(due, 1_500)).endsWith("{MISSED=1, FALSE_ALERT=1}");
  }

  @Test
  void findsLateAlertsWhateverClusterTimeIs() throws Exception {
    assertThat(verdictOn(due, 2_100)).endsWith("{LATE=" + due.size() + "}");
  }

  @Test
  void judgesEachVersionByItsOwnSpan() throws Exception {
    Rule hot =
        hosts.get(0).fleet().rules().stream()
            .filter(rule -> rule.name().equals("hot_number"))
            .findAny()
            .orElseThrow();
    long hotAlerts = due.stream().filter(alert -> alert.rule().equals(hot.name())).count();
    logEdits(
        new RuleEditLog(
            List.of(new RuleEditLog.Edit(hot.name(), hot.text(), 2, START_MS)),
            List.of(new History.Preparation(hot.name(), 2, 0, 61_000, true))));

    assertThat(verdictOn(due, 1_500)).contains("FALSE_ALERT=" + hotAlerts, "STATUS=1");
  }

  private void logEdits(RuleEditLog log) throws IOException {
    JsonFiles.write(hosts.get(hosts.size() - 1).file(Host.EDITS), log);
  }

  @Test
  void goesOnWithoutALostMachine() throws Exception {
    lost.add(hosts.remove(1).name());
    assertThat(verdictOn(due, 1_500))
        .contains("keys left out", "events checked by caller")
        .endsWith("no promise broken on the keys that could be checked");
  }

  private static long pidDigit(long weight) {
    return ProcessHandle.current().pid() / weight % 250;
  }

  private static void saveOneByOne(Host host, int site, List<Event> saved) throws IOException {
    long offsetMs = START_MS + LEAD_MS;
    try (Parcels receipts = new Parcels(host.receipts(site))) {
      Iterator<Event> calls = PROGRAMME.traffic(SITES).atSite(site, 0);
      for (long seq = 0; calls.hasNext(); seq++) {
        Event call = calls.next();
        long atMs = call.time();
        receipts.add(0, new Receipt(atMs, atMs, seq, 1, offsetMs, atMs + offsetMs, atMs).encode());
        saved.add(new Event(atMs + offsetMs, call.site(), call.values()));
      }
    }
  }

  private String verdictOn(List<Command.Alert> log, long latencyMs) throws Exception {
    Host watching = hosts.get(hosts.size() - 1);
    LocalNode coordinator = watching.coordinators().get(0);
    Observations observations = new Observations(watching.fleet(), PROGRAMME);
    new Parcels(watching.statuses(coordinator)).close();
    try (Parcels sightings = new Parcels(watching.sightings(coordinator))) {
      for (int offset = 0; offset < log.size(); offset++) {
        long seenAtMs = log.get(offset).endMs() - LEAD_MS + latencyMs;
        sightings.add(0, observations.record("c0", offset, log.get(offset), seenAtMs));
      }
    }
    List<Closeable> shelves = new ArrayList<>();
    try (Crew crew = new Crew()) {
      List<CompletableFuture<Void>> checks = new ArrayList<>();
      for (Host host : hosts) {
        shelves.add(new Shelf(host.fleet()).offer(host));
        checks.add(crew.start(() -> new Examiner(host, List.of(), lost, 1).check(step -> {})));
      }
      crew.await(CompletableFuture.allOf(checks.toArray(CompletableFuture[]::new)));
      return new FieldReport(watching).toText(List.of());
    } finally {
      for (Closeable shelf : shelves) {
        shelf.close();
      }
    }
  }
}
