package dev.insitu.lab.promises.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.Machine;
import dev.insitu.lab.simulator.SiteMachine;
import dev.insitu.protocol.bounds.Steps;
import dev.insitu.protocol.bounds.Terms;
import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.Slots;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.codec.WireException;
import dev.insitu.protocol.codec.link.LinkContext;
import dev.insitu.protocol.codec.link.LinkDecoder;
import dev.insitu.protocol.codec.link.LinkEncoder;
import dev.insitu.protocol.codec.link.RecordObserver;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Projection;
import dev.insitu.protocol.message.RuleWatermark;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A member of s0 sends whatever the link's codec can carry, in its place in the site's reports. No
 * coordinator may fail or hang, and a rule of the other sites must go on.
 */
@Isolated("It has a limit in real time.")
@Tag("real-time")
class HostileSiteTest {
  private static final String RULES =
      Stage.RULES
          + """
          CREATE RULE twice ON calls PARTITION BY caller WITHIN 5 MINUTES
          PATTERN (a b) DEFINE a AS premium, b AS premium WITH PROBABILITY >= 0.5 QUIET 1 MINUTES;
          CREATE RULE elsewhere ON calls AT SITES (s1, s2) PARTITION BY caller WITHIN 10 MINUTES
          WHERE premium HAVING COUNT(*) >= 2 WITH PROBABILITY >= 0.6;
          """;

