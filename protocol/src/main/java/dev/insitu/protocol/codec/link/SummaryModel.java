package dev.insitu.protocol.codec.link;

import dev.insitu.protocol.codec.coding.Coder;
import dev.insitu.protocol.codec.coding.DoubleModel;
import dev.insitu.protocol.codec.coding.FlagModel;
import dev.insitu.protocol.codec.coding.NumberModel;
import dev.insitu.protocol.codec.coding.TextModel;
import dev.insitu.protocol.message.AlertSummary;
import java.util.List;

/** Codes an {@link AlertSummary}. Its names recur, so mostly the totals' values cost anything. */
final class SummaryModel {
  static final AlertSummary BLANK = new AlertSummary(0, false, List.of(), List.of());

  private static final AlertSummary.Total BLANK_TOTAL = new AlertSummary.Total("", 0, "", 0);

  private enum Field {
    EVENTS,
    TOTALS,
    STEPS,
    COUNTS_FROM
  }

  private final NumberModel numbers;
  private final FlagModel isComplete;
  private final TextModel names;
  private final TextModel comparisons;
  private final DoubleModel means;
  private final DoubleModel bounds;

  SummaryModel(Coder coder) {
    numbers = new NumberModel(coder, Field.values().length);
    isComplete = new FlagModel(coder, 1);
    names = new TextModel(coder, 1);
    comparisons = new TextModel(coder, 1);
    means = new DoubleModel(coder);
    bounds = new DoubleModel(coder);
  }

  AlertSummary code(AlertSummary given) {
    return new AlertSummary(
        numbers.code(Field.EVENTS.ordinal(), given.eventCount()),
        isComplete.code(0, given.complete()),
        numbers.list(Field.TOTALS.ordinal(), given.totals(), BLANK_TOTAL, this::total),
        numbers.list(Field.STEPS.ordinal(), given.steps(), "", step -> names.code(0, step)),
        numbers.code(Field.COUNTS_FROM.ordinal(), given.countsFromMs() + 1) - 1);
  }

  private AlertSummary.Total total(AlertSummary.Total given) {
    return new AlertSummary.Total(
        names.code(0, given.of()),
        means.code(given.expected()),
        comparisons.code(0, given.comparison()),
        bounds.code(given.bound()));
  }
}
