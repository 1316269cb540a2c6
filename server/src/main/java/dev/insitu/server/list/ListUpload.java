package dev.insitu.server.list;

import com.google.protobuf.ByteString;
import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.alertlog.list.ListHandler;
import dev.insitu.alertlog.list.ListRows;
import dev.insitu.api.http.FeatureGate;
import dev.insitu.api.http.Problem;
import dev.insitu.api.routes.Act;
import dev.insitu.api.routes.ChangeRequest;
import dev.insitu.host.config.Caller;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.list.Changes;
import dev.insitu.protocol.list.ListCommands;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.BeginListUpload;
import dev.insitu.protocol.proto.ChangeOutcome;
import dev.insitu.protocol.proto.CommitListUpload;
import dev.insitu.protocol.proto.ListEntry;
import dev.insitu.protocol.proto.ListHead;
import dev.insitu.protocol.proto.ListVersion;
import dev.insitu.protocol.proto.RequestStamp;
import dev.insitu.server.alertlog.BulkAppender;
import dev.insitu.server.change.Change;
import dev.insitu.server.change.ChangeService;
import dev.insitu.server.change.ChangeTry;
import dev.insitu.server.runtime.NodeRuntime;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Replaces one list by a file. It blocks its thread. The pieces go into the log only as fast as
 * they cause no queue there, and change nothing until the last command commits them.
 *
 * <p>An upload takes its place among the list's changes when it is asked for, however long the file
 * then takes to arrive and to be sorted. Later edits stay on top of it, and a later upload wins.
 */
final class ListUpload {
  private static final int PIECES_AN_ENTRY = 4;

  /** So long it waits for another try of the same request that has taken its place. */
  private static final long OTHER_TRY_WAIT_MS = 20_000;

  private static final long POLL_MS = 100;

  private final NodeRuntime runtime;
  private final AlertLogStateMachine state;
  private final ChangeService changes;
  private final String list;
  private final Caller by;
  private final Function<ChangeOutcome, Problem> explain;
  private final long id = newId();
  private final BulkAppender appender;
  private final ListRows rows;
  private final RequestStamp stamp;
  private final ListVersion floor;
  private final long askedMs;

  /** Call it once this node is up to date. */
  ListUpload(
      NodeRuntime runtime,
      AlertLogStateMachine state,
      ChangeService changes,
      String list,
      ChangeRequest request,
      List<ListHead> onArrival,
      OptionalLong seenMs,
      Function<ChangeOutcome, Problem> explain) {
    this.runtime = runtime;
    this.state = state;
    this.changes = changes;
    this.list = list;
    this.explain = explain;
    by = request.by();
    appender = new BulkAppender(runtime);
    rows = state.lists().rows(list);
    RequestStamp dated =
        changes.stamp(request, ListService.scopeOf(list), List.of(ListCommands.begin(list, id)));
    // An upload that the log gets from now on was not confirmed before this one was asked for. So
    // their dates decide between them, with no allowance for clocks that differ.
    long knownMs = Math.max(dated.getEarliestMs(), lastUploadAskedMs(dated));
    stamp = dated.toBuilder().setYieldsAfterMs(Math.min(dated.getYieldsAfterMs(), knownMs)).build();
    // No version after the one that the request found is older than it, whatever the clocks say.
    ListHead latest =
        onArrival.stream().filter(it -> it.getName().equals(list)).findAny().orElseGet(rows::head);
    boolean isExact =
        request.firstTryMs().isPresent() && state.catalog().level().allows(FeatureLevel.V15);
    floor =
        seenMs.isPresent()
            ? state.lists().floorAt(latest, seenMs.getAsLong())
            : versionWhenAsked(
                state.lists(),
                latest,
                stamp,
                isExact ? request.firstTryMs() : OptionalLong.empty(),
                runtime::nowMs);
    // A change that the request has found is earlier, even if a faster clock has dated it.
    long foundMs = Math.min(latest.getUnversionedMs(), stamp.getLatestMs() + Time.CLOCKS_DIFFER_MS);
    askedMs = isExact ? stamp.getLatestMs() : Math.max(stamp.getLatestMs(), foundMs);
  }

