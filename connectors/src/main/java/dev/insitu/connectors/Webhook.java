package dev.insitu.connectors;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import dev.insitu.alertlog.records.AlertFilter;
import dev.insitu.alertlog.records.AlertPage;
import dev.insitu.api.routes.CoordinatorApi;
import dev.insitu.api.routes.RecordJson;
import dev.insitu.coordinator.liveness.Assignment;
import dev.insitu.host.config.WebhookSettings;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.message.Command;
import java.io.IOException;
import java.net.URLEncoder;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Posts the records of the alert log as CloudEvents, those of each key in order, and each until it
 * is accepted. After a failover the last few may come again, with the same ids. A record that the
 * receiver has got several times, and has each time found fault with, is set aside. It is still
 * posted until it is accepted, but later ones no longer wait for it.
 */
public final class Webhook implements Connector {
  private static final Logger LOG = LoggerFactory.getLogger(Webhook.class);
  private static final int PAGE = 100;
  private static final int CONFLICT = 409;
  private static final int TOO_MANY_REQUESTS = 429;
  private static final int NOT_POSTED = 0;
  private static final long NOT_RESUMED = -1;

  /** What the attributes of a CloudEvent may not have, while a key may. */
  private static final Pattern FORBIDDEN =
      Pattern.compile("[\\p{Cc}\\p{IsNoncharacter_Code_Point}]");

  /** The answers that blame the record. Any other failure is the receiver's, and all must wait. */
  private static final Set<Integer> REFUSALS = Set.of(400, CONFLICT, 413, 422);

  /**
   * A refusal may pass in a moment, so a pause follows it. Once a record has been set aside all the
   * same, none does for this long. However many are refused, the pauses thus take little of the
   * time.
   */
  private static final long IMPATIENT_MS = 60_000;

  /**
   * So many records may be accepted before the log knows of it. They are what a failover repeats.
   */
  private static final int MOST_UNNOTED = 64;

  /** How many records have been accepted, as the coordinators' log has it. */
  public interface Progress {
    CompletableFuture<Long> posted();

    CompletableFuture<?> notePosted(long count);

    /** Whether anything was ever noted. */
    default CompletableFuture<Boolean> hasBegun() {
      return posted().thenApply(count -> count > 0);
    }

    /** The offsets among them that were set aside. */
    default CompletableFuture<List<Long>> refused() {
      return CompletableFuture.completedFuture(List.of());
    }

    /** A progress that can't keep the refused offsets stays before the first of them. */
    default CompletableFuture<?> notePosted(long count, List<Long> refused) {
      return notePosted(refused.isEmpty() ? count : refused.get(0));
    }
  }

  private final WebhookSettings settings;
  private final CoordinatorApi coordinator;
  private final Progress progress;
  private final SetAside setAside;
  private final long setAtMs;
  private final RecordJson json;
  private final WebhookClient client;
  private final AskedPause pause;
  private final PostsAhead ahead;

  /** Outlives an assignment, so that a retry repeats only the record that failed. */
  private long offset;

  private Command.Posted noted = new Command.Posted(0, List.of());
  private long notedMs;
  private CompletableFuture<?> noteUnderWay = CompletableFuture.completedFuture(true);

  /** The records that were accepted since that note was made, and those that it tells of. */
  private int unnoted;

  private int beingNoted;

  /** Another node may have posted the records before this offset, and not have noted it. */
  private long repeatsUntil = NOT_RESUMED;

  /** How many more of those records it may have posted. */
  private int repeatsLeft;

  /** The record before the offset, if that was set aside. */
  private Optional<Long> justSetAside = Optional.empty();

  private long patientFromMs = Time.MIN_TIME;

  // The oldest record that is set aside and counts for the lag, and when it was raised.
  private long oldestOwed = -1;
  private long oldestOwedMs;

