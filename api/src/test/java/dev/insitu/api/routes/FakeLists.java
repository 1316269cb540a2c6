package dev.insitu.api.routes;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.insitu.api.http.Problem;
import dev.insitu.ingest.file.FileForm;
import dev.insitu.protocol.proto.ListEntry;
import dev.insitu.protocol.proto.ListHead;
import dev.insitu.protocol.proto.ListVersion;
import dev.insitu.rules.TableSchema;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** One list, whose answers have every field. */
final class FakeLists implements ListsApi {
  private static final ListVersion VERSION =
      ListVersion.newBuilder().setNumber(1).setChangedMs(5).build();
  private static final ListEntry ENTRY =
      ListEntry.newBuilder()
          .setText("+1")
          .setReason("why")
          .setRule("two")
          .setExpiresMs(9)
          .setVersion(VERSION)
          .build();
  private static final Status STATUS =
      new Status(
          ListHead.newBuilder().setName("two").setVersion(VERSION).build(),
          List.of("two"),
          List.of("s0"),
          List.of("s0"));

  @Override
  public CompletableFuture<List<Status>> all() {
    return completedFuture(List.of(STATUS));
  }

  @Override
  public CompletableFuture<Page> page(String list, String after, int limit) {
    return completedFuture(new Page(STATUS, List.of(ENTRY)));
  }

  @Override
  public CompletableFuture<ListEntry> entry(String list, String text) {
    return completedFuture(ENTRY);
  }

  @Override
  public CompletableFuture<Status> edit(
      String list, ListEntry entry, OptionalLong lifeMs, ChangeRequest request) {
    return completedFuture(STATUS);
  }

  @Override
  public CompletableFuture<Status> remove(String list, String text, ChangeRequest request) {
    return completedFuture(STATUS);
  }

  @Override
  public CompletableFuture<Status> editSeveral(
      String list, List<Edit> edits, ChangeRequest request) {
    return completedFuture(STATUS);
  }

  @Override
  public Path newUploadFile() {
    throw Problem.overloaded("it takes no upload");
  }

  @Override
  public CompletableFuture<Status> replace(
      String list,
      Path file,
      long changedMs,
      boolean mayEmpty,
      OptionalLong seenMs,
      ChangeRequest request) {
    return completedFuture(STATUS);
  }

  @Override
  public CompletableFuture<Status> create(String list, ChangeRequest request) {
    return completedFuture(STATUS);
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
    throw ListsApi.noSuchTable(table, List.of());
  }

  @Override
  public CompletableFuture<Status> declare(TableSchema table, ChangeRequest request) {
    return create(table.name(), request);
  }

  @Override
  public CompletableFuture<TableSchema> table(String name) {
    throw ListsApi.noSuchTable(name, List.of());
  }
}
