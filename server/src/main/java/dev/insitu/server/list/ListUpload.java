package dev.insitu.server.list;

import com.google.protobuf.ByteString;
import dev.insitu.api.http.Problem;
import dev.insitu.api.routes.Act;
import dev.insitu.coordinator.list.ListHandler;
import dev.insitu.coordinator.list.ListRows;
import dev.insitu.host.config.Caller;
import dev.insitu.ingest.ListFile;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.list.Change;
import dev.insitu.protocol.list.Changes;
import dev.insitu.protocol.list.ListCommands;
import dev.insitu.protocol.list.PieceWindow;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.ListHead;
import dev.insitu.server.audit.AuditService;
import dev.insitu.server.runtime.NodeRuntime;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Replaces one list by a file. It blocks its thread. The pieces go into the log only as fast as
 * they cause no queue there, and change nothing until the last command commits them.
 */
final class ListUpload {
  private static final int PIECES_AN_ENTRY = 4;

  /** With entries of 32 kB. That is what an alert can find ahead of it in the log. */
  private static final int MOST_ENTRIES_IN_FLIGHT = 16;

  /** An entry is tried again for so long, which outlasts a failover. */
  private static final long GIVE_UP_MS = 20_000;

  private static final long RETRY_PAUSE_MS = 200;

  /** {@code doneMs} is when the log confirmed it. */
  private record Sent(List<Command> commands, long sinceMs, CompletableFuture<Long> doneMs) {}

  private final NodeRuntime runtime;
  private final ListHandler lists;
  private final Path folder;
  private final String list;
  private final AuditService audit;
  private final long id = ThreadLocalRandom.current().nextLong(1, 1L << 61) * 2;
  private final PieceWindow window = new PieceWindow(MOST_ENTRIES_IN_FLIGHT);
  private final ArrayDeque<Sent> inFlight = new ArrayDeque<>();

  ListUpload(NodeRuntime runtime, ListHandler lists, Path folder, String list, AuditService audit) {
    this.audit = audit;
    this.runtime = runtime;
    this.lists = lists;
    this.folder = folder;
    this.list = list;
  }

  void run(Path file, Caller by) throws IOException, InterruptedException {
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
              list, base.asRun(id), differs ? difference.asRun(id + 1) : null, runtime.nowMs());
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
        awaitFewerThan(window::size);
        requireOwn(lists.head(list));
        inFlight.add(send(List.copyOf(entry)));
        entry.clear();
      }
    }
  }

  /** Logs an entry after all earlier ones, and gives the list as it then is. */
  private ListHead confirm(List<Command> entry) throws InterruptedException {
    awaitFewerThan(() -> 1);
    await(send(entry));
    long sinceMs = runtime.monotonicMs();
    while (true) {
      try {
        return runtime.askUpToDate(() -> lists.rows(list).head()).get();
      } catch (ExecutionException failure) {
        pauseOrGiveUp(sinceMs, failure);
      }
    }
  }

  private Sent send(List<Command> commands) {
    return new Sent(
        commands,
        runtime.monotonicMs(),
        runtime
            .forClient(runtime.log().append(CommandCodec.encode(commands)), ListService.UNCONFIRMED)
            .thenApply(result -> runtime.monotonicMs()));
  }

  private void awaitFewerThan(IntSupplier limit) throws InterruptedException {
    while (inFlight.size() >= limit.getAsInt()) {
      window.onAcknowledged(await(inFlight.remove()));
    }
  }

  /** Returns how long the log took. */
  private long await(Sent first) throws InterruptedException {
    for (Sent sent = first; ; sent = send(first.commands())) {
      try {
        return sent.doneMs().get() - first.sinceMs();
      } catch (ExecutionException failure) {
        pauseOrGiveUp(first.sinceMs(), failure);
      }
    }
  }

  private void pauseOrGiveUp(long sinceMs, ExecutionException failure) throws InterruptedException {
    if (runtime.monotonicMs() - sinceMs > GIVE_UP_MS) {
      throw new CompletionException(failure.getCause());
    }
    Thread.sleep(RETRY_PAUSE_MS);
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
