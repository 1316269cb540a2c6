package dev.insitu.server.site;

import dev.insitu.api.http.Problem;
import dev.insitu.rules.WorkBudget;
import dev.insitu.server.runtime.NodeMetrics;
import dev.insitu.site.Site;
import dev.insitu.site.admission.AdmissionControl;
import dev.insitu.site.admission.AdmissionControl.Verdict;
import dev.insitu.site.admission.LoadEstimate;
import dev.insitu.site.log.Batch;
import io.prometheus.metrics.core.metrics.Counter;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns the site's {@link AdmissionControl} and the state of its memory into answers of 429, log
 * lines and metrics. It runs on the core thread.
 */
final class IngestGate {
  private static final Logger LOG = LoggerFactory.getLogger(IngestGate.class);
  private static final double UNITS_PER_SECOND = 1000.0 * WorkBudget.UNITS_PER_MILLISECOND;

  /** The memory beyond the budget that light sources may still fill, as a share of it. */
  private static final double RESERVE = 0.2;

  /** New rules may fill the memory up to this share of the budget. The rest is for new events. */
  private static final double FOR_RULES = 0.85;

  /** The indexes may take one part in so many of the budget. The rest is read from the disk. */
  private static final int INDEX_PARTS = 2;

  // And so much less for so long, once the heap has been found full.
  private static final int SCARCE_INDEX_PARTS = 16;
  private static final long SCARCE_MS = 600_000;

  private final Site site;
  private final long budgetBytes;
  private final BooleanSupplier heapIsFull;
  private final Counter refusals;
  private final Counter ruleSeconds;
  private final Set<String> measuredRules = new HashSet<>();
  private long catalogVersion;
  private long refused;
  private volatile boolean nearlyFull;
  private volatile List<String> waitingRules = List.of();
  private volatile boolean full;
  private long scarceUntilMs = Long.MIN_VALUE;

  /** A heap that is measured as full counts as such, whatever the site has counted. */
  IngestGate(Site site, long budgetBytes, BooleanSupplier heapIsFull, NodeMetrics metrics) {
    this.heapIsFull = heapIsFull;
    site.limitIndexes(budgetBytes / INDEX_PARTS);
    this.site = site;
    this.budgetBytes = budgetBytes;
    refusals =
        Counter.builder()
            .name("insitu_site_refused_batches_total")
            .help("Batches that got 429 because they could not be dealt with in time")
            .labelNames("reason")
            .withoutExemplars()
            .register(metrics.registry());
    ruleSeconds =
        Counter.builder()
            .name("insitu_site_rule_work_seconds_total")
            .help("The filter's estimated work for each rule, on the batches that this member took")
            .labelNames("rule")
            .withoutExemplars()
            .register(metrics.registry());
    metrics.coreGauge("insitu_site_full", "1 while the heap is full", () -> nearlyFull ? 1 : 0);
    metrics.coreGauge(
        "insitu_site_push_limit",
        "The pushed events a second above which heavy sources get 429",
        () -> Math.round(site.admission().pushLimit()));
  }

  void poll(long nowMs) {
    if (catalogVersion != site.catalog().version()) {
      catalogVersion = site.catalog().version();
      Set<String> held = site.rules().names();
      measuredRules.stream().filter(name -> !held.contains(name)).forEach(ruleSeconds::remove);
      measuredRules.retainAll(held);
    }
    boolean isMeasuredFull = heapIsFull.getAsBoolean();
    // Refusing does not stop what the other members accept, or a replay.
    scarceUntilMs = isMeasuredFull ? nowMs + SCARCE_MS : scarceUntilMs;
    site.limitIndexes(budgetBytes / (nowMs < scarceUntilMs ? SCARCE_INDEX_PARTS : INDEX_PARTS));
    long heldBytes = isMeasuredFull ? Long.MAX_VALUE : site.heldBytes() + site.shelvedBytes();
    nearlyFull = heldBytes > budgetBytes;
    full = heldBytes > budgetBytes * (1 + RESERVE);
    site.admission().setRoomForRules(heldBytes < budgetBytes * FOR_RULES);
    site.admission().setMemoryFull(full);
    List<String> waiting =
        site.admission().hasRoomForRules()
            ? List.of()
            : site.rules().withoutRoom().stream().map(rule -> rule.rule().name()).toList();
    if (!waitingRules.containsAll(waiting)) {
      LOG.warn(
          "There is no memory to start the rules {}. One that is preparing is refused, and the alerts of any other wait",
          waiting);
    }
    waitingRules = waiting;
    if (nearlyFull) {
      site.admission().onMemoryPressure();
    }
  }

  /** Any thread may ask. */
  Optional<String> warning() {
    return nearlyFull
        ? Optional.of(
            "its memory is full, so it refuses all" + (full ? " batches" : " but light sources"))
        : Optional.of(waitingRules)
            .filter(rules -> !rules.isEmpty())
            .map(rules -> "it has no memory to start the rules " + String.join(", ", rules));
  }

  /** Charges the batch to its source, or throws the problem that the source is to be told. */
  void admit(Batch batch, int encodedBytes, String source) {
    if (full) {
      throw refuse(
          source, "memory_is_full", "this member's memory is full until some events expire");
    }
    LoadEstimate estimate = site.estimate(batch, encodedBytes);
    int parts = AdmissionControl.partsNeeded(estimate.load());
    if (parts > 1) {
      int mostEvents = Math.max(1, batch.events().size() / (2 * parts));
      throw refuse(
              source,
              "batch_is_too_costly",
              "this batch is too much work to alert on in time: send at most %d such events at once%s"
                  .formatted(mostEvents, blame(estimate)))
          .with("max_events", mostEvents);
    }
    Verdict verdict = site.admission().admit(source, estimate.load());
    if (verdict != Verdict.ADMITTED) {
      throw refuse(
          source,
          verdict.name().toLowerCase(Locale.ROOT),
          verdict == Verdict.FILTER_IS_BUSY
              ? "this source sends more than the site can filter in time, or keep in memory"
                  + blame(estimate)
              : "this source sends more suspicious events than the coordinators can take in time");
    }
    for (LoadEstimate.Part part : estimate.parts()) {
      measuredRules.add(part.rule());
      ruleSeconds.labelValues(part.rule()).inc(part.units() / UNITS_PER_SECOND);
    }
  }

  private static String blame(LoadEstimate estimate) {
    return estimate.costliestRule().map(name -> "; the costliest rule is " + name).orElse("");
  }

  /** The log gets the 1st, 2nd, 4th and 8th refusal and so on, and then every 1,024th. */
  private Problem refuse(String source, String reason, String detail) {
    refusals.labelValues(reason).inc();
    if (Long.bitCount(++refused) == 1 || refused % 1024 == 0) {
      LOG.warn("Refused a batch of {} ({} so far): {}", source, refused, detail);
    }
    return Problem.overloaded(detail);
  }
}
