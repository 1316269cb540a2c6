package dev.insitu.api.routes;

import dev.insitu.alertlog.records.AlertFilter;
import dev.insitu.api.http.Problem;
import dev.insitu.api.http.Request;
import dev.insitu.protocol.clock.Time;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The query parameters by which every call selects records of the alert log. */
final class AlertQuery {
  private static final Pattern DECIMAL =
      Pattern.compile("([0-9]+\\.?[0-9]*|\\.[0-9]+)([eE][-+]?[0-9]+)?");

  private AlertQuery() {}

  /** Their names, and those of a call's own. */
  static String[] and(String... own) {
    Stream<String> filters =
        Stream.of("rule", "key", "since", "until", "min_probability", "max_probability", "shadow");
    return Stream.concat(Stream.of(own), filters).toArray(String[]::new);
  }

  static AlertFilter filterOf(Request request) {
    long sinceMs = request.time("since", Time.MIN_TIME);
    long untilMs = request.time("until", Time.MAX_TIME);
    if (sinceMs > untilMs) {
      throw Problem.badRequest("since must not be later than until");
    }
    double least = probability(request, "min_probability", "0");
    double most = probability(request, "max_probability", "1");
    if (least > most) {
      throw Problem.badRequest("min_probability must not be above max_probability");
    }
    String rule = request.parameter("rule").orElse(null);
    String key = request.parameter("key").orElse(null);
    return inLogOf(
        request, new AlertFilter(rule, key, sinceMs, untilMs, true).withProbabilities(least, most));
  }

  /** The filter for the log that the request names. */
  static AlertFilter inLogOf(Request request, AlertFilter filter) {
    return request.flag("shadow") ? filter.amongShadows() : filter;
  }

  /** The same filter, with the ways in which the present rules spell its key. */
  static AlertFilter spelled(AlertFilter filter, CoordinatorApi coordinator) {
    String key = filter.key();
    return key == null
        ? filter
        : filter.withSpellings(KeySpelling.all(coordinator.heldRules(), filter.rule(), key));
  }

  private static double probability(Request request, String name, String otherwise) {
    String text = request.parameter(name).orElse(otherwise);
    if (!DECIMAL.matcher(text).matches() || Double.parseDouble(text) > 1) {
      throw Problem.badRequest(name + " must be a number from 0 to 1; for 90%, write 0.9");
    }
    return Double.parseDouble(text);
  }
}
