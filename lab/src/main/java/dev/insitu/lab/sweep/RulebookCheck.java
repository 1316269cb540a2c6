package dev.insitu.lab.sweep;

import dev.insitu.lab.traffic.CarrierRules;
import dev.insitu.lab.traffic.Traffic;
import dev.insitu.lab.traffic.TrafficSpec;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.rules.Event;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Script;
import dev.insitu.site.baseline.CentralCost;
import dev.insitu.site.store.SavedEvent;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Compares what random rulebooks cost with what their rules cost one at a time, and with sending
 * each relevant event once. The rulebooks are drawn from one pool of rules, so that each rule is
 * simulated alone only once.
 */
public final class RulebookCheck {
  /** Rules together may cost so many times the sum of their costs alone. */
  public static final double MOST_RATIO = 1.1;

  private static final int POOL_RULES = 48;
  private static final int MOST_RULES = 12;

  /** Record bytes per 1,000 events, in the last third of the traffic. */
  public record Result(List<Rule> rules, double together, List<Double> alone, double central) {
    /** How many times less than centralizing it costs. */
    public double saving() {
      return central / together;
    }

    public double sumAlone() {
      return alone.stream().mapToDouble(Double::doubleValue).sum();
    }

    public double ratio() {
      return together == 0 ? 0 : together / sumAlone();
    }
  }

  private final TrafficSpec traffic;
  private final List<List<Rule>> rulebooks = new ArrayList<>();
  private final Map<List<Rule>, Double> costs = new ConcurrentHashMap<>();

  /** The traffic's seed decides the rules too. */
  public RulebookCheck(TrafficSpec traffic, int count) {
    this.traffic = traffic;
    Random random = new Random(traffic.seed());
    List<Rule> pool = new ArrayList<>(CarrierRules.ofWholeLanguage(traffic.seed(), POOL_RULES));
    while (rulebooks.size() < count) {
      Collections.shuffle(pool, random);
      rulebooks.add(List.copyOf(pool.subList(0, 2 + random.nextInt(MOST_RULES - 1))));
    }
  }

  public List<List<Rule>> rulebooks() {
    return rulebooks;
  }

  /** The simulations that {@link #results} needs. They are independent of each other. */
  public List<Supplier<Double>> runs() {
    return Stream.concat(rulebooks.stream(), rulebooks.stream().flatMap(List::stream).map(List::of))
        .distinct()
        .<Supplier<Double>>map(rules -> () -> simulate(rules))
        .toList();
  }

  public List<Result> results() {
    return rulebooks.parallelStream()
        .map(
            rules ->
                new Result(
                    rules,
                    known(rules),
                    rules.stream().map(rule -> known(List.of(rule))).toList(),
                    central(rules)))
        .toList();
  }

  private double central(List<Rule> rules) {
    CentralCost cost = new CentralCost(rules);
    long events = 0;
    for (Iterator<Event> all = new Traffic(traffic).all(); all.hasNext(); events++) {
      Event event = all.next();
      cost.add(List.of(new SavedEvent(events, event.time(), event)));
    }
    cost.flush();
    return 1000.0 * cost.recordBytes() / events;
  }

  private double known(List<Rule> rules) {
    return costs.getOrDefault(rules, Double.NaN);
  }

  private double simulate(List<Rule> rules) {
    Script script = new Script(List.of(Traffic.CALLS), rules);
    try {
      double cost = Sweep.measure(0, script, traffic, Plan.ADAPTIVE).bytesPerThousandEvents();
      costs.put(rules, cost);
      return cost;
    } catch (IllegalStateException wrong) {
      throw new IllegalStateException(
          wrong.getMessage() + ", with these rules:\n" + CarrierRules.file(rules), wrong);
    }
  }
}
