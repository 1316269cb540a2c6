package dev.insitu.alertlog.catalog;

import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.proto.CatalogExtras;
import dev.insitu.rules.Script;
import dev.insitu.rules.TableSchema;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** How the declarations of tables in a catalog change. */
public final class DeclaredTables {
  /** As many as there may be lists. */
  private static final int MOST = 100;

  private DeclaredTables() {}

  /** Why the catalog can't take this declaration, unless it can. */
  public static Optional<String> refusal(Message.Catalog catalog, TableSchema wanted) {
    TableSchema old = catalog.table(wanted.name()).orElse(null);
    if (old != null) {
      return old.refusal(wanted)
          .map(("the table " + old.name() + " can only gain columns, but ")::concat);
    } else if (catalog.extras().getFilledListsList().contains(wanted.name())) {
      return Optional.of("there is already a list " + wanted.name());
    }
    return catalog.extras().getTablesCount() < MOST
        ? Optional.empty()
        : Optional.of("a cluster has at most " + MOST + " tables");
  }

  /** With further tables, and with the further columns of those that it has. */
  static CatalogExtras with(CatalogExtras extras, List<TableSchema> more) {
    Stream<TableSchema> all =
        Stream.concat(extras.getTablesList().stream().map(Script::parseTable), more.stream());
    return extras.toBuilder()
        .clearTables()
        .addAllTables(TableSchema.merged(all).stream().map(TableSchema::text).toList())
        .build();
  }
}