  /**
   * The last version that may have been confirmed before the client asked.
   *
   * @param askedMs an {@linkplain ListHandler#askingMs instant} that needs no allowance for clocks
   */
  static ListVersion versionWhenAsked(
      ListHandler lists,
      ListHead head,
      RequestStamp stamp,
      OptionalLong askedMs,
      LongSupplier nowMs) {
    if (head.getVersion().getChangedMs() > nowMs.getAsLong() + Time.CLOCKS_DIFFER_MS) {
      // Cluster time was set back, so the versions' dates say nothing.
      return head.getVersion();
    } else if (askedMs.isPresent()) {
      return lists.floorAt(head, askedMs.getAsLong());
    }
    ListRows rows = lists.rows(head.getName());
    ListVersion version = rows.versionAt(head, stamp.getEarliestMs() + Time.CLOCKS_DIFFER_MS);
    if (!version.equals(rows.versionAt(head, stamp.getLatestMs() + Time.CLOCKS_DIFFER_MS))) {
      throw Problem.unavailable(
          "the list was changed while this upload may have been held up, so it has no effect; it is safe to send it again");
    }
    return version;
  }

  void run(UploadedFile file, Path folder, long changedMs, boolean saysEmpty)
      throws IOException, InterruptedException {
    try (PieceFile base = new PieceFile(folder);
        NoteFile notes = new NoteFile(folder)) {
      String content = "put " + sort(file, folder, base, notes) + " " + saysEmpty;
      if (notes.anyWasGiven()) {
        FeatureGate.require(state.catalog(), FeatureLevel.V16, "expiries and reasons in a file");
      }
      boolean mayEmpty = saysEmpty || notes.anyWasGiven();
      if (mayEmpty
          && base.changes() == 0
          && changedMs >= runtime.nowMs()
          && mayBeFilledAtSites(state, list)) {
        throw Problem.unavailable(
            "the coordinators' log is new or restored, and no site has told it yet whether "
                + list
                + " has entries");
      }
      Command begin =
          ListCommands.begin(
              BeginListUpload.newBuilder()
                  .setList(list)
                  .setUpload(id)
                  .setFloor(floor)
                  .setOnlyIfUnfilled(base.changes() == 0 && !mayEmpty));
      ChangeTry start =
          changes.tryOf(stamp, new Change(content, List.of(begin), List.of(), explain));
      ListHead head = confirm(start.preparingEntry());
      start.throwIfRefused();
      if (start.isMade()) {
        return;
      }
      Command commit =
          stageAll(head, folder, base, notes, dated(changedMs, mayEmpty && base.changes() == 0));
      Act act = new Act(by, Act.Kind.LIST, list, "put", "entries: " + base.changes());
      ChangeTry end =
          changes.tryOf(stamp, new Change(content, List.of(commit), List.of(act), explain));
      head = confirm(end.entry());
      end.throwIfRefused();
      boolean staysEmpty = base.changes() == 0 && head.getVersion().getNumber() == 0;
      if (!end.isMade() && head.getBase().getId() != id && !staysEmpty) {
        throw explain.apply(ChangeOutcome.CHANGE_UPLOAD_REPLACED);
      }
    }
  }

  /**
   * Emptying a list that the log takes for unfilled outdoes a site's version only from level 15. A
   * new log knows the cluster's level once a site has answered.
   */
  static boolean mayBeFilledAtSites(AlertLogStateMachine state, String list) {
    return state.awaitsSiteSinceMs().isPresent()
        && !state.catalog().extras().getFilledListsList().contains(list);
  }

  static long newId() {
    return ThreadLocalRandom.current().nextLong(1, 1L << 61) * 2;
  }

  /** Returns a hash of the entries. */
  private long sort(UploadedFile file, Path folder, PieceFile sorted, NoteFile notes)
      throws IOException {
    long[] hash = {0};
    try (ListSorter sorter = new ListSorter(folder, file::choose)) {
      file.read(
          entry -> {
            sorter.add(entry);
            hash[0] += entry.digest();
          });
      sorted.write(
          file instanceof UploadedFile.OfList
              ? notes.strip(sorter.sorted(), runtime.nowMs())
              : sorter.sorted(),
          Long.MAX_VALUE);
      if (sorter.repeated().isPresent()) {
        file.onRepeated(sorter.repeated().get());
      }
    }
    return hash[0];
  }

  /** Logs the pieces, and returns the command that ends the upload. */
  private Command stageAll(
      ListHead head, Path folder, PieceFile base, NoteFile notes, CommitListUpload.Builder commit)
      throws IOException, InterruptedException {
    try (PieceFile difference = new PieceFile(folder);
        PieceFile leftOut = new PieceFile(folder)) {
      boolean differs = head.getUpload() == id && writeDifference(head, base, difference);
      boolean tellsLeftOut = head.getUpload() == id && writeLeftOut(head, base, leftOut);
      long leftOutRun = ListCommands.leftOutRun(id);
      if (stage(id, base)
          && stage(notes)
          && (!differs || stage(id + 1, difference))
          && (!tellsLeftOut || leftOut.changes() == 0 || stage(leftOutRun, leftOut))) {
        commit.setList(list).setBase(base.asRun(id).toBuilder().setAnnotated(!notes.isEmpty()));
        if (tellsLeftOut) {
          commit.setLeftOut(leftOut.asRun(leftOutRun));
        }
        return ListCommands.commit(
            differs ? commit.setDifference(difference.asRun(id + 1)) : commit);
      }
    }
    awaitOtherTry();
    // No upload has an odd id, so the log refuses this, and with it every other try of the request.
    return ListCommands.commit(list, base.asRun(id + 1), null, runtime.nowMs());
  }

