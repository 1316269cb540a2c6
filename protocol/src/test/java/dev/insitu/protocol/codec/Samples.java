package dev.insitu.protocol.codec;

import dev.insitu.protocol.bounds.Steps;
import dev.insitu.protocol.bounds.Terms;
import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.protocol.catalog.LaneSpec;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.catalog.Relevance;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Seat;
import dev.insitu.protocol.cluster.SiteList;
import dev.insitu.protocol.cluster.SlotSet;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.AlertSummary;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.KeyStatus;
import dev.insitu.protocol.message.MemberStatus;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.NodeStatus;
import dev.insitu.protocol.message.Overview;
import dev.insitu.protocol.message.PendingPage;
import dev.insitu.protocol.message.PendingWindow;
import dev.insitu.protocol.message.Projection;
import dev.insitu.protocol.message.Request;
import dev.insitu.protocol.message.RuleWatermark;
import dev.insitu.protocol.message.Statement;
import dev.insitu.protocol.proto.CatalogExtras;
import dev.insitu.rules.Event;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Draws every kind of message and command, with likely fields and with extreme ones. */
final class Samples {
  private final Random random;

  Samples(long seed) {
    this.random = new Random(seed);
  }

  Message message() {
    return random.nextInt(8) == 0 ? new Message.Relay(text(), text(), direct()) : direct();
  }

  private Message forPeople() {
    Supplier<Message.Vitals> vitals =
        () -> new Message.Vitals(number(), number(), number(), time());
    return switch (random.nextInt(5)) {
      case 0 -> vitals.get();
      case 2 -> new Message.HealthQuery(number(), text(), text());
      case 3 ->
          new Message.HealthAnswer(
              number(),
              text(),
              new NodeStatus(text(), NodeStatus.State.values()[random.nextInt(3)], text(), text()));
      case 1 -> new Message.OverviewQuery(number(), time(), flag());
      default ->
          new Message.OverviewAnswer(
              number(),
              new Overview(
                  few(() -> new Overview.Site(text(), flag(), number(), vitals.get())),
                  few(() -> new Overview.Sample(time(), number(), number(), number())),
                  new Overview.Costs(
                      few(() -> new Overview.RuleCost(text(), number(), number())),
                      few(
                          () ->
                              new Overview.CostlyKey(text(), text(), number(), time(), text())))));
    };
  }

  private Message ofLog() {
    return switch (random.nextInt(7)) {
      case 0 -> new Message.Follow(number(), number(), flag(), number());
      case 1 ->
          new Message.Entries(number(), few(() -> new Message.Entries.Entry(number(), entry())));
      case 2 -> new Message.Append(number(), entry());
      case 3 -> new Message.VoterStatus(number(), number(), flag(), text(), number(), number());
      case 4 -> new Message.FetchSnapshot(number(), (int) number());
      case 5 -> new Message.SnapshotPart(number(), (int) number(), (int) number(), text(), entry());
      default -> new Message.Outcome(number(), flag(), number());
    };
  }

  private ByteBuffer entry() {
    byte[] bytes = new byte[flag() ? 0 : random.nextInt(300)];
    random.nextBytes(bytes);
    return ByteBuffer.wrap(bytes);
  }

  private Message direct() {
    return switch (random.nextInt(18)) {
      case 17 -> ofLog();
      case 16 -> forPeople();
      case 0 ->
          flag()
              ? flag() ? new Message.Hello() : new Message.Incarnation(time(), time())
              : flag()
                  ? flag() ? new Message.Backpressure(250) : new Message.NoRoom(text(), integer())
                  : flag()
                      ? flag() ? new Message.Probe() : new Message.IncarnationRequest()
                      : new Message.ProbeAck(oneOf(Message.ProbeAck.State.values()));
      case 1 ->
          flag()
              ? new Message.Subscribe(
                  oneOf(Message.Subscribe.Action.values()), number(), number(), number(), number())
              : scan();
      case 2 -> flag() ? catalog() : new Message.CatalogConfirmation(number(), time());
      case 3 -> new Message.Heartbeat(few(this::status));
      case 4 -> new Message.KeyQuery(number(), text(), text());
      case 5 ->
          new Message.KeyAnswer(
              number(),
              new KeyStatus(oneOf(KeyStatus.Verdict.values()), instant(), real(), texts(), flag()));
      case 6 -> new Message.PendingQuery(number(), text(), window().cursor(), integer());
      case 7 ->
          new Message.PendingAnswer(number(), number(), new PendingPage(few(this::window), true));
      case 8 -> new Message.Ping(time());
      case 9 -> new Message.Pong(time(), time(), integer());
      case 10, 11 -> new Message.Requests(flag(), batch(this::request));
      default -> flag() ? reports() : restatements();
    };
  }

