package dev.insitu.api.routes;

import dev.insitu.api.http.Problem;
import dev.insitu.ingest.file.FileForm;
import dev.insitu.protocol.proto.ListEntry;
import dev.insitu.protocol.proto.ListHead;
import dev.insitu.rules.TableSchema;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * What the HTTP API needs of a coordinator's lists. Each answer shows every change that was
 * confirmed before the call.
 */
public interface ListsApi {
  /**
   * @param rules the rules that test it or add to it
   * @param lacking the sites that are not known to use the latest version
   * @param lost those of them that hold changes which the coordinators' log has lost
   */
  record Status(ListHead head, List<String> rules, List<String> lacking, List<String> lost) {}

  record Page(Status status, List<ListEntry> entries) {}

  CompletableFuture<List<Status>> all();

  /** The first entries after this one. */
  CompletableFuture<Page> page(String list, String after, int limit);

  CompletableFuture<ListEntry> entry(String list, String text);

  /**
   * Adds or removes an entry. One that expires after a time, and not at an instant, has that time
   * given.
   */
  CompletableFuture<Status> edit(
      String list, ListEntry entry, OptionalLong lifeMs, ChangeRequest request);

  /** Unlike {@link #edit}, it refuses a table. */
  CompletableFuture<Status> remove(String list, String text, ChangeRequest request);

  /** An entry to add or to remove, and for how long if it expires after a time. */
  record Edit(ListEntry entry, OptionalLong lifeMs) {}

  /** Changes different entries in one version. It is no error to remove one that is absent. */
  CompletableFuture<Status> editSeveral(String list, List<Edit> edits, ChangeRequest request);

  /** A file for the body of an upload, which the caller removes. */
  Path newUploadFile();

  /**
   * Makes the entries of a file the whole list, which is created if need be. The change is dated no
   * later than {@code changedMs}, unless the list's last one was. A file without entries replaces a
   * list that has had some only with {@code mayEmpty}. The edits after {@code seenMs}, which dates
   * the version that the client read before its first try, stay on top of it.
   */
  CompletableFuture<Status> replace(
      String list,
      Path file,
      long changedMs,
      boolean mayEmpty,
      OptionalLong seenMs,
      ChangeRequest request);

  /** Creates an empty list, and leaves one that exists alone. */
  CompletableFuture<Status> create(String list, ChangeRequest request);

  /** The same as {@link #replace}, for a table. The notes tell how its file was read. */
  CompletableFuture<Status> replaceRows(
      String table,
      Path file,
      FileForm form,
      Consumer<String> notes,
      long changedMs,
      boolean mayEmpty,
      OptionalLong seenMs,
      ChangeRequest request);

  /** Creates a table, or gives it further columns. Its rows are then a list of the same name. */
  CompletableFuture<Status> declare(TableSchema table, ChangeRequest request);

  CompletableFuture<TableSchema> table(String name);

  static Problem noSuchTable(String name, List<TableSchema> tables) {
    return Problem.notFound(
        "there is no table named "
            + name
            + (tables.isEmpty()
                ? ""
                : ", only " + String.join(", ", tables.stream().map(TableSchema::name).toList()))
            + "; 'insitu tables create' declares one");
  }
}
