package dev.insitu.connectors;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.insitu.api.routes.CoordinatorApi;
import dev.insitu.api.routes.FakeCoordinator;
import dev.insitu.host.config.AlertChoice;
import dev.insitu.host.config.WebhookSettings;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.message.Command;
import dev.insitu.rules.Severity;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A webhook against a receiver that refuses some of four records. */
class WebhookTest implements Webhook.Progress, Connector.Assignment {
  private static final int CHECKS = 30;
  private static final int HANGS_UP = 0;

  private final FakeCoordinator coordinator = new FakeCoordinator();
  private final List<String> losses = new ArrayList<>();
  private final List<Long> notes = new ArrayList<>();
  private final long startMs = coordinator.monotonicMs;
  private long firstOffset;
  private long unusedOffset = -1;
  private final AtomicInteger failures = new AtomicInteger();
  private final List<Integer> accepted = new CopyOnWriteArrayList<>();
  private final HttpServer receiver =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  private volatile IntUnaryOperator statusOfOffset = offset -> 200;
  private AlertChoice choice = AlertChoice.ALL;
  private volatile long posted;
  private long msPerPost = Connector.TIMEOUT_MS;
  private boolean logAnswersOnlyWhenAwaited;
  private List<Long> refused = List.of();
  private boolean fromOldest = true;
  private FeatureLevel level = FeatureLevel.NEWEST;
  private final Map<String, Webhook.Progress> kept = new HashMap<>();
  private volatile int retryAfterSeconds;
  private int checks = CHECKS;
  private int enoughAccepted = Integer.MAX_VALUE;
  private int checksLeft;
  private long reachedMs;

  WebhookTest() throws IOException {
    receiver.createContext("/", this::receive);
    receiver.start();
    coordinator.publish(Collections.nCopies(4, new Command.Gap("s0", 1, 2, 3)));
  }

  @AfterEach
  void stop() {
    receiver.stop(0);
  }

  @Test
  void aRefusedRecordHoldsUpNoOtherAndOutlivesAFailover() throws Exception {
    statusOfOffset = offset -> offset == 1 ? 422 : 200;
    run(webhook());
    assertThat(accepted).containsExactly(0, 2, 3);

    statusOfOffset = offset -> 200;
    run(webhook());
    assertThat(accepted).containsExactly(0, 2, 3, 1);
    assertThat(refused).isEmpty();
  }