  private Message reports() {
    return new Message.Reports(
        number(),
        flag(),
        number(),
        number(),
        number(),
        integer(),
        integer(),
        flag(),
        batch(this::statement));
  }

  private Message restatements() {
    Message.Scan.Page page =
        flag()
            ? Message.Scan.Page.NONE
            : new Message.Scan.Page(
                number() | 1, number(), integer(), integer(), flag(), integer(), time());
    return new Message.Restatements(
        number(),
        number(),
        number(),
        page,
        batch(
            () ->
                flag()
                    ? statement()
                    : new Statement.Resend(integer(), text(), time(), time(), flag(), time())));
  }

  private MemberStatus status() {
    return new MemberStatus(
        text(),
        new Seat(integer(), flag()),
        flag(),
        number(),
        integer(),
        flag(),
        flag(),
        number(),
        texts(),
        new MemberStatus.Ingress(number(), texts(), texts(), texts()),
        texts(),
        flag(),
        new MemberStatus.Standby(integer(), integer()),
        new MemberStatus.Holding(number(), number(), flag(), flag()));
  }

  private Message scan() {
    return new Message.Scan(
        number(),
        oneOf(Message.Scan.Scope.values()),
        number(),
        integer(),
        number(),
        number(),
        integer(),
        few(() -> new SlotSet(entry())));
  }

  Message.Catalog catalog() {
    Supplier<LaneSpec.Member> member =
        () -> new LaneSpec.Member(integer(), text(), integer(), integer(), time(), time(), flag());
    return new Message.Catalog(
        number(),
        time(),
        time(),
        time(),
        few(this::stream),
        few(() -> new LaneSpec(lane(), oneOf(Plan.values()), few(member))),
        Math.abs((long) integer()),
        text(),
        oneOf(
            new CatalogExtras[] {
              CatalogExtras.getDefaultInstance(), CatalogExtras.newBuilder().setLevel(9).build()
            }));
  }

  private Schema stream() {
    return Script.parseStream(
        oneOf(
            new String[] {
              "CREATE STREAM a (b INT)",
              "CREATE STREAM c (d TEXT DEFAULT 'it''s', e UNCERTAIN BOOLEAN DEFAULT 1e-7, f UNCERTAIN INT NULL)"
            }));
  }

  Statement statement() {
    return switch (random.nextInt(10)) {
      case 0 -> new Statement.Claim(lane(), text(), lane() - 1, time(), level(), violation());
      case 1 -> new Statement.Limit(lane(), text(), lane(), time(), time(), level());
      case 2 ->
          new Statement.Release(
              lane(), text(), time(), level(), few(() -> new Statement.RuleLevel(lane(), level())));
      case 3 -> new Statement.Lift(lane(), text(), lane(), time(), time(), violation());
      case 4 ->
          new Statement.Restate(
              lane(),
              text(),
              new Terms(steps(), few(() -> new Terms.OfRule(lane(), steps(), steps()))));
      case 5 ->
          new Statement.Allowance(
              lane(),
              lane(),
              steps(),
              flag()
                  ? RuleWatermark.current(integer())
                  : new RuleWatermark(instant(), level(), integer()),
              time());
      case 6 -> new Statement.Survey(lane(), lane(), few(this::level));
      case 7 -> {
        List<Value> values = values();
        BitSet all = new BitSet();
        all.set(0, values.size());
        yield new Statement.Push(
                lane(),
                text(),
                time(),
                number(),
                number(),
                values,
                new Projection(all),
                Projection.of(values))
            .withExhibit(false);
      }
      default -> new Statement.Push(lane(), text(), time(), number(), number(), values());
    };
  }

