package dev.insitu.lab.field;

import dev.insitu.lab.client.Clock;
import dev.insitu.lab.client.Crew;
import dev.insitu.lab.cluster.JsonFiles;
import dev.insitu.lab.cluster.LocalNode;
import dev.insitu.lab.history.Checker;
import dev.insitu.lab.history.Fault;
import dev.insitu.lab.history.History;
import dev.insitu.lab.history.Violation;
import dev.insitu.lab.traffic.Traffic;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Script;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One machine's part in checking a run. It deals out what it observed, gathers from all machines
 * the calls and records of its own keys, and gives each pile of those to the history checker.
 */
public final class Examiner {
  private static final long GATHER_LIMIT_MS = 900_000;
  private static final int FETCHES_AT_ONCE = 4;

  private final Host host;
  private final Programme programme;
  private final List<Fault> faults;
  private final List<String> lost;
  private final Script script;
  private final Piles piles;
  private final Observations observations;
  private final Path pileFolder;
  private final Journal findings = Journal.empty();
  private RuleEditLog edits = RuleEditLog.NONE;

  /**
   * @param faults with times that count from the start. The programme's kills need not be given.
   * @param lost machines that are gone. Keys with a call at a site that they fed are left out.
   * @param oneIn checks the hot number and one in so many of the other keys
   */
  public Examiner(Host host, List<Fault> faults, List<String> lost, int oneIn) throws IOException {
    if (oneIn < 1) {
      throw new IllegalArgumentException("check one key in 1 or more");
    }
    this.lost = lost;
    this.host = host;
    this.programme = host.programme();
    this.faults = Stream.concat(programme.faults().stream(), faults.stream()).toList();
    this.script = host.fleet().script();
    this.piles = new Piles(host.fleet(), programme, lost, oneIn);
    this.observations = new Observations(host.fleet(), programme);
    this.pileFolder = host.file("piles");
  }

  /** A second check, as with other faults, finds the dealing and the gathering done. */
  public void check(Consumer<String> progress) throws IOException, InterruptedException {
    Files.deleteIfExists(host.file(Host.FINDINGS));
    if (!JsonFiles.read(host.file(Host.FIGURES), Journal.class)
        .counts()
        .containsKey(FieldReport.PLAYED)) {
      throw new IOException("this machine has not played the run to its end");
    }
    if (!Files.exists(host.file(Host.DEALT))) {
      progress.accept("dealing");
      new Dealer(host, programme, piles).deal(lostSitesToDeal());
    }
    if (programme.editEveryMs() > 0) {
      edits = fetchEdits();
    }
    for (int site : host.fedSites()) {
      checkNumbering(site);
    }
    for (LocalNode coordinator : host.coordinators()) {
      checkStatuses(coordinator);
    }
    int checker = piles.checkers.indexOf(host.name());
    if (checker >= 0) {
      if (!Files.exists(pileFolder)) {
        progress.accept("gathering");
        gather(checker);
      }
      progress.accept("judging " + piles.countAt(checker) + " piles");
      checkPiles(piles.countAt(checker));
    }
    if (checker == 0 && !lost.isEmpty()) {
      findings.count(FieldReport.LOST, lost.size());
    }
    findings.count(FieldReport.CHECKED, 1);
    findings.save(host.file(Host.FINDINGS));
    progress.accept("done");
  }

  private RuleEditLog fetchEdits() throws IOException, InterruptedException {
    Path copy = host.file("fetched-" + Host.EDITS);
    String editor = host.fleet().editorsHost();
    Shelf shelf = new Shelf(host.fleet());
    for (long limitMs = Clock.nowMs() + GATHER_LIMIT_MS;
        !shelf.fetch(editor, Host.EDITS, copy);
        Thread.sleep(250)) {
      if (lost.contains(editor) || Clock.nowMs() > limitMs) {
        throw new IOException(editor + " does not tell when the changes of rules took effect");
      }
    }
    return JsonFiles.read(copy, RuleEditLog.class);
  }

  private List<Integer> lostSitesToDeal() {
    return lost.stream()
        .flatMap(other -> host.fleet().sitesFedFrom(other).stream())
        .filter(site -> piles.checkers.get(site % piles.checkers.size()).equals(host.name()))
        .toList();
  }

  private void checkNumbering(int site) throws IOException {
    List<Receipt> receipts = Receipt.readAll(host.receipts(site));
    receipts.sort(Comparator.comparingLong(Receipt::first));
    long next = 0;
    for (Receipt receipt : receipts) {
      if (receipt.first() != next) {
        String detail =
            "s%d numbered a batch from %d, not %d".formatted(site, receipt.first(), next);
        findings.violated(new Violation(Violation.Kind.SAVED, detail));
      }
      next = receipt.first() + receipt.count();
    }
  }

