package dev.insitu.rules.filters;

import static dev.insitu.rules.EventBlock.MOST_ROWS;
import static dev.insitu.rules.EventBlock.first;
import static dev.insitu.rules.EventBlock.next;

import dev.insitu.rules.ColumnRange;
import dev.insitu.rules.Event;
import dev.insitu.rules.EventBlock;
import dev.insitu.rules.Filter;
import dev.insitu.rules.Unseen;
import dev.insitu.rules.WorkBudget;
import java.util.List;
import java.util.Map;

/**
 * Gives a weight to the events outside their site's ranges, so that a lower ceiling says that there
 * is none. A hit needs no such event, so this only ever stands beside another filter.
 */
record OutlierFilter(Map<String, List<ColumnRange>> ranges, double heaviest) implements Filter {
  @Override
  public double weight(Event event) {
    for (ColumnRange range : ranges.getOrDefault(event.site(), List.of())) {
      if (!range.admits(event)) {
        return heaviest;
      }
    }
    return 0;
  }

  @Override
  public void weigh(EventBlock block, long rows, double[] weights) {
    List<ColumnRange> own = ranges.getOrDefault(block.site(), List.of());
    for (int row = first(rows); row < MOST_ROWS; row = next(rows, row)) {
      boolean isInside = true;
      for (int i = 0; i < own.size(); i++) {
        int column = own.get(i).column();
        isInside &= block.hasNumber(row, column) && own.get(i).admits(block.number(row, column));
      }
      weights[row] = isInside ? 0 : weight(block.event(row));
    }
  }

  @Override
  public double budget() {
    return 1;
  }

  @Override
  public Object subject() {
    return this;
  }

  @Override
  public double mostAtOneSite() {
    return heaviest;
  }

  @Override
  public boolean mayHit(List<Event> known, List<Unseen> unseen, WorkBudget work) {
    return true;
  }

  @Override
  public String describe() {
    return "an event outside the usual ranges of its site must be announced";
  }
}
