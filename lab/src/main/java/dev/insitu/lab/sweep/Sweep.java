package dev.insitu.lab.sweep;

import dev.insitu.lab.simulator.Replay;
import dev.insitu.lab.simulator.Usage;
import dev.insitu.lab.traffic.CarrierRules;
import dev.insitu.lab.traffic.Scenario;
import dev.insitu.lab.traffic.Traffic;
import dev.insitu.lab.traffic.TrafficSpec;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.message.Command;
import dev.insitu.reference.Lists;
import dev.insitu.reference.RulebookMatcher;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Script;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Simulates every plan while one property of the traffic varies, and checks every run's alerts. */
public final class Sweep {
  /** What varies. All else is a carrier's ordinary day. */
  public enum Axis {
    EVENT_RATE("times the calls a phone, the added ones harmless", 1, 2, 4, 8),
    KEY_RATE("events an hour of one key, at the same total rate", 1, 4, 15, 60, 240, 960),
    RULES("rules", 1, 2, 4, 8),
    MATCHES("frauds per 100,000 phones in ten minutes", 5, 50, 500, 5_000, 25_000),
    MOBILITY("per cent of phones that move", 5, 20, 50, 100),
    NOISE("per cent of innocent calls that are doubted", 3, 6, 12, 24, 48),
    SITES("sites", 4, 12, 40, 130, 400);

    public final String label;
    private final double[] values;

    Axis(String label, double... values) {
      this.label = label;
      this.values = values;
    }

    /** With many rules, the even plan pulls nearly every key, which takes long to simulate. */
    List<Plan> plans() {
      return this == RULES ? List.of(Plan.ADAPTIVE, Plan.CENTRAL) : List.of(Plan.values());
    }

    private TrafficSpec traffic(double value, Size size) {
      TrafficSpec usual =
          TrafficSpec.of(
              Scenario.ORDINARY,
              size.seed(),
              this == SITES ? (int) value : size.sites(),
              size.phones(),
              size.minutes() * 60_000L);
      return switch (this) {
        case EVENT_RATE -> usual.withHabits(value, 1, 1);
        case MATCHES -> usual.withFrauds(value / 100_000, usual.fraudPaceMs());
        case MOBILITY -> usual.withHabits(1, value / 20, 1);
        case NOISE -> usual.withHabits(1, 1, value / 3);
        case KEY_RATE -> usual.withCallsPerHour(value);
        case SITES, RULES -> usual;
      };
    }
  }

  public record Size(int sites, int phones, int minutes, long seed) {}

  /** The records of one run's last third. */
  public record Point(
      double value, Plan plan, double bytesPerThousandEvents, double bytesPerSecond) {}

  private Sweep() {}

  /** One task for each point of an axis. They are independent of each other. */
  public static List<Supplier<Point>> tasks(Script script, Axis axis, Size size) {
    List<Supplier<Point>> tasks = new ArrayList<>();
    for (double value : axis.values) {
      Script rules = axis == Axis.RULES ? filledUp(script, (int) value, size.seed()) : script;
      for (Plan plan : axis.plans()) {
        tasks.add(() -> measure(value, rules, axis.traffic(value, size), plan));
      }
    }
    return tasks;
  }

  /** The script's own rules, and after them random ones, up to this count. */
  private static Script filledUp(Script script, int count, long seed) {
    Stream<Rule> rules =
        Stream.concat(script.rules().stream(), CarrierRules.of(seed, count).stream());
    return new Script(script.streams(), rules.limit(count).toList());
  }

  static Point measure(double value, Script script, TrafficSpec spec, Plan plan) {
    List<Usage> minutes = play(script, spec, plan).chargedTo(plan).minutes();
    List<Usage> last = minutes.subList(minutes.size() * 2 / 3, minutes.size());
    Usage usage = Usage.sum(last);
    return new Point(
        value,
        plan,
        1000.0 * usage.recordBytes / usage.events,
        usage.recordBytes / (60.0 * last.size()));
  }

  /** Simulates generated traffic, and throws unless the alerts are the reference's and on time. */
  public static Replay.Outcome play(Script script, TrafficSpec spec, Plan plan) {
    Traffic traffic = new Traffic(spec);
    Map<String, Double> due = new HashMap<>();
    RulebookMatcher matcher =
        new RulebookMatcher(
            script.rules(),
            Lists.NONE,
            match -> due.put(match.toAlert().id(), match.toAlert().probability()));
    traffic.all().forEachRemaining(matcher::accept);
    matcher.finish();
    Replay.Outcome outcome =
        new Replay(
                script,
                Traffic.CALLS,
                traffic.sites(),
                Replay.Settings.of(plan),
                record -> {
                  Double probability =
                      record instanceof Command.Alert alert ? due.remove(alert.id()) : null;
                  if (probability == null
                      || Math.abs(probability - ((Command.Alert) record).probability()) > 1e-9) {
                    throw new IllegalStateException(
                        plan + " published " + record + ", but the reference has " + probability);
                  }
                })
            .play(traffic.all());
    if (!due.isEmpty() || outcome.slowestAlertMs() > 2_000) {
      throw new IllegalStateException(
          "%s missed %d alerts, and its slowest took %d ms"
              .formatted(plan, due.size(), outcome.slowestAlertMs()));
    }
    return outcome;
  }
}