  /**
   * @param setAtMs the cluster time at which it was first set
   * @param progressByName gives what is kept under a name. No webhook's own name has a colon.
   */
  public Webhook(
      WebhookSettings settings,
      long setAtMs,
      CoordinatorApi coordinator,
      Function<String, Progress> progressByName) {
    this.settings = settings;
    this.coordinator = coordinator;
    this.progress = progressByName.apply(settings.name());
    this.setAside = new SetAside(progressByName.apply("repeats:" + settings.name()));
    this.setAtMs = setAtMs;
    this.client = new WebhookClient(settings);
    // A receiver at another address has asked for nothing.
    String pauseName =
        "pause:%s:%x".formatted(settings.name(), settings.receiver().url().toString().hashCode());
    this.pause = new AskedPause(client, coordinator, progressByName.apply(pauseName));
    this.json = new RecordJson(coordinator);
    this.ahead = new PostsAhead(coordinator, settings, this::post, this::noteProgress);
  }

  @Override
  public void close() {
    ahead.close();
    client.close();
  }

  @Override
  public String name() {
    return settings.name().isEmpty() ? "webhook" : "webhook:" + settings.name();
  }

  @Override
  public void work(Assignment assignment)
      throws IOException, ExecutionException, InterruptedException {
    resume();
    try {
      postAll(assignment);
    } catch (IOException failure) {
      // The log must have a pause before this node rests.
      var unused = pause.holds();
      throw failure;
    }
    setAside.beginRound();
  }

  private void postAll(Assignment assignment)
      throws IOException, ExecutionException, InterruptedException {
    while (assignment.lasts()) {
      if (!pause.holds() && setAside.isRoundDue(coordinator.monotonicMs())) {
        postSetAside(assignment);
      }
      noteProgress();
      assignment.waitsFor(setAside.firstOwed().isPresent() ? "its receiver refuses records" : "");
      AlertPage page = AlertTail.read(coordinator, assignment, offset, PAGE, waitingSinceMs());
      for (AlertPage.Item item : page.items()) {
        if (!assignment.lasts()) {
          return;
        }
        if (!AlertTail.isChosen(item, settings.choice(), coordinator)) {
          continue;
        }
        offset = item.offset();
        assignment.reached(Math.min(waitingSinceMs(), item.record().raisedAtMs()));
        noteProgress();
        if (!pause.await(assignment)) {
          return;
        }
        boolean isAccepted = deliver(item);
        offset++;
        if (isAccepted) {
          assignment.carried(1);
        } else {
          assignment.passedOver();
        }
        Optional<Long> before = justSetAside;
        justSetAside = isAccepted ? Optional.empty() : Optional.of(item.offset());
        if (isAccepted && before.isPresent()) {
          catchUpIfMended(before.get(), assignment);
        }
      }
      offset = page.next();
      setAside.onNewRecordServed();
    }
  }

  /**
   * Keeps one note under way while records are accepted or set aside, so that posts seldom wait for
   * the log. A note lists all that are set aside, so one of over a page is followed by a pause.
   */
  private void noteProgress() throws ExecutionException, InterruptedException {
    while (noteUnderWay.isDone() || unnoted + beingNoted >= MOST_UNNOTED) {
      noteUnderWay.get();
      beingNoted = 0;
      boolean hasNews = unnoted > 0 || setAside.size() > noted.refused().size();
      long pauseMs = hasNews ? Math.min(CHECKPOINT_MS, setAside.size() - PAGE) : CHECKPOINT_MS;
      if (unnoted < MOST_UNNOTED && coordinator.monotonicMs() - notedMs < pauseMs) {
        return;
      }
      Command.Posted reached = new Command.Posted(offset, setAside.all());
      notedMs = coordinator.monotonicMs();
      beingNoted = unnoted;
      unnoted = 0;
      if (!reached.equals(noted)) {
        noteUnderWay = progress.notePosted(reached.count(), reached.refused());
        noted = reached;
      }
    }
  }

