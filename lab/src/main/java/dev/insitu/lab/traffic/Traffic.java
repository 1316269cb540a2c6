package dev.insitu.lab.traffic;

import dev.insitu.rules.Event;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Value;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A carrier's calls, as a pure function of a {@link TrafficSpec}. One site's calls or one phone's
 * can be had without making the others, and agree with the whole. Each iterator runs in time order
 * and holds one slice of its own calls.
 */
public final class Traffic {
  public static final Schema CALLS =
      new Schema(
          "calls",
          List.of(
              new Schema.Column("caller", Schema.Type.TEXT),
              new Schema.Column("callee", Schema.Type.TEXT),
              new Schema.Column("duration", Schema.Type.INT),
              new Schema.Column("premium", Schema.Type.UNCERTAIN_BOOLEAN),
              new Schema.Column("abroad", Schema.Type.UNCERTAIN_BOOLEAN)));

  /** The number that is dialed in the hot and simmer scenarios. */
  public static final String HOT_NUMBER = "+" + Plots.HOT_NUMBER;

  private static final Comparator<Call> ORDER =
      Comparator.comparingLong(Call::timeMs)
          .thenComparingLong(Call::caller)
          .thenComparingLong(Call::callee);

  private final TrafficSpec spec;
  private final Population population;
  private final List<Habit> habits;
  private final List<String> sites;

  private record Call(
      long timeMs,
      int site,
      long caller,
      long callee,
      int seconds,
      double premium,
      double abroad) {}

  /** Each further spec adds its scenario's plot, at its own onset, among the same phones. */
  public Traffic(TrafficSpec spec, TrafficSpec... further) {
    this(
        spec,
        population ->
            Stream.concat(
                Everyday.of(spec, population).stream(), plots(spec, population, further)));
  }

  /**
   * A carrier's day. Its plots are among as many phones as would make its calls at the usual 15 s
   * apart, so that they are in the usual proportion to the calls. The specs' shares and crowds
   * shrink with that.
   */
  public Traffic(TrafficSpec spec, CarrierDay day, TrafficSpec... further) {
    this(
        spec,
        population ->
            Stream.of(
                    Everyday.of(spec, population).stream(),
                    day.habits(spec, population),
                    plots(spec, population, further)
                        .<Habit>map(
                            plot ->
                                new CarrierDay.Limited(
                                    plot, CarrierDay.Span.ALWAYS, spec.busyness())))
                .flatMap(some -> some));
  }

  private static Stream<Habit> plots(TrafficSpec spec, Population population, TrafficSpec[] more) {
    return Stream.concat(
        Plots.of(spec, population).stream(),
        Stream.of(more).flatMap(other -> Plots.ofScenario(other, population)));
  }

  private Traffic(TrafficSpec spec, Function<Population, Stream<Habit>> habitsOf) {
    this.spec = spec;
    this.population = new Population(spec);
    this.habits = habitsOf.apply(population).toList();
    this.sites = IntStream.range(0, spec.sites()).mapToObj(site -> ("s" + site).intern()).toList();
  }

  public List<String> sites() {
    return sites;
  }

  /** The phones that live at this site, over the mean of all sites. */
  public double relativeSize(int site) {
    double phones = population.firstPhone(site + 1) - population.firstPhone(site);
    return phones * spec.sites() / spec.phones();
  }

  public Iterator<Event> all() {
    return everywhere(call -> true);
  }

  private Iterator<Event> everywhere(Predicate<Call> wanted) {
    return new Slices(
        0,
        sliceMs -> {
          List<Call> calls = new ArrayList<>();
          for (int home = 0; home < spec.sites(); home++) {
            for (Habit habit : habits) {
              collect(habit, home, 0, spec.phones(), sliceMs, wanted, calls);
            }
          }
          return calls;
        });
  }

  /** The calls that this site saves, from this time on. */
  public Iterator<Event> atSite(int site, long fromMs) {
    return new Slices(fromMs, sliceMs -> callsAtSite(site, sliceMs));
  }

  /**
   * The calls that this site saves in the slice that starts then. The work is done at once, but
   * each event is made only when it is read.
   */
  public List<Event> sliceAtSite(int site, long sliceMs) {
    List<Call> calls = callsAtSite(site, sliceMs);
    calls.sort(ORDER);
    return new AbstractList<>() {
      @Override
      public Event get(int index) {
        return toEvent(calls.get(index));
      }

      @Override
      public int size() {
        return calls.size();
      }
    };
  }