  private final Stage stage = new Stage(RULES, 1, world -> world.liars.add("s0"));
  private final List<Message.Scan> scans = new ArrayList<>();
  private Random random = new Random(0);
  private boolean orderly;
  private long next = 1L << 50;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 30));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  @Tag("slow")
  void coordinatorsSurviveAnyStatement(long seed) {
    random = new Random(seed * 7919 + 1);
    stage.pass(2_000);
    SiteMachine stolen = silenceTheSite();
    // Half of the runs take over in an orderly way, so that the site is heard while it lies.
    orderly = seed % 2 == 0;
    for (int turn = 0; turn < 150; turn++) {
      send(stolen, reports(turn == 0));
      List.copyOf(scans).forEach(scan -> send(stolen, answerTo(scan)));
      scans.clear();
      if (turn % 20 == 0) {
        stage.save("s1", List.of(key()), 0.9, nowMs());
        stage.active().coordinator().keyStatus("busy", key(), nowMs());
      }
      stage.pass(100);
    }
    stage.pass(70_000);
    stage.restartCoordinators();
    stage.pass(10_000);

    stage.save("s1", List.of("+7"), 0.9, nowMs());
    stage.save("s2", List.of("+7"), 0.9, nowMs());
    stage.pass(2_000);
    assertThat(stage.alerts())
        .filteredOn(alert -> alert.key().equals("+7"))
        .extracting(Command.Alert::rule)
        .contains("elsewhere", "busy");
    assertThat(stage.gaps()).allMatch(gap -> gap.site().equals("s0"));
  }

  /** Its members hear nothing more, and the scans that are meant for them are noted. */
  private SiteMachine silenceTheSite() {
    SiteMachine stolen = stage.world.sites.get("s0").get(2);
    stage.world.sites.get("s0").subList(0, 2).forEach(Machine::kill);
    stage.world.fabric.lose(
        (to, message) -> {
          if (to.equals(stolen.name) && message instanceof Message.Scan scan) {
            scans.add(scan);
          }
          return to.startsWith("s0");
        });
    return stolen;
  }

  private void send(SiteMachine stolen, Message message) {
    if (crossesALink(message)) {
      stolen.send(stage.active().name, message);
      next = message instanceof Message.Reports reports ? reports.next() : next;
    }
  }

  private static boolean crossesALink(Message message) {
    int beatMs = Topology.DEFAULT_BEAT_MS;
    try {
      new LinkDecoder(beatMs, new LinkContext())
          .decode(new LinkEncoder(beatMs, new LinkContext(), RecordObserver.NONE).encode(message));
      return true;
    } catch (WireException refused) {
      return false;
    }
  }

  private Message reports(boolean greeting) {
    if (orderly) {
      return new Message.Reports(
          Shards.ALL, greeting, next, next + 1, beat(), 0, version(), true, statements());
    }
    return new Message.Reports(
        Shards.ALL,
        greeting || isOdd(),
        next,
        isOdd() ? next + number() : next + 1,
        isOdd() ? number() : beat(),
        isOdd() ? (int) number() : 0,
        version(),
        true,
        statements());
  }

  private Message answerTo(Message.Scan scan) {
    Message.Scan.Page page =
        new Message.Scan.Page(
            scan.id(),
            isOdd() ? number() : scan.shards(),
            isOdd() ? (int) number() : scan.fromSlot(),
            isOdd() ? (int) number() : Slots.END,
            !isOdd(),
            isOdd() ? (int) number() : 0,
            isOdd() ? time() : Time.MAX_TIME);
    return new Message.Restatements(next, beat(), version(), page, statements());
  }

  private List<Statement> statements() {
    return some(this::statement);
  }

  private Statement statement() {
    int lane = isOdd() ? (int) number() : 0;
    return switch (random.nextInt(12)) {
      case 0 -> new Statement.Claim(lane, key(), rule(), time(), level());
      case 1 -> new Statement.Limit(lane, key(), rule(), time(), time(), level());
      case 2 ->
          new Statement.Release(
              lane, key(), time(), level(), some(() -> new Statement.RuleLevel(rule(), level())));
      case 3 -> new Statement.Lift(lane, key(), rule(), time(), time());
      case 4 ->
          new Statement.Restate(
              lane,
              key(),
              new Terms(steps(), some(() -> new Terms.OfRule(rule(), steps(), steps()))));
      case 5 -> new Statement.Resend(lane, key(), time(), time(), random.nextBoolean(), time());
      case 6 ->
          new Statement.Allowance(
              lane, rule(), steps(), watermark(), isOdd() ? time() : Time.MIN_TIME);
      case 7 -> new Statement.Survey(lane, rule(), some(this::level));
      default -> push(lane);
    };
  }

  private Statement push(int lane) {
    List<Value> values =
        isOdd()
            ? some(this::value)
            : List.of(Value.ABSENT, isOdd() ? value() : new Value.Chance(1));
    return new Statement.Push(
        lane,
        key(),
        time(),
        isOdd() ? number() : beat(),
        random.nextBoolean() ? number() : Statement.Push.NO_SEQ,
        values,
        isOdd() ? Projection.of(List.of()) : Projection.of(values),
        isOdd() ? Projection.of(values) : null);
  }

  private Value value() {
    return oneOf(
        Value.ABSENT,
        new Value.Text("x"),
        new Value.Int(number()),
        new Value.Chance(oneOf(0.0, 0.9, -1.0, 7.0, Double.NaN)),
        new Value.Choice(some(() -> new Value.Outcome(new Value.Int(1), 0.5))));
  }

  private RuleWatermark watermark() {
    return random.nextBoolean()
        ? RuleWatermark.CURRENT
        : new RuleWatermark(oneOf(number(), beat()), (int) number(), (int) number());
  }

  private Steps steps() {
    return Steps.NONE.set(nowMs() - random.nextInt(1_000_000), Time.MAX_TIME, level());
  }

  private String key() {
    return oneOf("+1", "+2", "+3", "");
  }

  private int rule() {
    return isOdd() ? (int) number() : random.nextInt(-1, 2);
  }

  private int level() {
    return oneOf(WeightLevel.NONE, WeightLevel.UNLIMITED, random.nextInt(WeightLevel.UNLIMITED));
  }

  private long time() {
    return random.nextInt(4) == 0 ? number() : nowMs() + random.nextInt(-600_000, 10_000);
  }

  private long number() {
    long edge =
        oneOf(0L, Long.MIN_VALUE, Long.MAX_VALUE, Time.MIN_TIME, Time.MAX_TIME, 1L << 31, 1L << 54);
    return oneOf(edge, -edge, edge - 1, random.nextLong(), (long) random.nextInt(), 3L);
  }

  private boolean isOdd() {
    return random.nextInt(25) == 0;
  }

  private <T> List<T> some(Supplier<T> one) {
    return Stream.generate(one).limit(random.nextInt(4)).toList();
  }

  @SafeVarargs
  private <T> T oneOf(T... choices) {
    return choices[random.nextInt(choices.length)];
  }

  private long version() {
    return stage.active().coordinator().alertLog().catalog().version();
  }

  private long nowMs() {
    return stage.world.sites.get("s1").get(0).nowMs();
  }

  private long beat() {
    return stage.world.topology.beatOf(nowMs());
  }
}