  /** Sites take only a later version than their own, which limits how far one is dated back. */
  private CommitListUpload.Builder dated(long editedMs, boolean empties) {
    long nowMs = runtime.nowMs();
    CommitListUpload.Builder commit = CommitListUpload.newBuilder();
    if (empties && state.catalog().level().allows(FeatureLevel.V15)) {
      commit.setEmptiedMs(nowMs);
    }
    if (keepsOrder()) {
      // A list that was never filled has no date, which a restore gives as 1.
      commit.setAskedMs(askedMs).setFills(editedMs > 1 && editedMs < nowMs);
    }
    if (editedMs >= nowMs) {
      return commit.setAtMs(nowMs);
    }
    long latestMs =
        state.siteList().names().stream()
            .mapToLong(site -> state.lists().heldBy(site, list).getChangedMs())
            .reduce(editedMs, Math::max);
    commit.setAtMs(Math.min(nowMs - 1, latestMs) + 1);
    return commit.setEditedMs(editedMs);
  }

  /**
   * A difference must hold for every version from the floor on, so no upload may lie after that.
   */
  private boolean writeDifference(ListHead head, PieceFile base, PieceFile difference)
      throws IOException {
    try {
      return head.getSize() > 0
          && head.getUploadFloor().getNumber() >= head.getBaseVersion().getNumber()
          && difference.write(
              Changes.difference(rows.entriesAfter(head, new byte[0]), base.read()),
              base.bytes() / 2);
    } catch (ListRows.Replaced meanwhile) {
      return false;
    }
  }

  /** No rule acts on a table, so nothing asks what one has lost. */
  private boolean writeLeftOut(ListHead head, PieceFile base, PieceFile leftOut)
      throws IOException {
    try {
      return keepsOrder()
          && state.catalog().table(list).isEmpty()
          && leftOut.write(rows.leftOutBy(head, base.read()), Long.MAX_VALUE);
    } catch (ListRows.Replaced meanwhile) {
      return false;
    }
  }

  private boolean keepsOrder() {
    return state.catalog().level().allows(FeatureLevel.V16);
  }

  private boolean stage(NoteFile notes) throws IOException, InterruptedException {
    for (List<ListEntry> some = notes.next(); !some.isEmpty(); some = notes.next()) {
      if (state.lists().head(list).getUpload() != id) {
        return false;
      }
      appender.add(List.of(ListCommands.annotate(list, id, some)));
    }
    return true;
  }

  /** Returns false as soon as another upload has taken this one's place. */
  private boolean stage(long run, PieceFile file) throws IOException, InterruptedException {
    Supplier<byte @Nullable []> pieces = file.pieces();
    List<Command> entry = new ArrayList<>();
    int number = 0;
    for (byte[] piece = pieces.get(); piece != null; ) {
      entry.add(ListCommands.stage(list, run, number++, ByteString.copyFrom(piece)));
      piece = pieces.get();
      if (entry.size() == PIECES_AN_ENTRY || piece == null) {
        if (state.lists().head(list).getUpload() != id) {
          return false;
        }
        appender.add(entry);
        entry.clear();
      }
    }
    return true;
  }

  /** The unfinished upload is another try of this request, unless a later request has begun one. */
  private void awaitOtherTry() throws InterruptedException {
    long untilMs = runtime.monotonicMs() + OTHER_TRY_WAIT_MS;
    while (rows.head().getUpload() != 0
        && lastUploadAskedMs(stamp) <= stamp.getYieldsAfterMs()
        && runtime.monotonicMs() < untilMs) {
      Thread.sleep(POLL_MS);
    }
  }

  private long lastUploadAskedMs(RequestStamp except) {
    return state.changes().lastAskedMs(List.of(ListCommands.begin(list, id)), except.getId());
  }

  /** Logs an entry after all earlier ones, and gives the list as it then is. */
  private ListHead confirm(List<Command> entry) throws InterruptedException {
    appender.drain();
    appender.add(entry);
    return appender.askAfterwards(rows::head);
  }
}
