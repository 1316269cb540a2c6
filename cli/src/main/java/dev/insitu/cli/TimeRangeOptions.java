package dev.insitu.cli;

import dev.insitu.cli.client.Query;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code --since} and {@code --until} options, for any command that searches to mix in. */
public final class TimeRangeOptions {
  @Option(
      names = "--since",
      paramLabel = "TIME",
      description =
          "The earliest time of an event, a window's end or an act: ISO 8601, or an epoch time.")
  private @Nullable String since;

  @Option(names = "--until", paramLabel = "TIME", description = "Likewise, the latest.")
  private @Nullable String until;

  @Mixin TimeUnitOption timeUnit;

  public Query addTo(Query query) {
    return query.with("since", timeMs(since)).with("until", timeMs(until));
  }

  private @Nullable Long timeMs(@Nullable String text) {
    return text == null ? null : timeUnit.newColumn().read(text);
  }
}
