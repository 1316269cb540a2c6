package dev.insitu.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.Event;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplayClockTest {
  private static final int BEAT_MS = Topology.DEFAULT_BEAT_MS;

  /** A clock that is off by 1 ms, either way, saves one of two events in the other's beat. */
  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2})
  void everySiteSavesAnEventInTheBeatOfItsTime(long seed) {
    Script script =
        Script.parse(
            """
            CREATE STREAM calls (caller TEXT);
            CREATE RULE many ON calls PARTITION BY caller WITHIN 1 MINUTE HAVING COUNT(*) > 9;
            """);
    List<String> sites = IntStream.range(0, 40).mapToObj(site -> "s" + site).toList();
    List<Event> trace =
        LongStream.of(BEAT_MS, BEAT_MS + 1)
            .boxed()
            .flatMap(
                timeMs ->
                    sites.stream()
                        .map(site -> new Event(timeMs, site, List.of(new Value.Text(site)))))
            .toList();
    Set<String> saved = new HashSet<>();

    new Replay(
            script,
            script.streams().get(0),
            sites,
            new Replay.Settings(Plan.CENTRAL, 3, BEAT_MS, seed, 1),
            record -> {})
        .tap(
            (atMs, from, to, message) -> {
              if (message instanceof Message.Reports reports) {
                for (Statement statement : reports.statements()) {
                  if (statement instanceof Statement.Push push) {
                    saved.add(push.timeMs() + " in beat " + push.savedBeat());
                  }
                }
              }
            })
        .play(trace.iterator());

    assertThat(saved).containsExactlyInAnyOrder("500 in beat 1", "501 in beat 2");
  }
}