  private long waitingSinceMs() throws ExecutionException, InterruptedException {
    Optional<Long> owed = setAside.firstOwed();
    if (owed.isEmpty()) {
      return Time.MAX_TIME;
    } else if (owed.get() != oldestOwed) {
      // Retention may have removed it, which its next try finds out.
      long kept = Math.max(owed.get(), coordinator.firstOffset());
      List<AlertPage.Item> found = coordinator.records(AlertFilter.ALL, kept, 1, 0).get().items();
      if (found.isEmpty()) {
        return Time.MAX_TIME;
      }
      oldestOwed = owed.get();
      oldestOwedMs = found.get(0).record().raisedAtMs();
    }
    return oldestOwedMs;
  }

  /**
   * 0.7.0 notes nothing of one that has yet to deliver a record, so only from level 15 on does the
   * lack of a note show that one is new.
   */
  private long startOffset() throws ExecutionException, InterruptedException {
    if (settings.fromOldest() || coordinator.featureLevel().compareTo(FeatureLevel.V15) < 0) {
      return coordinator.firstOffset();
    }
    return AlertTail.firstRaisedAfter(coordinator, setAtMs, coordinator.nextOffset());
  }

  /** Goes on from the log's note, if another node has come further. */
  private void resume() throws IOException, ExecutionException, InterruptedException {
    boolean isNew = !progress.hasBegun().get();
    if (isNew) {
      progress.notePosted(startOffset(), List.of()).get();
    }
    long count = progress.posted().get();
    List<Long> refused = progress.refused().get().stream().filter(it -> it < count).toList();
    if (count > offset || repeatsUntil == NOT_RESUMED) {
      repeatsUntil = isNew ? 0 : coordinator.nextOffset();
      repeatsLeft = MOST_UNNOTED + 1;
    }
    if (count > offset) {
      setAside.load(refused);
      offset = count;
      justSetAside = Optional.empty();
    }
    pause.load();
    noted = new Command.Posted(count, refused);
    noteUnderWay = CompletableFuture.completedFuture(true);
    unnoted += beingNoted;
  }

  /** Returns whether the record was accepted, and else it is set aside. */
  private boolean deliver(AlertPage.Item item)
      throws IOException, ExecutionException, InterruptedException {
    while (true) {
      boolean isPatient = coordinator.monotonicMs() >= patientFromMs;
      PostsAhead.Outcome outcome = ahead.post(item, MOST_UNNOTED - unnoted - beingNoted, isPatient);
      int status = outcome.status();
      if (isAccepted(status) || isRefusal(status)) {
        setAside.onNewRecordServed();
      }
      if (isAccepted(status)) {
        // Another node may have posted later alerts ahead of this one, but no record ahead of a
        // gap.
        repeatsUntil =
            item.record() instanceof Command.Alert && repeatsLeft-- > 0 ? repeatsUntil : 0;
        unnoted++;
        return true;
      }
      boolean mayBeRepeat =
          status == CONFLICT && (item.offset() < repeatsUntil || outcome.mayHaveArrived());
      if (!isRefusal(status) || !setAside.hasRoom()) {
        throw new IOException(settings + " answered " + status);
      } else if (outcome.isRefusedEnough()) {
        if (mayBeRepeat && (outcome.mayHaveArrived() || repeatsLeft-- > 0)) {
          setAside.addRepeat(offset);
        } else {
          setAsideAsOwed(status);
        }
        return false;
      } else if (isPatient && !mayBeRepeat) {
        // A failure is followed by a pause. Some receivers refuse each repeat, so those get none.
        throw new IOException(settings + " answered " + status);
      }
    }
  }

  private void setAsideAsOwed(int status) {
    LOG.error(
        "The webhook keeps answering {} to the record at offset {}. It is posted again and again, but later ones no longer wait for it",
        status,
        offset);
    setAside.addOwed(offset);
    patientFromMs = coordinator.monotonicMs() + IMPATIENT_MS;
  }

  /**
   * A record was accepted just after this one was set aside. If the receiver now takes this one
   * too, it was refusing everything, and gets the earlier ones before any later.
   */
  private void catchUpIfMended(long refused, Assignment assignment)
      throws IOException, ExecutionException, InterruptedException {
    if (setAside.has(refused) && !pause.holds() && isAccepted(postAgain(refused, assignment))) {
      setAside.beginRound();
      postSetAside(assignment);
    }
  }

