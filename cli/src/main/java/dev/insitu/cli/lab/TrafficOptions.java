package dev.insitu.cli.lab;

import dev.insitu.lab.traffic.Scenario;
import dev.insitu.lab.traffic.TrafficSpec;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The knobs of generated traffic that several commands share. */
final class TrafficOptions {
  @Option(names = "--seed", description = "Decides all that is random.")
  long seed = 1;

  @Option(
      names = "--harmless",
      paramLabel = "TIMES",
      description = "So many times the calls a phone; all that are added are harmless.")
  double harmless = 1;

  @Option(
      names = "--mobility",
      paramLabel = "TIMES",
      description = "So many times the usual fifth of phones that move.")
  double mobility = 1;

  @Option(
      names = "--noise",
      paramLabel = "TIMES",
      description = "So many times the usual 3%% of innocent calls that the classifier doubts.")
  double noise = 1;

  @Option(
      names = "--fraud-share",
      paramLabel = "SHARE",
      description = "Of phones, in any ten minutes. A carrier's is 0.00005.")
  @Nullable Double fraudShare;

  @Option(
      names = "--callers",
      paramLabel = "N",
      description = "Who dial a hot number (100000), or a simmering one's threshold (5000).")
  @Nullable Integer callers;

  @Option(names = "--onset", paramLabel = "SECONDS", description = "When the scenario sets in.")
  @Nullable Long onsetSeconds;

  TrafficSpec usual(Scenario scenario, int sites, int phones, long spanMs) {
    return TrafficSpec.of(scenario, seed, sites, phones, spanMs);
  }

  /** The given traffic, but for what the options say. */
  TrafficSpec adjust(TrafficSpec spec) {
    return spec.withHabits(harmless, mobility, noise)
        .withFrauds(Objects.requireNonNullElse(fraudShare, spec.fraudShare()), spec.fraudPaceMs())
        .withOnset(
            onsetSeconds == null ? spec.onsetMs() : onsetSeconds * 1000,
            Objects.requireNonNullElse(callers, spec.callers()));
  }
}
