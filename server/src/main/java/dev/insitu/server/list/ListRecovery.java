package dev.insitu.server.list;

import com.google.protobuf.ByteString;
import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.alertlog.LostList;
import dev.insitu.alertlog.list.ListHandler;
import dev.insitu.alertlog.list.ListRows;
import dev.insitu.host.Timers;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.list.Change;
import dev.insitu.protocol.list.ChangeReader;
import dev.insitu.protocol.list.ChangeWriter;
import dev.insitu.protocol.list.ListCommands;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.BeginListUpload;
import dev.insitu.protocol.proto.CommitListUpload;
import dev.insitu.protocol.proto.EditList;
import dev.insitu.protocol.proto.ListEntry;
import dev.insitu.protocol.proto.ListHead;
import dev.insitu.protocol.proto.ListPage;
import dev.insitu.protocol.proto.ListRun;
import dev.insitu.rules.ListEntries;
import dev.insitu.server.alertlog.BulkAppender;
import dev.insitu.server.runtime.NodeRuntime;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes back from the sites each {@link LostList}. Only the log's leader does so. */
public final class ListRecovery implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ListRecovery.class);
  private static final long POLL_MS = 1_000;

  private static final int NOTES_A_COMMAND = 32;

  /** A client's upload makes a recovery needless, so it gets this long to finish. */
  private static final long UPLOAD_PATIENCE_MS = 120_000;

  private final NodeRuntime runtime;
  private final AlertLogStateMachine state;
  private final SitePages sites;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("list-recovery", true));

  /** By unfinished upload, the instant from which it counts as abandoned. */
  private final Map<Long, Long> abandonedMs = new HashMap<>();

  private final Map<String, String> lastFailures = new HashMap<>();
  private volatile List<String> incomplete = List.of();
  private volatile boolean caughtUp;

  public ListRecovery(NodeRuntime runtime, AlertLogStateMachine state) {
    this.runtime = runtime;
    this.state = state;
    sites = new SitePages(() -> runtime.topology().sites(), runtime.links()::send);
    var unused = Timers.repeat(thread, this::poll, POLL_MS, POLL_MS);
  }

  /** A log that is being replayed lacks versions that it has not lost. */
  public void setCaughtUp(boolean isCaughtUp) {
    caughtUp = isCaughtUp;
  }

  /** Any thread may call it. */
  public void receive(String member, ListPage page) {
    sites.receive(member, page);
  }

  /** Any thread may ask. */
  public Optional<String> warning() {
    return incomplete.stream()
        .findFirst()
        .map(
            "its log has lost changes of the list %s, which have not come back from the sites: see 'insitu lists show %1$s', and put the list again"
                ::formatted);
  }

  private void poll() {
    List<String> lacking = new ArrayList<>();
    for (String list :
        caughtUp ? state.catalog().extras().getFilledListsList() : List.<String>of()) {
      try {
        if (!state.lists().holdersOfLostChanges(state.lists().rows(list).head()).isEmpty()) {
          lacking.add(list);
          tryToRecover(list);
        }
      } catch (IOException | RuntimeException failure) {
        String reason = String.valueOf(failure.getMessage());
        if (!reason.equals(lastFailures.put(list, reason))) {
          LOG.warn("The list {} can't be taken back from the sites yet: {}", list, reason);
        }
      } catch (InterruptedException stopped) {
        return;
      }
    }
    incomplete = lacking;
  }

  private void tryToRecover(String list) throws IOException, InterruptedException {
    Optional<LostList> lost = LostList.find(state, list);
    boolean leads = runtime.log().leader().equals(Optional.of(runtime.config().name()));
    if (leads && lost.isPresent() && !isBeingUploaded(lost.get().head())) {
      recover(lost.get());
      LOG.info("The list {} has been taken back from {}", list, lost.get().holders());
    }
  }

  private boolean isBeingUploaded(ListHead head) {
    long nowMs = runtime.monotonicMs();
    return head.getUpload() != 0
        && nowMs < abandonedMs.computeIfAbsent(head.getUpload(), id -> nowMs + UPLOAD_PATIENCE_MS);
  }

  private void recover(LostList lost) throws IOException, InterruptedException {
    String list = lost.head().getName();
    ListPage page = sites.pageAfter(lost, "");
    ListRun.Builder run = ListRun.newBuilder().setId(ListUpload.newId());
    abandonedMs.put(run.getId(), Long.MIN_VALUE);
    BulkAppender appender = new BulkAppender(runtime);
    appender.add(
        List.of(
            ListCommands.begin(
                BeginListUpload.newBuilder()
                    .setList(list)
                    .setUpload(run.getId())
                    .setFloor(lost.floor())
                    .setRecoversInPlaceOf(lost.head().getUpload()))));
    appender.askAfterwards(() -> true);
    abandonedMs.remove(lost.head().getUpload());
    boolean isOneChange = state.catalog().level().allows(FeatureLevel.V16);
    for (String last = ""; ; page = sites.pageAfter(lost, last)) {
      List<Change> entries = entriesOf(page, last);
      if (state.lists().head(list).getUpload() != run.getId()) {
        throw new IOException("a client is putting it");
      } else if (run.getChanges() + entries.size() > ListHandler.MOST_ENTRIES) {
        throw new IOException("a site gives more entries than a list can have");
      } else if (entries.isEmpty()) {
        break;
      }
      appender.addAll(pieces(list, run, entries));
      appender.addAll(
          isOneChange
              ? notes(lost, run, entries, page)
              : annotations(lost, run.getId(), entries, page));
      last = entries.get(entries.size() - 1).text();
    }
    if (run.getPieces() == 0) {
      appender.addAll(pieces(list, run, List.of()));
    }
    appender.drain();
    CommitListUpload.Builder commit = lost.commit(run, runtime.nowMs());
    appender.add(
        List.of(ListCommands.commit(isOneChange ? commit.setAskedMs(runtime.nowMs()) : commit)));
    appender.askAfterwards(() -> true);
  }

  /** A site's bytes are checked like a client's file. */
  private static List<Change> entriesOf(ListPage page, String after) throws IOException {
    List<Change> entries = ChangeReader.all(page.getChanges().toByteArray());
    Change last = Change.of(after, true);
    for (Change entry : entries) {
      if (!entry.present()
          || Change.ORDER.compare(last, entry) >= 0
          || ListEntries.refusal(entry.text()).isPresent()) {
        throw new IOException("a site gives entries that no list can have");
      }
      last = entry;
    }
    return entries;
  }

  /** Adds the entries to the run, in at least one piece. */
  private static List<Command> pieces(String list, ListRun.Builder run, List<Change> entries) {
    List<Command> pieces = new ArrayList<>();
    Iterator<Change> rest = entries.iterator();
    do {
      ByteString piece = ChangeWriter.piece(rest, ChangeWriter.PIECE_BYTES);
      pieces.add(ListCommands.stage(list, run.getId(), run.getPieces(), piece));
      run.setPieces(run.getPieces() + 1);
    } while (rest.hasNext());
    run.setChanges(run.getChanges() + entries.size());
    return pieces;
  }

  private List<Command> notes(
      LostList lost, ListRun.Builder run, List<Change> entries, ListPage page) {
    String list = lost.head().getName();
    ListRows rows = state.lists().rows(list);
    List<ListEntry> notes =
        entries.stream()
            .map(entry -> lost.asHeld(rows, entry, page))
            .filter(ListRows::isAnnotated)
            .toList();
    run.setAnnotated(run.getAnnotated() || !notes.isEmpty());
    List<Command> commands = new ArrayList<>();
    for (int from = 0; from < notes.size(); from += NOTES_A_COMMAND) {
      List<ListEntry> some = notes.subList(from, Math.min(notes.size(), from + NOTES_A_COMMAND));
      commands.add(ListCommands.annotate(list, run.getId(), some));
    }
    return commands;
  }

  /** Before level 16, an upload can't have them itself. */
  private List<Command> annotations(
      LostList lost, long upload, List<Change> entries, ListPage page) {
    ListRows rows = state.lists().rows(lost.head().getName());
    EditList edit =
        EditList.newBuilder()
            .setList(lost.head().getName())
            .setAtMs(runtime.nowMs())
            .setRenews(true)
            .setRestores(true)
            .setOnlyDuring(upload)
            .build();
    return entries.stream()
        .flatMap(entry -> lost.annotated(rows, entry, page).stream())
        .map(entry -> ListCommands.edit(edit.toBuilder().setEntry(entry)))
        .toList();
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }
}
