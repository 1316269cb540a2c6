package dev.insitu.server.list;

import dev.insitu.api.http.FeatureGate;
import dev.insitu.api.http.Problem;
import dev.insitu.api.routes.Act;
import dev.insitu.api.routes.ListsApi;
import dev.insitu.coordinator.catalog.RuleVersion;
import dev.insitu.coordinator.list.ListHandler;
import dev.insitu.coordinator.list.ListRows;
import dev.insitu.coordinator.log.AlertLogStateMachine;
import dev.insitu.host.Folders;
import dev.insitu.host.config.Caller;
import dev.insitu.ingest.ListFile;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.list.ListCommands;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.ListEntry;
import dev.insitu.protocol.proto.ListHead;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Schema;
import dev.insitu.server.alertlog.BulkAppender;
import dev.insitu.server.audit.AuditService;
import dev.insitu.server.runtime.NodeRuntime;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/**
 * Reads and changes the lists in the coordinators' log. It has threads of its own, so no list holds
 * up the core.
 */
public final class ListService implements ListsApi, AutoCloseable {
  /** Each takes a thread, 8 MB of the heap, and up to twice its size on the disk. */
  private static final int MOST_UPLOADS = 4;

  private final NodeRuntime runtime;
  private final Supplier<AlertLogStateMachine> log;
  private final Path folder;
  private final AuditService audit;
  private final ExecutorService reader =
      Executors.newSingleThreadExecutor(new DefaultThreadFactory("list-read", true));
  private final ExecutorService uploads =
      Executors.newCachedThreadPool(new DefaultThreadFactory("list-upload", true));

  /** The bodies of uploads, for as long as their files exist. Only the HTTP thread uses it. */
  private final List<Path> bodies = new ArrayList<>();

  /**
   * The supplier of the log throws a {@link Problem} while this coordinator has yet to learn it.
   */
  public ListService(NodeRuntime runtime, Supplier<AlertLogStateMachine> log, AuditService audit)
      throws IOException {
    this.audit = audit;
    this.runtime = runtime;
    this.log = log;
    this.folder = runtime.config().data().resolve("uploads");
    Folders.delete(folder);
  }

  /** The lists that were put, that a rule tests, or that this node's rules file declares. */
  public SortedSet<String> names() {
    AlertLogStateMachine state = log.get();
    SortedSet<String> names = new TreeSet<>(runtime.script().lists());
    state.lists().heads().forEach(head -> names.add(head.getName()));
    names.addAll(state.catalog().extras().getFilledListsList());
    state.catalog().streams().stream()
        .flatMap(stream -> stream.columns().stream())
        .map(Schema.Column::test)
        .filter(Objects::nonNull)
        .forEach(test -> names.add(test.list()));
    return names;
  }

  @Override
  public CompletableFuture<List<Status>> all() {
    return read(() -> names().stream().map(list -> status(rowsOf(list).head())).toList());
  }

  @Override
  public CompletableFuture<Page> page(String list, String after, int limit) {
    return read(
        () -> {
          ListRows rows = rowsOf(list);
          ListHead head = rows.head();
          return new Page(status(head), limit == 0 ? List.of() : rows.page(head, after, limit));
        });
  }

  @Override
  public CompletableFuture<ListEntry> entry(String list, String text) {
    return read(() -> find(list, text));
  }

  private ListEntry find(String list, String text) {
    ListRows rows = rowsOf(list);
    return rows.find(rows.head(), text)
        .orElseThrow(() -> Problem.notFound("the list " + list + " has no such entry"));
  }

  @Override
  public CompletableFuture<Status> edit(
      String list, ListEntry entry, OptionalLong lifeMs, Caller by) {
    Act act =
        new Act(by, Act.Kind.LIST, list, entry.getPresent() ? "add" : "remove", entry.getText());
    return read(() -> {
          requireChangeable(list);
          requireWhole(status(rowsOf(list).head()));
          long nowMs = runtime.nowMs();
          if (!entry.getPresent()) {
            find(list, entry.getText());
          } else if (rowsOf(list).head().getSize() >= ListHandler.MOST_ENTRIES) {
            throw Problem.conflict(
                String.format(
                    Locale.ROOT, "a list has at most %,d entries", ListHandler.MOST_ENTRIES));
          } else if (entry.hasExpiresMs() && entry.getExpiresMs() <= nowMs) {
            throw Problem.badRequest(
                "expires_at is in the past; it is in epoch milliseconds, and the cluster's time is "
                    + nowMs);
          }
          return ListCommands.edit(
              list,
              lifeMs.isEmpty()
                  ? entry
                  : entry.toBuilder().setExpiresMs(nowMs + lifeMs.getAsLong()).build(),
              nowMs);
        })
        .thenCompose(command -> change(list, command, act));
  }

