package dev.insitu.connectors;

import dev.insitu.alertlog.records.AlertFilter;
import dev.insitu.alertlog.records.AlertPage;
import dev.insitu.api.routes.CoordinatorApi;
import dev.insitu.host.config.WebhookSettings;
import dev.insitu.protocol.message.Command;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Posts the records that follow the one whose turn it is, so that different keys go side by side. A
 * record leaves only once all earlier ones of its key have been accepted or set aside, and a gap
 * passes no record and is passed by none. The {@link Webhook} still takes the answers in the log's
 * order, so its progress stays one offset. Only its thread may call this.
 */
final class PostsAhead implements AutoCloseable {
  /** It begins with few, and goes back to fewer when a receiver fails or is slow. */
  private static final int FIRST_AT_ONCE = 4;

  private static final int FEWEST_AT_ONCE = 2;
  private static final long SLOW_MS = Connector.TIMEOUT_MS / 4;

  /** A record that has failed out of its turn is not tried again sooner, until it is its turn. */
  private static final long AGAIN_MS = 1_000;

  private static final int REFUSALS_TO_SET_ASIDE = 5;

  /** See {@link WebhookClient#post}. Any thread may call it. */
  interface Sender {
    int post(AlertPage.Item item, Runnable onDoubt) throws IOException;
  }

  /** What the webhook's thread keeps doing while it waits for an answer. */
  interface Chore {
    void run() throws ExecutionException, InterruptedException;
  }

  /**
   * Where a record stands, by all of its posts in and out of its turn.
   *
   * @param status that of the last answer
   * @param isRefusedEnough whether so many answers have blamed it that it may be set aside
   * @param mayHaveArrived whether a post has had no answer from the receiver itself
   */
  record Outcome(int status, boolean isRefusedEnough, boolean mayHaveArrived) {}

  private record Answer(int status, @Nullable IOException failure, long tookMs) {
    boolean isAccepted() {
      return Webhook.isAccepted(status);
    }
  }

  private static final class Post {
    final AlertPage.Item item;
    @Nullable CompletableFuture<Answer> underWay;
    @Nullable Answer last;
    long againMs = Long.MIN_VALUE;
    volatile boolean mayHaveArrived;
    int refusals;

    /** Whether the webhook has had the last answer. */
    boolean isTold;

    Post(AlertPage.Item item) {
      this.item = item;
    }

    boolean isAccepted() {
      return last != null && last.isAccepted();
    }

    boolean isRefusedEnough() {
      return refusals >= REFUSALS_TO_SET_ASIDE;
    }

    boolean needsAPost() {
      return underWay == null && !isAccepted() && (isTold || !isRefusedEnough());
    }
  }

  private final CoordinatorApi coordinator;
  private final WebhookSettings settings;
  private final Sender sender;
  private final Chore meanwhile;
  private final ExecutorService threads =
      Executors.newCachedThreadPool(new DefaultThreadFactory("webhook", true));
  private final Semaphore news = new Semaphore(0);

  /** By offset, all chosen records from the one whose turn it is up to {@link #readUntil}. */
  private final NavigableMap<Long, Post> window = new TreeMap<>();

  private long readUntil;
  private @Nullable CompletableFuture<AlertPage> reading;
  private int atOnce = FIRST_AT_ONCE;

  PostsAhead(CoordinatorApi coordinator, WebhookSettings settings, Sender sender, Chore meanwhile) {
    this.coordinator = coordinator;
    this.settings = settings;
    this.sender = sender;
    this.meanwhile = meanwhile;
  }

