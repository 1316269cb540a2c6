package dev.insitu.rules;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The example rules, and calls to try them on. */
final class Calls {
  static final Script EXAMPLES = examples();
  static final Rule ROAMING = EXAMPLES.rules().get(0);
  static final Rule HOT_NUMBER = EXAMPLES.rules().get(1);
  static final Rule PROBE_THEN_PUMP = EXAMPLES.rules().get(2);

  private Calls() {}

  static Rule rule(String body, double threshold) {
    return Script.parseRule(
        "CREATE RULE r ON calls PARTITION BY callee WITHIN 1 HOUR %s WITH PROBABILITY >= %s"
            .formatted(body, threshold),
        EXAMPLES.streams());
  }

  static Event premium(String site, long duration, double premium) {
    return call(0, site, "+1", duration, premium, 0);
  }

  static Event call(
      long time, String site, String caller, long duration, double premium, double abroad) {
    return new Event(
        time,
        site,
        List.of(
            new Value.Text(caller),
            new Value.Text("+2"),
            new Value.Int(duration),
            new Value.Chance(premium),
            new Value.Chance(abroad)));
  }

  private static Script examples() {
    try {
      return Script.parse(Files.readString(Path.of("../examples/rules.sql")));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