  @Override
  public CompletableFuture<Status> create(String list, Caller by) {
    return read(() -> requireChangeable(list))
        .thenCompose(
            lists ->
                change(
                    list,
                    ListCommands.create(list),
                    new Act(by, Act.Kind.LIST, list, "create", "")));
  }

  @Override
  public Path newUploadFile() {
    FeatureGate.require(log.get().catalog(), FeatureLevel.V9, "lists");
    bodies.removeIf(Files::notExists);
    if (bodies.size() >= MOST_UPLOADS) {
      throw Problem.overloaded("this coordinator is taking " + MOST_UPLOADS + " lists already");
    }
    try {
      Path file = Files.createTempFile(Files.createDirectories(folder), "body", null);
      bodies.add(file);
      return file;
    } catch (IOException failure) {
      throw diskProblem(failure);
    }
  }

  @Override
  public CompletableFuture<Status> replace(String list, Path file, long changedMs, Caller by) {
    return read(() -> requireChangeable(list))
        .thenApplyAsync(
            lists -> {
              try {
                new ListUpload(runtime, lists, folder, list, audit).run(file, changedMs, by);
                return status(rowsOf(list).head());
              } catch (ListFile.BadLine bad) {
                throw Problem.badRequest("line " + bad.line() + ": " + bad.reason())
                    .with("line", bad.line())
                    .with("reason", bad.reason());
              } catch (IOException | UncheckedIOException failure) {
                throw diskProblem(failure);
              } catch (InterruptedException stopped) {
                throw Problem.unavailable("this node is stopping");
              }
            },
            uploads);
  }

  @Override
  public void close() {
    uploads.shutdownNow();
    reader.shutdownNow();
  }

  private CompletableFuture<Status> change(String list, Command command, Act act) {
    return runtime
        .forClient(audit.append(List.of(command), act), BulkAppender.UNCONFIRMED)
        .thenCompose(appended -> read(() -> status(rowsOf(list).head())));
  }

  private <T> CompletableFuture<T> read(Supplier<T> question) {
    return runtime
        .askUpToDate(log::get)
        .thenApplyAsync(
            current -> {
              try {
                return question.get();
              } catch (ListRows.Replaced meanwhile) {
                throw Problem.unavailable("the list has just been replaced");
              }
            },
            reader);
  }

  private ListHandler requireChangeable(String list) {
    AlertLogStateMachine state = log.get();
    FeatureGate.require(state.catalog(), FeatureLevel.V9, "lists");
    if (!state.lists().hasRoomFor(list)) {
      throw Problem.conflict(
          "a cluster has at most "
              + ListHandler.MOST_LISTS
              + " lists: fill one that is no longer used");
    }
    return state.lists();
  }

  /** An edit would never reach the sites that hold more than the log does. */
  private static void requireWhole(Status status) {
    if (!status.lost().isEmpty()) {
      throw Problem.conflict(
          ("the coordinators' log was restored, and has lost changes of this list that %s still use. Save a site's copy with 'insitu lists show"
                  + " %s --site %s --entries', and put that or another whole list")
              .formatted(
                  String.join(", ", status.lost()), status.head().getName(), status.lost().get(0)));
    }
  }

  private ListRows rowsOf(String list) {
    SortedSet<String> names = names();
    if (!names.contains(list)) {
      throw Problem.notFound(
          "there is no list named "
              + list
              + (names.isEmpty() ? "" : ", only " + String.join(", ", names))
              + "; 'insitu lists put' creates one");
    }
    return log.get().lists().rows(list);
  }

  private Status status(ListHead head) {
    AlertLogStateMachine state = log.get();
    ListHandler lists = state.lists();
    List<String> lacking =
        runtime.topology().sites().stream()
            .map(Topology.Group::name)
            .filter(site -> !lists.heldBy(site, head.getName()).equals(head.getVersion()))
            .toList();
    List<String> rules =
        state.rules().stream()
            .map(RuleVersion::rule)
            .filter(rule -> rule.lists().contains(head.getName()))
            .map(Rule::name)
            .toList();
    return new Status(
        head,
        rules,
        lacking,
        lacking.stream()
            .filter(site -> lists.isLost(head, lists.heldBy(site, head.getName())))
            .toList());
  }

  private static Problem diskProblem(Exception failure) {
    return Problem.unavailable(
        "this node can't keep the list on its disk: " + failure.getMessage());
  }
}