  @Test
  void aRecordThatIsSetAsideCountsForTheLagUntilItIsAccepted() throws Exception {
    statusOfOffset = offset -> offset == 1 ? 422 : 200;
    run(webhook());
    assertThat(reachedMs).isEqualTo(3);
    run(webhook());
    assertThat(reachedMs).isEqualTo(3);

    statusOfOffset = offset -> 200;
    run(webhook());
    assertThat(reachedMs).isEqualTo(Long.MAX_VALUE);
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 401, 503})
  void aReceiverThatRefusedEverythingGetsItInOrder(int status) throws Exception {
    Webhook webhook = webhook();
    statusOfOffset = offset -> status;
    run(webhook);
    statusOfOffset = offset -> 200;
    run(webhook);

    assertThat(accepted).containsExactly(0, 1, 2, 3);
  }

  @Test
  void aReceiverThatIsMendedAmidTheRetriesGetsOnlyOneRecordEarly() throws Exception {
    Webhook webhook = webhook();
    statusOfOffset = offset -> 400;
    while (refused.size() < 3) {
      run(webhook);
    }
    AtomicInteger posts = new AtomicInteger();
    statusOfOffset = offset -> posts.incrementAndGet() == 1 ? 400 : 200;
    run(webhook);

    assertThat(accepted).containsExactly(1, 0, 2, 3);
  }

  @Test
  void aWebhookForSomeRulesGetsTheirGapsAndThoseOfAllRules() throws Exception {
    choice = new AlertChoice(Set.of("two"), Optional.of(Severity.HIGH));
    coordinator.publish(
        List.of(new Command.Gap("*", 1, 2, 3, "two"), new Command.Gap("*", 1, 2, 3, "other")));

    run(webhook());

    assertThat(accepted).containsExactly(0, 1, 2, 3, 4);
    assertThat(posted).isEqualTo(6);
  }

  @Test
  void aSlowReceiversProgressIsNotedWithinAPage() throws Exception {
    run(webhook());

    assertThat(notes).containsExactly(0L, 1L, 2L, 3L, 4L);
  }

  @Test
  void aRefusedRecordThatRetentionRemovesIsALoss() throws Exception {
    posted = 4;
    refused = List.of(1L);
    firstOffset = 2;
    run(webhook());

    assertThat(losses).singleElement().asString().contains("missed the record at offset 1");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void whatRetentionRemovedIsALossOnlyToAWebhookThatHadBegun(int count) throws Exception {
    posted = count;
    firstOffset = 2;
    run(webhook());

    assertThat(accepted).containsExactly(2, 3);
    assertThat(losses).hasSize(count);
  }

  @Test
  void noOtherRecordIsPostedForARefusedOneWhoseOffsetIsUnused() throws Exception {
    posted = 4;
    refused = List.of(1L);
    unusedOffset = 1;
    run(webhook());

    assertThat(accepted).isEmpty();
  }

  @Test
  void repeatsThatAreRefusedAfterAFailoverCostNoPause() throws Exception {
    posted = 1;
    statusOfOffset = offset -> offset < 3 ? 409 : 200;
    run(webhook());

    assertThat(accepted).containsExactly(3);
    assertThat(refused).containsExactly(1L, 2L);
    assertThat(failures).hasValue(0);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 1_003})
  void aReceiverThatAnswersEachRepeatWith409HasNoneSetAsideByAFailover(int records)
      throws Exception {
    postQuicklyUntilAFailover(records);
    coordinator.publish(List.of(new Command.Gap("s0", 1, 2, 3)));
    run(webhook());

    assertThat(accepted).isEqualTo(IntStream.rangeClosed(0, records + 3).boxed().toList());
    assertThat(posted).isEqualTo(records + 4);
    assertThat(refused).isEmpty();
  }

  @Test
  void fewRecordsArePostedBeyondWhatTheLogHasConfirmed() throws Exception {
    logAnswersOnlyWhenAwaited = true;
    AtomicInteger mostAhead = new AtomicInteger();
    statusOfOffset =
        offset -> {
          mostAhead.accumulateAndGet(offset + 1 - (int) posted, Math::max);
          return 200;
        };
    msPerPost = 1;
    coordinator.publish(Collections.nCopies(300, new Command.Gap("s0", 1, 2, 3)));
    checks = 1_000;
    run(webhook());

    assertThat(accepted).hasSize(304);
    assertThat(mostAhead).hasValue(64);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 1_003})
  void recordsThatGet409AreNeverGivenUpAndHoldUpNoOther(int records) throws Exception {
    failOverWithRefusedRepeats(records);
    assertThat(refused).hasSize(records);

    statusOfOffset = offset -> 200;
    run(webhook());
    assertThat(accepted).hasSize(records + 1).doesNotHaveDuplicates();
    assertThat(refused).isEmpty();
  }

  @Test
  void repeatsThatGet409AreNoLagAndCountAsDeliveredOnlyWithA2xx() throws Exception {
    failOverWithRefusedRepeats(3);
    assertThat(reachedMs).isEqualTo(Long.MAX_VALUE);
    Webhook successor = webhook();
    run(successor);
    assertThat(reachedMs).isEqualTo(Long.MAX_VALUE);
    assertThat(refused).hasSize(3);

    coordinator.monotonicMs += 3_600_000;
    run(successor);
    assertThat(refused).hasSize(3);

    statusOfOffset = offset -> 200;
    run(successor);
    assertThat(accepted).containsExactly(3, 0, 1, 2);
    assertThat(refused).isEmpty();
  }

  @Test
  void aPauseThatTheReceiverAskedForOutlastsAFailover() throws Exception {
    AtomicInteger posts = new AtomicInteger();
    retryAfterSeconds = 600;
    statusOfOffset = offset -> posts.incrementAndGet() == 1 ? 429 : 200;
    checks = 3;
    run(webhook());
    run(webhook());
    assertThat(posts).hasValue(1);

    coordinator.monotonicMs += 600_000;
    checks = CHECKS;
    run(webhook());
    assertThat(accepted).containsExactly(0, 1, 2, 3);
  }

  @Test
  void aRecordThatGets409AfterAPauseStaysOwed() throws Exception {
    AtomicInteger posts = new AtomicInteger();
    retryAfterSeconds = 1;
    statusOfOffset = offset -> offset > 0 ? 200 : posts.incrementAndGet() == 1 ? 429 : 409;
    run(webhook());

    assertThat(refused).containsExactly(0L);
    assertThat(reachedMs).isEqualTo(3);
  }

  @Test
  void aRecordThatGets409AfterItsConnectionEndedIsNoLag() throws Exception {
    AtomicInteger posts = new AtomicInteger();
    statusOfOffset = offset -> offset > 0 ? 200 : posts.incrementAndGet() == 1 ? HANGS_UP : 409;
    run(webhook());

    assertThat(accepted).containsExactly(1, 2, 3);
    assertThat(reachedMs).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void ofManyRefusedRecordsOnlyTheFirstCostsPauses() throws Exception {
    coordinator.publish(Collections.nCopies(100, new Command.Gap("s0", 1, 2, 3)));
    statusOfOffset = offset -> offset < 103 && offset % 10 != 9 ? 422 : 200;
    msPerPost = 1;
    checks = 400;
    enoughAccepted = 11;
    run(webhook());

    assertThat(accepted).hasSize(11).endsWith(103);
    assertThat(failures).hasValue(4);
  }

  /** The receiver takes so many posts in the time of each pause. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void underARateLimitNeitherNewRecordsNorThoseSetAsideStarve(int burst) throws Exception {
    coordinator.publish(Collections.nCopies(26, new Command.Gap("s0", 1, 2, 3)));
    posted = 4;
    refused = List.of(0L, 1L, 2L, 3L);
    AtomicInteger posts = new AtomicInteger();
    statusOfOffset =
        offset ->
            posts.incrementAndGet() > burst * (failures.get() + 1)
                ? over(posts)
                : offset < 3 ? 422 : 200;
    checks = 300;
    enoughAccepted = 27;
    run(webhook());

    assertThat(accepted)
        .containsExactlyInAnyOrderElementsOf(IntStream.range(3, 30).boxed().toList());
  }

  private static int over(AtomicInteger posts) {
    posts.decrementAndGet();
    return 429;
  }

  @Test
  void aRecordThatGets409AndWasNeverPostedBeforeStaysOwed() throws Exception {
    statusOfOffset = offset -> offset == 0 ? 409 : 200;
    run(webhook());
    Webhook successor = webhook();
    run(successor);
    coordinator.monotonicMs += 3_600_000;
    run(successor);

    assertThat(refused).containsExactly(0L);
    assertThat(reachedMs).isEqualTo(3);
  }

  @Test
  void aRecordThatGets409AfterAGatewayHasGivenUpIsNoLag() throws Exception {
    AtomicInteger tries = new AtomicInteger();
    statusOfOffset = offset -> offset != 1 ? 200 : tries.incrementAndGet() == 1 ? 504 : 409;
    run(webhook());

    assertThat(accepted).containsExactly(0, 2, 3);
    assertThat(reachedMs).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void aNewWebhookGetsWhatIsRaisedAfterItWasSetAlsoThroughAFailover() throws Exception {
    fromOldest = false;
    Webhook first = webhook();
    coordinator.publish(List.of(new Command.Gap("s0", 1, 2, 101)));
    statusOfOffset = offset -> 503;
    run(first);
    statusOfOffset = offset -> 200;
    run(webhook());

    assertThat(accepted).containsExactly(4);
  }

  @Test
  void oneThatHadDeliveredNothingBeforeTheUpgradeKeepsItsPlace() throws Exception {
    fromOldest = false;
    level = FeatureLevel.V14;
    statusOfOffset = offset -> 503;
    run(webhook());
    level = FeatureLevel.V15;
    statusOfOffset = offset -> 200;
    run(webhook());

    assertThat(accepted).containsExactly(0, 1, 2, 3);
  }

  private static final class KeptProgress implements Webhook.Progress {
    private Command.Posted note = new Command.Posted(0, List.of());

    @Override
    public CompletableFuture<Long> posted() {
      return completedFuture(note.count());
    }

    @Override
    public CompletableFuture<List<Long>> refused() {
      return completedFuture(note.refused());
    }

    @Override
    public CompletableFuture<?> notePosted(long count) {
      return notePosted(count, List.of());
    }

    @Override
    public CompletableFuture<?> notePosted(long count, List<Long> refused) {
      note = new Command.Posted(count, refused);
      return completedFuture(note);
    }
  }

  /** Posts so fast that no five seconds pass before its turn ends. */
  private void postQuicklyUntilAFailover(int more) throws Exception {
    coordinator.publish(Collections.nCopies(more - 1, new Command.Gap("s0", 1, 2, 3)));
    statusOfOffset = offset -> accepted.contains(offset) ? 409 : 200;
    msPerPost = 1;
    checks = 2 * more + CHECKS;
    run(webhook());
  }

  private void failOverWithRefusedRepeats(int repeats) throws Exception {
    coordinator.publish(Collections.nCopies(repeats - 3, new Command.Gap("s0", 1, 2, 3)));
    statusOfOffset = offset -> offset < repeats || accepted.contains(offset) ? 409 : 200;
    checks = 2 * repeats + CHECKS;
    notes.add(0L);
    run(webhook());

    assertThat(accepted).containsExactly(repeats);
    assertThat(posted).isEqualTo(repeats + 1);
  }

  private Webhook webhook() {
    URI url = URI.create("http://localhost:" + receiver.getAddress().getPort());
    return new Webhook(
        new WebhookSettings(url, Optional.empty(), "", choice, fromOldest),
        100 + coordinator.monotonicMs - startMs,
        log(),
        name -> name.isEmpty() ? this : kept.computeIfAbsent(name, any -> new KeptProgress()));
  }

  /** The coordinator, less the records that retention or a restore has removed. */
  private CoordinatorApi log() {
    return TrimmedFetches.proxy(
        CoordinatorApi.class,
        (self, method, arguments) -> {
          if (method.getName().equals("records") && arguments[1].equals(unusedOffset)) {
            arguments[1] = unusedOffset + 1;
          }
          return switch (method.getName()) {
            case "firstOffset" -> firstOffset;
            case "featureLevel" -> level;
            default -> TrimmedFetches.call(coordinator, method, arguments);
          };
        });
  }

  /** Tries again after each failure, as a node does, until its turn is over. */
  private void run(Webhook webhook) throws Exception {
    for (checksLeft = checks; checksLeft > 0; ) {
      try {
        webhook.work(this);
      } catch (IOException refusal) {
        failures.incrementAndGet();
        coordinator.monotonicMs += Connector.TIMEOUT_MS;
      }
    }
  }

  private void receive(HttpExchange exchange) throws IOException {
    int offset = new ObjectMapper().readTree(exchange.getRequestBody()).at("/data/offset").asInt();
    int status = statusOfOffset.applyAsInt(offset);
    if (status == 200) {
      accepted.add(offset);
    } else if (status == HANGS_UP) {
      throw new IOException("the connection ends");
    } else if (retryAfterSeconds > 0) {
      exchange.getResponseHeaders().add("Retry-After", Integer.toString(retryAfterSeconds));
    }
    exchange.sendResponseHeaders(status, -1);
    exchange.close();
  }

  @Override
  public CompletableFuture<Boolean> hasBegun() {
    return completedFuture(posted > 0 || !notes.isEmpty());
  }

  @Override
  public CompletableFuture<Long> posted() {
    return completedFuture(posted);
  }

  @Override
  public CompletableFuture<List<Long>> refused() {
    return completedFuture(refused);
  }

  @Override
  public CompletableFuture<?> notePosted(long count) {
    return notePosted(count, List.of());
  }

  @Override
  public CompletableFuture<?> notePosted(long count, List<Long> offsets) {
    Supplier<Long> commit =
        () -> {
          posted = count;
          notes.add(count);
          refused = offsets;
          return count;
        };
    if (!logAnswersOnlyWhenAwaited) {
      return completedFuture(commit.get());
    }
    return new CompletableFuture<Long>() {
      @Override
      public Long get() {
        return commit.get();
      }
    };
  }

  @Override
  public boolean lasts() {
    return checksLeft-- > 0 && accepted.size() < enoughAccepted;
  }

  @Override
  public void carried(int records) {
    coordinator.monotonicMs += msPerPost;
  }

  @Override
  public void reached(long timeMs) {
    reachedMs = timeMs;
  }

  @Override
  public void caughtUp() {
    reachedMs = Long.MAX_VALUE;
    checksLeft = Math.min(checksLeft, 1);
  }

  @Override
  public void waitsFor(String obstacle) {}

  @Override
  public void refused(int records, String topic) {}

  @Override
  public void warn(String loss) {
    losses.add(loss);
  }
}