  /**
   * Posts the record whose turn it is, unless its posts out of turn have settled it.
   *
   * @param room how many records may be accepted from this one on, before the log must know of it
   * @param isPatient whether a refused record waits before it is posted again out of its turn
   */
  Outcome post(AlertPage.Item item, int room, boolean isPatient)
      throws IOException, ExecutionException, InterruptedException {
    if (!window.containsKey(item.offset())) {
      window.clear();
      window.put(item.offset(), new Post(item));
      readUntil = item.offset() + 1;
      reading = null;
    }
    window.headMap(item.offset()).clear();
    Post own = window.firstEntry().getValue();
    if (own.needsAPost()) {
      if (settings.mostAtOnce() == 1 || !(item.record() instanceof Command.Alert)) {
        note(own, send(own));
      } else {
        start(own);
      }
    }
    while (own.underWay != null) {
      read(room);
      startOthers(room, isPatient);
      meanwhile.run();
      var unused = news.tryAcquire(Connector.POLL_MS, TimeUnit.MILLISECONDS);
      news.drainPermits();
      window.values().forEach(this::collect);
    }
    Answer answer = Objects.requireNonNull(own.last);
    own.isTold = true;
    if (answer.failure() != null) {
      throw answer.failure();
    }
    return new Outcome(answer.status(), own.isRefusedEnough(), own.mayHaveArrived);
  }

  /** A read that fails is left to the webhook's own. */
  private void read(int room) {
    if (reading != null && reading.isDone()) {
      AlertPage page = reading.join();
      reading = null;
      page.items().stream()
          .filter(item -> AlertTail.isChosen(item, settings.choice(), coordinator))
          .forEach(item -> window.put(item.offset(), new Post(item)));
      readUntil = Math.max(readUntil, page.next());
    }
    if (reading == null && window.size() < room) {
      long from = readUntil;
      reading =
          CompletableFuture.completedFuture(from)
              .thenCompose(
                  offset -> coordinator.records(AlertFilter.ALL, offset, room, Connector.POLL_MS))
              .exceptionally(failure -> new AlertPage(List.of(), from));
      var unused = reading.thenAccept(page -> news.release(page.next() > from ? 1 : 0));
    }
  }

  private void startOthers(int room, boolean isPatient) {
    long free =
        Math.min(atOnce, settings.mostAtOnce())
            - window.values().stream().filter(post -> post.underWay != null).count();
    Set<String> waitingKeys = new HashSet<>();
    Iterator<Post> posts = window.values().iterator();
    for (int place = 0; place < room && free > 0 && posts.hasNext(); place++) {
      Post post = posts.next();
      if (!(post.item.record() instanceof Command.Alert alert)) {
        return;
      } else if (!post.isAccepted()
          && waitingKeys.add(alert.key())
          && post.needsAPost()
          && (coordinator.monotonicMs() >= post.againMs || (!isPatient && post.refusals > 0))) {
        start(post);
        free--;
      }
    }
  }

  private void start(Post post) {
    post.underWay = CompletableFuture.supplyAsync(() -> send(post), threads);
    var unused = post.underWay.whenComplete((answer, bug) -> news.release());
  }

  private Answer send(Post post) {
    long beganMs = coordinator.monotonicMs();
    try {
      int status = sender.post(post.item, () -> post.mayHaveArrived = true);
      return new Answer(status, null, coordinator.monotonicMs() - beganMs);
    } catch (IOException failure) {
      return new Answer(0, failure, 0);
    } catch (RuntimeException failure) {
      return new Answer(0, new IOException(failure), 0);
    }
  }

  private void collect(Post post) {
    if (post.underWay != null && post.underWay.isDone()) {
      note(post, post.underWay.join());
    }
  }

  private void note(Post post, Answer answer) {
    post.underWay = null;
    post.last = answer;
    post.isTold = false;
    post.againMs = coordinator.monotonicMs() + AGAIN_MS;
    boolean isRefusal = Webhook.isRefusal(answer.status());
    // A failure between them says nothing about the record, so the count goes on.
    post.refusals += isRefusal ? 1 : 0;
    atOnce =
        (answer.isAccepted() || isRefusal) && answer.tookMs() < SLOW_MS
            ? Math.min(settings.mostAtOnce(), atOnce + 1)
            : Math.max(FEWEST_AT_ONCE, atOnce / 2);
  }

  @Override
  public void close() {
    threads.shutdown();
  }
}
