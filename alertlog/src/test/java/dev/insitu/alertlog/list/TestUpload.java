package dev.insitu.alertlog.list;

import com.google.protobuf.ByteString;
import dev.insitu.alertlog.TestLog;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.list.Change;
import dev.insitu.protocol.list.ChangeReader;
import dev.insitu.protocol.list.ChangeWriter;
import dev.insitu.protocol.list.ListCommands;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.BeginListUpload;
import dev.insitu.protocol.proto.CommitListUpload;
import dev.insitu.protocol.proto.ListEntry;
import dev.insitu.protocol.proto.ListRun;
import dev.insitu.protocol.proto.ListVersion;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;

/** One upload, by the commands that a coordinator logs. Anything may come between its steps. */
public final class TestUpload {
  private static final int PIECE_BYTES = 12;

  private final TestLog log;
  private final String list;
  private final long id;
  private final Collection<ListEntry> file;
  private final CommitListUpload.Builder commit;
  private long seenMs;

  /** The client asks for it now. */
  public TestUpload(TestLog log, String list, long id, Collection<ListEntry> file, long nowMs) {
    this.log = log;
    this.list = list;
    this.id = id;
    this.file = file;
    seenMs = rows().head().getVersion().getChangedMs();
    commit = CommitListUpload.newBuilder().setList(list);
    if (keepsOrder()) {
      commit.setAskedMs(nowMs);
    }
  }

  public static List<ListEntry> lasting(String... texts) {
    return Stream.of(texts).map(text -> Change.of(text, true).toEdit().build()).toList();
  }

  /** Makes it a restore of a list that was last changed then. */
  public TestUpload bringingBack(long editedMs) {
    seenMs = editedMs;
    commit.setEditedMs(editedMs).setFills(keepsOrder());
    return this;
  }

  /** It finds its floor as a second try does, which has not seen the list on its arrival. */
  public TestUpload begin() {
    ListVersion floor = log.state.lists().floorAt(rows().head(), seenMs);
    log.apply(
        ListCommands.begin(
            BeginListUpload.newBuilder().setList(list).setUpload(id).setFloor(floor)));
    return this;
  }

  /** Each command is logged twice. */
  public TestUpload stage() {
    List<ListEntry> notes = file.stream().filter(ListRows::isAnnotated).toList();
    commit.setBase(stage(id, sorted()).setAnnotated(keepsOrder() && !notes.isEmpty()));
    if (commit.getBase().getAnnotated()) {
      applyTwice(ListCommands.annotate(list, id, notes));
    }
    if (keepsOrder()) {
      commit.setLeftOut(
          stage(ListCommands.leftOutRun(id), rows().leftOutBy(rows().head(), sorted())));
    }
    return this;
  }

  public void commit(long nowMs) {
    applyTwice(
        ListCommands.commit(
            commit.setAtMs(commit.hasEditedMs() ? commit.getEditedMs() + 1 : nowMs)));
  }

  private ListRun.Builder stage(long run, Iterator<Change> sorted) {
    ListRun.Builder staged = ListRun.newBuilder().setId(run);
    do {
      ByteString piece = ChangeWriter.piece(sorted, PIECE_BYTES);
      applyTwice(ListCommands.stage(list, run, staged.getPieces(), piece));
      staged.setPieces(staged.getPieces() + 1);
      staged.setChanges(staged.getChanges() + ChangeReader.all(piece.toByteArray()).size());
    } while (sorted.hasNext());
    return staged;
  }

  private void applyTwice(Command command) {
    log.apply(command, command);
  }

  private Iterator<Change> sorted() {
    return file.stream().map(Change::of).sorted(Change.ORDER).iterator();
  }

  private boolean keepsOrder() {
    return log.state.lists().level().allows(FeatureLevel.V16);
  }

  private ListRows rows() {
    return log.state.lists().rows(list);
  }
}