  private Request request() {
    return switch (random.nextInt(5)) {
      case 3 -> new Request.Fetch(lane(), text(), time(), time(), flag());

      case 0 -> new Request.Pull(lane(), text(), lane(), time(), time(), level(), integer());
      case 1 -> new Request.Shrink(lane(), text(), level());
      case 2 ->
          flag()
              ? new Request.Rest(lane(), text(), lane(), time(), time())
              : new Request.Exhibit(lane(), text(), lane(), time());
      default ->
          flag()
              ? new Request.Tally(lane(), lane(), integer())
              : new Request.Pause(lane(), lane(), flag());
    };
  }

  private long violation() {
    return flag() ? time() : Statement.Raise.NO_VIOLATION;
  }

  private Command.Mark mark() {
    Relevance relevance = new Relevance(flag() ? 1 : number(), flag() ? 1 : random.nextInt(60_000));
    return new Command.Mark(
        relevance, flag() ? "+1" : text(), flag() ? "s0" : text(), time(), flag() ? 0 : time());
  }

  private Command.SentEvent sentEvent() {
    List<Value> values = values();
    return new Command.SentEvent(
        flag() ? "calls" : text(),
        new Event(time(), flag() ? "s0" : text(), values),
        Projection.of(values));
  }

  Command command() {
    return switch (random.nextInt(15)) {
      case 14 ->
          flag()
              ? new Command.Sent(number(), few(this::mark))
              : flag()
                  ? new Command.Fence(lane())
                  : new Command.Block(number(), flag(), few(this::sentEvent), few(this::mark));
      case 13 ->
          new Command.Checkpoint(
              number(),
              number(),
              laggards(),
              few(() -> new Command.Checkpoint.OpenKey(lane(), text(), time(), number())),
              lane());
      case 12 -> new Command.Restored(random.nextInt(1 << 30), 3, time());
      case 10 -> new Command.PutStream(stream(), time());
      case 11 -> new Command.Recover(catalog(), time(), time());
      case 0 -> new Command.Gap(text(), time(), time(), time(), text());
      case 1 ->
          new Command.Found(
              text(), integer(), oneOf(Plan.values()), few(this::stream), texts(), time());
      case 2 ->
          flag()
              ? new Command.PutRule(text(), time(), time(), time())
              : new Command.ActivateRule(text(), integer(), time());
      case 3 ->
          flag()
              ? new Command.DeleteRule(text(), time(), time(), time())
              : new Command.RefuseRule(text(), integer(), text(), time());
      case 4 ->
          flag()
              ? new Command.Refilter(lane(), lane(), integer(), time())
              : new Command.RuleProgress(
                  text(), integer(), integer(), number(), random.nextDouble());

      case 6 ->
          flag()
              ? new Command.Owed(text(), time())
              : new Command.Register(text(), new Message.Incarnation(time(), time()), time());
      case 5 ->
          flag()
              ? flag()
                  ? new Command.Settled(number(), laggards(), laggards())
                  : new Command.Heard(laggards())
              : new Command.ListSites(
                  new SiteList(few(() -> new Topology.Group(text(), texts())), texts()), time());

      case 7 ->
          new Command.Known(
              lane(),
              text(),
              new Event(time(), text(), values()),
              Projection.of(values()),
              flag() ? Command.Known.Proof.NONE : new Command.Known.Proof(time(), 2, number()));
      case 8 ->
          flag()
              ? new Command.Pending(few(this::loggedWindow))
              : new Command.Counted(
                  loggedAlert().withSummary(null),
                  lane(),
                  lane(),
                  few(
                      () ->
                          new Command.CountedEvent(
                              number(), time(), new Event(time(), text(), values()))),
                  few(() -> new Command.InBlocks(text(), number(), lane(), (int) number())));
      default -> loggedAlert();
    };
  }

  private Command.Alert loggedAlert() {
    return new Command.Alert(
            flag(),
            text(),
            integer(),
            text(),
            text(),
            time(),
            real(),
            time(),
            time(),
            texts(),
            few(() -> new Command.Exhibit(number(), new Event(time(), text(), values()))))
        .withSummary(flag() ? null : summary());
  }

  private AlertSummary summary() {
    return new AlertSummary(
        number(),
        flag(),
        few(() -> new AlertSummary.Total(text(), real(), text(), real())),
        texts());
  }

