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
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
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
  private static final int BAD_GATEWAY = 502;
  private static final int GATEWAY_TIMEOUT = 504;
  private static final long NOT_RESUMED = -1;

  /** What the attributes of a CloudEvent may not have, while a key may. */
  private static final Pattern FORBIDDEN =
      Pattern.compile("[\\p{Cc}\\p{IsNoncharacter_Code_Point}]");

  /** The answers that blame the record. Any other failure is the receiver's, and all must wait. */
  private static final Set<Integer> REFUSALS = Set.of(400, CONFLICT, 413, 422);

  private static final int REFUSALS_TO_SET_ASIDE = 5;
  private static final int MOST_SET_ASIDE = 100_000;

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
  private final RefusedRepeats repeats;
  private final long setAtMs;
  private final RecordJson json;
  private final WebhookClient client;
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

  /** The last record that this node has posted without learning whether it was taken. */
  private long unanswered = -1;

  /** How often in a row the record at the offset has been refused. */
  private int refusals;

  private final NavigableSet<Long> setAside = new TreeSet<>();

  /** When the oldest of those was raised. It counts for the lag only while any is set aside. */
  private long oldestAsideMs = Time.MAX_TIME;

  private long retryAsideMs = Time.MIN_TIME;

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
    this.repeats = new RefusedRepeats(progressByName.apply("repeats:" + settings.name()));
    this.setAtMs = setAtMs;
    this.client = new WebhookClient(settings);
    this.json = new RecordJson(coordinator);
    this.ahead = new PostsAhead(coordinator, settings, this::post);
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
    boolean delivering = false;
    while (assignment.lasts()) {
      if (coordinator.monotonicMs() >= retryAsideMs) {
        postSetAside(assignment);
      }
      noteProgress();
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
        if (!deliver(item)) {
          continue;
        }
        offset++;
        assignment.carried(1);
        if (!delivering) {
          // The receiver may have been mended since those that are set aside were last tried.
          delivering = true;
          postSetAside(assignment);
        }
      }
      offset = page.next();
    }
  }

  /**
   * Keeps one note under way while records are accepted, so that posts seldom wait for the log. A
   * note lists all that are set aside, so a long one is followed by a pause.
   */
  private void noteProgress() throws ExecutionException, InterruptedException {
    while (noteUnderWay.isDone() || unnoted + beingNoted >= MOST_UNNOTED) {
      noteUnderWay.get();
      beingNoted = 0;
      long pauseMs = unnoted == 0 ? CHECKPOINT_MS : Math.min(CHECKPOINT_MS, setAside.size());
      if (unnoted < MOST_UNNOTED && coordinator.monotonicMs() - notedMs < pauseMs) {
        return;
      }
      Command.Posted reached = new Command.Posted(offset, List.copyOf(setAside));
      notedMs = coordinator.monotonicMs();
      beingNoted = unnoted;
      unnoted = 0;
      if (!reached.equals(noted)) {
        noteUnderWay = progress.notePosted(reached.count(), reached.refused());
        noted = reached;
      }
    }
  }

  private long waitingSinceMs() {
    return firstOwed() < 0 ? Time.MAX_TIME : oldestAsideMs;
  }

  /** The first of those set aside that the receiver surely lacks, or -1. */
  private long firstOwed() {
    return setAside.stream().filter(it -> !repeats.has(it)).findFirst().orElse(-1L);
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
      repeats.load();
    }
    if (count > offset) {
      offset = count;
      refusals = 0;
      setAside.clear();
      setAside.addAll(refused);
    }
    // If the receiver has been refusing everything, it gets all in order once it is mended.
    retryAsideMs = Time.MIN_TIME;
    noted = new Command.Posted(count, refused);
    noteUnderWay = CompletableFuture.completedFuture(true);
    unnoted += beingNoted;
  }

  /**
   * Returns whether the record was accepted, and else it is set aside. After a failure, the offset
   * says whether it is.
   */
  private boolean deliver(AlertPage.Item item)
      throws IOException, ExecutionException, InterruptedException {
    while (true) {
      long unansweredBefore = unanswered;
      unanswered = item.offset();
      int status = ahead.post(item, MOST_UNNOTED - unnoted - beingNoted);
      unanswered =
          isFromAGateway(status) || ahead.mayHaveArrived(item.offset())
              ? unanswered
              : unansweredBefore;
      refusals = REFUSALS.contains(status) ? refusals + 1 : 0;
      if (isAccepted(status)) {
        // Another node may have posted later alerts ahead of this one, but no record ahead of a
        // gap.
        repeatsUntil =
            item.record() instanceof Command.Alert && repeatsLeft-- > 0 ? repeatsUntil : 0;
        unnoted++;
        return true;
      }
      boolean mayBeRepeat =
          status == CONFLICT && (item.offset() < repeatsUntil || item.offset() == unanswered);
      boolean hasRoom = setAside.size() < MOST_SET_ASIDE;
      boolean givesWay = hasRoom && refusals >= REFUSALS_TO_SET_ASIDE;
      if (givesWay && mayBeRepeat && (item.offset() == unanswered || repeatsLeft-- > 0)) {
        repeats.add(offset, setAside);
      } else if (givesWay) {
        LOG.error(
            "The webhook keeps answering {} to the record at offset {}. It is posted again and again, but later ones no longer wait for it",
            status,
            offset);
      }
      if (givesWay) {
        setAside.add(offset++);
        refusals = 0;
      }
      // Some receivers refuse each repeat. A failure's pause for each would add up to hours.
      if (!(hasRoom && mayBeRepeat)) {
        throw new IOException(settings + " answered " + status);
      } else if (givesWay) {
        return false;
      }
    }
  }

  private void postSetAside(Assignment assignment)
      throws IOException, ExecutionException, InterruptedException {
    long startMs = coordinator.monotonicMs();
    boolean anyAccepted = false;
    Long refused = setAside.ceiling(0L);
    while (refused != null && assignment.lasts()) {
      boolean accepted = postAgain(refused, assignment);
      // The first success may mean that the receiver is mended, and can take the earlier ones too.
      refused = setAside.ceiling(accepted && !anyAccepted ? 0 : refused + 1);
      anyAccepted |= accepted;
      unnoted += accepted ? 1 : 0;
      noteProgress();
    }
    // These tries take at most a tenth of the time.
    long endMs = coordinator.monotonicMs();
    retryAsideMs = endMs + Math.max(TIMEOUT_MS, 9 * (endMs - startMs));
  }

  /**
   * Returns whether the receiver has now accepted this record, which was set aside, or no longer
   * wants it.
   */
  private boolean postAgain(long refused, Assignment assignment)
      throws IOException, ExecutionException, InterruptedException {
    if (refused < coordinator.firstOffset()) {
      assignment.warn(
          "missed the record at offset %d, which retention removed while the receiver refused it"
              .formatted(refused));
      setAside.remove(refused);
      return false;
    }
    List<AlertPage.Item> found = coordinator.records(AlertFilter.ALL, refused, 1, 0).get().items();
    if (!found.isEmpty() && found.get(0).offset() != refused) {
      // A restore has left the offset unused, and a read passes on to the next record.
      setAside.remove(refused);
      return false;
    }
    if (!found.isEmpty() && refused == firstOwed()) {
      oldestAsideMs = found.get(0).record().raisedAtMs();
    }
    return !found.isEmpty()
        && (!AlertTail.isChosen(found.get(0), settings.choice(), coordinator)
            || isSettledBy(post(found.get(0)), refused))
        && setAside.remove(refused);
  }

  private boolean isSettledBy(int status, long refused) {
    return isAccepted(status)
        || repeats.isConfirmed(refused, status == CONFLICT, coordinator.monotonicMs());
  }

  /** A 409 may mean "I have it", but just as well "not now". */
  static boolean isAccepted(int status) {
    return status / 100 == 2;
  }

  /** A gateway may give up on a receiver that goes on to take the record. */
  static boolean isFromAGateway(int status) {
    return status == BAD_GATEWAY || status == GATEWAY_TIMEOUT;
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
  private int post(AlertPage.Item item) throws IOException {
    return client.post(cloudEvent(item.offset(), item.record()).toString());
  }
}