  /** Goes on with the round, until it ends or the receiver has had enough. */
  private void postSetAside(Assignment assignment)
      throws IOException, ExecutionException, InterruptedException {
    long startMs = coordinator.monotonicMs();
    boolean isCatchingUp = false;
    try {
      boolean anyAccepted = false;
      for (int tried = 0; assignment.lasts(); tried++) {
        Optional<Long> refused = setAside.next();
        if (refused.isEmpty()) {
          break;
        }
        int status = postAgain(refused.get(), assignment);
        if (isAccepted(status)) {
          anyAccepted = true;
          setAside.startOverOnce();
        } else if (pause.holds() || status == TOO_MANY_REQUESTS) {
          // It keeps its turn, unless it alone would use up every round.
          setAside.goOnFrom(refused.get() + (tried == 0 ? 1 : 0));
          isCatchingUp = anyAccepted;
          break;
        }
      }
    } finally {
      long endMs = coordinator.monotonicMs();
      // Tries that are of no use take at most a tenth of the time.
      setAside.restUntil(
          isCatchingUp ? endMs : endMs + Math.max(TIMEOUT_MS, 9 * (endMs - startMs)));
    }
  }

  /** Gives the status for a record that is set aside, or {@link #NOT_POSTED}. */
  private int postAgain(long refused, Assignment assignment)
      throws IOException, ExecutionException, InterruptedException {
    if (refused < coordinator.firstOffset()) {
      assignment.warn(
          "missed the record at offset %d, which retention removed while the receiver refused it"
              .formatted(refused));
      setAside.remove(refused);
      return NOT_POSTED;
    }
    List<AlertPage.Item> found = coordinator.records(AlertFilter.ALL, refused, 1, 0).get().items();
    if (found.isEmpty()) {
      return NOT_POSTED;
    }
    // A restore may have left the offset unused, and a read then passes on to the next record.
    if (found.get(0).offset() != refused
        || !AlertTail.isChosen(found.get(0), settings.choice(), coordinator)) {
      setAside.remove(refused);
      return NOT_POSTED;
    }
    int status = post(found.get(0), () -> {});
    if (isAccepted(status)) {
      setAside.remove(refused);
      unnoted++;
      noteProgress();
    }
    return status;
  }

  /** A 409 may mean "I have it", but just as well "not now". */
  static boolean isAccepted(int status) {
    return status / 100 == 2;
  }

  static boolean isRefusal(int status) {
    return REFUSALS.contains(status);
  }

  /** Receivers drop an id that they have seen, so a revision can't have just its alert's. */
  private ObjectNode cloudEvent(long offset, Command.Published record) {
    ObjectNode event =
        JsonNodeFactory.instance.objectNode().put("specversion", "1.0").put("source", "/insitu");
    if (record instanceof Command.Alert alert) {
      String id =
          FORBIDDEN
              .matcher(alert.id())
              .replaceAll(found -> URLEncoder.encode(found.group(), UTF_8));
      event
          .put("type", alert.revision() ? "dev.insitu.revision" : "dev.insitu.alert")
          .put("id", alert.revision() ? id + "/revision/" + offset : id)
          .put("subject", id)
          .put("time", Instant.ofEpochMilli(alert.raisedAtMs()).toString());
    } else if (record instanceof Command.Gap gap) {
      event
          .put("type", "dev.insitu.gap")
          .put("id", "gap/" + offset)
          .put("subject", gap.site())
          .put("time", Instant.ofEpochMilli(gap.raisedAtMs()).toString());
    }
    return event
        .put("datacontenttype", "application/json")
        .putRawValue("data", new RawValue(json.render(offset, record)));
  }

  /** Returns the status of the answer. */
  private int post(AlertPage.Item item, Runnable onDoubt) throws IOException {
    return client.post(cloudEvent(item.offset(), item.record()).toString(), onDoubt);
  }
}
