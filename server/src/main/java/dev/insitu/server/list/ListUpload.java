package dev.insitu.server.list;

import com.google.protobuf.ByteString;
import dev.insitu.api.http.Problem;
import dev.insitu.api.routes.Act;
import dev.insitu.coordinator.list.ListHandler;
import dev.insitu.coordinator.list.ListRows;
import dev.insitu.host.config.Caller;
import dev.insitu.ingest.ListFile;
import dev.insitu.protocol.list.Change;
import dev.insitu.protocol.list.Changes;
import dev.insitu.protocol.list.ListCommands;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.ListHead;
import dev.insitu.server.alertlog.BulkAppender;
import dev.insitu.server.audit.AuditService;
import dev.insitu.server.runtime.NodeRuntime;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Replaces one list by a file. It blocks its thread. The pieces go into the log only as fast as
 * they cause no queue there, and change nothing until the last command commits them.
 */
final class ListUpload {
  private static final int PIECES_AN_ENTRY = 4;

  private final NodeRuntime runtime;
  private final ListHandler lists;
  private final Path folder;
  private final String list;
  private final AuditService audit;
  private final long id = ThreadLocalRandom.current().nextLong(1, 1L << 61) * 2;
  private final BulkAppender appender;

  ListUpload(NodeRuntime runtime, ListHandler lists, Path folder, String list, AuditService audit) {
    this.audit = audit;
    this.runtime = runtime;
    appender = new BulkAppender(runtime);
    this.lists = lists;
    this.folder = folder;
    this.list = list;
  }

  void run(Path file, long changedMs, Caller by) throws IOException, InterruptedException {
    try (PieceFile base = new PieceFile(folder);
        PieceFile difference = new PieceFile(folder)) {
      try (ListSorter sorter = new ListSorter(folder)) {
        ListFile.read(file, sorter::add);
        base.write(sorter.sorted(), Long.MAX_VALUE);
      }
      ListHead head = confirm(List.of(ListCommands.begin(list, id)));
      requireOwn(head);
      Iterator<Change> old = lists.rows(list).entriesAfter(head, new byte[0]);
      boolean differs =
          head.getSize() > 0
              && difference.write(Changes.difference(old, base.read()), base.bytes() / 2);
      stage(id, base);
      if (differs) {
        stage(id + 1, difference);
      }
      Command commit =
          ListCommands.commit(
              list,
              base.asRun(id),
              differs ? difference.asRun(id + 1) : null,
              Math.min(changedMs, runtime.nowMs()));
      Act act = new Act(by, Act.Kind.LIST, list, "put", "entries: " + base.changes());
      head = confirm(audit.recorded(List.of(commit), act));
      boolean staysEmpty = base.changes() == 0 && head.getVersion().getNumber() == 0;
      if (head.getBase().getId() != id && !staysEmpty) {
        throw overtaken();
      }
    } catch (ListRows.Replaced meanwhile) {
      throw overtaken();
    }
  }

  private void stage(long run, PieceFile file) throws IOException, InterruptedException {
    Supplier<byte @Nullable []> pieces = file.pieces();
    List<Command> entry = new ArrayList<>();
    int number = 0;
    for (byte[] piece = pieces.get(); piece != null; ) {
      entry.add(ListCommands.stage(list, run, number++, ByteString.copyFrom(piece)));
      piece = pieces.get();
      if (entry.size() == PIECES_AN_ENTRY || piece == null) {

        requireOwn(lists.head(list));
        appender.add(entry);
        entry.clear();
      }
    }
  }

  /** Logs an entry after all earlier ones, and gives the list as it then is. */
  private ListHead confirm(List<Command> entry) throws InterruptedException {
    appender.drain();
    appender.add(entry);
    return appender.askAfterwards(() -> lists.rows(list).head());
  }

  private void requireOwn(ListHead head) {
    if (head.getUpload() != id) {
      throw overtaken();
    }
  }

  private static Problem overtaken() {
    return Problem.conflict("a later upload of this list has taken this one's place");
  }
}
