package dev.insitu.benchmarks.micro;

import dev.insitu.lab.traffic.Scenario;
import dev.insitu.lab.traffic.Traffic;
import dev.insitu.lab.traffic.TrafficSpec;
import dev.insitu.protocol.clock.Time;
import dev.insitu.rules.Event;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Script;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** The example rules, and generated calls for them. */
final class Samples {
  static final int SITES = 8;

  private Samples() {}

  static Script script() throws IOException {
    try (InputStream text = Samples.class.getResourceAsStream("/examples/rules.sql")) {
      return Script.parse(
          new String(Objects.requireNonNull(text).readAllBytes(), StandardCharsets.UTF_8));
    }
  }

  static Rule rule(String name) throws IOException {
    return script().rules().stream().filter(it -> it.name().equals(name)).findAny().orElseThrow();
  }

  /** The first so many calls, in time order. A scenario sets in at once. */
  static List<Event> calls(Scenario scenario, int phones, int count) {
    TrafficSpec spec =
        TrafficSpec.of(scenario, 1, SITES, phones, Time.MAX_TIME).withOnset(0, phones);
    Iterator<Event> calls = new Traffic(spec).all();
    return Stream.generate(calls::next).limit(count).toList();
  }
}