  private List<Call> callsAtSite(int site, long sliceMs) {
    List<Call> calls = new ArrayList<>();
    for (Habit habit : habits) {
      IntStream homes = habit.hops(sliceMs).map(hop -> Math.floorMod(site - hop, sites.size()));
      for (int home : homes.distinct().toArray()) {
        collect(habit, home, 0, spec.phones(), sliceMs, call -> call.site() == site, calls);
      }
    }
    return calls;
  }

  /** The calls from this number, at all sites. For a stranger's, all calls must be made. */
  public Iterator<Event> byCaller(String number) {
    long caller = Long.parseLong(number);
    long rank = caller - Population.FIRST_NUMBER;
    if (rank < 0 || rank >= spec.phones()) {
      return everywhere(call -> call.caller() == caller);
    }
    int phone = population.phoneWithRank((int) rank);
    int home = population.homeOf(phone);
    return new Slices(
        0,
        sliceMs -> {
          List<Call> calls = new ArrayList<>();
          for (Habit habit : habits) {
            int from = habit.callsForOthers() ? 0 : phone;
            int until = habit.callsForOthers() ? spec.phones() : phone + 1;
            collect(habit, home, from, until, sliceMs, it -> it.caller() == caller, calls);
          }
          return calls;
        });
  }

  /** Adds the slice's wanted calls of the phones in a range that have this habit and this home. */
  private void collect(
      Habit habit,
      int home,
      int fromPhone,
      int untilPhone,
      long sliceMs,
      Predicate<Call> wanted,
      List<Call> calls) {
    long untilMs = Math.min(spec.spanMs(), sliceMs + sliceLengthMs());
    Habit.Dialer dialer =
        (timeMs, hop, caller, callee, seconds, premium, abroad) -> {
          int site = (home + hop) % sites.size();
          Call call = new Call(timeMs, site, caller, callee, seconds, premium, abroad);
          if (timeMs >= sliceMs && timeMs < untilMs && wanted.test(call)) {
            calls.add(call);
          }
        };
    int until = Math.min(untilPhone, phoneAt(home, habit.untilShare()));
    for (int phone = Math.max(fromPhone, phoneAt(home, habit.fromShare()));
        phone < until;
        phone++) {
      habit.call(phone, sliceMs, dialer);
    }
  }

  /** Sparse calls are made in long slices, as nearly all phones have none in a short one. */
  public long sliceLengthMs() {
    return spec.scenario() == Scenario.SPARSE ? SparseCalls.PERIOD_MS : Habit.SLICE_MS;
  }

  /** Rounds differently at each home, so that small homes too have their share of rare habits. */
  private int phoneAt(int home, double share) {
    int first = population.firstPhone(home);
    double dither = population.draw(home, Population.Purpose.SCHEDULE, 1);
    return first + (int) (share * (population.firstPhone(home + 1) - first) + dither);
  }

  private Event toEvent(Call call) {
    return new Event(
        call.timeMs(),
        sites.get(call.site()),
        List.of(
            new Value.Text("+" + call.caller()),
            new Value.Text("+" + call.callee()),
            new Value.Int(call.seconds()),
            score(call.premium()),
            score(call.abroad())));
  }

  /** The classifier reports four decimals, but a real carrier's all that it has. */
  private Value score(double probability) {
    return new Value.Chance(
        spec.scenario() == Scenario.CARRIER
            ? probability
            : Math.rint(probability * 10_000) / 10_000);
  }

  private final class Slices implements Iterator<Event> {
    private final long fromMs;
    private final LongFunction<List<Call>> callsInSlice;
    private Iterator<Call> current = Collections.emptyIterator();
    private long nextSliceMs;

    Slices(long fromMs, LongFunction<List<Call>> callsInSlice) {
      this.fromMs = fromMs;
      this.callsInSlice = callsInSlice;
      this.nextSliceMs = fromMs - fromMs % sliceLengthMs();
    }

    @Override
    public boolean hasNext() {
      for (; !current.hasNext() && nextSliceMs < spec.spanMs(); nextSliceMs += sliceLengthMs()) {
        List<Call> calls = callsInSlice.apply(nextSliceMs);
        calls.removeIf(call -> call.timeMs() < fromMs);
        calls.sort(ORDER);
        current = calls.iterator();
      }
      return current.hasNext();
    }

    @Override
    public Event next() {
      if (!hasNext()) {
        throw new NoSuchElementException();
      }
      return toEvent(current.next());
    }
  }
}
