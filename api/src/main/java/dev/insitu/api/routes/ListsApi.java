package dev.insitu.api.routes;

import dev.insitu.protocol.proto.ListEntry;
import dev.insitu.protocol.proto.ListHead;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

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
}
