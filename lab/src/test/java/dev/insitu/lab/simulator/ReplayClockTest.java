package dev.insitu.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.Event;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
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

  /** Playing the four days beat by beat would take a quarter of an hour. */
  @Test
  void aMatchSpansASilenceThatIsSkipped() {
    Script script =
        Script.parse(
            """
            CREATE STREAM calls (caller TEXT);
            CREATE RULE many ON calls PARTITION BY caller WITHIN 1 HOUR HAVING COUNT(*) >= 2;
            """);
    long lateMs = Duration.ofDays(4).toMillis();
    List<Event> trace =
        List.of(
            new Event(1_000, "s0", List.of(new Value.Text("a"))),
            new Event(3_000_000, "s1", List.of(new Value.Text("a"))),
            new Event(lateMs, "s0", List.of(new Value.Text("a"))),
            new Event(lateMs + 1, "s1", List.of(new Value.Text("a"))));
    List<Command.Published> records = new ArrayList<>();

    Replay.Outcome outcome =
        new Replay(
                script,
                script.streams().get(0),
                List.of("s0", "s1"),
                Replay.Settings.of(Plan.ADAPTIVE),
                records::add)
            .play(trace.iterator());

    assertThat(records)
        .map(record -> ((Command.Alert) record).endMs())
        .containsExactly(3_000_000L, lateMs + 1);
    assertThat(outcome.slowestAlertMs()).isLessThan(2_000);
    List<Usage> minutes = outcome.minutes();
    assertThat(minutes).hasSize(4 * 24 * 60 + 1);
    assertThat(minutes.get(50).events).isEqualTo(1);
    double idleBytes = minutes.get(1).upkeepBytes;
    assertThat((double) minutes.get(minutes.size() - 2).upkeepBytes)
        .isBetween(0.9 * idleBytes, 1.1 * idleBytes);
  }
}
