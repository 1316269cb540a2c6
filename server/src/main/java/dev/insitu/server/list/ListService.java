package dev.insitu.server.list;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.alertlog.LostList;
import dev.insitu.alertlog.catalog.DeclaredTables;
import dev.insitu.alertlog.catalog.RuleVersion;
import dev.insitu.alertlog.list.ListHandler;
import dev.insitu.alertlog.list.ListRows;
import dev.insitu.api.http.FeatureGate;
import dev.insitu.api.http.Problem;
import dev.insitu.api.routes.Act;
import dev.insitu.api.routes.ChangeRequest;
import dev.insitu.api.routes.ListsApi;
import dev.insitu.host.Folders;
import dev.insitu.host.config.Caller;
import dev.insitu.ingest.ListFile;
import dev.insitu.ingest.file.FileForm;
import dev.insitu.ingest.file.TraceException;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.list.ListCommands;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.proto.ChangeOutcome;
import dev.insitu.protocol.proto.CommandBody;
import dev.insitu.protocol.proto.DeclareTable;
import dev.insitu.protocol.proto.EditList;
import dev.insitu.protocol.proto.ListEntry;
import dev.insitu.protocol.proto.ListHead;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Schema;
import dev.insitu.rules.TableSchema;
import dev.insitu.server.change.Change;
import dev.insitu.server.change.ChangeService;
import dev.insitu.server.runtime.NodeRuntime;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;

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
  private final ChangeService changes;
  private final ExecutorService reader =
      Executors.newSingleThreadExecutor(new DefaultThreadFactory("list-read", true));
  private final ExecutorService uploads =
      Executors.newCachedThreadPool(new DefaultThreadFactory("list-upload", true));

  /**
   * The bodies of uploads, for as long as their files exist, each with the lists as they were when
   * it began to arrive. Only the HTTP thread uses it.
   */
  private final Map<Path, CompletableFuture<List<ListHead>>> bodies = new HashMap<>();

  /**
   * The supplier of the log throws a {@link Problem} while this coordinator has yet to learn it.
   */
  public ListService(NodeRuntime runtime, Supplier<AlertLogStateMachine> log, ChangeService changes)
      throws IOException {
    this.changes = changes;
    this.runtime = runtime;
    this.log = log;
    this.folder = runtime.config().data().resolve("uploads");
    Folders.delete(folder);
  }

  /**
   * The tables, and the lists that were put, that a rule names, or that this node's rules file
   * declares.
   */
  public SortedSet<String> names() {
    AlertLogStateMachine state = log.get();
    SortedSet<String> names = new TreeSet<>(runtime.script().lists());
    state.lists().heads().forEach(head -> names.add(head.getName()));
    names.addAll(state.catalog().extras().getFilledListsList());
    state.catalog().extras().getTablesList().forEach(text -> names.add(TableSchema.nameIn(text)));
    state.catalog().streams().stream()
        .flatMap(stream -> stream.columns().stream())
        .map(Schema.Column::test)
        .filter(Objects::nonNull)
        .forEach(test -> names.add(test.list()));
    state.rules().forEach(version -> names.addAll(version.rule().namedLists()));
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
    return rows.find(rows.head(), text).orElseThrow(() -> noSuchEntry(list));
  }

  @Override
  public CompletableFuture<Status> edit(
      String list, ListEntry entry, OptionalLong lifeMs, ChangeRequest request) {
    return change(list, request, () -> editOf(list, entry, lifeMs, request.by()));
  }

  @Override
  public CompletableFuture<Status> remove(String list, String text, ChangeRequest request) {
    return change(
        list,
        request,
        () -> {
          requireNoTable(list);
          ListEntry removal = ListEntry.newBuilder().setText(text).build();
          return editOf(list, removal, OptionalLong.empty(), request.by());
        });
  }

  /** The change that adds or removes an entry. Call it once this node is up to date. */
  public Change editOf(String list, ListEntry entry, OptionalLong lifeMs, Caller by) {
    requireLevel();
    requireKnown(list);
    if (entry.getPresent() && entry.getValues().isEmpty()) {
      requireNoTable(list);
    }
    long nowMs = runtime.nowMs();
    return new Change(
        contentOf(entry, lifeMs),
        List.of(
            ListCommands.edit(
                EditList.newBuilder()
                    .setList(list)
                    .setEntry(dated(entry, lifeMs, nowMs))
                    .setAtMs(nowMs)
                    .setRenews(entry.getPresent()))),
        List.of(actOf(list, entry, by)),
        refusal -> explain(list, refusal));
  }

  @Override
  public CompletableFuture<Status> editSeveral(
      String list, List<Edit> edits, ChangeRequest request) {
    return change(list, request, () -> editOf(list, edits, request.by()));
  }

  private Change editOf(String list, List<Edit> edits, Caller by) {
    FeatureGate.require(log.get().catalog(), FeatureLevel.V15, "changes of several entries");
    requireKnown(list);
    requireNoTable(list);
    EditList.Builder edit = EditList.newBuilder().setList(list).setAtMs(runtime.nowMs());
    edits.forEach(one -> edit.addSeveral(dated(one.entry(), one.lifeMs(), edit.getAtMs())));
    return new Change(
        edits.stream()
            .map(one -> contentOf(one.entry(), one.lifeMs()))
            .collect(Collectors.joining("\n", "several\n", "")),
        List.of(ListCommands.edit(edit)),
        edits.stream().map(one -> actOf(list, one.entry(), by)).toList(),
        refusal -> explain(list, refusal));
  }

  private static ListEntry dated(ListEntry entry, OptionalLong lifeMs, long nowMs) {
    return lifeMs.isEmpty()
        ? entry
        : entry.toBuilder().setExpiresMs(nowMs + lifeMs.getAsLong()).build();
  }

  private static String contentOf(ListEntry entry, OptionalLong lifeMs) {
    return "edit " + Change.contentOf(entry) + " " + lifeMs.orElse(0);
  }

  private static Act actOf(String list, ListEntry entry, Caller by) {
    return new Act(by, Act.Kind.LIST, list, entry.getPresent() ? "add" : "remove", entry.getText());
  }

  @Override
  public CompletableFuture<Status> create(String list, ChangeRequest request) {
    return change(
        list,
        request,
        () -> {
          requireLevel();
          requireNoTable(list);
          return new Change(
              "create",
              List.of(ListCommands.create(list)),
              List.of(new Act(request.by(), Act.Kind.LIST, list, "create", "")),
              refusal -> explain(list, refusal));
        });
  }

  @Override
  public Path newUploadFile() {
    requireLevel();
    bodies.keySet().removeIf(Files::notExists);
    if (bodies.size() >= MOST_UPLOADS) {
      throw Problem.overloaded("this coordinator is taking " + MOST_UPLOADS + " lists already");
    }
    try {
      Path file = Files.createTempFile(Files.createDirectories(folder), "body", null);
      bodies.put(
          file,
          read(() -> names().stream().map(log.get().lists()::head).toList())
              .exceptionally(unavailable -> List.of()));
      return file;
    } catch (IOException failure) {
      throw diskProblem(failure);
    }
  }

  @Override
  public CompletableFuture<Status> replace(
      String list,
      Path file,
      long changedMs,
      boolean mayEmpty,
      OptionalLong seenMs,
      ChangeRequest request) {
    return upload(
        list,
        file,
        () -> {
          requireNoTable(list);
          return new UploadedFile.OfList(file);
        },
        changedMs,
        mayEmpty,
        seenMs,
        request);
  }

  @Override
  public CompletableFuture<Status> replaceRows(
      String table,
      Path file,
      FileForm form,
      Consumer<String> notes,
      long changedMs,
      boolean mayEmpty,
      OptionalLong seenMs,
      ChangeRequest request) {
    return upload(
        table,
        file,
        () -> {
          TableSchema declared = tableNamed(table);
          return new UploadedFile.OfTable(
              file,
              declared,
              form,
              notes,
              lacking ->
                  ReadColumns.refuseToEmpty(mayEmpty ? List.of() : lacking, declared, log.get()));
        },
        changedMs,
        mayEmpty,
        seenMs,
        request);
  }

  @Override
  public CompletableFuture<TableSchema> table(String name) {
    return read(() -> tableNamed(name));
  }

  @Override
  public CompletableFuture<Status> declare(TableSchema table, ChangeRequest request) {
    return change(
        table.name(),
        request,
        () -> {
          Message.Catalog catalog = log.get().catalog();
          FeatureGate.require(catalog, FeatureLevel.V15, "tables");
          changes.requireRecovered();
          if (catalog.table(table.name()).isEmpty() && names().contains(table.name())) {
            throw Problem.conflict("there is already a list " + table.name());
          }
          DeclareTable.Builder declare =
              DeclareTable.newBuilder().setText(table.text()).setAtMs(runtime.nowMs());
          return new Change(
              table.text(),
              List.of(
                  new Command.Envelope(CommandBody.newBuilder().setDeclareTable(declare).build())),
              List.of(new Act(request.by(), Act.Kind.LIST, table.name(), "create", table.text())),
              refusal ->
                  Problem.conflict(
                      DeclaredTables.refusal(log.get().catalog(), table)
                          .orElse("another change has crossed this one; send it again")));
        });
  }

  private TableSchema tableNamed(String name) {
    Message.Catalog catalog = log.get().catalog();
    FeatureGate.require(catalog, FeatureLevel.V15, "tables");
    return catalog.table(name).orElseThrow(() -> ListsApi.noSuchTable(name, catalog.tables()));
  }

  private void requireNoTable(String list) {
    if (log.get().catalog().table(list).isPresent()) {
      throw Problem.conflict(
          list + " is a table, whose rows need values: use 'insitu tables', or /v1/tables");
    }
  }

  /** It asks for the contents once this node is up to date. */
  private CompletableFuture<Status> upload(
      String list,
      Path file,
      Supplier<UploadedFile> contents,
      long changedMs,
      boolean mayEmpty,
      OptionalLong seenMs,
      ChangeRequest request) {
    return Objects.requireNonNull(bodies.get(file))
        .thenCompose(
            onArrival ->
                read(
                    () -> {
                      requireLevel();
                      return new ListUpload(
                          runtime,
                          log.get(),
                          changes,
                          list,
                          request,
                          onArrival,
                          seenMs,
                          refusal -> explain(list, refusal));
                    }))
        .thenApplyAsync(
            upload -> {
              try {
                upload.run(contents.get(), folder, changedMs, mayEmpty);
                return status(rowsOf(list).head());
              } catch (ListFile.BadLine bad) {
                throw Problem.badLine(bad.line(), bad.reason());
              } catch (TraceException bad) {
                throw Problem.badLine(bad.line(), bad.reason());
              } catch (ListRows.Replaced meanwhile) {
                throw Problem.unavailable("the list has just been replaced");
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

  private CompletableFuture<Status> change(
      String list, ChangeRequest request, Supplier<Change> change) {
    return read(() -> changes.submit(request, scopeOf(list), change.get()))
        .thenCompose(Function.identity())
        .thenCompose(
            logged ->
                read(
                    () -> {
                      logged.throwIfRefused();
                      return status(rowsOf(list).head());
                    }));
  }

  static String scopeOf(String list) {
    return "list " + list;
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

  private void requireLevel() {
    FeatureGate.requireReady(log.get().catalog());
  }

  private Problem explain(String list, ChangeOutcome refusal) {
    return switch (refusal) {
      case CHANGE_TOO_MANY_LISTS ->
          Problem.conflict(
              "a cluster has at most "
                  + ListHandler.MOST_LISTS
                  + " lists: fill one that is no longer used");
      case CHANGE_LIST_FULL ->
          Problem.conflict(
              String.format(
                  Locale.ROOT, "a list has at most %,d entries", ListHandler.MOST_ENTRIES));
      case CHANGE_NO_SUCH_ENTRY -> noSuchEntry(list);
      case CHANGE_EXPIRY_PASSED ->
          Problem.badRequest(
              "expires_at is in the past; it is in epoch milliseconds, and the cluster's time is "
                  + runtime.nowMs());
      case CHANGE_LIST_INCOMPLETE -> incomplete(list);
      case CHANGE_WOULD_EMPTY_LIST ->
          Problem.badRequest(
              "the file has no entries; if the %s is to be empty, use 'insitu %1$ss put --empty', or ?empty=true"
                  .formatted(kindOf(list)));
      case CHANGE_UPLOAD_REPLACED ->
          Problem.conflict("a later upload of this list has taken this one's place");
      default -> throw new IllegalArgumentException("no list is refused with " + refusal);
    };
  }

  private String kindOf(String list) {
    return log.get().catalog().table(list).isPresent() ? "table" : "list";
  }

  private Problem noSuchEntry(String list) {
    return Problem.notFound("the " + kindOf(list) + " " + list + " has no such entry");
  }

  private Problem incomplete(String list) {
    if (LostList.find(log.get(), list).isPresent()
        || status(rowsOf(list).head()).lost().isEmpty()) {
      return Problem.unavailable(
          "the coordinators' log has lost changes of this list, and is taking them back from the sites");
    }
    List<String> sites = status(rowsOf(list).head()).lost();
    return Problem.conflict(
        ("the coordinators' log was restored, and has lost changes of this list that %s still use. Save a site's copy with 'insitu lists show"
                + " %s --site %s --entries', and put that or another whole list")
            .formatted(
                sites.isEmpty() ? "sites" : String.join(", ", sites),
                list,
                sites.stream().findFirst().orElse("SITE")));
  }

  private ListRows rowsOf(String list) {
    requireKnown(list);
    return log.get().lists().rows(list);
  }

  private void requireKnown(String list) {
    SortedSet<String> names = names();
    if (!names.contains(list)) {
      throw Problem.notFound(
          "there is no list named "
              + list
              + (names.isEmpty() ? "" : ", only " + String.join(", ", names))
              + "; 'insitu lists put' creates one");
    }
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
            .filter(rule -> rule.namedLists().contains(head.getName()))
            .map(Rule::name)
            .toList();
    return new Status(head, rules, lacking, lists.holdersOfLostChanges(head));
  }

  private static Problem diskProblem(Exception failure) {
    return Problem.unavailable(
        "this node can't keep the list on its disk: " + failure.getMessage());
  }
}
