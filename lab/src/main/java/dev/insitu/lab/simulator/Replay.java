package dev.insitu.lab.simulator;

import dev.insitu.protocol.Command;
import dev.insitu.protocol.Plan;
import dev.insitu.protocol.Topology;
import dev.insitu.rules.Event;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import dev.insitu.site.Batch;
import dev.insitu.site.Saves;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/** Plays events, each saved at its own time, through a simulated cluster in which nothing fails. */
public final class Replay {
  /** Long enough after the last event for any alert that is not hopelessly late. */
  private static final long DRAIN_MS = 10_000;

  /**
   * Every beat is simulated, so a trace in epoch milliseconds would never reach its first event.
   */
  private static final long LONGEST_SILENCE_MS = 30 * 86_400_000L;

  public record Settings(Plan plan, int coordinators, int beatMs, long seed) {
    public static Settings of(Plan plan) {
      return new Settings(plan, 3, Topology.DEFAULT_BEAT_MS, 0);
    }
  }

  /** The slowest alert is timed until the last coordinator serves it. */
  public record Outcome(List<Usage> minutes, long slowestAlertMs) {}

  private final World world;
  private final Schema stream;
  private long published;
  private long slowestAlertMs;

  public Replay(
      Script script,
      Schema stream,
      List<String> sites,
      Settings settings,
      Consumer<Command.Published> records) {
    this.world =
        new World(
            World.topology(sites, settings.coordinators(), settings.beatMs()),
            script,
            settings.plan(),
            false,
            settings.seed());
    this.stream = stream;
    world.reader =
        (coordinator, offset, record) -> {
          if (offset == published) {
            published++;
            records.accept(record);
          }
          if (record instanceof Command.Alert alert) {
            slowestAlertMs = Math.max(slowestAlertMs, world.timeline.nowMs() - alert.endMs());
          }
        };
  }

  /** Shows every message between locations to a tap. */
  public Replay tap(Tap tap) {
    world.fabric.tap(tap);
    return this;
  }

  /** The events must be in time order, from 0. */
  public Outcome play(Iterator<Event> events) {
    world.start();
    Map<String, List<Event>> instant = new LinkedHashMap<>();
    while (events.hasNext()) {
      Event event = events.next();
      if (event.time() - world.timeline.nowMs() > LONGEST_SILENCE_MS) {
        throw new IllegalArgumentException(
            "over 30 days pass before the event at %d; count a trace's times in milliseconds from 0"
                .formatted(event.time()));
      }
      if (event.time() > world.timeline.nowMs()) {
        save(instant);
        world.timeline.runUntil(event.time());
      }
      instant.computeIfAbsent(event.site(), site -> new ArrayList<>()).add(event);
      world.meter.now().events++;
    }
    save(instant);
    int minutes = world.meter.minutes().size();
    world.timeline.runUntil(world.timeline.nowMs() + DRAIN_MS);
    List<Usage> usage = new ArrayList<>(world.meter.minutes().subList(0, Math.max(0, minutes - 1)));
    usage.add(Usage.sum(world.meter.minutes().subList(usage.size(), world.meter.minutes().size())));
    return new Outcome(usage, slowestAlertMs);
  }

  private void save(Map<String, List<Event>> instant) {
    instant.forEach(
        (site, events) ->
            Objects.requireNonNull(world.sites.get(site))
                .get(0)
                .save(Saves.encode(new Batch(stream.name(), null, 0, events))));
    instant.clear();
  }
}
