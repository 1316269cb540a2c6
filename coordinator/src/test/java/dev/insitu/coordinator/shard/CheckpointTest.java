package dev.insitu.coordinator.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.coordinator.alertlog.AlertLogStateMachine;
import dev.insitu.coordinator.alertlog.AlertProposer;
import dev.insitu.coordinator.alertlog.InMemoryStore;
import dev.insitu.coordinator.evaluation.EvaluationContext;
import dev.insitu.coordinator.ingress.ShardDispatcher;
import dev.insitu.coordinator.ingress.SiteStreams;
import dev.insitu.coordinator.liveness.Assignment;
import dev.insitu.coordinator.standby.CheckpointReceiver;
import dev.insitu.coordinator.standby.CheckpointSender;
import dev.insitu.coordinator.state.KeyDirectory;
import dev.insitu.coordinator.state.KeyStateStore;
import dev.insitu.coordinator.state.PackedKeys;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.state.SiteIds;
import dev.insitu.protocol.Command;
import dev.insitu.protocol.Message;
import dev.insitu.protocol.Network;
import dev.insitu.protocol.Plan;
import dev.insitu.protocol.ShardUpdate;
import dev.insitu.protocol.Shards;
import dev.insitu.protocol.Statement;
import dev.insitu.protocol.Time;
import dev.insitu.protocol.Topology;
import dev.insitu.protocol.wire.CommandCodec;
import dev.insitu.rules.Script;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One shard's owner and its standby, with the real sender and receiver between them. */
class CheckpointTest {
  private static final Script SCRIPT =
      Script.parse(
          """
          CREATE STREAM calls (caller TEXT);
          CREATE RULE busy ON calls PARTITION BY caller WITHIN 1 MINUTE
          HAVING COUNT(*) >= 200 WITH PROBABILITY >= 0.6;""");
  private static final Topology TOPOLOGY =
      new Topology(List.of(new Topology.Group("s0", List.of("s0a"))), List.of(), 500);
  private static final SiteIds SITES = new SiteIds(TOPOLOGY);
  private static final SiteId SITE = SITES.all().get(0);
  private static final long OWNED = Shards.only(0);

  private final SplittableRandom random = new SplittableRandom(1);
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private final ShardEnvironment environment = newEnvironment();
  private final List<EvaluationContext> contexts = newContexts();
  private final Shard owner = new Shard(0, environment);
  private final CheckpointSender sender = new CheckpointSender(new Link(), id -> owner);
  private Shard standby = new Shard(0, environment);
  private CheckpointReceiver receiver = newReceiver();

  /** How many keys the owner had at each beat. */
  private final Map<Long, Integer> keysAt = new HashMap<>();

  private double loss;
  private int keys;
  private long beat;

  @BeforeEach
  void acquire() {
    owner.acquire(batch(List.of()));
  }

