package dev.insitu.server.list;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.alertlog.catalog.RuleVersion;
import dev.insitu.alertlog.list.ListRows;
import dev.insitu.api.http.Problem;
import dev.insitu.protocol.list.Changes;
import dev.insitu.protocol.list.TableRows;
import dev.insitu.rules.ListTest;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Schema;
import dev.insitu.rules.TableSchema;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** An export that has lost or renamed an optional column would silence the rules that read it. */
final class ReadColumns {
  private ReadColumns() {}

  /** Throws a {@link Problem} if one of these columns has values, and a rule reads it. */
  static void refuseToEmpty(
      List<Schema.Column> columns, TableSchema table, AlertLogStateMachine state) {
    for (Schema.Column column : columns) {
      Optional<Rule> reader =
          state.rules().stream()
              .map(RuleVersion::rule)
              .filter(rule -> reads(rule, table, column))
              .findFirst();
      if (reader.isPresent() && hasValues(column, table, state.lists().rows(table.name()))) {
        throw Problem.badRequest(
            "the file has no column '%s', which the rule %s reads (see --rename); if it is to be emptied, use 'insitu tables put --empty', or ?empty=true"
                .formatted(column.name(), reader.get().name()));
      }
    }
  }

  private static boolean reads(Rule rule, TableSchema table, Schema.Column column) {
    return rule.columns().stream()
        .mapToObj(position -> rule.stream().columns().get(position).test())
        .filter(Objects::nonNull)
        .flatMap(ListTest::withInner)
        .filter(test -> test.table() != null && test.list().equals(table.name()))
        .anyMatch(test -> test.field().name().equals(column.name()));
  }

  private static boolean hasValues(Schema.Column column, TableSchema table, ListRows rows) {
    return Changes.filter(
            rows.entriesAfter(rows.head(), new byte[0]),
            row -> !TableRows.valueOf(row, table, column).equals(column.fallback()))
        .hasNext();
  }
}
