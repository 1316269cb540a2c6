package dev.insitu.reference;

import dev.insitu.reference.trace.StreamEvent;
import dev.insitu.rules.Event;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Schema;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;

/**
 * Finds the matches of several rules in a stream of events in time order. The rules work through
 * each batch of events side by side, while the caller reads the next. Matches come in the order of
 * their ends, then of their rules.
 */
public final class RulebookMatcher {
  private static final int BATCH_EVENTS = 1 << 14;

  private record Numbered(long seq, String stream, Event event) {}

  private record Worker(Schema stream, Matcher matcher, List<Match> found) {}

  private final List<Worker> workers = new ArrayList<>();
  private final Consumer<Match> matches;
  private final Lists lists;
  private final Map<String, Long> savedBySite = new HashMap<>();
  private List<Numbered> filling = new ArrayList<>();
  private CompletableFuture<?> running = CompletableFuture.allOf();

  public RulebookMatcher(List<Rule> rules, Lists lists, Consumer<Match> matches) {
    this.lists = lists;
    this.matches = matches;
    for (Rule rule : rules) {
      List<Match> found = new ArrayList<>();
      workers.add(new Worker(rule.stream(), new Matcher(new Reference(rule), found::add), found));
    }
  }

  /** The sites of the events so far. */
  public Set<String> sites() {
    return savedBySite.keySet();
  }

  /** What the rules' authors should know about the events, once it has finished. */
  public List<String> warnings() {
    return workers.stream().flatMap(worker -> worker.matcher().warning().stream()).toList();
  }

  /** For rules that are all on one stream. */
  public void accept(Event event) {
    accept(new StreamEvent(workers.get(0).stream(), event));
  }

  public void accept(StreamEvent next) {
    Event event = next.event();
    filling.add(
        new Numbered(
            savedBySite.merge(event.site(), 1L, Long::sum) - 1, next.stream().name(), event));
    if (filling.size() == BATCH_EVENTS) {
      process(false);
    }
  }

  /** Gives the matches that are left, after the last event. */
  public void finish() {
    process(true);
    collect();
  }

  private void process(boolean last) {
    collect();
    List<Numbered> batch = filling;
    filling = new ArrayList<>(BATCH_EVENTS);
    running =
        CompletableFuture.allOf(
            workers.stream()
                .map(worker -> CompletableFuture.runAsync(() -> work(worker, batch, last)))
                .toArray(CompletableFuture<?>[]::new));
  }

  private void work(Worker worker, List<Numbered> batch, boolean last) {
    for (Numbered next : batch) {
      if (worker.stream().reads(next.stream())) {
        worker
            .matcher()
            .accept(next.seq(), lists.rowOf(worker.stream(), next.stream(), next.event()));
      }
    }
    if (last) {
      worker.matcher().finish();
    } else {
      worker.matcher().advanceTo(batch.get(batch.size() - 1).event().time());
    }
  }

  private void collect() {
    try {
      running.join();
    } catch (CompletionException failure) {
      if (failure.getCause() instanceof Error fatal) {
        throw fatal;
      }
      throw failure.getCause() instanceof RuntimeException own ? own : failure;
    }
    workers.stream()
        .flatMap(worker -> worker.found().stream())
        .sorted(Comparator.comparingLong(Match::endMs))
        .forEachOrdered(matches);
    workers.forEach(worker -> worker.found().clear());
  }
}
