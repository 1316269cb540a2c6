package dev.insitu.api.routes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import dev.insitu.api.csv.Csv;
import dev.insitu.api.http.Reply;
import dev.insitu.api.http.Request;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** A page of an export. Only the first has the heading, so that the pages together are one file. */
final class CsvPage {
  private CsvPage() {}

  static boolean isWanted(Request request) {
    return request.header("Accept").orElse("").contains("text/csv");
  }

  static Reply of(Request request, List<String> columns, Stream<String> rows, OptionalLong next) {
    return of(request, columns, rows, next.stream().boxed().findAny());
  }

  static Reply of(Request request, List<String> columns, Stream<String> rows, Optional<?> next) {
    String heading = request.parameter("before").isEmpty() ? Csv.heading(columns) : "";
    return new Reply.Whole(
        200,
        "text/csv; charset=utf-8",
        rows.collect(joining("", heading, "")).getBytes(UTF_8),
        next.isEmpty() ? Map.of() : Map.of("Next", next.get().toString()));
  }
}