  /** Messages are lost, doubled and reordered both ways, and some rounds take many. */
  @ParameterizedTest
  @ValueSource(ints = {3, 7, 12, 20, 33, 50})
  void aStandbyHasAllThatItsCheckpointStandsForWheneverTheOwnerDies(int rounds) {
    round(10);
    loss = 0.15;
    for (int i = 1; i < rounds; i++) {
      round(i % 9 == 2 ? 4_000 : 10);
    }
    CheckpointReceiver.Start start = receiver.takeStart(0);
    assertThat(start).isNotNull();
    assertThat(keysTakenOver()).isGreaterThanOrEqualTo(keysAt.get(start.beatOf(SITE)).longValue());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 20, 100})
  void aStandbyIsWarmAgainSoonAfterAnOutageOfAnyLength(int rounds) {
    round(10);
    loss = 1;
    IntStream.range(0, rounds).forEach(i -> round(10));
    assertThat(receiver.warm()).isEqualTo(rounds == 1 ? OWNED : Shards.NONE);
    assertRecovers();
  }

  @Test
  void aStandbyThatHasRestartedIsToldAllAgain() {
    IntStream.range(0, 5).forEach(i -> round(10));
    standby = new Shard(0, environment);
    receiver = newReceiver();
    assertRecovers();
  }

  /** The keys that have expired are stood for by entries that name no key of the lane. */
  @Test
  void aDirectoryShrinksByCompactionAndNeverLacksALiveKey() {
    CheckpointWriter writer =
        new CheckpointWriter(0, new Shard.Standby("distant", false, 1), new KeyDirectory());
    LaneState lane =
        new LaneState(
            contexts.get(0),
            store(new KeyDirectory()),
            new RecoveredEvents(environment),
            List.of(writer));
    ShardReplica replica = new ShardReplica();
    int largest = 0;
    for (int round = 0; round < 30; round++) {
      claims(20).forEach(claim -> lane.apply(SITE, claim, ShardBatch.Kind.NEWS, false));
      for (int i = 0; round >= 5 && round <= 10 && i < 1_400; i++) {
        writer.onContributor(lane.id(), round + " expired " + i, SITE);
      }
      ShardUpdate update = writer.next(Map.of(lane.id(), lane), Map.of(), Time.MAX_TIME);
      replica.apply(Objects.requireNonNull(update));
      largest = Math.max(largest, replica.directory.size());
      KeyStateStore successor = store(replica.directory);
      for (int key = 0; key < keys; key++) {
        assertThat(successor.peek(lane.lane(), "+" + key).parties()).hasSize(1);
      }
    }
    assertThat(replica.directory.size()).isLessThan(largest / 2);
  }

  private void assertRecovers() {
    loss = 0;
    IntStream.range(0, 3).forEach(i -> round(10));
    assertThat(receiver.warm()).isEqualTo(OWNED);
    assertThat(Objects.requireNonNull(receiver.takeStart(0)).beatOf(SITE)).isEqualTo(beat);
    assertThat(keysTakenOver()).isEqualTo(keys);
  }

  private void round(int newKeys) {
    beat += 2;
    owner.deliver(
        batch(
            List.of(
                new ShardBatch.Statements(SITE, ShardBatch.Kind.NEWS, false, claims(newKeys)))));
    keysAt.put(beat, keys);
    List<String> members = List.of("owner", "standby");
    sender.begin(
        new Assignment(
            1,
            true,
            0,
            members,
            List.of("owner"),
            Map.of(),
            OWNED,
            List.of("standby"),
            List.of(""),
            List.of(),
            "owner"),
        false,
        beat,
        beat,
        List.of());
    settle();
    receiver.poll(beat);
  }

  private long keysTakenOver() {
    standby.acquire(batch(List.of()));
    standby.checkpoint(List.of(), List.of());
    settle();
    return standby.stats().keys();
  }

  private void settle() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
      sender.poll();
    }
  }

  private List<Statement.OfKey> claims(int count) {
    int lane = contexts.get(0).lane().id();
    return Stream.<Statement.OfKey>generate(
            () -> new Statement.Claim(lane, "+" + keys++, Statement.ALL_RULES, 0, 1))
        .limit(count)
        .toList();
  }

  private ShardBatch batch(List<ShardBatch.Statements> statements) {
    return new ShardBatch(statements, contexts, false);
  }

  private static KeyStateStore store(KeyDirectory directory) {
    return new KeyStateStore(SITES, new PackedKeys(), directory);
  }

  private CheckpointReceiver newReceiver() {
    return new CheckpointReceiver(any -> true, new Link(), id -> standby);
  }

  private List<EvaluationContext> newContexts() {
    ShardDispatcher dispatcher = new ShardDispatcher(TOPOLOGY, environment, new SiteStreams(SITES));
    dispatcher.followCatalog();
    return dispatcher.contexts(0);
  }

  private ShardEnvironment newEnvironment() {
    AlertLogStateMachine log = new AlertLogStateMachine(TOPOLOGY, new InMemoryStore());
    List<String> rules = List.of(SCRIPT.rules().get(0).text());
    log.apply(
        0,
        CommandCodec.encode(
            List.of(new Command.Found("owner", 1, Plan.ADAPTIVE, SCRIPT.streams(), rules, 0))));
    Workers workers =
        new Workers() {
          @Override
          public void execute(Runnable turn) {
            tasks.add(turn);
          }

          @Override
          public void executeCostly(int level, String rule, CostlyTask task) {
            throw new AssertionError("no key is costly");
          }
        };
    return new ShardEnvironment(
        SITES, log, new AlertProposer(entry -> new CompletableFuture<>()), workers, this::take);
  }

  private void take(ShardOutput output) {
    if (output instanceof ShardOutput.Checkpointed part) {
      sender.take(part);
    }
  }

  private final class Link implements Network {
    @Override
    public void send(String node, Message message) {
      if (random.nextDouble() >= loss) {
        tasks.add(() -> deliver(message));
      }
      if (loss < 1 && random.nextDouble() < loss) {
        tasks.add(() -> tasks.add(() -> deliver(message)));
      }
    }

    @Override
    public boolean isCongested(String node) {
      return false;
    }

    private void deliver(Message message) {
      if (message instanceof Message.Checkpoint checkpoint) {
        receiver.receive("owner", checkpoint, Shards.NONE, beat);
      } else {
        sender.receive("standby", (Message.CheckpointRequest) message);
      }
    }
  }
}