  private Map<String, Long> laggards() {
    Map<String, Long> laggards = new HashMap<>();
    texts().forEach(site -> laggards.put(site, number()));
    return laggards;
  }

  private PendingWindow loggedWindow() {
    PendingWindow window = window();
    return window.waitingFor().isEmpty()
        ? window.decided()
        : new PendingWindow(
            window.rule(),
            window.key(),
            window.endMs(),
            window.atLeast(),
            window.waitingFor(),
            flag(),
            (int) number());
  }

  private PendingWindow window() {
    return new PendingWindow(text(), text(), time(), real(), texts());
  }

  private Steps steps() {
    Steps steps = flag() ? Steps.NONE : Steps.UNLIMITED;
    for (int i = random.nextInt(6); i > 0; i--) {
      steps =
          steps.set(
              flag() ? Time.MIN_TIME : instant(), flag() ? Time.MAX_TIME : instant(), level());
    }
    return steps;
  }

  private List<Value> values() {
    return many(random.nextInt(50) == 0 ? 40 : random.nextInt(5), this::value);
  }

  private Value value() {
    return switch (random.nextInt(5)) {
      case 0 -> Value.ABSENT;
      case 1 -> new Value.Chance(real());
      case 2 -> new Value.Choice(few(() -> new Value.Outcome(certain(), real())));
      default -> certain();
    };
  }

  private Value certain() {
    return flag() ? new Value.Text(text()) : new Value.Int(number());
  }

  private String text() {
    return switch (random.nextInt(7)) {
      case 0, 1 -> oneOf("+385900000001", "+385900000002", "s1");
      case 2 -> "+" + (385_900_000_000L + random.nextInt(2000));
      case 3 -> oneOf("", "+", "+0", "0") + digits(random.nextInt(21));
      case 4 -> Long.toHexString(random.nextLong());
      case 5 -> oneOf("", "+", "-1", "Aa", "BB", "\u007f", "\0", "\ud800", "٣", "žš😀".repeat(30));
      default -> "site-" + random.nextInt(100);
    };
  }

  private String digits(int count) {
    return String.join("", many(count, () -> oneOf("0", "9", "" + random.nextInt(10))));
  }

  private double real() {
    return switch (random.nextInt(5)) {
      case 0 -> oneOf(0.0, -0.0, 1.0, 1e9, Double.NaN, Double.MIN_VALUE, Double.POSITIVE_INFINITY);
      case 1 -> Double.longBitsToDouble(random.nextLong());
      case 2 -> random.nextDouble();
      default -> random.nextInt(1 << random.nextInt(31)) / Math.pow(10, random.nextInt(9));
    };
  }

  private long time() {
    return flag() ? instant() : oneOf(Time.MIN_TIME, Time.MAX_TIME, number());
  }

  private long instant() {
    long timeMs = oneOf(0L, 1_800_000_000_000L) + random.nextInt(-600_000, 600_000);
    return flag() ? Time.floor(timeMs) : timeMs;
  }

  private long number() {
    return flag()
        ? oneOf(0L, 1L, -1L, Long.MIN_VALUE, Long.MAX_VALUE)
        : random.nextLong() >> random.nextInt(64);
  }

  private int integer() {
    return oneOf(0, Integer.MIN_VALUE, Integer.MAX_VALUE, (int) number());
  }

  private int lane() {
    return random.nextInt(10) == 0 ? integer() : random.nextInt(2);
  }

  private int level() {
    return random.nextInt(WeightLevel.UNLIMITED + 1);
  }

  private boolean flag() {
    return random.nextBoolean();
  }

  private List<String> texts() {
    return few(this::text);
  }

  private <T> List<T> batch(Supplier<T> item) {
    return many(random.nextInt(random.nextInt(20) == 0 ? 1000 : 20), item);
  }

  private <T> List<T> few(Supplier<T> item) {
    return many(random.nextInt(4), item);
  }

  static <T> List<T> many(int count, Supplier<T> item) {
    return Stream.generate(item).limit(count).toList();
  }

  @SafeVarargs
  private <T> T oneOf(T... options) {
    return options[random.nextInt(options.length)];
  }
}
