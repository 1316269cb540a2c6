package dev.insitu.lab.promises.exactness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.simulator.Replay;
import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Request;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.Event;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Plays each scenario file, and holds the messages against those that the file expects. Above its
 * {@code ----} line a file has rules and calls, and below it what the sites and the active
 * coordinator say. Run with {@code -Dscenarios.rewrite=true} to accept a change, and review the
 * diff.
 */
class ScenarioTest {
  private static final Path FOLDER = Path.of("src/test/scenarios");
  private static final String DIVIDER = "\n----\n";
  private static final String STREAM =
      "CREATE STREAM calls (caller TEXT, callee TEXT, duration INT, premium UNCERTAIN BOOLEAN);";

  private final List<String> transcript = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(strings = {"quiet-phone", "fraud", "storm", "hot-key"})
  @Tag("slow")
  void messagesAreAsExpected(String name) throws IOException {
    Path file = FOLDER.resolve(name + ".txt");
    String given = Files.readString(file).split(DIVIDER)[0];
    List<String> lines =
        given.lines().filter(line -> !line.isBlank() && !line.startsWith("#")).toList();
    Script script =
        Script.parse(
            STREAM
                + lines.stream()
                    .filter(line -> !line.startsWith("at "))
                    .collect(Collectors.joining("\n")));
    List<Event> calls =
        lines.stream()
            .filter(line -> line.startsWith("at "))
            .flatMap(ScenarioTest::calls)
            .sorted(Comparator.comparingLong(Event::time))
            .toList();
    List<String> sites =
        IntStream.range(0, name.equals("hot-key") ? 3 : 4).mapToObj(site -> "s" + site).toList();

    new Replay(
            script, script.streams().get(0), sites, Replay.Settings.of(Plan.ADAPTIVE), this::note)
        .tap(this::note)
        .play(calls.iterator());

    String actual = given + DIVIDER + String.join("\n", transcript) + "\n";
    // Rewriting spares editing the expected messages by hand. It is off because the test then can't
    // fail. Turn it on after a deliberate change of the protocol, and review the diff. The gain was
    // not measured, and the journal has no entry on it.
    if (Boolean.getBoolean("scenarios.rewrite")) {
      Files.writeString(file, actual);
    }
    assertThat(actual).isEqualTo(Files.readString(file));
  }

  /**
   * {@code at SECOND SITE CALLER CALLEE DURATION CHANCE [COUNT GAP_SECONDS]}; a {@code #} counts
   * up.
   */
  private static Stream<Event> calls(String line) {
    String[] words = line.split(" +");
    int count = words.length > 7 ? Integer.parseInt(words[7]) : 1;
    double gap = words.length > 7 ? Double.parseDouble(words[8]) : 0;
    return IntStream.range(0, count)
        .mapToObj(
            i ->
                new Event(
                    Math.round(1000 * (Double.parseDouble(words[1]) + i * gap)),
                    words[2],
                    List.of(
                        new Value.Text(words[3].replace("#", "" + i)),
                        new Value.Text(words[4]),
                        new Value.Int(Long.parseLong(words[5])),
                        new Value.Chance(Double.parseDouble(words[6])))));
  }

  private void note(Command.Published record) {
    Command.Alert alert = (Command.Alert) record;
    add(
        alert.raisedAtMs(),
        "ALERT %s, window ending at %s, probability %.4f",
        alert.key(),
        seconds(alert.endMs()),
        alert.probability());
  }

  private void note(long atMs, String from, String to, Message message) {
    if (message instanceof Message.Requests requests) {
      requests.requests().stream()
          .filter(Request.OfKey.class::isInstance)
          .forEach(request -> add(atMs, "%s <- %s", site(to), describe(request)));
    } else if (message instanceof Message.Reports reports && to.endsWith(" 0") && atMs > 0) {
      long pushes = reports.statements().stream().filter(Statement.Push.class::isInstance).count();
      if (pushes > 0) {
        add(atMs, "%s -> %d event%s", site(from), pushes, pushes == 1 ? "" : "s");
      }
      reports.statements().stream()
          .map(ScenarioTest::describe)
          .filter(text -> !text.isEmpty())
          .forEach(text -> add(atMs, "%s -> %s", site(from), text));
    }
  }

  private static String describe(Object said) {
    if (said instanceof Statement.Claim claim) {
      return "claim %s on %s".formatted(weight(claim.level()), claim.key());
    } else if (said instanceof Statement.Limit limit) {
      return "keeps %s under %s until %s"
          .formatted(limit.key(), weight(limit.level()), seconds(limit.untilMs()));
    } else if (said instanceof Statement.Lift lift) {
      return "free on %s until %s".formatted(lift.key(), seconds(lift.untilMs()));
    } else if (said instanceof Statement.Allowance allowance) {
      return "allowance is now " + weight(allowance.level().at(Time.MAX_TIME));
    } else if (said instanceof Request.Pull pull) {
      return "pull %s down to %s, from %s until %s"
          .formatted(
              pull.key(), weight(pull.level()), seconds(pull.fromMs()), seconds(pull.untilMs()));
    } else if (said instanceof Request.Rest rest) {
      return "rest %s until %s".formatted(rest.key(), seconds(rest.untilMs()));
    }
    return said instanceof Statement.Push || said instanceof Statement.Survey
        ? ""
        : said.toString();
  }

  private void add(long atMs, String format, Object... arguments) {
    transcript.add(
        String.format(Locale.ROOT, "%7.1f s  ", atMs / 1000.0)
            + String.format(Locale.ROOT, format, arguments));
  }

  private static String site(String member) {
    return member.substring(0, member.indexOf('/'));
  }

  private static String seconds(long timeMs) {
    return timeMs / 1000 + " s";
  }

  private static String weight(int level) {
    return level == WeightLevel.NONE
        ? "nothing"
        : String.format(Locale.ROOT, "%.2g", WeightLevel.weight(level));
  }
}
