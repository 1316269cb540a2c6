package dev.insitu.reference;

import dev.insitu.rules.Event;
import dev.insitu.rules.Expressions;
import dev.insitu.rules.Numbers;
import dev.insitu.rules.Row;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Rule.Aggregate;
import dev.insitu.rules.Rule.Demand;
import dev.insitu.rules.Value;
import it.unimi.dsi.fastutil.longs.Long2DoubleMap;
import it.unimi.dsi.fastutil.longs.Long2DoubleMaps;
import it.unimi.dsi.fastutil.longs.Long2DoubleOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Carries the joint distribution of all aggregates, each capped at its demand, through the events.
 * Events that share a DISTINCT value are taken together, so that a state need only remember whether
 * the current value has been counted.
 */
final class AggregateModel implements Model {
  /** States less likely than these are dropped, and their weight becomes the error bound. */
  private static final double[] ROUGH_CUTOFFS = {1e-4, 1e-7};

  /** Drops at most 1e-14 in 10^10 steps, which is more than anyone would wait for. */
  private static final double EXACT_CUTOFF = 1e-24;

  /** The lowest bit of a state: the current DISTINCT value is counted. The totals lie above it. */
  private static final long COUNTED = 1;

  private final Demand[] demands;
  private final @Nullable Demand distinct;
  private final Worlds where;
  private final long[] strides;
  private final long goal;

  /** One way for an event to pass the WHERE, and what it then adds to each total. */
  private record Passing(double probability, long[] amounts) {}

  AggregateModel(Rule.Having having) {
    demands = having.demands().stream().filter(it -> it.atLeast() > 0).toArray(Demand[]::new);
    distinct = with(Aggregate.COUNT_DISTINCT).stream().findAny().orElse(null);
    where = new Worlds(having.where(), Stream.of(demands).map(Demand::value));
    strides = new long[demands.length];
    long stride = 2;
    for (int i = 0; i < demands.length; i++) {
      strides[i] = stride;
      stride = Math.multiplyExact(stride, demands[i].atLeast() + 1);
    }
    goal = stride - 2;
  }

  private List<Demand> with(Aggregate aggregate) {
    return List.of(demands).stream().filter(it -> it.aggregate() == aggregate).toList();
  }

  @Override
  public double chance(Event event) {
    return where.chance(event);
  }

  @Override
  public double[] needs() {
    return List.of(demands).stream().mapToDouble(it -> it.atLeast() / unit(it)).toArray();
  }

  @Override
  public double[] supplies(Event event) {
    double[] supplies = new double[demands.length];
    where.forEach(
        event,
        (world, probability) -> {
          for (int i = 0; i < demands.length; i++) {
            supplies[i] += probability * amount(demands[i], world) / unit(demands[i]);
          }
        });
    return supplies;
  }

  @Override
  public double probability(List<Event> window) {
    return isOneCount()
        ? Coins.atLeast(demands[0].atLeast(), coins(groups(window)))
        : carry(groups(window), EXACT_CUTOFF).low();
  }

  @Override
  public Bounds decide(List<Event> window, double target) {
    Collection<List<Event>> groups = groups(window);
    if (distinct != null && groups.size() < distinct.atLeast()) {
      return new Bounds(0, 0, distinct.atLeast() - groups.size());
    }
    for (double cutoff : ROUGH_CUTOFFS) {
      Bounds rough =
          isOneCount()
              ? Coins.estimate(demands[0].atLeast(), coins(groups))
              : carry(groups, cutoff);
      if (rough.low() > target + 1e-9 || rough.high() < target - 1e-9) {
        return rough;
      }
    }
    double probability = probability(window);
    return new Bounds(probability, probability);
  }

  private boolean isOneCount() {
    return demands.length == 1 && demands[0].aggregate() != Aggregate.SUM;
  }

  private Collection<List<Event>> groups(List<Event> window) {
    if (distinct == null) {
      return window.stream().map(List::of).toList();
    }
    Map<Object, List<Event>> groups = new LinkedHashMap<>();
    for (Event event : window) {
      Value value = Expressions.evaluate(distinct.value(), event);
      groups.computeIfAbsent(value, unused -> new ArrayList<>(2)).add(event);
    }
    return groups.values();
  }

  /** For each group, the chance that any of its events passes the WHERE, and is counted. */
  private double[] coins(Collection<List<Event>> groups) {
    double[] coins = new double[groups.size()];
    int i = 0;
    for (List<Event> group : groups) {
      for (Event event : group) {
        if (amount(demands[0], event) > 0) {
          coins[i] += (1 - coins[i]) * chance(event);
        }
      }
      i++;
    }
    return coins;
  }

  private Bounds carry(Collection<List<Event>> groups, double cutoff) {
    Long2DoubleOpenHashMap states = new Long2DoubleOpenHashMap();
    states.put(0, 1);
    double dropped = 0;
    for (List<Event> group : groups) {
      long kept = ~COUNTED;
      for (Event event : group) {
        List<Passing> passings = passings(event);
        double fails = Math.max(0, 1 - chance(event));
        Long2DoubleOpenHashMap next = new Long2DoubleOpenHashMap(2 * states.size());
        for (Long2DoubleMap.Entry entry : Long2DoubleMaps.fastIterable(states)) {
          long state = entry.getLongKey() & kept;
          double weight = entry.getDoubleValue();
          if (weight < cutoff) {
            dropped += weight;
            continue;
          }
          next.addTo(state, weight * fails);
          for (Passing passing : passings) {
            next.addTo(add(state, passing.amounts()), weight * passing.probability());
          }
        }
        states = next;
        kept = -1;
      }
    }
    double reached = Math.min(1, states.get(goal) + states.get(goal | COUNTED));
    return new Bounds(reached, reached + dropped);
  }

  private List<Passing> passings(Event event) {
    List<Passing> passings = new ArrayList<>();
    where.forEach(
        event,
        (world, probability) -> {
          long[] amounts = new long[demands.length];
          for (int i = 0; i < demands.length; i++) {
            amounts[i] = amount(demands[i], world);
          }
          passings.add(new Passing(probability, amounts));
        });
    return passings;
  }

  private long add(long state, long[] amounts) {
    long next = state | COUNTED;
    for (int i = 0; i < demands.length; i++) {
      if (demands[i].aggregate() != Aggregate.COUNT_DISTINCT || (state & COUNTED) == 0) {
        long lacking = demands[i].atLeast() - state / strides[i] % (demands[i].atLeast() + 1);
        next += Math.min(lacking, amounts[i]) * strides[i];
      }
    }
    return next;
  }

  /** What an event that is counted adds to the total, unless it repeats a DISTINCT value. */
  static long amount(Demand demand, Row world) {
    if (demand.aggregate() == Aggregate.COUNT) {
      return 1;
    }
    Value value = Expressions.evaluate(demand.value(), world);
    if (Value.ABSENT.equals(value)) {
      return 0;
    } else if (demand.aggregate() != Aggregate.SUM) {
      return 1;
    } else if (Numbers.signum(value) < 0) {
      return 0;
    }
    return value instanceof Value.Int small
        ? Math.min(small.number(), demand.atLeast())
        : demand.atLeast();
  }

  /** The most that one event adds to this total. */
  static double unit(Demand demand) {
    return demand.aggregate() == Aggregate.SUM ? demand.atLeast() : 1;
  }
}