  private void checkStatuses(LocalNode coordinator) throws IOException {
    History history = history(script.rules(), 0);
    if (coordinator.equals(host.fleet().coordinators().get(0))) {
      edits.preparations().forEach(history::prepared);
    }
    Parcels.read(
        host.statuses(coordinator),
        (label, parcel) -> {
          observations.enter(parcel, history, 0);
          findings.count("rule statuses checked", 1);
        });
    Checker.check(history, programme.endMs()).violations().forEach(findings::violated);
  }

  private void gather(int checker) throws IOException, InterruptedException {
    Path partial = Files.createDirectories(host.file("piles.partial"));
    List<Parcels> mine = new ArrayList<>();
    for (int pile = 0; pile < piles.countAt(checker); pile++) {
      mine.add(new Parcels(partial.resolve(Integer.toString(pile))));
    }
    List<String> dealers = new ArrayList<>(host.fleet().hosts(host.fleet().nodes));
    dealers.removeAll(lost);
    Collections.rotate(dealers, -checker); // Or all would ask the same machine first.
    Queue<String> waiting = new ConcurrentLinkedQueue<>(dealers);
    Shelf shelf = new Shelf(host.fleet());
    long limitMs = Clock.nowMs() + GATHER_LIMIT_MS;
    inParallel(
        FETCHES_AT_ONCE,
        () -> {
          for (String dealer; (dealer = waiting.poll()) != null; ) {
            Path hand = partial.resolve("from-" + dealer);
            if (shelf.fetch(dealer, Host.DEALT + "/" + checker, hand)) {
              Parcels.read(hand, (pile, parcel) -> mine.get(pile).add(pile, parcel));
              Files.delete(hand);
            } else if (Clock.nowMs() < limitMs) {
              Thread.sleep(250);
              waiting.add(dealer);
            } else {
              throw new IOException(
                  dealer + " offers nothing. If it is gone for good, name it with --lost");
            }
          }
        });
    for (Parcels pile : mine) {
      pile.close();
    }
    Files.move(partial, pileFolder);
  }

  private void checkPiles(int count) throws IOException, InterruptedException {
    AtomicInteger next = new AtomicInteger();
    inParallel(
        Runtime.getRuntime().availableProcessors(),
        () -> {
          for (int pile; (pile = next.getAndIncrement()) < count; ) {
            checkPile(pile);
          }
        });
  }

  private void checkPile(int pile) throws IOException {
    int keyColumn = piles.keyingAt(pile).keyColumn();
    List<byte[]> parcels = new ArrayList<>();
    Parcels.read(pileFolder.resolve(Integer.toString(pile)), (label, it) -> parcels.add(it));
    leaveOutUnknownKeys(parcels, piles.keyingAt(pile));
    long originMs = observations.startInClusterTime(parcels);
    History history =
        history(
            script.rules().stream().filter(it -> it.keyColumn() == keyColumn).toList(), originMs);
    edits.enter(history, script, keyColumn);
    parcels.forEach(parcel -> observations.enter(parcel, history, originMs));
    List<Violation> violations =
        Checker.checkKeys(
            history,
            originMs + programme.endMs(),
            delay ->
                findings.at(
                    delay.completedMs() - originMs,
                    tally -> tally.alertsMs().merge(delay.latencyMs(), 1L, Long::sum)));
    for (Violation violation : violations) {
      findings.violated(violation);
      violation
          .dueMs()
          .ifPresent(
              dueMs -> findings.at(dueMs - originMs, it -> it.add(Tally.Sum.LATE_ALERTS, 1)));
    }
    long calls = parcels.stream().filter(Observations::isCall).count();
    String column = Traffic.CALLS.columns().get(keyColumn).name();
    findings.count("events checked by " + column, calls);
    findings.count("sightings of records checked", parcels.size() - calls);
  }

  private void leaveOutUnknownKeys(List<byte[]> parcels, Rule keying) {
    Set<String> unknown =
        parcels.stream()
            .filter(Observations::isUnknown)
            .map(parcel -> observations.keyOf(parcel, keying))
            .collect(Collectors.toSet());
    if (!unknown.isEmpty()) {
      parcels.removeIf(parcel -> unknown.contains(observations.keyOf(parcel, keying)));
      findings.count("keys left out, as a lost machine had their calls", unknown.size());
    }
  }

  private History history(List<Rule> inForce, long originMs) {
    History history = new History(inForce);
    faults.forEach(fault -> history.fault(fault.shifted(originMs)));
    return history;
  }

  private static void inParallel(int threads, Crew.Job job)
      throws IOException, InterruptedException {
    try (Crew crew = new Crew()) {
      crew.await(
          CompletableFuture.allOf(
              Stream.generate(() -> crew.start(job))
                  .limit(threads)
                  .toArray(CompletableFuture[]::new)));
    }
  }
}
